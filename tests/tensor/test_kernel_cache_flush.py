import os

import numba

from splitserve.tensor.kernels.compiler import compile_entry_point


def test_new_cache_entry_is_flushed(monkeypatch, tmp_path):
    def add_one(value):
        return value + 1

    flushed_inodes = set()
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))
    monkeypatch.setattr(os, "fsync", lambda fd: flushed_inodes.add(os.fstat(fd).st_ino))
    assert compile_entry_point(add_one).ctypes(1) == 2

    [directory] = tmp_path.iterdir()
    files = [path for path in directory.iterdir() if path.suffix != ".lock"]
    assert {path.suffix for path in files} == {".nbi", ".nbc", ".blake3"}
    assert flushed_inodes == {path.stat().st_ino for path in (directory, *files)}
