import asyncio
import os
import threading
import time

import numpy as np
import pytest

from splitserve.tensor.device import Batch, DeviceError, FinishedRun
from splitserve.worker.execution.step_time import StepTime, StepTimeEmulator

GRAPHS = ("first", "second")
STEP_S = 0.002


class SleepingDevice:
    """Also its own run queue. A run returns its inputs."""

    def __init__(self):
        self.descriptor = os.eventfd(0)
        self._finished = []

    def prepare_run(self, graphs, batch):
        if batch.inputs == b"invalid":
            raise DeviceError("invalid inputs")
        return batch.inputs

    def create_run_queue(self):
        return self

    def start_run(self, run):
        def finish_run():
            time.sleep(5 * STEP_S if run == b"slow" else 0)
            self._finished.append(FinishedRun(run, time.monotonic()))
            os.eventfd_write(self.descriptor, 1)

        threading.Thread(target=finish_run).start()

    def take_finished_runs(self):
        return [self._finished.pop(0) for _ in range(os.eventfd_read(self.descriptor))]

    def close(self):
        os.close(self.descriptor)


async def run_steps(inputs):
    """Submit all runs at once. Return each result with its time since the submission."""
    results, start = [], time.monotonic()
    emulator = StepTimeEmulator(
        StepTime(0.5, 0.25, 0.25),
        SleepingDevice(),
        lambda result: results.append((result, time.monotonic() - start)),
    )
    thread_task = asyncio.create_task(emulator.run_jobs())
    for data in inputs:
        emulator.submit_run(GRAPHS, Batch(data, np.array([8000]), None, None, None, None, ()))
    await emulator.wait_until_idle()
    thread_task.cancel()
    return results


async def test_runs_end_in_order_one_at_a_time_and_never_early():
    inputs = [bytes([index]) for index in range(100)]  # The many deadlines let the lead grow.
    results = await run_steps(inputs)

    assert [result.outputs for result, _ in results] == inputs
    for run_count, (result, elapsed_s) in enumerate(results, 1):
        assert elapsed_s >= run_count * STEP_S
        assert result.is_overrun or result.duration_s == pytest.approx(STEP_S, rel=1e-3)


async def test_run_after_an_overrun_takes_its_whole_step_time():
    (slow, _), (failed, elapsed_s) = await run_steps([b"slow", b"invalid"])

    assert slow.is_overrun
    assert slow.duration_s >= 5 * STEP_S
    assert isinstance(failed.outputs, DeviceError)
    assert elapsed_s >= slow.duration_s + STEP_S
