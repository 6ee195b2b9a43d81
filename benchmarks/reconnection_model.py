"""The `skewed` workload on several groups in virtual time, with a worker fault every 10 s.

It separates the gaps of connected streams from those across a client's own reconnection.
The figures include the ramp-up. With --pause-interval-s, each worker also has the short pauses of a
virtual machine, which cause false suspicions.

    python -m benchmarks.reconnection_model --group-count 3 --session-count 600
"""

import gc
import itertools
import logging
from array import array
from collections import defaultdict
from functools import partial

import numpy as np
import typer

from splitserve.bench.workload import WORKLOADS, TurnPlanner
from splitserve.coordinator.interface import GatewayMessage
from splitserve.protocol import session as messages
from splitserve.settings import Settings
from splitserve.tensor.sampling import SamplingParams
from tests.simulation.engine import Process
from tests.simulation.model import VOCAB_SIZE
from tests.simulation.roverlake import RoverlakeWorld

OVERHEAD_S = 0.0017  # Per message, as between separate machines.
RECONNECTION_S = 0.03
REFUSAL_DELAY_S = 1.0
FAULT_INTERVAL_S = 10
WARM_UP_S = 30
MEDIAN_PAUSE_S = 0.012
MAX_PAUSE_S = 0.1


class Client(Process):
    def __init__(self, world, planner, index, gaps):
        super().__init__(world.engine, f"client-{index}")
        self._world = world
        self._index = index
        self._gaps = gaps
        self._plans = planner.generate_plans(index)
        self._channels = itertools.count()
        self._context = []
        self.call_later(planner.get_start_delay(index), self._start_turn)

    def check_logged(self, message):
        """The modelled devices compute no tokens."""

    def receive_message(self, message):
        if isinstance(message, messages.Refused):
            self.call_later(REFUSAL_DELAY_S, self._subscribe)
        elif isinstance(message, messages.SessionSnapshot):
            self._record_position(len(message.token_ids))
        else:
            for update in message.updates:
                if update.channel == self._channel:
                    self._record_position(update.position)

    def _send_message(self, message):
        self._world.leader.dispatch_event(GatewayMessage(self._index, message))

    def _start_turn(self):
        self._plan = next(self._plans)
        turn = self._plan.request
        self._context = turn.build_body(self._context)["prompt"]
        session_id, prompt = f"{self.name}.{next(self._channels)}", array("i", self._context)
        self._request = messages.SessionRequest(
            session_id, "", prompt.tobytes(), SamplingParams(), turn.max_tokens, (), b""
        )
        self._position, self._token_at = 0, self.engine.now
        self._gap_kind = f"first token of a {turn.kind} turn"
        self._subscribe()

    def _subscribe(self):
        self._channel, self._is_snapshot = next(self._channels), True
        self._send_message(messages.OpenSession(self._channel, self._request))

    def _record_position(self, position):
        plan, previous = self._plan, self._position
        is_snapshot, self._is_snapshot = self._is_snapshot, False
        if position == previous:
            return
        self._gaps[self._gap_kind].append(self.engine.now - self._token_at)
        self._position, self._token_at = position, self.engine.now
        if not is_snapshot:  # A snapshot's tokens were generated before the reconnection.
            self._gap_kind = "connected"
        is_interrupted = plan.interruption and previous < plan.interruption_position <= position
        is_finished = position == self._request.max_tokens
        if is_interrupted or is_finished:
            self._send_message(messages.Unsubscribe(self._channel))
            self._channel, self._gap_kind = None, "reconnection"
            if is_finished or plan.interruption == "cancel":
                self._context += [0] * position
                self.call_later(plan.think_time_s, self._start_turn)
            else:
                self.call_later(RECONNECTION_S, self._subscribe)


def inject_fault(world, worker):
    faults = [partial(world.kill_worker, worker.worker_id, downtime_s) for downtime_s in (0.5, 5)]
    world.rng.choice([*faults, partial(worker.pause_for, 5)])()


def pause_repeatedly(world, worker_id, interval_s):
    duration_s = min(MEDIAN_PAUSE_S * world.rng.lognormvariate(0, 0.8), MAX_PAUSE_S)
    world.workers[worker_id].pause_for(duration_s)
    delay_s = world.rng.expovariate(1 / interval_s)
    world.engine.call_later(delay_s, pause_repeatedly, world, worker_id, interval_s)


def run_model(
    group_count: int = 3,
    session_count: int = 600,
    max_running: int = Settings.max_running,
    fault_count: int = 6,
    pause_interval_s: float = 0,
    seed: int = 51,
):
    logging.disable()
    gc.set_threshold(1_000_000)
    world = RoverlakeWorld(seed, OVERHEAD_S, Settings(max_running=max_running), group_count)
    world.wait_until_healthy()
    planner = TurnPlanner(WORKLOADS["skewed"], seed, VOCAB_SIZE, session_count, token_offset=0)
    gaps = defaultdict(list)
    world.clients = [Client(world, planner, index, gaps) for index in range(session_count)]
    for worker in world.workers if pause_interval_s else ():
        pause_repeatedly(world, worker.worker_id, pause_interval_s)
    world.engine.run_for(WARM_UP_S)
    records = world.leader.core.membership.record.workers
    first_copies = [
        worker for worker in world.workers if records[worker.worker_id].slot.replica_index == 0
    ]
    for worker in world.rng.sample(first_copies, fault_count):
        inject_fault(world, worker)
        world.engine.run_for(FAULT_INTERVAL_S)
    for kind, samples in sorted(gaps.items()):
        median_ms, p99_ms, max_ms = 1000 * np.percentile(samples, [50, 99, 100])
        print(
            f"{kind}: {len(samples):,} gaps, median {median_ms:,.0f} ms, p99 {p99_ms:,.0f}, "
            f"longest {max_ms:,.0f}; {sum(gap_s > 0.3 for gap_s in samples):,} above 300 ms, "
            f"{sum(gap_s > 5 for gap_s in samples):,} above 5 s"
        )
    workers = world.leader.core.get_status().workers
    print(
        "tokens still to restore:", [worker.lag_tokens for worker in workers if worker.lag_tokens]
    )


if __name__ == "__main__":
    typer.run(run_model)
