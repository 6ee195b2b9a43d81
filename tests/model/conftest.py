import huggingface_hub.constants  # noqa: F401  Fixes the Hub's cache path before it is redirected.
import pytest

from splitserve.model.tokenizer import load_tokenizer


@pytest.fixture(autouse=True)
def cache_directory(tmp_path_factory, monkeypatch):
    directory = tmp_path_factory.mktemp("cache")
    monkeypatch.setenv("XDG_CACHE_HOME", str(directory))
    return directory


@pytest.fixture(scope="session")
def tokenizer():
    return load_tokenizer("synthetic:tiny")
