"""Writes GGUF files whose metadata, tensors and types a test can change."""

import itertools

import gguf
import numpy as np

from splitserve.model import vocabulary
from splitserve.model.files import ModelFiles
from splitserve.model.gguf import converter

TensorType = gguf.GGMLQuantizationType
QUANTIZED_TYPES = ["Q8_0", "Q4_0", "Q5_0", "Q4_K", "Q5_K", "Q6_K"]
QUANTIZED_TYPES += ["Q4_1", "Q5_1", "Q2_K", "Q3_K", "IQ4_NL", "IQ4_XS"]
QUANTIZABLE_SETTINGS = {"hidden_size": 256, "intermediate_size": 512, "num_attention_heads": 4}
# The `gguf` package cannot quantize to these types. For each, the offsets of a block's float16
# scales, and multipliers that center the weights on zero and give them a similar magnitude.
RANDOM_BLOCK_SCALES = {
    TensorType.Q2_K: {80: 60, 82: 90},
    TensorType.Q3_K: {108: 25},
    TensorType.Q4_K: {0: 1, 2: 7.5},
    TensorType.Q5_K: {0: 1, 2: 15.5},
    TensorType.Q6_K: {208: 1},
    TensorType.IQ4_NL: {0: 10},
    TensorType.IQ4_XS: {0: 1},
}


def convert_vocabulary(definition, vocab_size, pre_tokenizer="smollm"):
    return converter.convert_vocabulary(definition, vocab_size, pre_tokenizer)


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
    tokenizer_metadata = convert_tokenizer(files, files.read_config()["vocab_size"])
    tensors = dict(converter.convert_tensors(files))
    return converter.convert_config(files) | tokenizer_metadata, tensors


def encode_matrix(values, tensor_type):
    """Some types get random blocks, seeded by `values`, with weights of a similar magnitude."""
    if tensor_type not in RANDOM_BLOCK_SCALES:
        return gguf.quantize(values, tensor_type)
    block_length, block_size = gguf.GGML_QUANT_SIZES[tensor_type]
    generator = np.random.default_rng(values[0].view(np.uint32))
    shape = (len(values), values.shape[1] // block_length)
    blocks = generator.integers(256, size=(*shape, block_size), dtype=np.uint8)
    scales = generator.uniform(5e-5, 1e-4, (*shape, 1))
    for offset, ratio in RANDOM_BLOCK_SCALES[tensor_type].items():
        blocks[..., offset : offset + 2] = (scales * ratio).astype("<f2").view(np.uint8)
    return blocks.reshape(len(values), -1)


def write_gguf(path, metadata, tensors, types=("F32",), **writer_options):
    """Matrices cycle through `types`. A metadata value of None omits the key.

    Return the model specification, which is the path of the first part.
    """
    writer = converter.create_writer(path, metadata, **writer_options)
    matrix_types = itertools.cycle(TensorType[name] for name in types)
    for name, values in tensors.items():
        tensor_type = next(matrix_types) if values.ndim == 2 else TensorType.F32
        writer.add_tensor(name, encode_matrix(values, tensor_type), raw_dtype=tensor_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return str(writer.format_shard_names(path)[0])
