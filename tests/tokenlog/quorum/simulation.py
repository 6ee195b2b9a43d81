"""Runs the production replicas, writers and SQLite storage under seeded faults, in virtual time.

python -m tests.tokenlog.quorum.simulation FIRST_SEED END_SEED
"""

import contextlib
import heapq
import itertools
import logging
import random
import sys
from collections import Counter
from functools import partial
from unittest import mock

from splitserve.tokenlog.quorum import blobs, history, maintenance, messages, reads, rows
from splitserve.tokenlog.quorum.replica import TICK_INTERVAL_S, Replica
from splitserve.tokenlog.quorum.state import Position, Term
from splitserve.tokenlog.quorum.writer import Writer
from splitserve.tokenlog.store import DeleteRange, Item, KeyRange, Put
from tests.helpers import flip_bit
from tests.tokenlog.quorum.memory_disk import EMPTY_IMAGE, MemoryDisk
from tests.tokenlog.quorum.model import InvariantError

FAULT_DURATION_S = 10.0
CONVERGENCE_TIMEOUT_S = 60.0
KEYS = [b"key-%02d" % index for index in range(24)]


def require(condition, problem):
    if not condition:
        raise InvariantError(problem)


class Oracle:
    """The history that the writers have acknowledged, and the content at each revision."""

    def __init__(self):
        self.entries = {}  # Every proposed entry, by position.
        self.positions = [Position()]
        self.contents = [{}]
        self.elected_term = Term()

    def record_commit(self, position):
        if position.revision < len(self.positions):
            require(self.positions[position.revision] == position, "two entries share a revision")
            return
        entry, content = self.entries[position], dict(self.contents[-1])
        require(entry.previous == self.positions[-1], "an entry does not extend the history")
        for operation in entry.operations:
            if isinstance(operation, Put):
                content[operation.key] = Item(operation.key, operation.value, position.revision)
            else:
                for key in [key for key in content if operation.start <= key < operation.end]:
                    del content[key]
        self.positions.append(position)
        self.contents.append(content)

    def get_items(self, revision, start=b"", end=b"\xff"):
        return [item for key, item in sorted(self.contents[revision].items()) if start <= key < end]


