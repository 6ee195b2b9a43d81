"""A `Disk` of in-memory SQLite databases that can fill up, lose writes and be rolled back."""

import sqlite3

from splitserve.tokenlog.quorum.database import Database


class FallibleConnection(sqlite3.Connection):
    disk = None

    def commit(self):
        if self.disk.is_full:
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error
        super().commit()
        self.synced_image = self.serialize()


class MemoryDisk:
    def __init__(self, image=b""):
        self.is_full = False
        self.install_count = 0
        self._connection = self._connect(image)
        self._copy = None

    def get_synced_image(self):
        """Return what a power loss would leave."""
        return self._connection.synced_image

    def replace_image(self, image):
        """Change the file under the open connection. Return False if that has a transaction."""
        if self._connection.in_transaction:
            return False
        self._connection.deserialize(image)
        self._connection.synced_image = image
        return True

    def open_database(self):
        return Database(self._connection)

    def create_copy(self):
        self._copy = self._connect(b"")
        return Database(self._copy)

    def delete_copy(self):
        self._copy = None

    def install_copy(self):
        self._connection = self._connect(self._copy.synced_image)
        self.install_count += 1
        return self.open_database()

    def release_reserve(self):
        pass

    def _connect(self, image):
        connection = sqlite3.connect(":memory:", factory=FallibleConnection)
        connection.disk, connection.synced_image = self, image
        # Small pages give a few rows a tree with several levels.
        connection.executescript("PRAGMA page_size = 512; PRAGMA cell_size_check = ON")
        if image:
            connection.deserialize(image)
        return connection
