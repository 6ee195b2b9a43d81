"""A weighted semaphore that serves tenants in round-robin order."""

import asyncio
from collections import Counter, OrderedDict
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(slots=True, eq=False)
class Permit:
    tenant: str
    weight: int
    is_granted: bool = False


class FairSemaphore:
    """A tenant holds at most `tenant_capacity`, and gets its permits in the order requested."""

    def __init__(self, capacity: int, tenant_capacity: int) -> None:
        self._free_weight = capacity
        self._tenant_capacity = tenant_capacity
        self._held_weights: Counter[str] = Counter()
        self._queues: dict[str, OrderedDict[Permit, Callable[[], None]]] = {}

    def request_permit(self, tenant: str, weight: int, on_grant: Callable[[], None]) -> Permit:
        """Call `on_grant` now or later. A `weight` above the tenant's capacity takes all of it."""
        permit = Permit(tenant, min(weight, self._tenant_capacity))
        self._queues.setdefault(tenant, OrderedDict())[permit] = on_grant
        self._grant_permits()
        return permit

    async def acquire_permit(self, tenant: str, weight: int = 1) -> Permit:
        granted = asyncio.Event()
        permit = self.request_permit(tenant, weight, granted.set)
        try:
            await granted.wait()
        except asyncio.CancelledError:
            self.release_permit(permit)
            raise
        return permit

    def release_permit(self, permit: Permit) -> None:
        """Return a granted permit, or withdraw a queued one. Call it once per permit."""
        if permit.is_granted:
            self._free_weight += permit.weight
            self._held_weights[permit.tenant] -= permit.weight
        else:
            del self._queues[permit.tenant][permit]
            if not self._queues[permit.tenant]:
                del self._queues[permit.tenant]
        self._grant_permits()

    def _grant_permits(self) -> None:
        while (permit := self._find_next_permit()) and permit.weight <= self._free_weight:
            queue = self._queues.pop(permit.tenant)
            on_grant = queue.pop(permit)
            if queue:
                self._queues[permit.tenant] = queue  # Now last in the round.
            self._free_weight -= permit.weight
            self._held_weights[permit.tenant] += permit.weight
            permit.is_granted = True
            on_grant()

    def _find_next_permit(self) -> Permit | None:
        for tenant, queue in self._queues.items():
            permit = next(iter(queue))
            if self._held_weights[tenant] + permit.weight <= self._tenant_capacity:
                return permit
        return None
