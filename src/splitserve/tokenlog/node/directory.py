"""A log node's `--dir`: its lock, and its format version, which names the store that it serves."""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from splitserve.errors import UserError, check_format_version
from splitserve.tokenlog.etcd.member.directory import MemberDirectory

FORMAT_VERSION = 2
ETCD_FORMAT_VERSION = 1
_VERSION_PREFIX = "format-v"  # The version is in the name of an empty file, which cannot be torn.


class LogDirectory:
    def __init__(self, path: Path, descriptor: int) -> None:
        self.path = path
        self.etcd = MemberDirectory(path, descriptor)
        self.journal_path = path / "journal"  # In version 1, it is a verified copy of etcd's logs.
        self.import_path = path / "journal.import"
        # Exists from this node's copy of etcd's files until their erasure, which it permits.
        self._copy_marker = self.journal_path / "copied-from-etcd"
        self._creation_marker = self.journal_path / "created-empty"
        self._descriptor = descriptor

    @property
    def is_journal(self) -> bool:
        return (self.path / f"{_VERSION_PREFIX}{FORMAT_VERSION}").exists()

    @property
    def was_created_empty(self) -> bool:
        return self._creation_marker.exists()

    @property
    def is_erasure_pending(self) -> bool:
        return self._copy_marker.exists()

    def has_uncopied_etcd_data(self) -> bool:
        return self.etcd.has_data() and not self.is_erasure_pending

    def mark_created_empty(self) -> None:
        self.journal_path.mkdir(mode=0o700, exist_ok=True)
        self._creation_marker.touch(mode=0o600)

    def set_format_version(self, version: int) -> None:
        marker = self.path / f"{_VERSION_PREFIX}{version}"
        try:
            for previous_marker in list(self.path.glob(f"{_VERSION_PREFIX}*")):
                previous_marker.rename(marker)
            marker.touch(mode=0o600)
            os.fsync(self._descriptor)
        except OSError as error:
            raise UserError(f"cannot write to --dir {self.path}: {error.strerror}") from error

    def start_import(self) -> None:
        shutil.rmtree(self.import_path, ignore_errors=True)
        self.import_path.mkdir(mode=0o700)
        (self.import_path / self._copy_marker.name).touch(mode=0o600)

    def install_import(self) -> None:
        self.import_path.rename(self.journal_path)
        os.fsync(self._descriptor)

    def erase_etcd_files(self) -> None:
        shutil.rmtree(self.import_path, ignore_errors=True)
        self.etcd.delete_files()
        os.fsync(self._descriptor)
        self._copy_marker.unlink(missing_ok=True)


@contextmanager
def lock_directory(path: Path) -> Iterator[LogDirectory]:
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(path, os.O_RDONLY)
    except OSError as error:
        raise UserError(f"cannot open --dir {path}: {error.strerror}") from error
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UserError(f"--dir {path} is in use by another log node") from None
        # The log of another version would be misread, or replaced as if it were empty.
        for marker in path.glob(f"{_VERSION_PREFIX}*"):
            if (version := marker.name.removeprefix(_VERSION_PREFIX)) != str(ETCD_FORMAT_VERSION):
                check_format_version(f"--dir {path}", version, FORMAT_VERSION)
        yield LogDirectory(path, descriptor)
    finally:
        os.close(descriptor)
