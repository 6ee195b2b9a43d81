"""A real worker with one defect: `faulty_worker.py DEFECT TRIGGER_FILE worker OPTIONS...`."""

import asyncio
import contextlib
import os
import resource
import signal
import sys
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from splitserve import rpc
from splitserve.cli.main import main
from splitserve.protocol.peer import KvAppend, KvReadReply
from splitserve.protocol.worker.connection import Hello
from splitserve.protocol.worker.device import GetTensor
from splitserve.protocol.worker.reports import Poll
from splitserve.protocol.worker.steps import Step, StepResult
from splitserve.rpc.connection import RemoteError
from splitserve.rpc.frame import FrameKind, encode_frame
from splitserve.tensor.cpu import CpuDevice
from splitserve.tensor.executor import CpuRun
from splitserve.tensor.run_queue import CpuRunQueue
from splitserve.worker.fencing import FencingState
from splitserve.worker.peers import PeerLinks
from splitserve.worker.server import WorkerServer


def flip_lowest_bits(outputs):
    """Turn each token id into another valid one, or change each float32 by one ULP."""
    return (np.frombuffer(outputs, np.int32) ^ 1).tobytes()


def flip_signs(data):
    """Negate each float32, or every second float16."""
    return (np.frombuffer(data, np.uint32) ^ np.uint32(2**31)).tobytes()


def hang_device(trigger_file):
    """Block the device while `trigger_file` exists. The worker still answers polls."""
    start_run, held_runs = CpuRunQueue.start_run, []

    def release_runs(queue):
        if trigger_file.exists():
            asyncio.get_running_loop().call_later(0.05, release_runs, queue)
            return
        while held_runs:
            start_run(queue, held_runs.pop(0))

    def start_run_after_hang(queue, run):
        held_runs.append(run)
        if len(held_runs) == 1:
            release_runs(queue)

    CpuRunQueue.start_run = start_run_after_hang


def alter_arithmetic(trigger_file):
    read_outputs = CpuRun.read_outputs
    CpuRun.read_outputs = lambda *arguments: flip_lowest_bits(read_outputs(*arguments))


def fail_disk_writes(trigger_file):
    """Make the kernel fail each file's writes after its first 100 bytes, as a full disk does."""
    run_self_test = CpuDevice.run_self_test

    def run_self_test_and_set_limit(device):
        digest = run_self_test(device)  # It may write to the kernel cache.
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
        return digest

    CpuDevice.run_self_test = run_self_test_and_set_limit


def replay_stale_results(trigger_file):
    """Once `trigger_file` exists, withhold results until fenced, then send them with wrong tokens.

    The file stores the results, so that a restarted worker sends those of its predecessor.
    """
    results = []
    if is_fenced := trigger_file.exists():
        results = msgspec.msgpack.decode(trigger_file.read_bytes(), type=list[StepResult])
    send_message, handle_message = WorkerServer._send_to_coordinator, WorkerServer.handle_message

    def send_or_withhold(server, message):
        if not is_fenced and isinstance(message, StepResult) and trigger_file.exists():
            message.outputs = flip_lowest_bits(message.outputs)
            results.append(message)
            temporary_file = trigger_file.with_suffix(".tmp")
            temporary_file.write_bytes(msgspec.msgpack.encode(results))
            temporary_file.replace(trigger_file)
        elif is_fenced or not results:
            send_message(server, message)

    def handle_and_replay(server, connection, envelope):
        nonlocal is_fenced
        handle_message(server, connection, envelope)
        if results and isinstance(envelope.message, Hello | Poll):
            is_fenced = is_fenced or envelope.epoch > results[-1].epoch
            for result in results if is_fenced else ():
                connection.send_message(result)

    WorkerServer._send_to_coordinator = send_or_withhold
    WorkerServer.handle_message = handle_and_replay


def reset_connection_mid_reply(trigger_file):
    """Consume `trigger_file`, and close the connection before the last byte of a result."""
    send_message = WorkerServer._send_to_coordinator

    def send_or_reset(server, message):
        connection = server._scheduler
        if connection and isinstance(message, StepResult) and trigger_file.exists():
            trigger_file.unlink()
            sender, body = connection._sender, msgspec.msgpack.encode(message)
            frame = encode_frame(FrameKind.MESSAGE, sender.epoch, sender.incarnation, 0, body)
            connection._transport.write(frame[:-1])
            asyncio.get_running_loop().call_later(0.01, connection.close)
            connection._send_frame = lambda *arguments: None
        else:
            send_message(server, message)

    WorkerServer._send_to_coordinator = send_or_reset


def send_stale_peer_data(trigger_file):
    """Once `trigger_file` exists, alter and withhold activations and KV, and list them in the file.

    SIGUSR1 closes the worker's port and incoming connections, so that a successor gets it fenced.
    SIGUSR2 sends the withheld messages, and exits with code 0 once the peers have handled them.
    """
    withheld, tasks = [], []
    send_message, listen = PeerLinks.send_message, WorkerServer.listen

    def send_or_withhold(links, worker_id, message):
        if not (isinstance(message, Step | KvAppend | KvReadReply) and trigger_file.exists()):
            return send_message(links, worker_id, message)
        if isinstance(message, Step):
            altered = replace(message, inputs=flip_signs(message.inputs))
        else:
            payload = replace(message.payload, data=flip_signs(message.payload.data))
            altered = replace(message, payload=payload)
        withheld.append((worker_id, altered))
        with trigger_file.open("a") as file:
            print(f"{type(message).__name__} for worker-{worker_id}", file=file)
        return True

    async def send_withheld_messages(links):
        receivers = {peer for peer, message in withheld if send_message(links, peer, message)}
        for peer in receivers:
            with contextlib.suppress(RemoteError):  # A peer handles messages in order.
                await links.send_request(peer, GetTensor("", 0, 0))
        os._exit(0 if receivers else 1)

    async def listen_and_handle_signals(server, host, port):
        def close_connections():
            for closable in (listener, *server._requests):
                closable.close()

        def start_sending():
            tasks.append(asyncio.create_task(send_withheld_messages(server._peers)))

        listener = await listen(server, host, port)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, close_connections)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, start_sending)
        return listener

    PeerLinks.send_message = send_or_withhold
    WorkerServer.listen = listen_and_handle_signals


def remove_peer_fencing(trigger_file):
    """Keep accepting every process that has ever been a member."""
    find_sender, members = FencingState.find_sender, {}

    def find_present_or_former_sender(fencing, origin):
        if member := find_sender(fencing, origin):
            members[origin.incarnation] = member
        return members.get(origin.incarnation)

    FencingState.find_sender = find_present_or_former_sender


def change_protocol_version(trigger_file):
    rpc.frame.PROTOCOL_VERSION = 99
    rpc.frame.PREAMBLE = rpc.connection.PREAMBLE = rpc.frame.MAGIC + bytes([99])


DEFECTS = {
    "hung-device": hang_device,
    "different-arithmetic": alter_arithmetic,
    "different-protocol": change_protocol_version,
    "full-disk": fail_disk_writes,
    "stale-results": replay_stale_results,
    "reset-mid-reply": reset_connection_mid_reply,
    "stale-peer-data": send_stale_peer_data,
    "no-peer-fencing": remove_peer_fencing,
}

if __name__ == "__main__":
    DEFECTS[sys.argv.pop(1)](Path(sys.argv.pop(1)))
    main()
