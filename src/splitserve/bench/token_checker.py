"""Compares every token in a history with the single-machine reference (P1)."""

import functools
import multiprocessing
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor

from splitserve.bench.checker import Violation
from splitserve.bench.history import Turn
from splitserve.model.reference import Reference
from splitserve.model.tokenizer import load_tokenizer
from splitserve.tensor.cache_types import CacheTypes

_load_reference = functools.cache(Reference)


def check_tokens(
    model: str, cache_types: CacheTypes, turns: Iterable[Turn], job_count: int
) -> Iterator[Violation]:
    """A client's turns run in order in one process, which reuses the KV of their common prefix."""
    turns_by_client = defaultdict(list)
    for turn in turns:
        turns_by_client[turn.client_index].append(turn)
    vocab_size = load_tokenizer(model).vocab_size
    check_client = functools.partial(_check_client, model, cache_types, vocab_size)
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        for violations in executor.map(check_client, turns_by_client.values()):
            yield from violations


def _check_client(
    model: str, cache_types: CacheTypes, vocab_size: int, turns: list[Turn]
) -> list[Violation]:
    violations: list[Violation] = []
    previous_token_ids: list[int] = []
    for turn in turns:
        body, token_ids = turn.request.build_body(previous_token_ids), turn.token_ids
        # An id outside the vocabulary cannot be an input. It still differs from the prediction.
        input_ids = [token_id % vocab_size for token_id in token_ids]
        previous_token_ids = body["prompt"] + input_ids
        expected_ids = []
        if input_ids := input_ids[: turn.request.max_tokens]:
            reference = _load_reference(model, cache_types=cache_types)
            expected_ids = list(reference.predict_tokens(body, input_ids))
        is_short = turn.outcome == "completed" and turn.token_count < turn.request.max_tokens
        if token_ids != expected_ids or is_short:
            violations.append(_describe_difference(turn, expected_ids))
    return violations


def _describe_difference(turn: Turn, expected_ids: list[int]) -> Violation:
    for index, (actual, expected) in enumerate(zip(turn.token_ids, expected_ids, strict=False)):
        if actual != expected:
            message = f"the token at index {index} is {actual}, expected {expected}"
            return Violation("P1", float(turn.arrival_times[index]), message, turn.session_id)
    message = f"received {turn.token_count} tokens, expected {turn.request.max_tokens}"
    return Violation("P1", turn.end_s, message, turn.session_id)
