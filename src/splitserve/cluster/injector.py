"""Applies the faults that arrive on the launcher's control socket."""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, Protocol

import msgspec

from splitserve.cluster.disks import Disks
from splitserve.cluster.faults import DEFAULT_DELAY_MS, DEFAULT_LOSS_PERCENT, Action
from splitserve.cluster.network import Network
from splitserve.cluster.processes import ProcessTable
from splitserve.errors import UserError

logger = logging.getLogger(__name__)

# The duty cycle of `slow`. An emulated step also elapses while its process is stopped, so the run
# interval must be about as long as a step. See journal/link-emulation.md.
_SLOW_RUN_S = 0.006
_SLOW_STOP_S = 0.060

_MAX_DELAY_MS = 10_000
_MAX_LOSS_PERCENT = 50  # From here on, TCP's exponential backoff has no finite mean.

_PROCESS_FAULTS = (Action.PAUSE, Action.SLOW)


class NodeControl(Protocol):
    def start_node(self, name: str) -> None: ...

    async def kill_node(self, name: str) -> None: ...

    async def wipe_node(self, name: str) -> None: ...


class FaultRequest(msgspec.Struct):
    action: Action
    node: str | None
    peer: str | None
    duration_s: float | None
    delay_ms: tuple[float, float] | None = None
    loss_percent: float | None = None


@dataclass(eq=False)
class _Fault:
    action: Action
    node: str
    peer: str | None
    delay_ms: tuple[float, float]
    loss_percent: float
    ended: asyncio.Event = field(default_factory=asyncio.Event)


