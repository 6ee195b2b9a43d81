"""Estimates what a further row adds to a small step's device time, from the workers' reports."""

import math

from splitserve.protocol.worker.reports import Report

MAX_ROW_COUNT = 8  # A larger step may be compute-bound on a device whose small steps are not.
GAIN = 1 / 64  # Per step and worker.


class RowCostEstimate:
    def __init__(self) -> None:
        self._single_row_s = 0.0
        self._single_row_step_count = 0
        self._extra_cost = self._extra_row_count = 0.0  # Moving averages, used only as a ratio.

    @property
    def relative_cost(self) -> float:
        """The cost as a fraction of a step of one row. It is infinite until it is measured."""
        return self._extra_cost / self._extra_row_count if self._extra_row_count else math.inf

    def record_report(self, report: Report) -> None:
        for step in report.finished_steps:
            duration_s = step.duration_us / 1e6
            if step.row_count == 1:
                self._single_row_step_count += 1
                gain = max(1 / self._single_row_step_count, GAIN)
                self._single_row_s += gain * (duration_s - self._single_row_s)
            elif 1 < step.row_count <= MAX_ROW_COUNT and self._single_row_s:
                self._extra_cost += GAIN * (duration_s / self._single_row_s - 1 - self._extra_cost)
                self._extra_row_count += GAIN * (step.row_count - 1 - self._extra_row_count)
