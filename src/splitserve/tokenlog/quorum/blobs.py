"""Byte strings in SQLite that a deletion erases completely.

`secure_delete` misses the copies that remain in a page when SQLite moves rows to another. Each blob
is therefore encrypted with its own key. A key's row is only appended and overwritten in place, so
it never moves. This gives erasure, not secrecy. See journal/quorum-journal.md.
"""

import sqlite3
from secrets import token_bytes

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from splitserve.tokenlog.quorum.integrity import DamageError

SCHEMA = """
CREATE TABLE blobs (id INTEGER PRIMARY KEY, ciphertext BLOB);
CREATE TABLE cipher_keys (id INTEGER PRIMARY KEY, cipher_key BLOB);
CREATE TABLE free_ids (id INTEGER PRIMARY KEY);
"""
_ERASED_KEY = bytes(16)
_NONCE = bytes(12)  # A key encrypts only one message.


def generate_cipher_key() -> bytes:
    return token_bytes(len(_ERASED_KEY))


class BlobTable:
    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute

    def insert_blob(self, content: bytes) -> int:
        """Return the blob's id."""
        key = generate_cipher_key()
        (blob_id,) = self._execute("SELECT min(id) FROM free_ids").fetchone()
        if blob_id is None:
            blob_id = self._execute("INSERT INTO cipher_keys VALUES (NULL, ?)", (key,)).lastrowid
        else:
            self._execute("DELETE FROM free_ids WHERE id = ?", (blob_id,))
            query = "UPDATE cipher_keys SET cipher_key = ? WHERE id = ? AND cipher_key = ?"
            if self._execute(query, (key, blob_id, _ERASED_KEY)).rowcount != 1:
                raise DamageError(f"blob {blob_id} is wrongly listed as free")
        ciphertext = AESGCM(key).encrypt(_NONCE, content, None)
        self._execute("INSERT INTO blobs VALUES (?, ?)", (blob_id, ciphertext))
        return int(blob_id)

    def read_blob(self, blob_id: int) -> bytes:
        query = "SELECT cipher_key, ciphertext FROM blobs JOIN cipher_keys USING (id) WHERE id = ?"
        try:
            key, ciphertext = self._execute(query, (blob_id,)).fetchone()
            return AESGCM(key).decrypt(_NONCE, ciphertext, None)
        except (InvalidTag, TypeError, ValueError):
            raise DamageError(f"blob {blob_id} is missing or has a wrong checksum") from None

    def erase_blob(self, blob_id: int) -> None:
        self._execute("UPDATE cipher_keys SET cipher_key = ? WHERE id = ?", (_ERASED_KEY, blob_id))
        self._execute("DELETE FROM blobs WHERE id = ?", (blob_id,))
        self._execute("INSERT INTO free_ids VALUES (?)", (blob_id,))
