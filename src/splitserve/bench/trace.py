"""Replays a trace in the Mooncake format: one JSON object per request and line.

The load is open-loop: each request is a client of its own, which starts at its timestamp.
"""

import logging
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec

from splitserve.bench.history import TurnRequest
from splitserve.bench.workload import TEMPERATURES, TurnPlan
from splitserve.errors import UserError

logger = logging.getLogger(__name__)

BLOCK_TOKENS = 512


class TraceRequest(msgspec.Struct, gc=False):
    timestamp: Annotated[float, msgspec.Meta(ge=0)]  # Milliseconds.
    input_length: Annotated[int, msgspec.Meta(ge=1)]
    output_length: Annotated[int, msgspec.Meta(ge=1)]
    hash_ids: tuple[int, ...]  # One per block of the prompt. Equal ids mean equal tokens.

    def __post_init__(self) -> None:
        if len(self.hash_ids) * BLOCK_TOKENS < self.input_length:
            raise ValueError(
                f"input_length {self.input_length} exceeds the {len(self.hash_ids)} hash_ids "
                f"of {BLOCK_TOKENS} tokens"
            )


@dataclass(frozen=True)
class Trace:
    name: str
    requests: list[TraceRequest]  # With timestamps from the start of the replay.


def read_trace(path: Path, speed: float, duration_s: float, context_length: int) -> Trace:
    """Select the requests that start within `duration_s` and fit in `context_length`."""
    try:
        lines = path.read_bytes().splitlines()
    except OSError as error:
        raise UserError(f"cannot read --trace {path}: {error.strerror}") from error
    requests = []
    for line_number, line in enumerate(lines, 1):
        try:
            if line.strip():
                requests.append(msgspec.json.decode(line, type=TraceRequest))
        except msgspec.DecodeError as error:
            raise UserError(f"--trace {path}, line {line_number}: {error}") from error
    first_timestamp = min((request.timestamp for request in requests), default=0)
    for request in requests:
        request.timestamp = (request.timestamp - first_timestamp) / speed
    requests = [request for request in requests if request.timestamp < duration_s * 1000]
    selected = [r for r in requests if r.input_length + r.output_length <= context_length]
    if not selected:
        raise UserError(f"--trace {path} has no request of at most {context_length} tokens")
    logger.info("%d of %d requests fit in %d tokens", len(selected), len(requests), context_length)
    random.Random(0).shuffle(selected)  # So that each range of clients spans the whole replay.
    return Trace(path.name, selected)


class TracePlanner:
    """See `Planner`."""

    is_preloaded = False
    ramp_up_s = 0.0

    def __init__(self, trace: Trace, seed: int, vocab_size: int) -> None:
        self._requests = trace.requests
        self._seed = seed
        self._vocabulary = range(vocab_size)

    def get_start_delay(self, client_index: int) -> float:
        return self._requests[client_index].timestamp / 1000

    def generate_plans(self, client_index: int) -> Iterator[TurnPlan]:
        request, prompt = self._requests[client_index], []
        for hash_id in request.hash_ids:
            rng = random.Random(f"{self._seed}/block/{hash_id}")
            prompt += rng.choices(self._vocabulary, k=BLOCK_TOKENS)
        del prompt[request.input_length :]
        rng = random.Random(f"{self._seed}/client/{client_index}")
        temperature, seed = rng.choice(TEMPERATURES), rng.getrandbits(31)
        yield TurnPlan(TurnRequest("first", 0, prompt, request.output_length, temperature, seed))
