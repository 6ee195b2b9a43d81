"""Compares every token in a history with the single-machine reference (P1)."""

import functools
import multiprocessing
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor

from splitserve.bench.checker import Violation
from splitserve.bench.history import History, Turn
from splitserve.model.reference import Reference

_load_reference = functools.cache(Reference)


def check_tokens(history: History, job_count: int) -> Iterator[Violation]:
    """A client's turns run in order in one process, which reuses the KV of their common prefix."""
    turns_by_client = defaultdict(list)
    for turn in history.turns:
        turns_by_client[turn.client_index].append(turn)
    check_client = functools.partial(_check_client, history.start.model)
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        for violations in executor.map(check_client, turns_by_client.values()):
            yield from violations


def _check_client(model: str, turns: list[Turn]) -> list[Violation]:
    violations: list[Violation] = []
    previous_token_ids: list[int] = []
    for turn in turns:
        body = turn.request.build_body(previous_token_ids)
        previous_token_ids = body["prompt"] + turn.token_ids
        if turn.outcome != "completed":
            body["max_tokens"] = min(turn.token_count, body["max_tokens"])
        if body["max_tokens"] > 0:
            expected_ids = _load_reference(model).complete_request(body)["token_ids"]
            if turn.token_ids != expected_ids:
                violations.append(_describe_difference(turn, expected_ids))
    return violations


def _describe_difference(turn: Turn, expected_ids: list[int]) -> Violation:
    for index, (actual, expected) in enumerate(zip(turn.token_ids, expected_ids, strict=False)):
        if actual != expected:
            message = f"the token at index {index} is {actual}, expected {expected}"
            return Violation("P1", float(turn.arrival_times[index]), message, turn.session_id)
    message = f"received {turn.token_count} tokens, expected {len(expected_ids)}"
    return Violation("P1", turn.end_s, message, turn.session_id)