class Simulation:
    def __init__(self, seed):
        self.counts = Counter()
        self._random = random.Random(seed)
        self._names = [f"log-{index}" for index in range(5 if seed % 5 == 4 else 3)]
        self._tolerated_fault_count = len(self._names) // 2
        self._loss_rate = self._random.choice([0, 0.05, 0.3])
        self._late_rate = self._random.choice([0.02, 0.2])
        self._fault_interval_s = self._random.choice([0.1, 0.3, 1])
        self._writer_crash_rate = self._random.choice([0, 0, 0.3])  # Per message.
        self._reports = {}  # The last one, by (sender, receiver).
        self._now, self._events, self._event_ids = 0.0, [], itertools.count()
        self._oracle = Oracle()
        self._disks, self._replicas, self._writers, self._reads = {}, {}, {}, {}
        self._blocked_until = {}  # By (sender, receiver).
        self._backups = {name: [EMPTY_IMAGE] for name in self._names}
        self._rolled_back_names = set()  # Until they vote again.
        self._damaged_names = set()  # Until their database is replaced.

    def run(self):
        limits = [
            (rows, "PAGE_ITEM_COUNT", 4),
            (history, "PAGE_BYTE_COUNT", 8000),
            (history, "MAX_AGE_S", self._random.choice([0.3, 2, 30])),
            (maintenance, "SCRUB_PAUSE_S", 2),
            (maintenance, "SCRUB_PAGE_INTERVAL_S", 0),
            (maintenance, "REDO_RETENTION_S", 1),
            (maintenance, "MAX_FLUSH_INTERVAL_S", self._random.choice([0.1, 0.5, 1.5])),
            (blobs, "token_bytes", self._random.randbytes),
        ]
        with contextlib.ExitStack() as stack:
            for limit in limits:
                stack.enter_context(mock.patch.object(*limit))
            for name in self._names:
                self._start_node(name, EMPTY_IMAGE, may_create=True)
                self._tick_node(name)
            self._schedule(0, self._tick_writers)
            self._schedule(1, self._inject_fault)
            while self._now < FAULT_DURATION_S:
                self._run_next_event()
            self._check_convergence()
        self.counts["commits"] = len(self._oracle.positions) - 1
        return self.counts

    @property
    def _has_faults(self):
        return 1 <= self._now < FAULT_DURATION_S

    def _schedule(self, delay_s, function, *arguments):
        heapq.heappush(
            self._events, (self._now + delay_s, next(self._event_ids), function, arguments)
        )

    def _run_next_event(self):
        self._now, _, function, arguments = heapq.heappop(self._events)
        function(*arguments)

    # The network.

    def _send_message(self, sender, receiver, message):
        if isinstance(message, messages.Accept):
            self._oracle.entries[message.proposal.entry.position] = message.proposal.entry
        if isinstance(message, messages.CompareResult):
            self._reports[sender, receiver] = message
        if sender not in self._names and not self._survives_sending(sender, message):
            return
        delays_s = [self._random.uniform(0.001, 0.01)]
        if self._has_faults:
            is_blocked = self._now < self._blocked_until.get((sender, receiver), 0)
            if is_blocked or self._random.random() < self._loss_rate:
                delays_s = []
            if self._random.random() < self._late_rate:
                delays_s.append(self._random.expovariate(2))
        deliver = self._deliver_to_node if receiver in self._names else self._deliver_to_writer
        for delay_s in delays_s:
            self._schedule(delay_s, deliver, sender, receiver, message)

    def _survives_sending(self, term, message):
        """A writer can crash when only some nodes have got a proposal or its commit."""
        weight = 0
        if isinstance(message, messages.Accept) and message.proposal.entry.term == term:
            weight = 1
        elif isinstance(message, messages.Commit) and message.position.term == term:
            weight = 3
        if self._has_faults and self._random.random() < weight * self._writer_crash_rate:
            self._writers.pop(term, None)
        return term in self._writers

    # The nodes.

    def _start_node(self, name, image, may_create=False):
        self._disks[name] = MemoryDisk(image)
        self._replicas[name] = Replica(
            name,
            [peer for peer in self._names if peer != name],
            self._disks[name],
            partial(self._send_message, name),
            self._random,
            self._now,
            is_trusted=False,
            may_create=lambda: may_create,
        )
        if self._random.random() < self._late_rate:
            for (sender, receiver), report in list(self._reports.items()):
                self._send_message(sender, receiver, report)

    def _tick_node(self, name):
        self._replicas[name].handle_tick(self._now)
        self._finish_batch(name)
        self._schedule(TICK_INTERVAL_S * self._random.uniform(0.5, 1.5), self._tick_node, name)

    def _deliver_to_node(self, sender, name, message):
        if self._now < self._blocked_until.get((sender, name), 0):
            return
        self._replicas[name].handle_message(sender, message, self._now)
        is_vote_request = isinstance(message, messages.Prepare | messages.Accept)
        if is_vote_request and self._has_faults and self._random.random() < 0.005:
            self._forget_vote(name, sender)
        self._schedule(self._random.uniform(0, 0.005), self._finish_batch, name)

    def _finish_batch(self, name):
        replica, disk = self._replicas[name], self._disks[name]
        replica.finish_batch(self._now)
        if self._random.random() < 0.5:
            disk.complete_flush()
            if replica.is_flushing and name not in self._damaged_names:
                self._check_durability(replica, disk)
        while replica.serve_next_query(self._now):
            pass
        if disk.install_count:
            self.counts["copies"] += disk.install_count
            disk.install_count = 0
            if name in self._damaged_names:  # Damage that is found at a start loses the votes.
                self._damaged_names.remove(name)
                self._rolled_back_names.add(name)
            self._check_content(replica)
        if replica.is_voter:
            self._rolled_back_names.discard(name)
        applied = replica.state.applied
        committed = self._oracle.positions[applied.revision : applied.revision + 1]
        require(committed == [applied], "a node has applied an uncommitted entry")
        self._check_voters()

    # The writers.

    def _start_writer(self):
        known_term = self._replicas[self._random.choice(self._names)].state.promised
        term = Term(known_term.number + 1, self._random.getrandbits(63))
        self._writers[term] = Writer(term, len(self._names), partial(self._send_message, term))
        for name in self._random.sample(self._names, self._tolerated_fault_count):
            self._blocked_until[term, name] = self._now + self._random.expovariate(2)
        if len(self._writers) > 3:
            del self._writers[next(iter(self._writers))]

    def _tick_writers(self):
        self._writers = {term: item for term, item in self._writers.items() if not item.is_deposed}
        if not self._writers:
            self._start_writer()
        for term, writer in list(self._writers.items()):
            for name in self._random.sample(self._names, 2):
                self._send_message(name, term, self._replicas[name].get_status())
            if not writer.is_idle:
                writer.resend_request()
            elif self._now < FAULT_DURATION_S or writer.committed.term != term:
                self._start_read(writer)
                writer.propose_operations([self._draw_operation() for _ in range(3)])
        self._schedule(0.03, self._tick_writers)

    def _draw_operation(self):
        index = self._random.randrange(len(KEYS) - 3)  # No put repairs damage in the last keys.
        if self._random.random() < 0.15:
            return DeleteRange(KEYS[index], KEYS[index + self._random.randrange(4)])
        return Put(KEYS[index], self._random.randbytes(self._random.choice([0, 8, 40, 600])))

    def _start_read(self, writer):
        revision = max(writer.committed.revision - self._random.randrange(3), 0)
        key_range = KeyRange(*sorted(self._random.sample(KEYS, 2)))
        read = messages.Read(next(self._event_ids), revision, [key_range], digest_only=False)
        self._reads[read.query_id] = read, {}
        for name in self._names:
            self._send_message(writer.term, name, read)

    def _deliver_to_writer(self, name, term, message):
        writer = self._writers.get(term)
        match message:
            case messages.ReplicaStatus(is_voter=True) if writer:
                writer.observe_voter(name, message.generation, message.promised)
            case messages.Vote() if writer:
                writer.handle_vote(name, message)
                self._oracle.record_commit(writer.committed)
                if writer.is_idle and term > self._oracle.elected_term:
                    self._oracle.elected_term = term
                    self.counts["elections"] += 1
                    require(
                        writer.committed == self._oracle.positions[-1], "a leader lacks entries"
                    )
            case messages.ReadResult() if message.query_id in self._reads:
                self._check_read(name, message)

    # The faults.

    def _inject_fault(self):
        if not self._has_faults:
            return
        name = self._random.choice(self._names)
        if name not in self._damaged_names:
            self._backups[name].append(self._disks[name].get_synced_image())
        weights = {
            self._start_writer: 8,
            self._writers.clear: 3,
            self._isolate_node: 2,
            self._cut_link: 3,
            self._restart_node: 2,
            self._restart_cluster: 1,
            self._roll_back_disk: 4,
            self._flip_bits: 1,
            self._lose_synced_write: 1,
            self._fill_disk: 1,
        }
        (fault,) = self._random.choices(list(weights), list(weights.values()))
        fault()
        self.counts["faults"] += 1
        self._schedule(self._random.expovariate(1 / self._fault_interval_s), self._inject_fault)

    def _isolate_node(self):
        name, end_time = self._random.choice(self._names), self._now + self._random.expovariate(1)
        for other in (*self._names, *self._writers):
            self._blocked_until[name, other] = self._blocked_until[other, name] = end_time

    def _cut_link(self):
        link = tuple(self._random.sample([*self._names, *self._writers], 2))
        self._blocked_until[link] = self._now + self._random.expovariate(1)

    def _restart_node(self):
        name = self._random.choice(self._names)
        self._start_node(name, self._disks[name].get_synced_image())

    def _restart_cluster(self):
        for name in self._names:
            self._start_node(name, self._disks[name].get_synced_image())
        self._roll_back_disk()

    def _forget_vote(self, name, term):
        """A node loses its disk and recovers, while a writer that counts its vote is delayed."""
        self._finish_batch(name)
        for other in self._names:
            self._blocked_until[term, other] = self._now + self._random.uniform(0.2, 0.5)
        self._blocked_until[term, name] = self._blocked_until[name, term] = self._now + 1.2
        self._roll_back_disk([name])

    def _choose_bad_node(self, candidates=()):
        """At most a minority of the directories is bad at any time."""
        bad_names = sorted(self._rolled_back_names | self._damaged_names)
        is_at_limit = len(bad_names) == self._tolerated_fault_count
        name = self._random.choice(bad_names if is_at_limit else candidates or self._names)
        self._finish_batch(name)
        return name

    def _roll_back_disk(self, candidates=()):
        name = self._choose_bad_node(candidates)
        self._damaged_names.discard(name)
        self._rolled_back_names.add(name)
        self._start_node(name, self._random.choice([EMPTY_IMAGE, *self._backups[name][-3:]]))

    def _flip_bits(self):
        name = self._choose_bad_node()
        image = self._disks[name].get_synced_image()
        field = "redo" if image.redo and self._random.random() < 0.3 else "rows"
        content = getattr(image, field)
        for _ in range(self._random.choice([1, 8])):
            content = flip_bit(content, self._random.randrange(8 * len(content)))
        image = image._replace(**{field: content})
        self._damaged_names.add(name)
        if not self._disks[name].replace_image(image):
            self._start_node(name, image)

    def _lose_synced_write(self):
        """Leave a row that has valid checksums and the wrong value."""
        name, key = self._choose_bad_node(), self._random.choice(KEYS[-6:])
        if name not in self._damaged_names and not self._disks[name].is_full:
            self._damaged_names.add(name)
            storage = self._replicas[name]._storage
            storage.flush_rows()
            database = storage.database
            table = rows.RowTable(database.connection, 0)
            table.replace_range(key, key + b"\0", [Item(key, b"outdated", 1)])
            database.sync_changes()
            self._isolate_node()  # It may then copy that row.

    def _fill_disk(self):
        disk = self._disks[self._random.choice(self._names)]
        disk.is_full = True
        self._schedule(self._random.uniform(0, 1), setattr, disk, "is_full", False)

    # The invariants.

    def _check_voters(self):
        """No quorum may lack the last acknowledged entry, or be open to a deposed leader."""
        position = self._oracle.positions[-1]
        states = [replica.state for replica in self._replicas.values() if replica.is_voter]
        lacking_count = sum(
            state.applied.revision < position.revision
            and not (state.accepted and state.accepted.entry.position == position)
            for state in states
        )
        lacking_count = max(
            lacking_count, sum(state.applied.revision < position.revision - 1 for state in states)
        )
        require(lacking_count <= self._tolerated_fault_count, "a quorum lacks a committed entry")
        unfenced_count = sum(state.promised < self._oracle.elected_term for state in states)
        require(unfenced_count <= self._tolerated_fault_count, "a quorum is not fenced")

    def _check_durability(self, replica, disk):
        """A power loss just after a flush must keep what the node has synced during it."""
        state = replica._storage._synced_state
        if state != replica._storage.database.state:
            recovered = MemoryDisk(disk.get_synced_image()).open_storage()
            require(recovered.state == state, "a restart would lose a synced vote")

    def _check_read(self, name, result):
        read, results = self._reads[result.query_id]
        results[name] = result
        if page := reads.find_confirmed_page(list(results.values()), len(self._names)):
            (key_range,) = read.ranges
            expected = self._oracle.get_items(read.revision, key_range.start, key_range.end)
            require(page.results == [expected], "a read is wrong")
            self.counts["reads"] += 1
            del self._reads[result.query_id]

    def _check_content(self, replica):
        expected = self._oracle.get_items(replica.state.applied.revision)
        replica._storage._finish_flush()
        replica._update_rows()
        items = list(replica._storage.database.rows.scan_items(b"", None))
        require(items == expected, "rows are wrong")

    def _check_convergence(self):
        """Without faults, a new leader commits, and every node ends with the same content."""
        self._writers.clear()
        revision, converged_at = len(self._oracle.positions), self._now
        while self._now < converged_at + 2 * maintenance.SCRUB_PAUSE_S:
            assert self._now < FAULT_DURATION_S + CONVERGENCE_TIMEOUT_S, self._list_statuses()
            self._run_next_event()
            position = self._oracle.positions[-1]
            if position.revision < revision or not all(
                item.is_voter and item.state.applied == position for item in self._replicas.values()
            ):
                converged_at = self._now
        assert {status.state for status in self._list_statuses()} == {"healthy"}
        for replica in self._replicas.values():
            self._check_content(replica)

    def _list_statuses(self):
        return [replica.get_status() for replica in self._replicas.values()]


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    totals = Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        try:
            totals += Simulation(seed).run()
        except Exception as error:
            totals["failures"] += 1
            print(f"seed {seed}: {error!r}")
    print(dict(totals))
    sys.exit(bool(totals["failures"]))
