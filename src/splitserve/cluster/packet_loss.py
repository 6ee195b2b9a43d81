"""Packet loss as TCP's user sees it: some data arrives late, and blocks the rest."""

import math
import random
from collections.abc import Iterable
from dataclasses import dataclass

MIN_RETRANSMISSION_TIMEOUT_S = 0.2  # Linux's default.
FAST_RETRANSMISSION_S = 0.002  # A selective acknowledgement's round trip on a LAN.


@dataclass(slots=True, kw_only=True, eq=False)
class Packet:
    due_at: float = math.inf
    is_lost: bool = False


def apply_packet_loss(
    packet: Packet, earlier_packets: Iterable[Packet], probability: float, rng: random.Random
) -> None:
    """Postpone `packet` if it is lost. Otherwise its arrival reveals the loss of earlier ones."""
    timeout_s = MIN_RETRANSMISSION_TIMEOUT_S
    while rng.random() < probability:
        packet.is_lost = True
        packet.due_at += timeout_s
        timeout_s *= 2
    if packet.is_lost:
        return
    for earlier in earlier_packets:
        if earlier.is_lost and rng.random() >= probability:
            earlier.is_lost = False
            earlier.due_at = min(earlier.due_at, packet.due_at + FAST_RETRANSMISSION_S)
