"""Decides which workers and links of a group to avoid, and which steps are lost.

A late step marks no worker. It triggers a poll, and the reports show where the step is: on a worker
that does not answer, on a device that takes too long, or between two workers.
"""

import itertools
import math
import statistics
from dataclasses import dataclass

from splitserve.clock import Clock
from splitserve.protocol.scheduler import Health
from splitserve.protocol.worker import Poll, Report, Route
from splitserve.scheduler.health.estimators import (
    DOWN_TIMEOUT_S,
    DurationEstimate,
    LinkHealth,
    WorkerHealth,
    classify_delay,
)
from splitserve.scheduler.interface import GroupEffects

POLL_INTERVAL_S = 0.1
URGENT_POLL_INTERVAL_S = 0.015
POLL_RETRY_S = 0.5
LATE_STEP_FACTOR = 1.25
SLOW_DEVICE_FACTOR = 4
HUNG_DEVICE_FACTOR = 20
MAX_COPY_RATIO = 1.5  # A device's expected step time, relative to its shard's fastest.
MIN_FAILURE_BACKOFF_S = 0.25
MAX_FAILURE_BACKOFF_S = 32.0
MIN_MARGIN_S = 0.025
MAX_MARGIN_S = 1.0

Link = tuple[int, int]  # Sender and receiver.


@dataclass(slots=True)
class _TrackedStep:
    route: Route
    row_count: int
    issued_at: float = math.inf  # A chained step has no deadline until its inputs are known.
    forwarded_at: float = math.inf  # When it left for `route[hop]`.
    hop: int = 0  # The first worker that is not known to have finished it.


