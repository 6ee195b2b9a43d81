import asyncio

import pytest

from splitserve.tensor.cpu import CpuDevice
from splitserve.worker.blob_store import BlobStore
from splitserve.worker.server import WorkerServer
from tests.worker.socket_harness import WorkerClient


@pytest.fixture
async def start_worker(tmp_path):
    """Return a function that starts a worker on a free port and returns its accepted client."""
    tasks = []

    async def start_worker():
        worker_id = len(tasks)
        store = BlobStore(tmp_path / str(worker_id), 2**30)
        server = WorkerServer(CpuDevice(32 * 2**20, 1), store, None, None)
        listener = await server.listen("127.0.0.1", 0)
        tasks.append(asyncio.create_task(server.serve_forever(listener)))
        address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        client = await WorkerClient(address, worker_id).connect()
        await client.send_hello()
        return client

    yield start_worker
    for task in tasks:
        assert task.cancel(), task.exception()
    await asyncio.gather(*tasks, return_exceptions=True)
