"""Compilation when none of Numba's default cache locations is writable."""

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
