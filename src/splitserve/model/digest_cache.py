"""Digests that are expensive to compute, cached in the user's cache directory.

Each entry is one file that is replaced atomically, so processes share the cache without a lock.
A damaged entry or an unwritable directory only costs the time to compute the digest again.
"""

import contextlib
import tempfile
from collections.abc import Callable
from pathlib import Path

import blake3
import msgspec

from splitserve.user_cache import get_cache_directory


def hash_value(value: object) -> str:
    """Return the BLAKE3 hex digest of the MessagePack encoding of `value`."""
    return blake3.blake3(msgspec.msgpack.encode(value, order="sorted")).hexdigest()


def get_cached_digest(key: object, compute_digest: Callable[[], str]) -> str:
    """Return the result of `compute_digest`. `key` must cover everything that it depends on."""
    path = get_cache_directory() / "digests-v1" / hash_value(key)
    with contextlib.suppress(OSError, ValueError):
        digest, checksum = path.read_text().split()
        if checksum == hash_value((key, digest)):
            return digest

    digest = compute_digest()
    with contextlib.suppress(OSError):
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
            file.write(f"{digest} {hash_value((key, digest))}\n")
        Path(file.name).replace(path)
    return digest
