from types import SimpleNamespace

import pytest

from splitserve.clock import Clock
from splitserve.placement.topology import BackupLayout, Ring, Topology
from splitserve.protocol.worker.reports import FinishedStep
from splitserve.scheduler.batching.depth import PipelineDepth


def run_phases(phases, fixed_depth=None, wait_ratio=0.1, ring=None):
    """Return the final depth. A phase is a utilization, and a step's row and output counts."""
    clock = Clock(0)
    depth = PipelineDepth(clock, Topology(6, 2, 1, 8192, ring=ring), fixed_depth)
    for utilization, row_count, output_count in phases:
        duration_us = round(utilization * 1e6)
        step = FinishedStep(1, row_count, duration_us, 0, round(wait_ratio * duration_us))
        report = SimpleNamespace(finished_steps=[step], running_us=0)
        for _ in range(30):
            depth.record_report(0, report)
            clock.now += 1
            depth.record_step(row_count, output_count)
            depth.record_report(0, report)
            assert depth.adjust_if_due()
    return round(depth.value)


@pytest.mark.parametrize(
    ("phases", "expected_depth"),
    [
        pytest.param([(1, 8, 8)], 4, id="saturated device"),
        pytest.param([(1, 8, 8), (0.5, 8, 8)], 12, id="idle device"),
        pytest.param([(1, 1, 1), (0.5, 2, 2)], 4, id="too few rows to divide"),
        pytest.param([(1, 8, 8), (1, 64, 0)], 8, id="prefill"),
    ],
)
def test_depth_follows_utilization_unless_fixed(phases, expected_depth):
    assert run_phases(phases) == expected_depth
    assert run_phases(phases, fixed_depth=2) == 2


def test_long_queues_lower_the_depth_although_no_device_is_saturated():
    assert run_phases([(0.8, 8, 8)], wait_ratio=0.05) == 12
    assert run_phases([(0.8, 8, 8)], wait_ratio=0.3) == 4


def test_ring_accepts_longer_queues_than_pairs():
    ring = Ring(6, 200, BackupLayout.MIXED)
    assert run_phases([(0.8, 8, 8)], wait_ratio=0.3, ring=ring) == 12
    assert run_phases([(0.8, 8, 8)], wait_ratio=0.6, ring=ring) == 4
