"""`splitserve worker` as a real process."""

import resource
import subprocess
import sys
import time

import pytest

from splitserve.protocol.worker.device import AllocateBuffer, GetTensor
from splitserve.protocol.worker.steps import StepResult
from splitserve.tensor.self_test import EXPECTED_DIGEST
from splitserve.worker.weights.blob_store import BLOB_DIRECTORY
from tests.helpers import TIMEOUT_S
from tests.worker.core_harness import create_chain, create_step
from tests.worker.socket_harness import WorkerClient

COMMAND = [sys.executable, "-m", "splitserve", "worker", "--port=0", "--threads=1"]


@pytest.fixture
async def start_process(tmp_path):
    processes = []

    async def start_process(*arguments):
        command = [*COMMAND, f"--dir={tmp_path / 'new' / 'cache'}", *arguments]
        processes.append(process := subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        address = next(line for line in process.stderr if "listening on" in line).split()[-1]
        client = await WorkerClient(address).connect()
        assert (await client.send_hello()).self_test_digest == EXPECTED_DIGEST
        return process, client

    yield start_process
    for process in processes:
        process.terminate()
        _, errors = process.communicate(timeout=TIMEOUT_S)
        assert process.returncode == 0
        assert "Traceback" not in errors


@pytest.mark.parametrize(
    ("step_time", "duration_s", "overrun_count"),
    [("20,2,800", 6 * (20 + 10 * 2 + 45 / 10) / 1000, 0), ("0,0,0", 0, 2)],
)
async def test_step_time_is_a_minimum(start_process, step_time, duration_s, overrun_count):
    _, client = await start_process(f"--step-time={step_time}")
    await client.load_layers()
    await client.configure_worker([client])
    started_at = time.monotonic()
    for block in range(2):
        client.send_message(create_step(create_chain([block]), [5] * 10, block_size=16))
    for step_count in (1, 2):
        assert isinstance(await client.get_event(), StepResult)
        assert time.monotonic() - started_at >= step_count * duration_s
    assert (await client.get_report()).overrun_count == overrun_count


async def test_failed_disk_write_does_not_fail_a_load(start_process, tmp_path):
    process, client = await start_process()
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1000, 1000))  # Like a full disk.
    data = bytes(range(256)) * 100
    await client.send_request(AllocateBuffer("a", len(data)))
    await client.load_blob(data, "a")
    assert (await client.send_request(GetTensor("a", 0, len(data)))).data == data
    assert not list((tmp_path / "new" / "cache" / BLOB_DIRECTORY).iterdir())


@pytest.mark.parametrize("argument", ["--step-time=1,2", "--memory=much"])
def test_bad_value_is_named(tmp_path, argument):
    command = [*COMMAND, f"--dir={tmp_path}", argument]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert result.stderr.startswith("error:")
    assert argument.split("=")[1] in result.stderr
