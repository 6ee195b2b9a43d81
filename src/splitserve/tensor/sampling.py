"""Sampling parameters, their encoding as a graph input, and the encoding of log probabilities.

A record is `_GREEDY_RECORD`, or `_BASE` alone, or an extended record:

    _BASE, _EXTENSION, float32 biases, and the int32 ids of the biased tokens, of the prompt's
    distinct tokens and of the generated tokens. The generated tokens may be in any order.
    With `repetition_window`, the prompt's last tokens replace its distinct ones, and all tokens
    are in order.
"""

import math
import struct
from array import array
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from splitserve.tensor.device import DeviceError

MAX_TOP_LOGPROBS = 20
MAX_LOGIT_BIASES = 1024

_BASE = struct.Struct("<ffIQ")
_EXTENSION = struct.Struct("<ffffiIIi")
_GREEDY_RECORD = b"\0"
_ALTERNATIVE = struct.Struct("<if")
BASE_BYTES = _BASE.size
HEADER_BYTES = _BASE.size + _EXTENSION.size


class SamplingParams(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """With the logits and the earlier tokens, these values determine the sampled token."""

    temperature: float = 1.0  # 0 selects the largest logit.
    top_p: float = 1.0
    top_k: int = 0  # 0 keeps every token.
    seed: int = 0
    min_p: float = 0.0
    presence_penalty: float = 0.0  # These two count the generated tokens.
    frequency_penalty: float = 0.0
    repetition_penalty: float = 1.0  # This one counts the prompt too.
    logit_bias: tuple[tuple[int, float], ...] = ()  # (token id, bias)
    top_logprobs: int | None = None  # None returns no log probability, 0 only the sampled token's.
    repetition_window: int = 0  # If set, `repetition_penalty` counts only this many last tokens.
    grammar: str = ""  # For `grammar.Matcher`. It reaches the device as masks, not in the record.

    @property
    def has_penalties(self) -> bool:
        return bool(self.presence_penalty or self.frequency_penalty or self.repetition_penalty != 1)

    @property
    def logprob_bytes(self) -> int:
        """The size of one token's log probabilities."""
        return 0 if self.top_logprobs is None else _count_logprob_bytes(self.top_logprobs)

    def encode(self, prompt: Sequence[int] = ()) -> bytes:
        """Return a non-empty record. With `has_penalties`, append the generated token ids to it."""
        base = _BASE.pack(self.temperature, self.top_p, self.top_k, self.seed % 2**64)
        if not (self.min_p or self.has_penalties or self.logit_bias or self.logprob_bytes):
            return base if self.temperature else _GREEDY_RECORD
        prompt_ids = np.unique(np.array(prompt if self.repetition_penalty != 1 else (), np.int32))
        if self.repetition_window:
            prompt_ids = np.array(prompt[-self.repetition_window :], np.int32)
        extension = _EXTENSION.pack(
            self.min_p,
            self.presence_penalty,
            self.frequency_penalty,
            self.repetition_penalty,
            -1 if self.top_logprobs is None else self.top_logprobs,
            len(self.logit_bias),
            len(prompt_ids),
            self.repetition_window,
        )
        biases = array("f", [bias for _, bias in self.logit_bias])
        biased_ids = array("i", [token_id for token_id, _ in self.logit_bias])
        return b"".join((base, extension, biases, biased_ids, prompt_ids.tobytes()))


class TokenLogprobs(NamedTuple):
    """Natural logarithms of the model's probabilities, before biases, penalties and temperature."""

    logprob: float  # Of the sampled token.
    alternatives: list[tuple[int, float]]  # (token id, log probability), the most probable first.


def decode_logprobs(data: bytes) -> TokenLogprobs:
    """Decode the `SamplingParams.logprob_bytes` of one token."""
    [logprob] = struct.unpack_from("<f", data)
    return TokenLogprobs(logprob, list(_ALTERNATIVE.iter_unpack(data[4:])))


class SamplingInput(NamedTuple):
    """The records of a batch, as the kernel reads them.

    `data` starts with four int32 values per row: the offset and the size of its record, the offset
    of its log probabilities, and that of its mask or 0. An extended record is followed by scratch
    memory of its size.
    """

    data: bytes
    token_id_arrays: dict[str, tuple[int, int]]  # Offset and length. The caller checks the ids.
    logprob_bytes: int


def join_records(
    records: Sequence[bytes], logit_count: int, masks: Mapping[int, bytes] | None = None
) -> SamplingInput:
    """Validate the records, except for their token ids, and lay them out for the kernel."""
    directory, parts, token_id_arrays = array("i"), [], {}
    offset, logprob_bytes = 16 * len(records), 0
    for index, encoded in enumerate(records):
        record = bytes(BASE_BYTES) if encoded == _GREEDY_RECORD else encoded
        _check_base(index, record)
        directory.extend((offset, len(record), logprob_bytes))
        if len(record) > BASE_BYTES:
            top_logprobs, start = _parse_extension(index, record, logit_count)
            id_count = (len(record) - start) // 4
            token_id_arrays[f"sampling[{index}].token_ids"] = offset + start, id_count
            logprob_bytes += _count_logprob_bytes(top_logprobs) if top_logprobs >= 0 else 0
            record += bytes(len(record))
        if masks and index in masks:
            directory.append(offset + len(record))
            record += _check_mask(index, masks[index], logit_count)
        else:
            directory.append(0)
        parts.append(record)
        offset += len(record)
    return SamplingInput(b"".join((directory, *parts)), token_id_arrays, logprob_bytes)


def _count_logprob_bytes(top_logprobs: int) -> int:
    return 4 + top_logprobs * _ALTERNATIVE.size


def _check_mask(index: int, mask: bytes, logit_count: int) -> bytes:
    if len(mask) != (expected_size := 4 * math.ceil(logit_count / 32)):
        raise DeviceError(f"masks[{index}] has {len(mask)} bytes, expected {expected_size}")
    return mask


def _check_base(index: int, record: bytes) -> None:
    if len(record) != BASE_BYTES and (len(record) < HEADER_BYTES or len(record) % 4):
        raise DeviceError(
            f"sampling[{index}] has {len(record)} bytes, expected {BASE_BYTES}, or a multiple of 4 "
            f"that is at least {HEADER_BYTES}"
        )
    temperature, top_p, _, _ = _BASE.unpack_from(record)
    if not (0 <= temperature < math.inf and 0 <= top_p <= 1):
        raise DeviceError(
            f"sampling[{index}] has temperature {temperature} and top_p {top_p}, expected a "
            "finite, non-negative temperature and a top_p of 0 to 1"
        )


def _parse_extension(index: int, record: bytes, logit_count: int) -> tuple[int, int]:
    """Return `top_logprobs`, which is -1 for None, and the offset of the record's token ids."""
    fields = _EXTENSION.unpack_from(record, BASE_BYTES)
    min_p, presence, frequency, repetition, top_logprobs, bias_count, prompt_count, _ = fields
    if not (0 <= min_p <= 1 and math.isfinite(presence + frequency) and 0 < repetition < math.inf):
        raise DeviceError(
            f"sampling[{index}] has min_p {min_p} and penalties {fields[1:4]}, expected a min_p of "
            "0 to 1, finite penalties and a positive repetition_penalty"
        )
    if not -1 <= top_logprobs <= (limit := min(MAX_TOP_LOGPROBS, logit_count)):
        raise DeviceError(
            f"sampling[{index}] has top_logprobs {top_logprobs}, expected 0 to {limit}"
        )
    if HEADER_BYTES + 8 * bias_count + 4 * prompt_count > len(record):
        raise DeviceError(
            f"sampling[{index}] has {len(record)} bytes, too few for {bias_count} biases and "
            f"{prompt_count} prompt tokens"
        )
    return top_logprobs, HEADER_BYTES + 4 * bias_count
