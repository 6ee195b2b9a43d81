"""Sampling parameters, and their encoding as a graph input."""

import math
import struct
from collections.abc import Sequence

import msgspec

from splitserve.tensor.device import DeviceError

_RECORD = struct.Struct("<ffIQ")
_GREEDY_RECORD = b"\0"
RECORD_BYTES = _RECORD.size


class SamplingParams(msgspec.Struct, frozen=True, omit_defaults=True):
    """With the logits and the position, these values determine the sampled token."""

    temperature: float = 1.0  # 0 selects the largest logit.
    top_p: float = 1.0
    top_k: int = 0  # 0 keeps every token.
    seed: int = 0

    def encode(self) -> bytes:
        """Return a non-empty record. It crosses every link with its row, so it is short."""
        if self.temperature == 0:
            return _GREEDY_RECORD
        return _RECORD.pack(self.temperature, self.top_p, self.top_k, self.seed % 2**64)


def join_records(records: Sequence[bytes]) -> bytes:
    """Validate encoded parameters, and return them as an array of `RECORD_BYTES` per record."""
    expanded = [bytes(RECORD_BYTES) if record == _GREEDY_RECORD else record for record in records]
    for index, record in enumerate(expanded):
        if len(record) != RECORD_BYTES:
            raise DeviceError(f"sampling[{index}] has {len(record)} bytes, expected {RECORD_BYTES}")
        temperature, top_p, _, _ = _RECORD.unpack(record)
        if not (0 <= temperature < math.inf and 0 <= top_p <= 1):
            raise DeviceError(
                f"sampling[{index}] has temperature {temperature} and top_p {top_p}, expected a "
                "finite, non-negative temperature and a top_p of 0 to 1"
            )
    return b"".join(expanded)
