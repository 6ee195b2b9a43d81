"""The hyperparameters in a GGUF file's metadata."""

from typing import Annotated, Literal

import msgspec

from splitserve.errors import UserError
from splitserve.model.config import ModelConfig
from splitserve.model.gguf.header import GgufFile
from splitserve.tensor.graph import compute_rope_frequencies

_ARCHITECTURES = ("llama", "qwen2")  # GGUF stores Mistral as `llama`.

_Count = Annotated[int, msgspec.Meta(gt=0)]
_SmallCount = Annotated[int, msgspec.Meta(gt=0, le=2**16)]  # The loader iterates over these.
_Positive = Annotated[float, msgspec.Meta(gt=0, lt=1e30)]


class _Settings(msgspec.Struct, forbid_unknown_fields=True):
    """The keys under the architecture's name. Any other key might change the computation."""

    block_count: _SmallCount
    embedding_length: _SmallCount
    feed_forward_length: _Count
    context_length: _Count
    attention_head_count: _Count
    attention_layer_norm_rms_epsilon: _Positive
    attention_head_count_kv: _Count | None = None
    attention_key_length: _SmallCount | None = None
    attention_value_length: _Count | None = None
    attention_sliding_window: Annotated[int, msgspec.Meta(ge=0)] = 0
    attention_causal: bool = True
    rope_dimension_count: _Count | None = None
    rope_freq_base: _Positive = 10000.0
    rope_scaling_type: Literal["none", "linear"] = "linear"
    rope_scaling_factor: _Positive | None = None
    rope_scale_linear: _Positive = 1.0  # The older name of `rope_scaling_factor`.
    expert_count: int = 0
    pooling_type: int = 0  # Any other value is that of an embedding model.

    # These have no effect on the supported architectures.
    attention_layer_norm_epsilon: object = None
    expert_used_count: object = None
    rope_scaling_finetuned: object = None
    rope_scaling_original_context_length: object = None
    tensor_data_layout: object = None
    vocab_size: object = None


def get_architecture(file: GgufFile) -> str:
    architecture = file.get_value("general.architecture", str)
    if architecture not in _ARCHITECTURES:
        raise UserError(
            f"{file.path}: general.architecture {architecture!r} is not supported; "
            f"expected one of {', '.join(_ARCHITECTURES)}"
        )
    return architecture


def parse_config(file: GgufFile) -> ModelConfig:
    """Return the configuration without what only the tensors show: biases, tying, RoPE factors."""
    if part_index := file.get_value("split.no", int, 0):
        raise UserError(f"{file.path} is part {part_index + 1} of a model; expected part 1")
    if (file_type := file.get_value("general.type", str, "model")) != "model":
        raise UserError(f"{file.path}: general.type is {file_type!r}; expected 'model'")
    architecture = get_architecture(file)
    settings = file.get_section(architecture, _Settings)

    head_count = settings.attention_head_count
    kv_head_count = settings.attention_head_count_kv or head_count
    head_size = settings.attention_key_length or settings.embedding_length // head_count
    for key, value, expected in [
        ("attention.causal", settings.attention_causal, True),
        ("attention.value_length", settings.attention_value_length, head_size),
        ("expert_count", settings.expert_count, 0),
        ("pooling_type", settings.pooling_type, 0),
        ("rope.dimension_count", settings.rope_dimension_count, head_size),
    ]:
        if value not in (None, expected):
            raise UserError(
                f"{file.path}: {architecture}.{key} {value} is not supported; expected {expected}"
            )
    if head_count % kv_head_count:
        raise UserError(
            f"{file.path}: attention.head_count ({head_count}) is not a multiple of "
            f"attention.head_count_kv ({kv_head_count})"
        )
    if head_size == 0 or head_size % 2:
        raise UserError(f"{file.path}: the head size must be positive and even, got {head_size}")

    rope_factor = 1.0
    if settings.rope_scaling_type == "linear":
        rope_factor = settings.rope_scaling_factor or settings.rope_scale_linear
    frequencies = compute_rope_frequencies(head_size, settings.rope_freq_base)
    window = settings.attention_sliding_window or settings.context_length
    return ModelConfig(
        layer_count=settings.block_count,
        hidden_size=settings.embedding_length,
        head_count=head_count,
        kv_head_count=kv_head_count,
        head_size=head_size,
        ffn_size=settings.feed_forward_length,
        vocab_size=len(file.get_value("tokenizer.ggml.tokens", list[str])),
        context_length=min(window, settings.context_length),
        rope_frequencies=tuple(frequency / rope_factor for frequency in frequencies),
        norm_epsilon=settings.attention_layer_norm_rms_epsilon,
    )