class FaultInjector:
    """Faults may overlap: the state of a node or link follows from all the active faults."""

    def __init__(
        self,
        names: Sequence[str],
        nodes: NodeControl,
        processes: ProcessTable,
        network: Network,
        disks: Disks,
    ) -> None:
        self._indices = {name: index for index, name in enumerate(names)}
        self._nodes = nodes
        self._processes = processes
        self._network = network
        self._disks = disks
        self._faults: list[_Fault] = []
        self._duty_cycles: dict[str, asyncio.Task[None]] = {}
        self._restart_locks = {name: asyncio.Lock() for name in names}

    async def serve_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Run one request to its end, even if the client disconnects."""
        with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
            try:
                reply = await self._answer_request(await reader.readline())
            except (UserError, msgspec.DecodeError) as error:
                reply = {"error": str(error)}
            if not writer.is_closing():
                writer.write(msgspec.json.encode(reply) + b"\n")

    async def _answer_request(self, line: bytes) -> dict[str, object]:
        request = msgspec.json.decode(line, type=FaultRequest | Literal["sent-bytes"])
        if not isinstance(request, FaultRequest):
            return {name: self._network.get_sent_bytes(i) for name, i in self._indices.items()}
        self._validate_request(request)
        await self._run_request(request)
        return {"error": None}

    def _validate_request(self, request: FaultRequest) -> None:
        action = request.action
        for name in (request.node, request.peer):
            if name is not None and name not in self._indices:
                raise UserError(f"unknown node {name!r}; the nodes are {', '.join(self._indices)}")
        if request.node is None and action != Action.HEAL:
            raise UserError(f"{action} requires NODE, one of {', '.join(self._indices)}")
        if action == Action.CUT_LINK and request.peer in (None, request.node):
            raise UserError(f"cut-link requires a --peer other than {request.node}")
        if action != Action.CUT_LINK and request.peer is not None:
            raise UserError(f"--peer applies to cut-link, not to {action}")
        if action == Action.SLOW_DISK and request.node not in self._disks.worker_names:
            raise UserError(f"slow-disk applies to workers, not to {request.node}")
        _validate_impairment(request)
        if request.duration_s is not None:
            if action in (Action.KILL, Action.HEAL):
                raise UserError(f"--duration does not apply to {action}")
            if request.duration_s <= 0:
                raise UserError(f"--duration must be positive, got {request.duration_s}")

    async def _run_request(self, request: FaultRequest) -> None:
        peer_suffix = f" to {request.peer}" if request.peer else ""
        logger.info("%s %s%s", request.action, request.node or "all nodes", peer_suffix)
        for name in [request.node] if request.node else self._indices:
            if request.action == Action.HEAL:
                self._end_faults([fault for fault in self._faults if fault.node == name])
                self._update_process(name)  # Also resumes a node that was stopped by a signal.
            elif request.action in (Action.KILL, Action.RESTART, Action.WIPE_RESTART):
                await self._crash_node(request.action, name, request.duration_s)
            else:
                delay_ms = request.delay_ms or DEFAULT_DELAY_MS
                loss_percent = request.loss_percent or DEFAULT_LOSS_PERCENT
                fault = _Fault(request.action, name, request.peer, delay_ms, loss_percent)
                await self._run_fault(fault, request.duration_s)

    async def _crash_node(self, action: Action, name: str, downtime_s: float | None) -> None:
        async with self._restart_locks[name]:
            await self._nodes.kill_node(name)
            self._end_faults(self._get_process_faults(name))
            if action == Action.WIPE_RESTART:
                await self._nodes.wipe_node(name)
            if action != Action.KILL:
                await asyncio.sleep(downtime_s or 0)
                self._nodes.start_node(name)

    async def _run_fault(self, fault: _Fault, duration_s: float | None) -> None:
        self._faults.append(fault)
        self._apply_change(fault)
        if duration_s is not None:
            try:
                await asyncio.wait_for(fault.ended.wait(), duration_s)
            except TimeoutError:
                self._end_faults([fault])

    def _end_faults(self, faults: Sequence[_Fault]) -> None:
        self._faults = [fault for fault in self._faults if fault not in faults]
        for fault in faults:
            self._apply_change(fault)
            fault.ended.set()
            logger.info("%s %s ended", fault.action, fault.node)

    def _apply_change(self, fault: _Fault) -> None:
        if fault.action in _PROCESS_FAULTS:
            self._update_process(fault.node)
        elif fault.action == Action.SLOW_DISK:
            self._update_disk(fault.node)
        elif fault.action in (Action.DELAY, Action.LOSS):
            self._update_impairment(fault.node)
        else:
            self._update_network()

    def _get_process_faults(self, name: str) -> list[_Fault]:
        return [
            fault
            for fault in self._faults
            if fault.node == name and fault.action in _PROCESS_FAULTS
        ]

    def _update_process(self, name: str) -> None:
        if duty_cycle := self._duty_cycles.pop(name, None):
            duty_cycle.cancel()
        actions = {fault.action for fault in self._get_process_faults(name)}
        self._processes.send_signal(name, signal.SIGSTOP if actions else signal.SIGCONT)
        if actions == {Action.SLOW}:
            self._duty_cycles[name] = asyncio.create_task(self._run_duty_cycle(name))

    async def _run_duty_cycle(self, name: str) -> None:
        while True:
            await asyncio.sleep(_SLOW_STOP_S)
            self._processes.send_signal(name, signal.SIGCONT)
            await asyncio.sleep(_SLOW_RUN_S)
            self._processes.send_signal(name, signal.SIGSTOP)

    def _update_disk(self, name: str) -> None:
        actions = {fault.action for fault in self._faults if fault.node == name}
        self._disks.set_rates(name, is_slow=Action.SLOW_DISK in actions)

    def _update_impairment(self, name: str) -> None:
        faults = [fault for fault in self._faults if fault.node == name]
        delays_ms = [fault.delay_ms for fault in faults if fault.action == Action.DELAY]
        percentages = [fault.loss_percent for fault in faults if fault.action == Action.LOSS]
        self._network.set_impairment(
            self._indices[name], max(delays_ms, default=(0, 0)), max(percentages, default=0)
        )

    def _update_network(self) -> None:
        indices, faults = self._indices, self._faults
        self._network.set_faults(
            isolated={indices[fault.node] for fault in faults if fault.action == Action.ISOLATE},
            cut_links={
                (indices[fault.node], indices[fault.peer]) for fault in faults if fault.peer
            },
            corrupted={indices[fault.node] for fault in faults if fault.action == Action.CORRUPT},
        )


def _validate_impairment(request: FaultRequest) -> None:
    if request.delay_ms is not None:
        min_ms, max_ms = request.delay_ms
        if request.action != Action.DELAY:
            raise UserError(f"--delay-ms applies to delay, not to {request.action}")
        if not 0 <= min_ms <= max_ms <= _MAX_DELAY_MS:
            raise UserError(
                f"--delay-ms needs 0 <= MIN <= MAX <= {_MAX_DELAY_MS}, got {min_ms:g} {max_ms:g}"
            )
    if (percent := request.loss_percent) is not None:
        if request.action != Action.LOSS:
            raise UserError(f"--loss-percent applies to loss, not to {request.action}")
        if not 0 < percent < _MAX_LOSS_PERCENT:
            raise UserError(
                f"--loss-percent must be above 0 and below {_MAX_LOSS_PERCENT}, got {percent:g}"
            )
