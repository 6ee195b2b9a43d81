"""One group's workers in one process. They speak the real protocol, but compute nothing.

They share one block table, so every copy is up to date. A token's id is its position in the
context, modulo `VOCAB_SIZE`.
"""

import asyncio
import signal
from array import array

import numpy as np

from splitserve.protocol.inventory import BlockList, ListBlocks
from splitserve.protocol.nodes import DescribeNode, NodeDescription
from splitserve.protocol.peer import ToWorker
from splitserve.protocol.worker.blocks import CopyBlocks, DropBlocks
from splitserve.protocol.worker.connection import AttachScheduler, Configure, Hello, WorkerInfo
from splitserve.protocol.worker.device import Done
from splitserve.protocol.worker.layers import AssignLayers, Residency
from splitserve.protocol.worker.reports import Poll, Report
from splitserve.protocol.worker.steps import SEGMENT, Step, StepResult
from splitserve.rpc.endpoint import Endpoint
from splitserve.tensor.device import KvLayout
from splitserve.tensor.self_test import EXPECTED_DIGEST
from splitserve.worker.kv.blocks import BlockTable

VOCAB_SIZE = 4096
PIPELINE_TIME_S = 0.045


class StubGroup:
    def __init__(self, placement, credentials):
        self.layer_count = placement.layer_ranges[-1][1]
        layout = KvLayout(placement.block_count, placement.block_size, self.layer_count, 1, 4)
        self.table = BlockTable(layout, inventory_version=1)
        self.table.set_hosted_layers(frozenset(range(self.layer_count)))
        self.workers_by_id = {}
        self.pending_step_ids = {}
        self._pipeline_time_s = 0
        worker_count = placement.topology.shard_count * placement.topology.replication_factor
        self._workers = [StubWorker(self, credentials) for _ in range(worker_count)]

    async def run(self):
        """Print the workers' addresses. Steps take no time until SIGUSR1 ends the preload."""
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self._end_preload)
        servers = [await w.endpoint.listen("127.0.0.1", 0, w) for w in self._workers]
        print(*(f"127.0.0.1:{item.sockets[0].getsockname()[1]}" for item in servers), flush=True)
        await asyncio.Future()

    def run_step(self, step):
        def send_result():
            self.pending_step_ids.pop(step.step_id, None)
            scheduler.send_message(StepResult(step.step_id, step.epoch, outputs.tobytes()))

        for header in step.headers:
            self.table.assign_header(header)
        outputs = array("i")
        for segment in np.frombuffer(step.segments, SEGMENT).tolist():
            block, _, position, row_count, is_sampled = segment
            self.extend_block(block, position % self.table.block_size + row_count)
            if is_sampled:
                outputs.append((position + row_count) % VOCAB_SIZE)
        self.pending_step_ids[step.step_id] = None
        scheduler = self.workers_by_id[step.route[-1]].scheduler
        asyncio.get_running_loop().call_later(self._pipeline_time_s, send_result)

    def extend_block(self, block, valid_length):
        lengths = self.table.pages.valid_lengths
        lengths[:, block] = max(lengths[0, block], valid_length)
        self.table.mark_changed(block)

    def _end_preload(self):
        self._pipeline_time_s = PIPELINE_TIME_S


class StubWorker:
    def __init__(self, group, credentials):
        self.endpoint = Endpoint(ToWorker, credentials)
        self.scheduler = None
        self._group = group
        self._kv_pool = ""
        self._assignment = AssignLayers(0, [])
        self._configuration_version = 0

    def handle_open(self, connection):
        """Every connection is accepted."""

    def handle_close(self, connection):
        """The coordinator reconnects."""

    def handle_message(self, connection, envelope):
        if envelope.request_id:
            reply = self._answer_request(connection, envelope.message)
            connection.send_reply(envelope.request_id, reply)
        elif isinstance(assignment := envelope.message, AssignLayers):
            self._assignment = max(assignment, self._assignment, key=lambda item: item.version)
        elif connection is self.scheduler:
            self._apply_command(envelope.message)

    def _answer_request(self, connection, request):
        match request:
            case Hello():
                incarnation = self.endpoint.incarnation
                return WorkerInfo(
                    incarnation, 1, 0, EXPECTED_DIGEST, {}, "", self._group.layer_count, True
                )
            case AttachScheduler(term) if term >= self._configuration_version >> 40:
                self.scheduler, self._kv_pool = connection, request.kv_pool
            case DescribeNode():
                return NodeDescription(disk_problem="")
            case ListBlocks(since):
                return self._list_blocks(since)
        return Done()

    def _list_blocks(self, since):
        table = self._group.table
        blocks = table.list_changed_blocks(since)
        return BlockList(
            self.endpoint.incarnation,
            self._kv_pool,
            table.inventory_version,
            table.encode_states(blocks),
            table.list_new_headers(blocks, since),
        )

    def _apply_command(self, command):
        group, table = self._group, self._group.table
        match command:
            case Step():
                group.run_step(command)
            case Poll():
                self.scheduler.send_message(self._build_report(command))
            case Configure():
                group.workers_by_id[command.worker_id] = self
                self._configuration_version = command.version
                self.endpoint.set_epoch(command.epoch)
            case CopyBlocks(copies):
                for copy in copies:
                    table.assign_header(copy.target)
                    group.extend_block(copy.target.block, copy.token_count)
            case DropBlocks(blocks):
                for block, generation in blocks:
                    if table.get_generation(block) == generation:
                        table.clear_block(block)

    def _build_report(self, poll):
        table, served = self._group.table, self._assignment.served
        residency = np.zeros(self._group.layer_count, np.uint8)
        residency[served] = Residency.MEMORY
        blocks = table.list_changed_blocks(poll.since)
        is_inventory = poll.is_inventory or not poll.since
        return Report(
            poll_id=poll.poll_id,
            configuration_version=self._configuration_version,
            inventory_version=table.inventory_version,
            block_states=table.encode_states(blocks),
            headers=table.list_new_headers(blocks, poll.since) if is_inventory else None,
            pending_steps=list(self._group.pending_step_ids),
            running_us=0,
            running_row_count=0,
            finished_steps=[],
            probed_by=[],
            step_count=0,
            overrun_count=0,
            assignment_version=self._assignment.version,
            served_layers=served if is_inventory else None,
            residency=residency.tobytes(),
        )
