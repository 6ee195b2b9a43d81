"""Sampling parameters, and their encoding as a graph input."""

import struct

import msgspec

_RECORD = struct.Struct("<ffIQ")


class SamplingParams(msgspec.Struct, frozen=True, omit_defaults=True):
    """With the logits and the position, these values determine the sampled token."""

    temperature: float = 1.0  # 0 selects the largest logit.
    top_p: float = 1.0
    top_k: int = 0  # 0 keeps every token.
    seed: int = 0

    def encode(self) -> bytes:
        """Return a non-empty record. It crosses every link with its row, so it is short."""
        if self.temperature == 0:
            return b"\0"
        return _RECORD.pack(self.temperature, self.top_p, self.top_k, self.seed % 2**64)
