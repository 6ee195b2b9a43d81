"""Matrix multiplication. With float weights, an output is one chain of FMAs in column order."""

from collections.abc import Callable

from splitserve.tensor.kernels import quantized
from splitserve.tensor.kernels.compiler import HAS_WIDE_REGISTERS, inline_kernel, kernel
from splitserve.tensor.kernels.tiles import (
    add_outer_product,
    broadcast_scalars,
    fill_tile,
    load_tile,
    store_rows,
    store_tile,
)
from splitserve.tensor.kernels.weights import load_weights
from splitserve.tensor.program import LANES, STRIP_PANELS, VECTOR_BYTES, Instruction, Task

TILE_ROWS = 6
_MAX_ACCUMULATORS = 24 if HAS_WIDE_REGISTERS else 6  # Vectors that fit in registers.


def _build_strip_kernel(row_count: int) -> Callable[[Instruction, int, int, int, int], None]:
    """Return a kernel that multiplies `row_count` rows by a range of panels."""
    tile_panels = min(STRIP_PANELS, _MAX_ACCUMULATORS // row_count)
    tile_size = row_count * tile_panels

    @kernel
    def multiply_strip(op: Instruction, frame: int, stride: int, panel: int, end: int) -> None:
        source, target, columns = frame + op.source, frame + op.target, op.inner_size
        while panel + tile_panels <= end:
            sums = fill_tile(0, tile_size)
            for column in range(columns):
                index = panel * columns + column
                weights = load_weights(op.weight, op.weight_type, index, columns, tile_panels)
                inputs = broadcast_scalars(source + 4 * column, stride, row_count)
                sums = add_outer_product(sums, inputs, weights)
            store_rows(target + panel * VECTOR_BYTES, stride, sums, row_count)
            panel += tile_panels
        while panel < end:
            panel_sums = fill_tile(0, row_count)
            for column in range(columns):
                weight = load_weights(op.weight, op.weight_type, panel * columns + column, 0, 1)
                inputs = broadcast_scalars(source + 4 * column, stride, row_count)
                panel_sums = add_outer_product(panel_sums, inputs, weight)
            store_rows(target + panel * VECTOR_BYTES, stride, panel_sums, row_count)
            panel += 1

    return multiply_strip


_multiply_full_tile = _build_strip_kernel(TILE_ROWS)
_multiply_five_rows = _build_strip_kernel(5)
_multiply_four_rows = _build_strip_kernel(4)
_multiply_three_rows = _build_strip_kernel(3)
_multiply_two_rows = _build_strip_kernel(2)
_multiply_one_row = _build_strip_kernel(1)


@inline_kernel
def _multiply_panels(op: Instruction, task: Task, first_panel: int, end_panel: int) -> None:
    # Rows are the inner loop, so that a strip of weights is read from memory once.
    for panel in range(first_panel, end_panel, STRIP_PANELS):
        end = min(end_panel, panel + STRIP_PANELS)
        for row in range(task.first_row, task.end_row, TILE_ROWS):
            frame = task.frames + row * task.frame_bytes
            # Each remainder has a kernel, because a second pass cannot overlap the memory reads.
            row_count = task.end_row - row
            if row_count >= TILE_ROWS:
                _multiply_full_tile(op, frame, task.frame_bytes, panel, end)
            elif row_count == 5:
                _multiply_five_rows(op, frame, task.frame_bytes, panel, end)
            elif row_count == 4:
                _multiply_four_rows(op, frame, task.frame_bytes, panel, end)
            elif row_count == 3:
                _multiply_three_rows(op, frame, task.frame_bytes, panel, end)
            elif row_count == 2:
                _multiply_two_rows(op, frame, task.frame_bytes, panel, end)
            else:
                _multiply_one_row(op, frame, task.frame_bytes, panel, end)


@inline_kernel
def multiply_matrix(op: Instruction, task: Task) -> None:
    first_panel, end_panel = 0, (op.width + LANES - 1) // LANES
    if op.part_count > 1:
        first_panel = (task.part - op.first_part) * STRIP_PANELS
        end_panel = min(end_panel, first_panel + STRIP_PANELS)

    if op.quant_bits:
        quantized.multiply_panels(op, task, first_panel, end_panel)
    else:
        _multiply_panels(op, task, first_panel, end_panel)
    if op.bias:
        for panel in range(first_panel, end_panel):
            bias = load_weights(op.bias, op.bias_type, panel, 0, 1)
            for row in range(task.first_row, task.end_row):
                target = task.frames + row * task.frame_bytes + op.target + panel * VECTOR_BYTES
                store_tile(target, load_tile(target, 1) + bias)
