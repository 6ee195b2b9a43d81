import logging

import aiohttp
import pytest

from splitserve.model.tokenizer import load_tokenizer
from tests.gateway.harness import Harness


@pytest.fixture(scope="session")
def tokenizer():
    return load_tokenizer("synthetic:tiny")


@pytest.fixture
async def harness(tokenizer, caplog):
    async with aiohttp.ClientSession() as http, Harness(tokenizer, http) as harness:
        yield harness
    assert [
        record for record in caplog.get_records("call") if record.levelno >= logging.ERROR
    ] == []
