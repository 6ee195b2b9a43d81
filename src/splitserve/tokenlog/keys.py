"""The keys of one cluster. Numbers have a fixed width, so key order is numeric order."""

import re

import blake3
import xxhash

from splitserve.errors import UserError

# Index and chunk keys are spread over buckets, and scanned one bucket at a time, because etcd 3.4
# visits every key of a range even if the request has a limit.
BUCKET_COUNT = 256
DIGEST_SIZE = 16
ROOT_PREFIX = b"/splitserve/"
CLUSTER_NAME_PATTERN = re.compile(r"[\w.-]{1,64}", re.ASCII)


def get_bucket(tag: int) -> int:
    return xxhash.xxh3_64_intdigest(tag.to_bytes(8)) % BUCKET_COUNT


def hash_session_id(session_id: str) -> bytes:
    return blake3.blake3(session_id.encode()).digest(DIGEST_SIZE)


def parse_key_suffix(key: bytes) -> bytes:
    """Return the bytes that the last, hexadecimal component of `key` encodes."""
    return bytes.fromhex(key.rpartition(b"/")[2].decode())


class KeySpace:
    def __init__(self, cluster_name: str) -> None:
        if not CLUSTER_NAME_PATTERN.fullmatch(cluster_name):
            raise UserError(
                f"cluster name {cluster_name!r} must be 1 to 64 letters, digits, '.', '-' or '_'"
            )
        self.root = ROOT_PREFIX + cluster_name.encode() + b"/"
        self.leader = self.root + b"leader"
        self.state = self.root + b"state"
        self.batch_prefix = self.root + b"batch/"
        self.index_prefix = self.root + b"index/"
        self.chunk_prefix = self.root + b"chunk/"
        self.id_prefix = self.root + b"id/"
        self.session_prefix = self.root + b"session/"

    def get_batch_key(self, sequence: int) -> bytes:
        return self.batch_prefix + b"%016x" % sequence

    def get_id_prefix(self, id_digest: bytes) -> bytes:
        return self.id_prefix + b"%s/" % id_digest.hex().encode()

    def get_id_key(self, id_digest: bytes, tag: int) -> bytes:
        return self.get_id_prefix(id_digest) + b"%016x" % tag

    def get_index_prefix(self, bucket: int) -> bytes:
        return self.index_prefix + b"%02x/" % bucket

    def get_index_key(self, tag: int) -> bytes:
        return self.get_index_prefix(get_bucket(tag)) + b"%016x" % tag

    def get_session_prefix(self, tag: int) -> bytes:
        return self.session_prefix + b"%016x/" % tag

    def get_header_key(self, tag: int) -> bytes:
        return self.get_session_prefix(tag) + b"header"

    def get_segment_key(self, tag: int, start: int | None) -> bytes:
        """Return the key of one segment of a session's tokens.

        `start` is None for a segment that has a finish reason and no tokens.
        """
        suffix = b"end" if start is None else b"%08x" % start
        return self.get_session_prefix(tag) + b"tokens/" + suffix

    def get_chunk_key(self, digest: bytes) -> bytes:
        return self.chunk_prefix + digest.hex().encode()

    def get_chunk_prefix(self, bucket: int) -> bytes:
        return self.get_chunk_key(bytes([bucket]))
