"""The element types of the KV cache. The keys or values of one token and head are 16-bit words."""

import enum

import msgspec

Q8_BLOCK_ELEMENTS = 32
Q8_BLOCK_WORDS = 1 + Q8_BLOCK_ELEMENTS // 2


class CacheType(enum.StrEnum):
    F16 = "f16"
    # Blocks of a float16 scale and up to 32 int8 quants, two to a word. It holds 1.88 times as many
    # tokens. It is off because it changes the tokens of stored sessions and slows attention. Choose
    # it for a new cluster whose KV memory limits its sessions. See journal/quantized-kv.md.
    Q8_0 = "q8_0"

    def count_words(self, head_size: int) -> int:
        if self is CacheType.F16:
            return head_size
        return head_size // 2 + -(-head_size // Q8_BLOCK_ELEMENTS)


class CacheTypes(msgspec.Struct, frozen=True):
    key: CacheType = CacheType.F16
    value: CacheType = CacheType.F16

    def get_identity(self) -> tuple[str, ...]:
        """Return what the types add to a digest. For float16, stored digests have nothing."""
        return () if self == FLOAT16_CACHE else (self.key.value, self.value.value)


FLOAT16_CACHE = CacheTypes()
