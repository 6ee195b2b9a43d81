"""The primitives that divide a gateway between tenants."""

import asyncio
import contextlib
import random
import threading
import time
from collections import Counter
from functools import partial

import pytest

from splitserve.gateway.errors import ApiError
from splitserve.gateway.limits.quota import FairQuota
from splitserve.gateway.limits.semaphore import FairSemaphore
from splitserve.gateway.limits.thread_pool import FairThreadPool
from splitserve.gateway.limits.work_queue import TIME_SLICE_S, WorkQueue
from tests.helpers import TIMEOUT_S


@pytest.mark.parametrize("seed", range(5))
def test_semaphore_keeps_its_limits_and_always_progresses(seed):
    rng, semaphore, permits = random.Random(seed), FairSemaphore(20, 8), []
    for _ in range(2000):
        if permits and rng.random() < 0.5:
            semaphore.release_permit(permits.pop(rng.randrange(len(permits))))
        else:
            tenant, weight = rng.choice("abcd"), rng.randint(1, 10)
            permits.append(semaphore.request_permit(tenant, weight, lambda: None))
        weights = Counter()
        for permit in permits:
            weights[permit.tenant] += permit.weight * permit.is_granted
        assert weights.total() <= 20 and all(weight <= 8 for weight in weights.values())
        assert bool(weights.total()) == bool(permits)


def test_semaphore_alternates_between_tenants():
    semaphore, order = FairSemaphore(1, 1), []
    permits = [semaphore.request_permit(name, 1, partial(order.append, name)) for name in "aaaabbc"]
    while permits:
        [permit] = [permit for permit in permits if permit.is_granted]
        permits.remove(permit)
        semaphore.release_permit(permit)
    assert "".join(order) == "aabcaba"


def test_quota_leaves_a_share_for_the_next_tenant():
    quota, counts = FairQuota(1000, "items"), Counter()
    with contextlib.ExitStack() as reservations:
        for tenant in "abc":
            with contextlib.suppress(ApiError):
                while True:
                    reservations.enter_context(quota.reserve_amount(tenant))
                    counts[tenant] += 1
    with quota.reserve_amount("c", 800):
        assert counts == {"a": 800, "b": 160, "c": 32}


async def test_backlog_delays_another_tenant_by_one_time_slice():
    def run_slow_call():
        time.sleep(TIME_SLICE_S)
        order.append("a")

    busy_queue, order = WorkQueue(), []
    for _ in range(5):
        busy_queue.schedule_call(partial(run_slow_call))
    await WorkQueue().run_call(partial(order.append, "b"))
    with pytest.raises(ZeroDivisionError):
        await busy_queue.run_call(lambda: 1 / 0)
    assert "".join(order) == "abaaaa"


async def test_cancelled_call_occupies_its_thread_until_it_returns():
    pool, finish = FairThreadPool(2), threading.Event()
    cancelled = asyncio.create_task(pool.run_call("a", partial(finish.wait, TIMEOUT_S)))
    queued = asyncio.create_task(pool.run_call("a", finish.is_set))
    await asyncio.sleep(0)
    cancelled.cancel()
    for _ in range(3):
        assert not await pool.run_call("b", finish.is_set)
    finish.set()
    assert await queued
