"""Keeps the connections that provision workers, and turns what happens on them into events."""

import asyncio
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, assert_never

from splitserve.errors import UserError, get_first_error
from splitserve.membership import effects, events
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.membership.provisioning.remote_device import DefectiveWorkerError, RemoteDevice
from splitserve.model.shard import Shard
from splitserve.placement.topology import Slot
from splitserve.protocol.worker import Data, Hello, ReadBlob
from splitserve.rpc.connection import Connection, RemoteError
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.frame import Envelope
from splitserve.tensor.graph import hash_graph
from splitserve.tensor.self_test import EXPECTED_DIGEST

REFUSAL_RETRY_S = 3.0
RELEASE_TIMEOUT_S = 5.0


@dataclass(frozen=True)
class ClientContext:
    """What the clients of one term share."""

    endpoint: Endpoint
    hello: Hello
    store: ModelStore
    shards: list[Shard]
    tasks: asyncio.TaskGroup
    dispatch_event: Callable[[events.WorkerEvent], None]


class WorkerClients:
    """Executes the membership's effects on the workers."""

    def __init__(self, context: ClientContext) -> None:
        self._context = context
        self._clients: dict[int, WorkerClient] = {}

    def execute_effect(self, effect: effects.WorkerEffect) -> None:
        match effect:
            case effects.SetEpoch(epoch):
                self._context.endpoint.epoch = epoch
            case effects.ConnectWorker(worker_id, address):
                if previous := self._clients.get(worker_id):
                    previous.close()
                self._clients[worker_id] = WorkerClient(worker_id, address, self._context)
            case effects.ReleaseWorker(worker_id, erase):
                client = self._clients.pop(worker_id)
                if erase:
                    client.release_worker()
                else:
                    client.close()
            case effects.ProvisionWorker(worker_id, slot, sources):
                self._clients[worker_id].provision_worker(slot, sources)
            case effects.FreeWorkerMemory(worker_id):
                self._clients[worker_id].free_memory()
            case _:
                assert_never(effect)


class WorkerClient:
    """The control connection to one worker. It runs one task at a time."""

    def __init__(self, worker_id: int, address: str, context: ClientContext) -> None:
        self._worker_id = worker_id
        self._context = context
        self._connection: Connection | None = None
        self._task: asyncio.Task[None] | None = None
        self._is_closed = False
        self._is_refused = False
        self._connector = context.tasks.create_task(
            context.endpoint.maintain_connection(address, self, self._report_failure)
        )

    def provision_worker(self, slot: Slot | None, sources: list[tuple[str, ...]]) -> None:
        context = self._context

        async def provision_device(device: RemoteDevice) -> None:
            if slot is None:
                await device.free_memory()
                await device.stage_shards(context.shards, sources)
                return
            shard = context.shards[slot.shard]
            graph = hash_graph(shard.encoded_graph)
            # The handle covers all that determines KV, so no foreign checkpoint is restored.
            handle = f"{context.hello.cluster_id}.{slot.group}.{graph}.{EXPECTED_DIGEST[:16]}"
            await device.allocate_shard(shard, handle)
            self._dispatch_event(events.KvPoolReady(self._worker_id, handle, graph))
            await device.load_shard(shard, sources[slot.shard], self._report_progress)
            self._dispatch_event(events.WeightsReady(self._worker_id))

        self._start_task(provision_device)

    def free_memory(self) -> None:
        self._start_task(RemoteDevice.free_memory)

    def release_worker(self) -> None:
        async def release_device(device: RemoteDevice) -> None:
            await device.free_memory()
            self.close()

        self._start_task(release_device)
        self._is_closed = True
        asyncio.get_running_loop().call_later(RELEASE_TIMEOUT_S, self.close)

    def close(self) -> None:
        self._is_closed = True
        self._cancel_task()
        self._connector.cancel()

    def handle_open(self, connection: Connection) -> None:
        async def send_hello(device: RemoteDevice) -> None:
            info = await device.get_info()
            self._dispatch_event(
                events.WorkerConnected(self._worker_id, info.incarnation, info.memory_limit)
            )

        self._connection = connection
        self._start_task(send_hello)

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        if isinstance(envelope.message, ReadBlob) and not self._is_closed:
            self._context.tasks.create_task(self._send_blob(connection, envelope))

    def handle_close(self, connection: Connection) -> None:
        self._connection = None
        self._cancel_task()

    def _dispatch_event(self, event: events.WorkerEvent) -> None:
        if not self._is_closed:
            self._context.dispatch_event(event)

    def _report_progress(self, missing_bytes: int) -> None:
        self._dispatch_event(events.WeightsProgress(self._worker_id, missing_bytes))

    def _report_failure(self, reason: str) -> None:
        if not self._is_refused:  # After a refusal, the coordinator itself closes the connection.
            self._dispatch_event(events.WorkerDisconnected(self._worker_id, reason))
        self._is_refused = False

    def _report_refusal(self, error: BaseException) -> None:
        self._is_refused = True
        incarnation = error.incarnation if isinstance(error, DefectiveWorkerError) else None
        event = events.WorkerDisconnected(
            self._worker_id, str(error), is_refused=True, defective_incarnation=incarnation
        )
        self._dispatch_event(event)

    def _start_task(self, run: Callable[[RemoteDevice], Coroutine[Any, Any, None]]) -> None:
        async def run_or_refuse(connection: Connection) -> None:
            try:
                await run(RemoteDevice(connection, self._context.hello, self._context.store))
            except* ConnectionError:
                pass  # `_report_failure` follows.
            except* (RemoteError, UserError) as errors:
                self._report_refusal(get_first_error(errors))
                asyncio.get_running_loop().call_later(REFUSAL_RETRY_S, connection.close)

        self._cancel_task()
        if self._connection and not self._is_closed:
            self._task = self._context.tasks.create_task(run_or_refuse(self._connection))

    def _cancel_task(self) -> None:
        if self._task:
            self._task.cancel()

    async def _send_blob(self, connection: Connection, envelope: Envelope) -> None:
        request: ReadBlob = envelope.message
        try:
            data = await self._context.store.read_blob(request.digest, request.offset, request.size)
        except (OSError, UserError) as error:
            connection.send_error(envelope.request_id, str(error))
        else:
            connection.send_reply(envelope.request_id, Data(data))