class FailureDetector:
    def __init__(self, clock: Clock, effects: GroupEffects, fixed_margin_s: float | None) -> None:
        self.workers: dict[int, WorkerHealth] = {}  # The connected members.
        self.links: dict[Link, LinkHealth] = {}
        self._clock = clock
        self._effects = effects
        self._steps: dict[int, _TrackedStep] = {}
        self._latency = DurationEstimate()
        self._fixed_margin_s = fixed_margin_s
        self._margin_s = MAX_MARGIN_S
        self._answered_poll_at = -math.inf  # The send time of the newest poll with an answer.
        self._poll_ids = itertools.count(1)

    @property
    def step_latency_s(self) -> float:
        return self._latency.duration_s

    def get_health(self, worker_id: int) -> Health:
        worker = self.workers.get(worker_id)
        return worker.health_state.health if worker else Health.DOWN

    def is_silent(self, worker_id: int) -> bool:
        return self.workers[worker_id].get_silence(self._clock.now) > DOWN_TIMEOUT_S

    def add_worker(self, worker_id: int, shard: int) -> None:
        self.workers[worker_id] = WorkerHealth(shard)
        self._poll_worker(worker_id)

    def remove_worker(self, worker_id: int) -> None:
        self.workers.pop(worker_id, None)
        self.links = {link: state for link, state in self.links.items() if worker_id not in link}

    def track_step(self, step_id: int, route: Route, row_count: int) -> None:
        self._steps[step_id] = _TrackedStep(route, row_count)

    def start_step(self, step_id: int) -> None:
        step = self._steps[step_id]
        step.issued_at = step.forwarded_at = self._clock.now

    def untrack_step(self, step_id: int, *, has_result: bool) -> None:
        step = self._steps.pop(step_id)
        if has_result:
            self._latency.add_sample(self._clock.now - step.issued_at, step.row_count)

    def poll_workers(self, min_interval_s: float) -> None:
        for worker_id, worker in self.workers.items():
            interval_s = POLL_RETRY_S * len(worker.open_polls) or min_interval_s
            if self._clock.now - worker.polled_at >= interval_s:
                self._poll_worker(worker_id)

    def is_expected(self, worker_id: int, report: Report) -> bool:
        return report.poll_id in self.workers[worker_id].open_polls

    def handle_report(self, worker_id: int, report: Report) -> list[int]:
        """Return the ids of the steps that an expected report shows to be lost."""
        now, worker = self._clock.now, self.workers[worker_id]
        polled_at = worker.open_polls[report.poll_id]
        worker.open_polls.clear()
        self._answered_poll_at = max(self._answered_poll_at, polled_at)
        worker.change_count = report.change_count
        if report.headers is None:
            worker.round_trip.add_sample(now, min(now - polled_at, self._get_timeout(worker)))
        self._update_device_health(worker, report)
        for sender in report.probed_by:
            if link := self.links.get((sender, worker_id)):
                link.last_seen_at, link.is_confirmed = now, True
        return self._find_lost_steps(worker_id, report, polled_at)

    def record_device_failure(self, worker_id: int) -> None:
        worker = self.workers[worker_id]
        if self._clock.now >= worker.failed_until:
            backoff_s = max(2 * worker.failure_backoff_s, MIN_FAILURE_BACKOFF_S)
            worker.failure_backoff_s = min(backoff_s, MAX_FAILURE_BACKOFF_S)
            worker.failed_until = self._clock.now + worker.failure_backoff_s

    def handle_tick(self) -> None:
        self._margin_s = self._fixed_margin_s or self._compute_margin()
        late_before = self._clock.now - LATE_STEP_FACTOR * self._latency.duration_s
        has_unexplained_delay = any(
            step.issued_at < late_before and not any(map(self.get_health, step.route))
            for step in self._steps.values()
        )
        self.poll_workers(URGENT_POLL_INTERVAL_S if has_unexplained_delay else POLL_INTERVAL_S)

    def update_health_states(self) -> tuple[list[int], list[Link]]:
        """Return the workers and links whose health changed."""
        now = self._clock.now
        workers = [
            worker_id
            for worker_id, worker in self.workers.items()
            if worker.health_state.update_health(now, *self._classify_worker(worker))
        ]
        links = [
            link
            for link, state in self.links.items()
            if state.health_state.update_health(now, self._classify_link(state), "loses steps")
        ]
        return workers, links

    def _poll_worker(self, worker_id: int) -> None:
        worker, poll_id = self.workers[worker_id], next(self._poll_ids)
        worker.open_polls[poll_id] = worker.polled_at = self._clock.now
        probe = [
            receiver
            for (sender, receiver), link in self.links.items()
            if sender == worker_id and link.health_state.health
        ]
        self._effects.send_to_worker(worker_id, Poll(poll_id, worker.change_count, probe))

    def _compute_margin(self) -> float:
        """Return how late a message may be, given the group's jitter and the load on its links."""
        # The median, so that a faulty worker cannot extend its own deadline.
        jitter_s = statistics.median(
            [worker.round_trip.peak_jitter_s for worker in self.workers.values()] or [0.0]
        )
        mean_rows = sum(step.row_count for step in self._steps.values()) / (len(self._steps) or 1)
        queueing_s = self._latency.duration_s * min(self._latency.get_size_ratio(mean_rows), 4) / 2
        return min(max(MIN_MARGIN_S, 2 * jitter_s, queueing_s), MAX_MARGIN_S)

    def _get_timeout(self, worker: WorkerHealth) -> float:
        is_sending_inventory = worker.change_count == 0
        return DOWN_TIMEOUT_S if is_sending_inventory else worker.round_trip.base_s + self._margin_s

    def _classify_worker(self, worker: WorkerHealth) -> tuple[Health, str]:
        if self._clock.now < worker.failed_until:
            return Health.DOWN, "fails to run steps"
        health = classify_delay(worker.get_silence(self._clock.now), self._get_timeout(worker))
        if health == Health.SUSPECT and worker.get_silence(self._answered_poll_at) <= 0:
            health = Health.HEALTHY  # No later poll has an answer, so this machine may be late.
        if health < worker.device_evidence:
            return worker.device_evidence, "runs steps too slowly"
        return health, "answers late" if health == Health.SUSPECT else "does not answer"

    def _update_device_health(self, worker: WorkerHealth, report: Report) -> None:
        # Compared only with its own history, a device that stays slow would become the norm.
        copies = [other.step_time for other in self.workers.values() if other.shard == worker.shard]
        fastest = min(copies, key=lambda estimate: (not estimate.has_samples, estimate.duration_s))

        def is_slow(duration_us: int, row_count: int) -> bool:
            expected_s = min(
                worker.step_time.predict_duration(row_count),
                MAX_COPY_RATIO * fastest.predict_duration(row_count),
            )
            limit_s = max(SLOW_DEVICE_FACTOR * expected_s, expected_s + self._margin_s)
            return duration_us / 1e6 > limit_s

        has_slow_step = is_slow(report.running_us, report.running_row_count)
        for step in report.finished_steps:
            has_slow_step |= is_slow(step.duration_us, step.row_count)
            worker.failure_backoff_s = 0.0
            worker.step_time.add_sample(step.duration_us / 1e6, step.row_count)
        hung_after_s = HUNG_DEVICE_FACTOR * worker.step_time.predict_duration(
            report.running_row_count
        )
        hang_evidence = classify_delay(report.running_us / 1e6 - hung_after_s, self._margin_s)
        worker.device_evidence = max(
            hang_evidence, Health.SUSPECT if has_slow_step else Health.HEALTHY
        )

    def _classify_link(self, link: LinkHealth) -> Health:
        if link.is_confirmed and link.health_state.health == Health.HEALTHY:
            return Health.HEALTHY  # It is no longer probed.
        timeout_s = 3 * POLL_INTERVAL_S + self._margin_s if link.is_confirmed else 0
        health = classify_delay(self._clock.now - link.last_seen_at, timeout_s)
        return health if link.is_confirmed else max(health, Health.SUSPECT)

    def _find_lost_steps(self, worker_id: int, report: Report, polled_at: float) -> list[int]:
        now = self._clock.now
        ages_s = {step.step_id: step.age_us / 1e6 for step in report.finished_steps}
        lost_before = polled_at - self._get_timeout(self.workers[worker_id])
        lost_step_ids = []
        for step_id, step in self._steps.items():
            if worker_id not in step.route:
                continue
            hop = step.route.index(worker_id)
            if step_id in ages_s and hop >= step.hop:
                step.hop, step.forwarded_at = hop + 1, now - ages_s[step_id]
            elif step_id in report.pending_steps:
                step.hop = max(step.hop, hop)
            elif (
                hop == min(step.hop, len(step.route) - 1)
                and max(step.issued_at, step.forwarded_at) < lost_before
            ):
                lost_step_ids.append(step_id)
                if 0 < step.hop < len(step.route):
                    self._suspect_link((step.route[hop - 1], worker_id))
        return lost_step_ids

    def _suspect_link(self, link: Link) -> None:
        if any(map(self.get_health, link)):
            return  # The worker's fault explains the loss.
        state = self.links.setdefault(link, LinkHealth(self._clock.now))
        if state.is_confirmed:
            state.last_seen_at, state.is_confirmed = self._clock.now, False
