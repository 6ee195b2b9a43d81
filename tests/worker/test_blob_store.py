import pytest
from blake3 import blake3

from splitserve.errors import UserError
from splitserve.worker.interface import CommandError
from splitserve.worker.weights.blob_store import BLOB_DIRECTORY
from tests.worker.stored_blocks import load_blob, open_blob_store


def store_blob(store, value, size=100):
    data = bytes([value]) * size
    digest = blake3(data).hexdigest()
    store.store_blob(digest, data)
    return digest


def list_files(directory):
    return {path.name for path in (directory / BLOB_DIRECTORY).iterdir()}


async def test_least_recently_used_blob_is_evicted(tmp_path):
    store = open_blob_store(tmp_path, 250)
    first, _ = store_blob(store, 1), store_blob(store, 2)
    await load_blob(store, first)
    third = store_blob(store, 3)
    assert list_files(tmp_path) == {first, third}
    assert (tmp_path / BLOB_DIRECTORY / first).stat().st_mode & 0o777 == 0o600


def test_blob_in_use_is_kept_within_the_limit(tmp_path):
    store = open_blob_store(tmp_path, 250)
    pinned, unpinned = store_blob(store, 1), store_blob(store, 2)
    store.pin_blob("weights", pinned)
    store_blob(store, 3, size=200)
    assert list_files(tmp_path) == {pinned, unpinned}
    store.unpin_blobs("weights")
    assert {store_blob(store, 3, size=200)} == list_files(tmp_path)


def test_restart_applies_the_limit_and_removes_partial_files(tmp_path):
    store = open_blob_store(tmp_path, 1000)
    digests = {store_blob(store, value) for value in range(5)}
    (tmp_path / BLOB_DIRECTORY / "torn.partial").write_bytes(b"x")
    open_blob_store(tmp_path, 200)
    assert len(list_files(tmp_path)) == 2
    assert list_files(tmp_path) < digests


def test_digest_cannot_name_another_file(tmp_path):
    (tmp_path / "other").write_bytes(b"x")
    with pytest.raises(CommandError, match="digest"):
        open_blob_store(tmp_path, 100).read_range("../other", 0, 1)


def test_unusable_directory_is_named(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(UserError, match="--dir"):
        open_blob_store(tmp_path / "file" / "cache", 100)


def test_successive_model_versions_stay_within_the_limit(tmp_path):
    def load_version(handle):
        digests = set()
        for index in range(3):
            data = f"{handle}.{index}".encode().ljust(100)
            digests.add(digest := blake3(data).hexdigest())
            store.pin_blob(handle, digest)
            store.store_blob(digest, data)
        return digests

    store = open_blob_store(tmp_path, size_limit=700)
    serving_digests = load_version("serving")
    for handle in map(str, range(5)):
        digests = load_version(handle)
        sizes = {path.name: path.stat().st_size for path in (tmp_path / BLOB_DIRECTORY).iterdir()}
        assert sum(sizes.values()) <= 700
        assert serving_digests | digests <= sizes.keys()
        store.unpin_blobs(handle)
