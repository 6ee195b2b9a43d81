import os

import huggingface_hub.constants  # noqa: F401  Fixes the Hub's cache path before it is redirected.
import pytest

from splitserve.errors import UserError
from splitserve.model.files import ModelFiles
from splitserve.model.tokenizer import load_tokenizer
from tests.model import checkpoints


@pytest.fixture(autouse=True)
def cache_directory(tmp_path_factory, monkeypatch):
    directory = tmp_path_factory.mktemp("cache")
    monkeypatch.setenv("XDG_CACHE_HOME", str(directory))
    return directory


@pytest.fixture(scope="session")
def tokenizer():
    return load_tokenizer("synthetic:tiny")


@pytest.fixture(scope="session")
def real_model():
    try:
        ModelFiles(checkpoints.REAL_MODEL).require_file("model.safetensors")
    except UserError as error:
        if os.environ.get("CI"):
            raise
        pytest.skip(str(error))
    return checkpoints.REAL_MODEL
