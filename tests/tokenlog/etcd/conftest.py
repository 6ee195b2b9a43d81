import pytest


@pytest.fixture
def client(store):
    return store.client
