"""Identifiers that increase across coordinator terms."""

import itertools
from collections.abc import Iterator


def generate_ids(term: int) -> Iterator[int]:
    """Return increasing ids that exceed those of every earlier term."""
    return itertools.count((term << 40) + 1)
