"""The `roverlake` profile in virtual time: production cores, modelled devices and links.

It compares scheduling and failure-detection choices without noise, in seconds and on one core.
Contexts are short, but each row is charged as if it were at position 7,500.

    python -m benchmarks.scheduler_model --overhead-ms 0.5 --fault pause
"""

import argparse
import itertools
import logging
import random
from array import array
from collections import defaultdict

import msgspec
import numpy as np

from splitserve.coordinator.interface import GatewayMessage
from splitserve.membership.cluster_state import create_cluster_record, encode_cluster_record
from splitserve.placement.planner import Placement
from splitserve.placement.replication import Replication
from splitserve.placement.topology import Topology
from splitserve.protocol.session import OpenSession, SessionRequest, SessionUpdates
from splitserve.settings import Settings
from splitserve.tensor.device import BLOCK_SIZE, KvLayout
from splitserve.tensor.sampling import SamplingParams
from splitserve.worker.interface import RunResult
from tests.simulation import world as simulation
from tests.simulation.coordinator import SimulatedCoordinator
from tests.simulation.engine import Engine, Network, Process
from tests.simulation.log import SimulatedLog
from tests.simulation.worker import SimulatedWorker

LAYER_COUNTS = (14, 14, 13, 13, 13, 13)
LINK_BYTES_PER_S = 5e6
FRAME_OVERHEAD_BYTES = 60
BLOCK_COUNT = 7000
SESSION_COUNT = 200
WARM_UP_S, HEALTHY_S, FAULT_S, RECOVERY_S = 4, 4, 4, 6


class CappedNetwork(Network):
    def __init__(self, engine, rng, overhead_s):
        super().__init__(engine, rng)
        self._overhead_s = overhead_s
        self._jitter_rng = random.Random(0)
        self._idle_at = defaultdict(float)
        self._arrivals = defaultdict(float)

    def send_message(self, sender, receiver, callback, *arguments):
        message = next(item for item in arguments if isinstance(item, msgspec.Struct))
        size = len(msgspec.msgpack.encode(message)) + FRAME_OVERHEAD_BYTES
        duration_s = size / LINK_BYTES_PER_S

        def enter_receiver():
            wait_s = self._reserve_link(receiver, "in", duration_s)
            # Measured delays have a long tail, with a mean of 1.3 times their median.
            overhead_s = self._overhead_s * self._jitter_rng.lognormvariate(-0.25, 0.7)
            arrival = self.engine.now + wait_s + duration_s + overhead_s
            self._arrivals[sender, receiver] = max(arrival, self._arrivals[sender, receiver] + 1e-6)
            delay_s = self._arrivals[sender, receiver] - self.engine.now
            receiver.call_later(delay_s, callback, *arguments)

        self.engine.call_later(self._reserve_link(sender, "out", duration_s), enter_receiver)

    def _reserve_link(self, node, direction, duration_s):
        if node.name == "coordinator":
            return 0
        start = max(self.engine.now, self._idle_at[node.name, direction])
        self._idle_at[node.name, direction] = start + duration_s
        return start - self.engine.now


class TimedWorker(SimulatedWorker):
    """Takes the profile's step time and sends the profile's byte counts, but computes nothing."""

    def create_device(self):
        return self

    def create_layout(self):
        return KvLayout(BLOCK_COUNT, BLOCK_SIZE, LAYER_COUNTS[self.shard], 1, 4)

    def read_kv(self, ranges):
        return bytes(int(ranges[:, 2].sum()) * 16 * LAYER_COUNTS[self.shard])

    def write_kv(self, ranges, data):
        pass

    def submit_run(self, graph, batch, layer_count):
        row_count, now = len(batch.positions), self.engine.now
        duration_s = layer_count * (0.225 + row_count * (0.004 + 0.002 * 7500 / 8000)) / 1000
        self.busy_until = max(now, self.busy_until) + duration_s
        is_last = self.shard == len(LAYER_COUNTS) - 1
        result = RunResult(
            bytes(4 * len(batch.sampling) if is_last else 640 * row_count), duration_s
        )
        self.call_later(self.busy_until - now, self.handle_run_result, result)


