"""Runs one term of the production coordinator core."""

from copy import deepcopy
from dataclasses import dataclass

from splitserve.coordinator import interface as events
from splitserve.coordinator.clock import TICK_INTERVAL_S
from splitserve.coordinator.cluster_state import decode_cluster_record
from splitserve.coordinator.core import CoordinatorCore
from splitserve.rpc.worker_messages import Hello
from splitserve.worker.interface import CommandError
from tests.simulation.engine import Process
from tests.simulation.model import VOCAB_SIZE
from tests.simulation.worker import alter_message


@dataclass(eq=False)
class ControlConnection:
    coordinator: "SimulatedCoordinator"
    worker: Process
    procedure: object = None

    def reset(self):
        if self.worker.connection is self:
            self.worker.connection = None
        self.coordinator.call_later(0.001, self.coordinator.handle_reset, self)


class SimulatedCoordinator(Process):
    def __init__(self, world):
        super().__init__(world.engine, "coordinator")
        self.world = world
        self.term = world.log.start_term()
        self._connections = {}
        self._entries = []
        self._committed_count = 0
        self._is_committing = False
        record = decode_cluster_record(world.log.cluster_state)
        self.core = CoordinatorCore(
            record, self.term, VOCAB_SIZE, world.settings, self, self.engine.now
        )
        self.call_repeatedly(TICK_INTERVAL_S, lambda: self.dispatch_event(events.Tick()))
        self.call_repeatedly(0.1, self._open_connections)
        self.call_repeatedly(0.2, self._start_commit)

    def dispatch_event(self, event):
        self.core.handle_event(event, self.engine.now)

    def handle_reset(self, connection):
        worker_id = connection.worker.worker_id
        if self._connections.get(worker_id) is connection:
            self._connections[worker_id] = None
            self.dispatch_event(events.WorkerDisconnected(worker_id, "connection reset"))

    def receive_worker_message(self, connection, message, origin):
        worker_id = connection.worker.worker_id
        worker = self.core.membership.workers.get(worker_id)
        # Stricter than TCP: a fenced worker's messages arrive even after its connection closed.
        if not worker or not worker.record.is_member or origin.epoch < worker.join_epoch:
            message = alter_message(message)
        elif self._connections.get(worker_id) is not connection:
            return
        self.dispatch_event(events.WorkerMessage(worker_id, *origin, message))

    def _open_connections(self):
        for worker_id, connection in list(self._connections.items()):
            worker = self.world.workers[worker_id]
            is_pending = connection is None and worker_id in self._connections
            if not is_pending or not self.world.network.can_connect(self, worker):
                continue
            try:
                worker.core.handle_hello(Hello("cluster", self.term), has_coordinator=False)
            except CommandError:
                continue
            if worker.connection:
                worker.connection.reset()
            worker.connection = self._connections[worker_id] = ControlConnection(self, worker)
            self.dispatch_event(events.WorkerConnected(worker_id, worker.incarnation, 1))

    def _start_commit(self):
        def commit_entries(entries):
            is_leader = self.world.log.commit_entries(self.term, entries)
            self.call_later(0.001, finish_commit, is_leader, len(entries))

        def finish_commit(is_leader, entry_count):
            self.is_alive, self._is_committing = is_leader, False
            if is_leader:
                self._committed_count += entry_count
                self.dispatch_event(events.EntriesCommitted(self._committed_count))
                self.append_entries([])

        if not self._is_committing:
            self._is_committing = True
            self.engine.call_later(self.world.log.draw_delay(), commit_entries, self._entries)
            self._entries = []

    # The core's effects

    def set_epoch(self, epoch):
        """Workers identify the coordinator by its connection, so frames need no stamp here."""

    def connect_worker(self, worker_id, address):
        previous, self._connections[worker_id] = self._connections.get(worker_id), None
        if previous:
            previous.reset()

    def release_worker(self, worker_id, erase):
        if connection := self._connections.pop(worker_id):
            connection.reset()

    def provision_worker(self, worker_id, slot, peers):
        connection, send = self._connections[worker_id], self.world.network.send_reliably
        worker = connection.worker
        procedure = connection.procedure = object()

        def assign_slot():
            if worker.connection is connection:
                worker.assign_slot(slot)
                if slot:
                    send(worker, self, report_progress, events.KvPoolReady(worker_id, "graph"))
                    arguments = worker, self, report_progress, events.WeightsReady(worker_id)
                    worker.call_later(self.world.rng.uniform(0, 0.2), send, *arguments)

        def report_progress(event):
            if self._connections.get(worker_id) is connection and connection.procedure is procedure:
                self.dispatch_event(event)

        send(self, worker, assign_slot)

    def send_to_worker(self, worker_id, message):
        if connection := self._connections[worker_id]:
            worker = connection.worker
            self.world.network.send_message(
                self, worker, worker.receive_control_message, connection, message
            )

    def send_to_gateway(self, gateway_id, message):
        client = self.world.clients[gateway_id]
        client.check_logged(message)
        self.world.network.send_reliably(self, client, client.receive_message, message)

    def append_entries(self, entries):
        self._entries += entries
        if self._entries:
            self._start_commit()

    def load_session(self, session_id):
        log = self.world.log
        self.call_later(
            log.draw_delay(),
            lambda: self.dispatch_event(
                events.SessionLoaded(session_id, deepcopy(log.find_session(session_id)))
            ),
        )

    def load_tags(self, group, tags):
        log = self.world.log
        self.call_later(
            log.draw_delay() + self.world.rng.uniform(0, 0.2),
            lambda: self.dispatch_event(events.TagsLoaded(group, tags, log.read_tags(tags))),
        )
