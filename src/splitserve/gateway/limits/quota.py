"""A shared limit that refuses a tenant before it can exhaust the resource."""

import contextlib
from collections import Counter
from collections.abc import Iterator

from splitserve.gateway.errors import ApiError

# A tenant may hold this multiple of what remains free, like a port of a shared-memory switch. One
# tenant alone gets 80% of the capacity, and any number of them leave a part for the next.
MAX_HELD_TO_FREE_RATIO = 4


class FairQuota:
    def __init__(self, capacity: int, unit: str) -> None:
        """`unit` names the resource in error messages."""
        self._free_amount = capacity
        self._unit = unit
        self._held_amounts: Counter[str] = Counter()

    @contextlib.contextmanager
    def reserve_amount(self, tenant: str, amount: int = 1) -> Iterator[None]:
        """Raise a 429 if `amount` would take the tenant above its share."""
        held_amount = self._held_amounts[tenant]
        if amount and held_amount + amount > MAX_HELD_TO_FREE_RATIO * (self._free_amount - amount):
            message = f"this API key has {held_amount} {self._unit}, its share of this gateway"
            raise ApiError(429, "capacity_exceeded", message)
        self._free_amount -= amount
        self._held_amounts[tenant] += amount
        try:
            yield
        finally:
            self._free_amount += amount
            self._held_amounts[tenant] -= amount
