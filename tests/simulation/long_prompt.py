"""One long prompt among decoding sessions, in virtual time, on devices of different speeds."""

from array import array
from collections import defaultdict
from dataclasses import dataclass
from functools import partial

from splitserve.protocol.session import OpenSession, SessionRequest
from splitserve.settings import Settings
from splitserve.tensor.sampling import SamplingParams
from splitserve.worker.execution.step_time import StepTime
from splitserve.worker.interface import RunResult
from tests.simulation.roverlake import LAYER_COUNTS, LOCAL_OVERHEAD_S, RoverlakeWorld, Users

DEVICES = {
    "roverlake": StepTime(0.225, 0.004, 0.002),
    "cpu": StepTime(0.42, 0.07, 0.08),  # 23 tokens/s alone, and 2.8 behind steps of 32 rows.
    "compute-bound": StepTime(0.1, 0.9, 0.5),
    "memory-bound": StepTime(0.54, 0.0006, 0.0003),  # The step time of the `demo` profile.
}
CONTEXT_LENGTH = 8192
PROMPT_TIMEOUT_S = 600


@dataclass(frozen=True)
class PromptFigures:
    first_token_s: float
    rate_share: float  # The slowest session's token rate, relative to that before the prompt.
    max_gap: float  # In token times before the prompt.


class PromptUsers(Users):
    """Sessions that the caller opens, and that run to the end of the context."""

    def open_session(self, prompt_length):
        channel = next(self._channels)
        prompt = array("i", self._world.rng.choices(range(16), k=prompt_length)).tobytes()
        max_tokens = CONTEXT_LENGTH - prompt_length
        request = SessionRequest(f"s{channel}", "", prompt, SamplingParams(), max_tokens, (), b"")
        self._token_times[channel] = self.engine.now
        self._commands[channel] = OpenSession(channel, request)
        self._send_command(self._commands[channel])

    def wait_for_first_tokens(self):
        deadline = self.engine.now + PROMPT_TIMEOUT_S
        while len(self.first_token_delays) < len(self._commands):
            assert self.engine.now < deadline, f"no first token within {PROMPT_TIMEOUT_S} s"
            self.engine.run_for(0.01)

    def measure_prompt(self, prompt_length, token_rate):
        self.gaps.clear()
        self.open_session(prompt_length)
        self.wait_for_first_tokens()
        sessions = [gaps for gaps in self.gaps.values() if gaps]
        rate_share = min(len(gaps) / sum(gaps) for gaps in sessions) / token_rate
        max_gap = max(map(max, sessions)) * token_rate
        return PromptFigures(self.first_token_delays[-1], rate_share, max_gap)


@dataclass(frozen=True)
class SharedBusStepTime:
    """CPUs of one host. A step of few rows is bound by the memory bus."""

    world: RoverlakeWorld
    saturating_worker_count: float = 4

    def compute_duration(self, layer_count, positions):
        now = self.world.engine.now
        busy_count = 1 + sum(worker.busy_until > now for worker in self.world.workers)
        slowdown = max(busy_count / self.saturating_worker_count, 1)
        return layer_count * 1e-4 * max(5 * slowdown, len(positions))


class JitteryStepTime:
    """CPUs of a shared host, whose speed varies per step and per half second.

    As with SmolLM2-1.7B, a stage takes about 25 ms for up to five rows.
    """

    def __init__(self, world, sigma):
        self._world, self._sigma = world, sigma
        self._host_factors = defaultdict(self._draw_factor)

    def compute_duration(self, layer_count, positions):
        factor = self._host_factors[int(2 * self._world.engine.now)] * self._draw_factor()
        return (
            3.5 * factor * SharedBusStepTime(self._world).compute_duration(layer_count, positions)
        )

    def _draw_factor(self):
        return self._world.rng.lognormvariate(0, self._sigma)


def set_step_time(world, step_time):
    for worker in world.workers:
        worker.submit_run = partial(_submit_run, worker, step_time)


def _submit_run(worker, step_time, graphs, batch):
    duration_s = step_time.compute_duration(len(graphs), batch.positions.tolist())
    worker.busy_until = max(worker.engine.now, worker.busy_until) + duration_s
    is_last = int(graphs[-1]) == sum(LAYER_COUNTS) - 1
    outputs = bytes(4 * len(batch.sampling) if is_last else 640 * len(batch.positions))
    delay_s = worker.busy_until - worker.engine.now
    worker.call_later(delay_s, worker.handle_run_result, RunResult(outputs, duration_s))


def start_decoding(device, session_count, seed=1, layer_counts=LAYER_COUNTS, **settings):
    """Return a world with `session_count` decoding sessions, its users, and their token rate."""
    world_settings = Settings(has_credentials=True, **settings)
    world = RoverlakeWorld(seed, LOCAL_OVERHEAD_S, world_settings, layer_counts=layer_counts)
    set_step_time(world, DEVICES[device])
    users = PromptUsers(world, session_count=0)
    world.clients = [users]
    world.engine.run_for(1)
    for _ in range(session_count):
        users.open_session(30)
    users.wait_for_first_tokens()
    world.engine.run_for(2)
    return world, users, users.measure_load(2).mean_rate
