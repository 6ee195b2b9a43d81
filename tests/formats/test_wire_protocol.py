"""The sample frames decode, and both nodes of a mixed-version pair name the cause."""

import asyncio
import contextlib
import subprocess

import pytest

from splitserve.protocol.peer import ToWorker
from splitserve.protocol.worker.connection import Hello
from splitserve.protocol.worker.unions import FromWorker
from splitserve.rpc.connection import RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.frame import PROTOCOL_VERSION, FrameDecoder, ProtocolError
from splitserve.rpc.tls import create_credentials
from tests.formats.contents import ENVELOPES, SAMPLE_DIRECTORY
from tests.system.harness import get_faulty_program


@contextlib.contextmanager
def start_worker_of_other_release(*arguments):
    command = [*get_faulty_program("different-protocol", ""), "worker", "--port=0", "--threads=1"]
    with subprocess.Popen([*command, *arguments], stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process.stderr
        finally:
            process.kill()


def decode_sample(name):
    data, decoder = (SAMPLE_DIRECTORY / name).read_bytes(), FrameDecoder(ToWorker)
    decoder.get_buffer()[: len(data)] = data
    decoder.commit_bytes(len(data))
    return list(iter(decoder.decode_frame, None))


def test_sample_frames_decode():
    assert decode_sample("frames-v2") == ENVELOPES


def test_frames_of_version_1_are_refused():
    with pytest.raises(ProtocolError, match="the peer sent version 1"):
        decode_sample("frames-v1")


@pytest.mark.parametrize("has_tls", [False, True])
async def test_both_nodes_report_a_version_mismatch(tmp_path, has_tls):
    arguments, credentials = [f"--dir={tmp_path}"], None
    if has_tls:
        credentials = create_credentials(tmp_path / "credentials")
        arguments.append(f"--credentials={credentials.directory}")
    with start_worker_of_other_release(*arguments) as log_lines:
        address = next(line for line in log_lines if "listening on" in line).split()[-1]
        connection = await Endpoint(FromWorker, credentials).connect(address, RepliesOnly())
        with pytest.raises(ConnectionError, match="version mismatch: the peer sent version 99"):
            await connection.send_request(Hello("cluster", term=1))
        await asyncio.wait_for(connection.wait_closed(), 30)
        assert f"sent version {PROTOCOL_VERSION}, this node uses version 99" in next(log_lines)
