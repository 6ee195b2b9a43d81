"""GGUF models, translated into the configuration, tensors and tokenizer of a checkpoint."""
