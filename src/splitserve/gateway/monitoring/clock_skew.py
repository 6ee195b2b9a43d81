"""Compares the other nodes' wall clocks with this gateway's."""

from collections import deque
from collections.abc import Iterable

from splitserve.protocol.nodes import NodeStatus

MAX_SKEW_S = 5.0
SAMPLE_COUNT = 20  # Two seconds of announcements.


class ClockOffset:
    """How far a remote clock is ahead of the local one."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)

    def add_sample(self, send_time: float, receive_time: float) -> None:
        self._samples.append(send_time - receive_time)

    def estimate_seconds(self) -> float:
        """Return the offset of the peer's clock.

        A message's delay only lowers its sample, so the highest is the most accurate.
        """
        return max(self._samples)


def describe_skew(nodes: Iterable[NodeStatus]) -> str | None:
    """Name the nodes whose offset exceeds `MAX_SKEW_S`, or return None."""
    descriptions = [
        f"the clock of {node.name} is {abs(offset_s):,.0f} s "
        f"{'ahead of' if offset_s > 0 else 'behind'} this gateway's"
        for node in nodes
        if abs(offset_s := node.clock_offset_s or 0.0) > MAX_SKEW_S
    ]
    return "; ".join(descriptions) or None
