"""Turns the failure detector's verdicts into decisions to move a worker's shards."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from splitserve.clock import Clock
from splitserve.protocol.scheduler import Health, UpdateMember
from splitserve.scheduler.health.degradation import DegradationMonitor
from splitserve.scheduler.health.failure_detector import FailureDetector
from splitserve.scheduler.ring.mover import Availability

# Loading starts after this silence. That is safe to do early, because it evicts only idle backups.
PROMOTION_DELAY_S = 0.1
MIN_PENALTY_S = 0.5  # Less downtime than this, such as a few false suspicions, causes no hold-down.
MAX_PENALTY_PER_FAILURE_S = 5.0
PENALTY_HALF_LIFE_S = 30.0
HOLD_DOWN_FACTOR = 2


@dataclass(slots=True)
class FlapDamper:
    """Keeps a worker off the route after a repeated failure, the longer the more it was down."""

    hold_down_ends_at: float = -math.inf
    _failed_at: float | None = None
    _penalty_s: float = 0.0
    _recovered_at: float = 0.0

    def record_state(self, now: float, *, is_failed: bool) -> None:
        if is_failed and self._failed_at is None:
            self._failed_at = now
        elif not is_failed and self._failed_at is not None:
            self._penalty_s *= 0.5 ** ((now - self._recovered_at) / PENALTY_HALF_LIFE_S)
            if self._penalty_s > MIN_PENALTY_S:
                self.hold_down_ends_at = now + HOLD_DOWN_FACTOR * self._penalty_s
            self._penalty_s += min(now - self._failed_at, MAX_PENALTY_PER_FAILURE_S)
            self._failed_at, self._recovered_at = None, now


class AvailabilityTracker:
    def __init__(
        self, detector: FailureDetector, degradation: DegradationMonitor, clock: Clock
    ) -> None:
        self._detector = detector
        self._degradation = degradation
        self._clock = clock
        self._dampers: dict[int, FlapDamper] = {}  # From a worker's first answer, across restarts.

    def classify_workers(
        self, roles: Sequence[UpdateMember], reported_ids: Collection[int]
    ) -> dict[int, Availability]:
        """Return the availability of each member. `reported_ids` have sent their inventories."""
        now = self._clock.now
        levels = {role.worker_id: self._classify_worker(role, reported_ids) for role in roles}
        live_ids = {i for i, level in levels.items() if level < Availability.STALLED}
        if (blamed_id := self._find_worker_with_broken_links(live_ids)) is not None:
            levels[blamed_id] = Availability.STALLED
            live_ids.remove(blamed_id)
        for worker_id in live_ids:
            if levels[worker_id] is Availability.DRAINING:  # Its absence will be no failure.
                self._dampers.pop(worker_id, None)
            elif worker_id not in self._dampers:
                self._dampers[worker_id] = FlapDamper()
        for worker_id, damper in self._dampers.items():
            damper.record_state(now, is_failed=worker_id not in live_ids)
            if worker_id in live_ids and now < damper.hold_down_ends_at:
                levels[worker_id] = Availability.UNRELIABLE
        # A slow device only gets fewer layers, but any stage would pay for a slow network.
        if all(level is Availability.AVAILABLE for level in levels.values()):
            for worker_id in filter(self._degradation.is_network_avoided, levels):
                levels[worker_id] = Availability.DRAINING
        return levels

    def _classify_worker(self, role: UpdateMember, reported_ids: Collection[int]) -> Availability:
        health = self._detector.get_health(role.worker_id)
        if health == Health.DOWN or role.worker_id not in reported_ids:
            return Availability.DOWN
        is_silent = self._detector.get_poll_age(role.worker_id) > PROMOTION_DELAY_S
        if health == Health.STALLED or (health == Health.SUSPECT and is_silent):
            return Availability.STALLED
        return Availability.DRAINING if role.is_draining else Availability.AVAILABLE

    def _find_worker_with_broken_links(self, live_ids: set[int]) -> int | None:
        """A ring can avoid a link only by avoiding one of its ends."""
        counts = Counter(
            worker_id
            for link, state in self._detector.find_unhealthy_links().items()
            if state.health >= Health.STALLED and live_ids.issuperset(link)
            for worker_id in link
        )
        return max(counts, key=counts.__getitem__, default=None)
