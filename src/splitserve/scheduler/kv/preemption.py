"""Chooses the sequence that releases its KV blocks when the pool is exhausted."""

from collections import Counter
from collections.abc import Collection

from splitserve.scheduler.sequence import Sequence


def choose_victim(sequences: Collection[Sequence]) -> Sequence:
    """Return the newest session of the tenant with the most blocks.

    The oldest session is exempt unless it is alone. Every session becomes the oldest in the end,
    so none starves. Tags ascend in the order of opening, and a resumed session keeps its tag.
    """
    block_counts: Counter[str] = Counter()
    for sequence in sequences:
        block_counts[sequence.request.tenant] += len(sequence.blocks)
    oldest_tag = min(sequence.tag for sequence in sequences)
    return max(
        sequences,
        key=lambda item: (item.tag != oldest_tag, block_counts[item.request.tenant], item.tag),
    )
