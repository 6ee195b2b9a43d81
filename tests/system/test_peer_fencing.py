"""A fenced process sends altered activations and KV, with valid checksums, to a former peer.

The data is for positions that the receiver lacks, so only the fence can reject it. Each test also
runs with a receiver whose fence is removed, and then requires wrong tokens.
"""

import contextlib
import itertools
import math
import signal

import pytest

from tests.system.harness import (
    SPLITSERVE,
    WAIT_TIMEOUT_S,
    get_faulty_program,
    is_listening,
    wait_until,
)
from tests.system.streams import run_load

SENDER, RECEIVER = "worker-0", "worker-1"
LONG_EVICTION_TIMEOUT = "--eviction-timeout=600"  # Only the restart of SENDER causes an eviction.

pytestmark = pytest.mark.parametrize("has_fencing", [True, False], ids=["fencing", "no-fencing"])


class FencingScenario:
    """Replaces `SENDER` and `RECEIVER` with processes of the test."""

    def __init__(self, cluster, directory, reserve_port, has_fencing):
        self._cluster = cluster
        self._has_fencing = has_fencing
        self._trigger_file = directory / "trigger"
        self._directories = (directory / f"process-{index}" for index in itertools.count())
        self._ports = {SENDER: reserve_port(), RECEIVER: reserve_port()}
        cluster.move_worker(RECEIVER, self._ports[RECEIVER])
        self.start_worker(RECEIVER, None if has_fencing else "no-peer-fencing")
        cluster.wait_for_state("healthy")
        cluster.move_worker(SENDER, self._ports[SENDER])
        self._stale_process = self.start_worker(SENDER, "stale-peer-data")
        cluster.wait_for_state("healthy")

    def start_worker(self, name, defect=None):
        program = get_faulty_program(defect, self._trigger_file) if defect else SPLITSERVE
        arguments = (f"--port={self._ports[name]}", f"--dir={next(self._directories)}")
        return self._cluster.start_node_copy(name, *arguments, program=program)

    @contextlib.contextmanager
    def run_load(self):
        """The prompts are short, so that one altered position changes the tokens."""
        with contextlib.ExitStack() as stack:
            if not self._has_fencing:
                stack.enter_context(pytest.raises(AssertionError, match="wrong tokens"))
            yield stack.enter_context(run_load(self._cluster, 12, 5, max_stall_s=math.inf))

    def withhold_messages(self, message_type):
        self._trigger_file.touch()
        line = f"{message_type} for {RECEIVER}"
        wait_until(lambda: line in self._trigger_file.read_text(), f"a {line} is withheld")

    def fence_sender(self, successor_defect=None):
        """Return the process that has taken over the sender's address."""
        status = self._cluster.get_status()
        self._stale_process.send_signal(signal.SIGUSR1)
        address = f"127.0.0.1:{self._ports[SENDER]}"
        wait_until(lambda: not is_listening(address), f"{address} is free")
        successor = self.start_worker(SENDER, successor_defect)
        self._cluster.wait_for_eviction(status)
        return successor

    def send_withheld_messages(self):
        self._stale_process.send_signal(signal.SIGUSR2)
        assert self._stale_process.wait(WAIT_TIMEOUT_S) == 0


def test_altered_activations_are_used_only_without_fencing(
    create_cluster, tmp_path, reserve_port, has_fencing
):
    cluster = create_cluster("--shards=2", LONG_EVICTION_TIMEOUT)
    scenario = FencingScenario(cluster, tmp_path, reserve_port, has_fencing)
    for name in ("worker-2", "worker-3"):  # No other route may compute the withheld positions.
        cluster.inject_fault("kill", name)
    with scenario.run_load() as load:
        scenario.withhold_messages("Step")
        # This successor withholds its steps too, so the sessions still await the same positions.
        successor = scenario.fence_sender(successor_defect="stale-peer-data")
        scenario.send_withheld_messages()
        successor.kill()
        successor.wait()
        scenario.start_worker(SENDER)
        load.wait_for_progress(40)


def test_altered_kv_is_used_only_without_fencing(
    create_cluster, tmp_path, reserve_port, has_fencing
):
    # A suspected sender's sessions would move to the receiver, which would compute the KV itself.
    cluster = create_cluster("--shards=1", "--fixed-deadline=2000", LONG_EVICTION_TIMEOUT)
    scenario = FencingScenario(cluster, tmp_path, reserve_port, has_fencing)
    with scenario.run_load() as load:
        scenario.withhold_messages("KvAppend")
        load.wait_for_progress(3)
        with load.suspend_streams():  # Otherwise the receiver would recompute the withheld KV.
            successor = scenario.fence_sender()
            scenario.send_withheld_messages()
            successor.kill()
        load.wait_for_progress(40)
