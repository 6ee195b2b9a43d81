import pytest

from splitserve.tokenlog.store_kind import StoreKind


@pytest.fixture
def client(store):
    return store.client


@pytest.fixture(scope="module")
def store_kind():
    return StoreKind.ETCD


@pytest.fixture(autouse=True)
def select_etcd(monkeypatch):
    monkeypatch.setenv("SPLITSERVE_LOG_STORE", StoreKind.ETCD)
