"""A grammar that is slow to compile or to evaluate delays no other grammar's masks."""

import asyncio
import threading

from splitserve.tensor.grammar import GrammarError
from splitserve.worker.execution.mask_threads import MaskThreads
from splitserve.worker.interface import MaskJob
from tests.helpers import TIMEOUT_S


class FastMatcher:
    def compute_mask(self, token_ids):
        return b"mask"


class BlockingEngine:
    """A device and a matcher that fail once `released` is set."""

    def __init__(self):
        self.released = threading.Event()

    def compute_mask(self, *arguments):
        self.released.wait(2 * TIMEOUT_S)
        raise GrammarError

    create_matcher = compute_mask


async def test_fast_mask_overtakes_a_compilation_and_a_slow_mask():
    engine, finished, late = BlockingEngine(), asyncio.Queue(), asyncio.Queue()
    threads = MaskThreads(
        engine, lambda job, _: finished.put_nowait(job), lambda job, _: late.put_nowait(job)
    )
    threads.submit_job(MaskJob(0, "graph", "new"))
    threads.submit_job(MaskJob(1, "graph", "slow", matcher=engine, is_slow=True))
    async with asyncio.timeout(TIMEOUT_S):
        assert {(await late.get()).key for _ in range(2)} == {0, 1}
        threads.submit_job(MaskJob(2, "graph", "fast", matcher=FastMatcher()))
        assert (await finished.get()).mask == b"mask"
        engine.released.set()
        assert [(await finished.get()).mask for _ in range(2)] == [None, None]
