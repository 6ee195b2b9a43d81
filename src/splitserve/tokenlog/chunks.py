"""Splits prompts into content-addressed chunks, so that a resent history is stored once."""

import blake3

from splitserve.tokenlog.keys import DIGEST_SIZE
from splitserve.tokenlog.records import ChunkRecord, DamagedRecordError

TOKEN_SIZE = 4
CHUNK_SIZE = 1024 * TOKEN_SIZE


def split_prompt(tenant: str, prompt: bytes) -> list[tuple[bytes, bytes]]:
    """Return (digest, content) pairs. The digest is keyed by `tenant`, so tenants share nothing."""
    key = blake3.blake3(tenant.encode()).digest()
    chunks = (prompt[offset : offset + CHUNK_SIZE] for offset in range(0, len(prompt), CHUNK_SIZE))
    return [(blake3.blake3(chunk, key=key).digest(DIGEST_SIZE), chunk) for chunk in chunks]


def pack_chunk(content: bytes) -> ChunkRecord:
    planes = [content[index::TOKEN_SIZE] for index in range(TOKEN_SIZE)]
    while len(planes) > 1 and planes[-1] == bytes(len(planes[-1])):
        planes.pop()
    return ChunkRecord(planes)


def unpack_chunk(record: ChunkRecord) -> bytes:
    sizes = [len(plane) for plane in record.planes]
    if len(set(sizes)) != 1 or len(sizes) > TOKEN_SIZE:
        raise DamagedRecordError(f"a prompt chunk has the invalid plane sizes {sizes}")
    content = bytearray(sizes[0] * TOKEN_SIZE)
    for index, plane in enumerate(record.planes):
        content[index::TOKEN_SIZE] = plane
    return bytes(content)