class Users(Process):
    """The sessions of one gateway."""

    def __init__(self, world, gateway_id=0):
        super().__init__(world.engine, f"gateway-{gateway_id}")
        self.gaps = []  # End time and length.
        self.first_token_delays = []
        self._world = world
        self._channels = itertools.count()
        self._gateway_id = gateway_id
        self._commands = {}  # These two are by channel.
        self._token_times = {}
        for _ in range(SESSION_COUNT):
            self.call_later(world.rng.uniform(0.5, 2.5), self._open_session, world.rng.random())

    def check_logged(self, message):
        pass

    def repeat_commands(self):
        for command in self._commands.values():
            self._send_command(command)

    def receive_message(self, message):
        now = self.engine.now
        for update in message.updates if isinstance(message, SessionUpdates) else ():
            if update.token_ids:
                samples = self.gaps if update.position > 1 else self.first_token_delays
                samples.append((now, now - self._token_times[update.channel]))
                self._token_times[update.channel] = now
            if update.finish_reason:
                del self._commands[update.channel]
                self._open_session(1)

    def _open_session(self, remaining_fraction):
        rng, channel = self._world.rng, next(self._channels)
        prompt = array("i", rng.choices(range(16), k=round(30 * rng.lognormvariate(0, 0.5)) + 1))
        max_tokens = round(450 * rng.lognormvariate(0, 0.4) * remaining_fraction) + 1
        sampling = SamplingParams(temperature=rng.choice([0, 0.7, 1]))
        session_id = f"{self.name}.{channel}"
        request = SessionRequest(session_id, "", prompt.tobytes(), sampling, max_tokens, (), b"")
        self._token_times[channel] = self.engine.now
        self._commands[channel] = OpenSession(channel, request)
        self._send_command(self._commands[channel])

    def _send_command(self, command):
        self._world.leader.dispatch_event(GatewayMessage(self._gateway_id, command))


class World(simulation.World):
    def __init__(self, seed, overhead_s, settings, group_count=1):
        self.rng, self.engine, self.settings = random.Random(seed), Engine(), settings
        self.network = CappedNetwork(self.engine, self.rng, overhead_s)
        layer_ranges = tuple(itertools.pairwise([0, *itertools.accumulate(LAYER_COUNTS)]))
        topology = Topology(6, 2, group_count, 8192)
        self.placement = Placement(topology, layer_ranges, (1,) * 6, BLOCK_COUNT)
        self.workers = [TimedWorker(self, worker_id) for worker_id in range(topology.slot_count)]
        record = create_cluster_record("", self.placement, {w.name: "" for w in self.workers})
        self.log = SimulatedLog(self.engine, self.rng, encode_cluster_record(record))
        self.device_connections = {}
        self.leader = SimulatedCoordinator(self)
        self.clients = []


def run_model(seed, overhead_s, fault, settings):
    world = World(seed, overhead_s, settings)
    world.clients = [Users(world)]
    fault_at = WARM_UP_S + HEALTHY_S
    world.engine.run_for(fault_at)
    worker = world.workers[seed % 12]
    worker.pause_for(FAULT_S)
    if fault == "disconnect":
        worker.connection.reset()
    world.engine.run_for(FAULT_S)
    restoration_s = 0
    for _ in range(RECOVERY_S * 10):
        world.engine.run_for(0.1)
        restoration_s += 0.1 * (world.leader.core.get_status().state != "healthy")

    def select_samples(samples, start, end):
        return np.array([length for time, length in samples if start <= time < end] or [np.inf])

    users = world.clients[0]
    first_token_delays = select_samples(users.first_token_delays, WARM_UP_S, np.inf)
    return {
        "healthy tokens/s": 1 / select_samples(users.gaps, WARM_UP_S, fault_at).mean(),
        "one down": 1 / select_samples(users.gaps, fault_at + 0.5, fault_at + FAULT_S).mean(),
        "stall ms": 1000 * select_samples(users.gaps, fault_at, fault_at + FAULT_S).max(),
        "rejoin stall ms": 1000 * select_samples(users.gaps, fault_at + FAULT_S, np.inf).max(),
        "restoration s": restoration_s,
        "first token p95 ms": 1000 * np.percentile(first_token_delays, 95),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--overhead-ms", type=float, default=0.5, help="Mean per message.")
    parser.add_argument("--fault", choices=["pause", "disconnect"], default="pause")
    parser.add_argument("--pipeline-depth", type=int)
    parser.add_argument("--replication", type=Replication, default=Replication.STREAM)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 3, 5], help="Worker indices.")
    arguments = parser.parse_args()
    logging.disable()
    settings = Settings(arguments.pipeline_depth, replication=arguments.replication)
    for seed in arguments.seeds:
        figures = run_model(seed, arguments.overhead_ms / 1000, arguments.fault, settings)
        print(", ".join(f"{name} {value:.1f}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
