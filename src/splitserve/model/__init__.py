"""Model configuration, weights, graph building, tokenizers and the reference run."""
