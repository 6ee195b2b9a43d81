"""A real worker with one defect: `faulty_worker.py DEFECT TRIGGER_FILE worker OPTIONS...`."""

import resource
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

from splitserve.cli.main import main
from splitserve.rpc.worker_messages import Hello, Poll, StepResult
from splitserve.tensor.cpu import CpuDevice
from splitserve.worker.server import WorkerServer


def flip_lowest_bits(outputs):
    """Turn each token id into another valid one, or change each float32 by one ULP."""
    return (np.frombuffer(outputs, np.int32) ^ 1).tobytes()


def hang_device(trigger_file):
    """Block the device while `trigger_file` exists. The worker still answers polls."""
    run_graph = CpuDevice.run_graph

    def run_graph_after_hang(*arguments):
        while trigger_file.exists():
            time.sleep(0.05)
        return run_graph(*arguments)

    CpuDevice.run_graph = run_graph_after_hang


def alter_arithmetic(trigger_file):
    run_graph = CpuDevice.run_graph
    CpuDevice.run_graph = lambda *arguments: flip_lowest_bits(run_graph(*arguments))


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
    send_message, handle_message = WorkerServer.send_to_coordinator, WorkerServer.handle_message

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

    WorkerServer.send_to_coordinator = send_or_withhold
    WorkerServer.handle_message = handle_and_replay


DEFECTS = {
    "hung-device": hang_device,
    "different-arithmetic": alter_arithmetic,
    "full-disk": fail_disk_writes,
    "stale-results": replay_stale_results,
}

if __name__ == "__main__":
    DEFECTS[sys.argv.pop(1)](Path(sys.argv.pop(1)))
    main()
