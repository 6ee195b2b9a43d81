"""A size-limited disk cache of blobs, addressed by their BLAKE3 digest.

Every load verifies the digest, so a torn file is only a cache miss.
"""

import contextlib
import logging
import os
import re
import tempfile
import threading
from collections import OrderedDict, defaultdict
from pathlib import Path

from blake3 import blake3

from splitserve.errors import UserError
from splitserve.worker.interface import CommandError

logger = logging.getLogger(__name__)

BLOB_DIRECTORY = "blobs-v1"  # The name carries the format version.
_PARTIAL_SUFFIX = ".partial"
_DIGEST = re.compile(r"[0-9a-f]{64}")


def check_digest(digest: str) -> None:
    if not _DIGEST.fullmatch(digest):
        raise CommandError(f"digest is {digest[:80]!r}, expected 64 lowercase hexadecimal digits")


def has_digest(data: bytes | memoryview, digest: str) -> bool:
    return blake3(data).hexdigest() == digest


class BlobStore:
    """Methods are thread-safe, and all except `has_blob` block."""

    def __init__(self, directory: Path, size_limit: int) -> None:
        self._directory = directory / BLOB_DIRECTORY
        self._size_limit = size_limit
        self._sizes: OrderedDict[str, int] = OrderedDict()  # Least recently used first.
        self._pins: defaultdict[str, set[str]] = defaultdict(set)  # Digests by buffer handle.
        self._lock = threading.Lock()
        try:
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._directory.mkdir(mode=0o700, exist_ok=True)
            self._scan_directory()
        except OSError as error:
            raise UserError(f"cannot use --dir {directory}: {error.strerror}") from error
        if not os.access(self._directory, os.W_OK):
            raise UserError(f"cannot use --dir {directory}: {self._directory} is read-only")
        self._evict_blobs(0)

    def has_blob(self, digest: str) -> bool:
        check_digest(digest)
        return digest in self._sizes

    def load_blob(self, digest: str) -> bytes | None:
        """Return the verified blob, or None. A damaged file is deleted."""
        path = self._get_path(digest)
        try:
            data = path.read_bytes()
        except OSError:
            data = None
        if data is not None and not has_digest(data, digest):
            logger.warning("discarding the damaged blob %s", path)
            data = None
        with self._lock:
            if data is None:
                self._delete_blob(digest)
            else:
                self._record_use(digest, len(data))
        return data

    def read_range(self, digest: str, offset: int, size: int) -> bytes:
        """Return unverified bytes for a peer, which verifies the whole blob."""
        try:
            with self._get_path(digest).open("rb", buffering=0) as file:
                return os.pread(file.fileno(), size, offset)
        except OSError as error:
            raise CommandError(f"cannot read blob {digest}: {error.strerror}") from error

    def store_blob(self, digest: str, data: bytes | memoryview) -> None:
        """Cache verified data, if the size limit allows it. Raises `OSError`."""
        path = self._get_path(digest)
        with self._lock:
            if not self._evict_blobs(len(data)):
                logger.warning("blob %s is not cached: --cache-size is too small", digest)
                return
            self._write_atomically(path, data)
            self._record_use(digest, len(data))

    def pin_blob(self, handle: str, digest: str) -> None:
        """Exempt a blob from eviction while the buffer `handle` holds it."""
        with self._lock:
            self._pins[handle].add(digest)

    def unpin_blobs(self, handle: str) -> None:
        with self._lock:
            self._pins.pop(handle, None)

    def _get_path(self, digest: str) -> Path:
        check_digest(digest)
        return self._directory / digest

    def _scan_directory(self) -> None:
        for path in sorted(self._directory.iterdir(), key=lambda path: path.stat().st_mtime_ns):
            if _DIGEST.fullmatch(path.name):
                self._sizes[path.name] = path.stat().st_size
            elif path.suffix == _PARTIAL_SUFFIX:
                path.unlink()

    def _write_atomically(self, path: Path, data: bytes | memoryview) -> None:
        descriptor, name = tempfile.mkstemp(_PARTIAL_SUFFIX, dir=self._directory)
        try:
            with os.fdopen(descriptor, "wb") as file:
                file.write(data)
                file.flush()
                os.fsync(descriptor)  # Otherwise a power loss costs another download.
            Path(name).replace(path)
        finally:
            Path(name).unlink(missing_ok=True)

    def _record_use(self, digest: str, size: int) -> None:
        self._sizes[digest] = size
        self._sizes.move_to_end(digest)
        with contextlib.suppress(OSError):
            os.utime(self._get_path(digest))  # Preserves the order across restarts.

    def _evict_blobs(self, required_size: int) -> bool:
        """Free `required_size` bytes of the limit. If that is impossible, evict nothing."""
        pinned = set[str]().union(*self._pins.values())
        excess = sum(self._sizes.values()) + required_size - self._size_limit
        evicted = []
        for digest, size in self._sizes.items():
            if excess > 0 and digest not in pinned:
                evicted.append(digest)
                excess -= size
        if excess > 0:
            return False
        for digest in evicted:
            self._delete_blob(digest)
        return True

    def _delete_blob(self, digest: str) -> None:
        self._sizes.pop(digest, None)
        with contextlib.suppress(OSError):
            self._get_path(digest).unlink()
