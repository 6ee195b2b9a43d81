"""Compilation when the kernel cache is read-only or damaged."""

import os

import pytest
from numba.core import caching, config

from splitserve.tensor.kernels.compiler import compile_entry_point, set_fallback_cache_directory


@pytest.mark.parametrize("has_fallback", [False, True])
def test_read_only_installation_compiles(monkeypatch, tmp_path, has_fallback):
    def refuse_write(self):
        raise PermissionError

    def add_one(value):
        return value + 1

    monkeypatch.setattr(config, "CACHE_DIR", "")
    for locator in (caching.InTreeCacheLocator, caching.UserWideCacheLocator):
        monkeypatch.setattr(locator, "ensure_cache_path", refuse_write)
    if has_fallback:
        set_fallback_cache_directory(tmp_path / "kernels")
    assert compile_entry_point(add_one).ctypes(1) == 2
    assert any(tmp_path.rglob("*.nbc")) == has_fallback


@pytest.mark.parametrize("suffix", ["nbc", "nbi", "blake3"])
@pytest.mark.parametrize(
    "damage", [lambda data: bytes([data[0] ^ 1]) + data[1:], lambda data: b""], ids=["bit", "empty"]
)
def test_damaged_entry_is_compiled_again_once(tmp_path, monkeypatch, suffix, damage):
    def decrement_value(value):
        return value - 1

    monkeypatch.setattr(config, "CACHE_DIR", str(tmp_path))
    compile_entry_point(decrement_value)
    (path,) = tmp_path.rglob(f"*.{suffix}")
    path.write_bytes(damage(path.read_bytes()))
    functions = [compile_entry_point(decrement_value) for _ in range(2)]
    assert [(function.ctypes(3), function.cache_hits) for function in functions] == [(2, 0), (2, 1)]


def test_new_cache_entry_is_flushed(monkeypatch, tmp_path):
    def add_one(value):
        return value + 1

    flushed_inodes = set()
    monkeypatch.setattr(config, "CACHE_DIR", str(tmp_path))
    monkeypatch.setattr(os, "fsync", lambda fd: flushed_inodes.add(os.fstat(fd).st_ino))
    assert compile_entry_point(add_one).ctypes(1) == 2

    [directory] = tmp_path.iterdir()
    files = [path for path in directory.iterdir() if path.suffix != ".lock"]
    assert {path.suffix for path in files} == {".nbi", ".nbc", ".blake3"}
    assert flushed_inodes == {path.stat().st_ino for path in (directory, *files)}
