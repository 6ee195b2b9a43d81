"""Writes GGUF files with the `gguf` package, in the conventions of llama.cpp's converter.

To convert a SmolLM2 checkpoint: python -m tests.model.gguf_files MODEL OUTPUT.gguf [TYPE]
"""

import itertools
import sys
from pathlib import Path

import gguf
import numpy as np

from splitserve.model import checkpoint, vocabulary
from splitserve.model.config import parse_config
from splitserve.model.files import ModelFiles

TensorType = gguf.GGMLQuantizationType
QUANTIZED_TYPES = ["Q8_0", "Q4_0", "Q5_0", "Q4_K", "Q5_K", "Q6_K"]
QUANTIZABLE_SETTINGS = {"hidden_size": 256, "intermediate_size": 512, "num_attention_heads": 4}
# The offsets of the float16 scales in a block. The `gguf` package cannot quantize to these types.
K_SCALE_OFFSETS = {TensorType.Q4_K: (0, 2), TensorType.Q5_K: (0, 2), TensorType.Q6_K: (208,)}


def convert_vocabulary(definition, vocab_size, pre_tokenizer="smollm"):
    """Return the metadata of the byte-level BPE in the `tokenizer.json` `definition`."""
    tokens = [f"[PAD{token_id}]" for token_id in range(vocab_size)]
    types = [gguf.TokenType.UNUSED] * vocab_size
    for token, token_id in definition["model"]["vocab"].items():
        tokens[token_id], types[token_id] = token, gguf.TokenType.NORMAL
    for token in definition["added_tokens"]:
        tokens[token["id"]] = token["content"]
        types[token["id"]] = gguf.TokenType["CONTROL" if token["special"] else "USER_DEFINED"]
    merges = definition["model"]["merges"]
    return {
        "tokenizer.ggml.model": "gpt2",
        "tokenizer.ggml.pre": pre_tokenizer,
        "tokenizer.ggml.tokens": tokens,
        "tokenizer.ggml.token_type": list(map(int, types)),
        "tokenizer.ggml.merges": [
            merge if isinstance(merge, str) else " ".join(merge) for merge in merges
        ],
    }


def convert_tokenizer(files, vocab_size):
    """A checkpoint without a tokenizer gets the synthetic one."""
    definition = files.read_json("tokenizer.json", required=False)
    definition = definition or vocabulary.build_synthetic_vocabulary(vocab_size)
    settings = files.read_json("tokenizer_config.json", required=False)
    metadata = convert_vocabulary(definition, vocab_size)
    tokens = metadata["tokenizer.ggml.tokens"]
    return metadata | {
        "tokenizer.ggml.bos_token_id": tokens.index(settings.get("bos_token", "<|im_start|>")),
        "tokenizer.ggml.eos_token_id": tokens.index(settings.get("eos_token", "<|im_end|>")),
        "tokenizer.chat_template": settings.get("chat_template")
        or vocabulary.SYNTHETIC_CHAT_TEMPLATE,
    }


def convert_checkpoint(spec):
    """Return the GGUF metadata of a safetensors checkpoint, and its tensors as float32 arrays."""
    files = ModelFiles(spec)
    settings = files.read_config()
    config = parse_config(settings)
    rope = settings | (settings.get("rope_scaling") or settings.get("rope_parameters") or {})
    architecture = "qwen2" if settings["model_type"] == "qwen2" else "llama"
    section = {
        "block_count": config.layer_count,
        "context_length": config.context_length,
        "embedding_length": config.hidden_size,
        "feed_forward_length": config.ffn_size,
        "attention.head_count": config.head_count,
        "attention.head_count_kv": config.kv_head_count,
        "attention.key_length": config.head_size,
        "attention.value_length": config.head_size,
        "attention.layer_norm_rms_epsilon": config.norm_epsilon,
        "rope.dimension_count": config.head_size,
        "rope.freq_base": float(rope.get("rope_theta", 10000)),
    }
    tensors = {}
    if rope.get("rope_type") == "linear":
        section |= {"rope.scaling.type": "linear", "rope.scaling.factor": rope["factor"]}
    if rope.get("rope_type") == "llama3":
        exponents = np.arange(0, config.head_size, 2) / config.head_size
        factors = section["rope.freq_base"] ** -exponents / config.rope_frequencies
        tensors["rope_freqs.weight"] = factors.astype(np.float32)

    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH[architecture.upper()], config.layer_count)
    parts = checkpoint.open_checkpoint(files)
    for name, tensor in checkpoint.collect_tensors(parts, config).items():
        data = tensor.read_elements(0, int(np.prod(tensor.shape))).view(np.uint8)
        values = gguf.dequantize(data, TensorType[tensor.type.name])
        if architecture == "llama" and ("q_proj" in name or "k_proj" in name):
            head_count = tensor.shape[0] // config.head_size
            values = values.reshape(head_count, 2, config.head_size // 2, -1).swapaxes(1, 2)
        tensors[names.get_name(name, (".weight", ".bias"))] = values.reshape(tensor.shape)

    metadata = {"general.architecture": architecture}
    metadata |= {f"{architecture}.{key}": value for key, value in section.items()}
    return metadata | convert_tokenizer(files, config.vocab_size), tensors


def encode_matrix(values, tensor_type):
    """A K type gets random blocks, seeded by `values`, with weights of a similar magnitude."""
    if tensor_type not in K_SCALE_OFFSETS:
        return gguf.quantize(values, tensor_type)
    block_length, block_size = gguf.GGML_QUANT_SIZES[tensor_type]
    generator = np.random.default_rng(values[0].view(np.uint32))
    shape = (len(values), values.shape[1] // block_length)
    blocks = generator.integers(256, size=(*shape, block_size), dtype=np.uint8)
    scales = generator.uniform(5e-5, 1e-4, (*shape, 1))
    # The second scale multiplies the minimums. These ratios center the weights on zero.
    ratios = (1, 7.5 if tensor_type is TensorType.Q4_K else 15.5)
    for offset, ratio in zip(K_SCALE_OFFSETS[tensor_type], ratios, strict=False):
        blocks[..., offset : offset + 2] = (scales * ratio).astype("<f2").view(np.uint8)
    return blocks.reshape(len(values), -1)


def write_gguf(path, metadata, tensors, types=("F32",), **writer_options):
    """Matrices cycle through `types`. A metadata value of None omits the key.

    Return the model specification, which is the path of the first part.
    """
    writer = gguf.GGUFWriter(path, metadata["general.architecture"], **writer_options)
    for key, value in metadata.items():
        if key == "general.alignment":
            writer.add_custom_alignment(value)
        elif type(value) is int:
            writer.add_uint32(key, value)
        elif value is not None and key != "general.architecture":
            writer.add_key_value(key, value, gguf.GGUFValueType.get_type(value))
    matrix_types = itertools.cycle(TensorType[name] for name in types)
    for name, values in tensors.items():
        tensor_type = next(matrix_types) if values.ndim == 2 else TensorType.F32
        writer.add_tensor(name, encode_matrix(values, tensor_type), raw_dtype=tensor_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return str(writer.format_shard_names(path)[0])


if __name__ == "__main__":
    write_gguf(Path(sys.argv[2]), *convert_checkpoint(sys.argv[1]), sys.argv[3:] or ["BF16"])
