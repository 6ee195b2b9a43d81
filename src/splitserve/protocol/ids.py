"""Identifiers that increase across coordinator terms."""

import itertools
from collections.abc import Iterator

# Ids have 23 bits for the term. A peer's report can use up at most half of that range.
MAX_REPORTED_EPOCH = 2**22
_TERM_SHIFT = 40


class StaleTermError(Exception):
    """A coordinator was deposed, or was elected from a log that has lost `epoch`."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"another coordinator has reached epoch {epoch}")
        self.epoch = epoch


def generate_ids(term: int) -> Iterator[int]:
    """Return increasing ids that exceed those of every earlier term."""
    return itertools.count((term << _TERM_SHIFT) + 1)


def get_term(generated_id: int) -> int:
    return generated_id >> _TERM_SHIFT
