"""A whole simulated cluster, with a shape drawn from its seed."""

import random

from splitserve.coordinator.interface import GatewayMessage, SessionsExpired
from splitserve.membership.cluster_state import create_cluster_record, encode_cluster_record
from splitserve.placement.planner import Placement
from splitserve.placement.resources import ShardSize
from splitserve.placement.topology import Topology
from splitserve.protocol.session import ChangeWorker
from splitserve.settings import Settings
from tests.simulation.client import CONTEXT_LENGTH, SimulatedClient
from tests.simulation.coordinator import SimulatedCoordinator
from tests.simulation.engine import Engine, Network, Process, check_promise
from tests.simulation.log import SimulatedLog
from tests.simulation.model import BLOCK_SIZE, VOCAB_SIZE
from tests.simulation.worker import SimulatedWorker

ELECTION_TIMEOUT_S = 1.0


class World:
    def __init__(
        self, seed, replication, copy_counts=(1, 2, 2, 2, 3), group_counts=(1, 1, 2, 3), scale=1
    ):
        """`scale` multiplies the numbers of clients, of KV blocks and of steps in flight."""
        self._scale = scale
        rng = self.rng = random.Random(seed)
        self.engine = Engine()
        self.network = Network(self.engine, rng)
        self.shard_count = rng.randint(1, 3)
        topology = Topology(
            self.shard_count, rng.choice(copy_counts), rng.choice(group_counts), CONTEXT_LENGTH
        )
        self.placement = Placement(
            topology,
            layer_ranges=tuple((shard, shard + 1) for shard in range(self.shard_count)),
            required_bytes=(1,) * self.shard_count,
            block_count=scale * rng.choice([24, 48, 96]),  # Few, so that they are soon reused.
            block_size=BLOCK_SIZE,
            shard_sizes=(ShardSize(1, 0),) * self.shard_count,
        )
        self.settings = Settings(
            scale * rng.randint(1, 4),
            eviction_timeout_s=1.0,
            has_credentials=True,
            replication=replication,
        )
        worker_count = topology.slot_count + rng.choice([0, 0, 1, 2])
        self.workers = [SimulatedWorker(self, worker_id) for worker_id in range(worker_count)]
        addresses = {worker.name: f"{worker.name}:1" for worker in self.workers}
        record = create_cluster_record("model", self.placement, addresses)
        self.log = SimulatedLog(self.engine, rng, encode_cluster_record(record))
        self.documents = [rng.choices(range(VOCAB_SIZE), k=rng.randint(0, 60)) for _ in range(3)]
        self.device_connections = {}  # By worker. A worker's own `connection` is its group's.
        self.clients = []
        self.is_stopping = False
        self.leader = SimulatedCoordinator(self)
        Process(self.engine, "standby").call_repeatedly(0.1, self._take_over_if_silent)

    def start_clients(self):
        self.wait_until_healthy()
        client_count = self._scale * self.rng.randint(2, 8)
        self.clients = [SimulatedClient(self, index) for index in range(client_count)]

    def kill_worker(self, worker_id, downtime_s):
        def restart_worker():
            if not self.workers[worker_id].is_alive:
                self.workers[worker_id] = type(worker)(self, worker_id)

        worker = self.workers[worker_id]
        worker.is_alive = False
        for connection in filter(None, [worker.connection, self.device_connections.get(worker)]):
            # After a power loss, no reset is sent until the machine is back.
            self.engine.call_later(self.rng.choice([0, downtime_s]), connection.reset)
        self.engine.call_later(downtime_s, restart_worker)

    def change_worker(self, action, name):
        self.send_change(ChangeWorker(0, action, name, f"{name}:1"))

    def send_change(self, change):
        self.leader.call_later(0, self.leader.dispatch_event, GatewayMessage(0, change))

    def list_groups(self):
        return [process.core for process in self.leader.groups.values()]

    def wait_until(self, condition, description, timeout_s=60):
        deadline = self.engine.now + timeout_s
        while not condition():
            if self.engine.now > deadline:
                check_promise(False, f"{description}: {self.leader.core.get_status()}")
            self.engine.run_for(0.1)

    def wait_until_healthy(self):
        self.wait_until(lambda: self.leader.core.get_status().state == "healthy", "not healthy")

    def check_recovery(self):
        """Every session ends, redundancy returns, and expiry leaves no KV and no reservation."""
        self.is_stopping = True
        self.wait_until(lambda: not any(c.request for c in self.clients), "a session is stuck")
        self.wait_until_healthy()
        core = self.leader.core
        self.wait_until(lambda: not core.sessions.admission.running, "a sequence was leaked")
        self.engine.run_for(0.1)
        counts = {group.kv.blocks.available_count for group in self.list_groups()}
        counts |= {g.capacity.free_block_count for g in core.sessions.groups.values()}
        check_promise(counts == {self.placement.block_count}, "blocks were leaked")
        self.leader.dispatch_event(SessionsExpired(list(self.log.sessions)))
        replicas = [worker.core.replica for worker in self.workers if worker.core.replica]
        self.wait_until(lambda: not any(r.cache.table.headers for r in replicas), "KV outlived")

    def _take_over_if_silent(self):
        silent_since = max(self.log.written_at, self.log.unavailable_until)
        if not self.leader.is_running:
            for client in self.clients:
                client.report_pause()
        if self.engine.now - silent_since > ELECTION_TIMEOUT_S:
            self.leader = SimulatedCoordinator(self)
            for client in self.clients:
                client.repeat_command()
