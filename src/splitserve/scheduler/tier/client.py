"""Sends commands to the workers' disk tiers, and tracks their replies."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from splitserve.clock import Clock
from splitserve.protocol.ids import generate_ids
from splitserve.protocol.scheduler import Health
from splitserve.protocol.worker.tier import EraseChains, TierReply
from splitserve.protocol.worker.unions import TierCommand
from splitserve.scheduler.health.failure_detector import FailureDetector
from splitserve.scheduler.workers import WorkerTable

TRANSFER_TIMEOUT_S = 3.0  # For one chain.
TIMEOUT_EXEMPTION_S = 30.0  # After a timeout, no request waits for that worker for this long.
ERASURE_RETRY_S = 1.0


@dataclass(slots=True)
class _Request:
    awaited_ids: set[int]
    deadline: float
    handle_end: Callable[[], None]


@dataclass(slots=True)
class _WorkerTier:
    """What is known of one worker's tier, for the duration of a connection."""

    # The first command lists the tags, because sessions may have ended while it was disconnected.
    erasure: EraseChains | None  # Repeated until its reply arrives.
    erasure_due_at: float
    unerased_tags: list[int] = field(default_factory=list)  # For the next `erasure`.
    exempt_until: float = 0.0


class TierClient:
    def __init__(
        self, clock: Clock, epoch: int, workers: WorkerTable, detector: FailureDetector
    ) -> None:
        self._clock = clock
        self._workers = workers
        self._detector = detector
        self._request_ids = generate_ids(epoch)
        self._requests: dict[int, _Request] = {}
        self._tiers: dict[int, _WorkerTier] = {}  # By worker id.

    @property
    def has_workers(self) -> bool:
        return bool(self._tiers)

    def add_worker(self, worker_id: int) -> None:
        listing = EraseChains(next(self._request_ids), [], lists_tags=True)
        # The delay keeps the listing out of a takeover's stall.
        self._tiers[worker_id] = _WorkerTier(listing, self._clock.now + ERASURE_RETRY_S)

    def remove_worker(self, worker_id: int) -> None:
        self._tiers.pop(worker_id, None)
        for request in self._requests.values():
            request.awaited_ids.discard(worker_id)

    def broadcast_request(
        self,
        build_command: Callable[[int], TierCommand],
        queue_length: int,
        handle_end: Callable[[], None],
    ) -> None:
        """Call `handle_end` once the responsive workers have replied, or after a timeout.

        `queue_length` is the number of chains that a worker must transfer, including this one.
        """
        command, now = build_command(next(self._request_ids)), self._clock.now
        for worker_id in self._tiers:
            self._workers.send_message(worker_id, command)
        awaited_ids = {i for i, tier in self._tiers.items() if tier.exempt_until <= now}
        deadline = now + queue_length * TRANSFER_TIMEOUT_S
        self._requests[command.request_id] = _Request(awaited_ids, deadline, handle_end)

    def extend_deadlines(self, duration_s: float) -> None:
        for request in self._requests.values():
            request.deadline += duration_s

    def erase_tags(self, tags: list[int]) -> None:
        for tier in self._tiers.values():
            tier.unerased_tags += tags

    def handle_reply(self, worker_id: int, reply: TierReply) -> None:
        tier = self._tiers.get(worker_id)
        if tier and tier.erasure and tier.erasure.request_id == reply.request_id:
            tier.erasure = None
        elif request := self._requests.get(reply.request_id):
            request.awaited_ids.discard(worker_id)
            self._end_requests([reply.request_id])

    def handle_tick(self) -> None:
        now = self._clock.now
        for request in self._requests.values():
            if now >= request.deadline:
                for worker_id in request.awaited_ids:
                    self._tiers[worker_id].exempt_until = now + TIMEOUT_EXEMPTION_S
        self._end_requests(list(self._requests))
        for worker_id, tier in self._tiers.items():
            if tier.erasure is None and tier.unerased_tags:
                tier.erasure = EraseChains(next(self._request_ids), tier.unerased_tags)
                tier.erasure_due_at, tier.unerased_tags = now, []
            if tier.erasure and now >= tier.erasure_due_at:
                tier.erasure_due_at = now + ERASURE_RETRY_S
                self._workers.send_message(worker_id, tier.erasure)

    def _end_requests(self, request_ids: Iterable[int]) -> None:
        for request_id in request_ids:
            if not any(map(self._is_responsive, self._requests[request_id].awaited_ids)):
                self._requests.pop(request_id).handle_end()

    def _is_responsive(self, worker_id: int) -> bool:
        is_exempt = self._clock.now < self._tiers[worker_id].exempt_until
        return not is_exempt and self._detector.get_health(worker_id) < Health.STALLED
