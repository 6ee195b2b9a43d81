"""Matmul and embedding with quantized weights.

Activations are rounded to int8 per group of 32 columns. A group's dot product is an exact integer,
and an output adds its scaled groups in column order. A decoded group stays in registers while the
rows pass by, so one kernel serves every row count and decodes each weight once.
"""

import numpy as np

from splitserve.tensor.kernels.compiler import HAS_WIDE_REGISTERS, kernel
from splitserve.tensor.kernels.pointers import (
    allocate_stack,
    prefetch_line,
    view_float32,
    view_uint8,
)
from splitserve.tensor.kernels.quantized_blocks import (
    DECODED_VECTORS,
    HAS_VNNI,
    Q6_ZERO_POINT,
    WORD_COUNT,
    add_group_products,
    decode_groups,
    quantize_group,
)
from splitserve.tensor.kernels.tiles import fill_tile, load_tile, store_tile
from splitserve.tensor.program import (
    ACTIVATION_BYTES,
    GROUP_COLUMNS,
    LANES,
    MAX_TASK_ROWS,
    VECTOR_BYTES,
    Instruction,
    Task,
)

_TILE_PANELS = 2 if HAS_WIDE_REGISTERS else 1
_TILE_VECTORS = _TILE_PANELS * DECODED_VECTORS
_DECODED_BYTES = DECODED_VECTORS * VECTOR_BYTES
_ROW_BYTES = _TILE_PANELS * VECTOR_BYTES
_SUM_BYTES = MAX_TASK_ROWS * _ROW_BYTES
_PREFETCH_BYTES = 4096


@kernel
def quantize_row(op: Instruction, frame: int) -> None:
    for group in range(op.width // GROUP_COLUMNS):
        source = frame + op.source + 4 * group * GROUP_COLUMNS
        quantize_group(frame + op.target + group * ACTIVATION_BYTES, source)


@kernel
def multiply_panels(op: Instruction, task: Task, first_panel: int, end_panel: int) -> None:
    sums = allocate_stack(_SUM_BYTES)  # [row, panel, lane]
    frames = task.frames + task.first_row * task.frame_bytes
    row_count, group_count = task.end_row - task.first_row, op.inner_size // GROUP_COLUMNS
    panel_bytes, group_bytes = op.panel_bytes, op.panel_bytes // group_count
    distance, prefetched = min(_PREFETCH_BYTES, panel_bytes), 0
    for panel in range(first_panel, end_panel, _TILE_PANELS):
        weights, panel_count = op.weight + panel * panel_bytes, min(_TILE_PANELS, end_panel - panel)
        stride = panel_bytes if panel_count > 1 else 0  # A last, odd panel is computed twice.
        for row in range(row_count):
            store_tile(sums + row * _ROW_BYTES, fill_tile(0, _TILE_PANELS))

        for group in range(group_count):
            while prefetched < group * group_bytes + distance:
                line = weights + prefetched
                if prefetched >= panel_bytes:  # Continue with the next tile.
                    line += (_TILE_PANELS - 1) * panel_bytes
                for index in range(_TILE_PANELS):
                    prefetch_line(line + index * panel_bytes)
                prefetched += VECTOR_BYTES

            decoded = decode_groups(op.weight_type, weights, stride, group, _TILE_VECTORS)
            source, step = frames + op.source + group * ACTIVATION_BYTES, task.frame_bytes
            if op.quant_bits == 6 or op.quant_bits == 3:
                for row in range(row_count):
                    add_group_products(sums + row * _ROW_BYTES, decoded, source + row * step, 6)
            elif op.quant_bits == 2:
                for row in range(row_count):
                    add_group_products(sums + row * _ROW_BYTES, decoded, source + row * step, 2)
            elif HAS_VNNI or op.quant_bits == 8:
                for row in range(row_count):
                    add_group_products(sums + row * _ROW_BYTES, decoded, source + row * step, 8)
            elif op.quant_bits == 5:
                for row in range(row_count):
                    add_group_products(sums + row * _ROW_BYTES, decoded, source + row * step, 5)
            else:
                for row in range(row_count):
                    add_group_products(sums + row * _ROW_BYTES, decoded, source + row * step, 4)
        prefetched -= panel_bytes

        for index in range(panel_count):
            target = frames + op.target + (panel + index) * VECTOR_BYTES
            for row in range(row_count):
                result = load_tile(sums + row * _ROW_BYTES + index * VECTOR_BYTES, 1)
                store_tile(target + row * task.frame_bytes, result)


@kernel
def embed_token(op: Instruction, frame: int, token_id: int) -> None:
    decoded = allocate_stack(_DECODED_BYTES)
    panel, lane = op.weight + token_id // LANES * op.panel_bytes, decoded + 4 * (token_id % LANES)
    factors = view_float32(lane + WORD_COUNT * VECTOR_BYTES)
    for index in range(op.width):
        group, column = index // GROUP_COLUMNS, index % GROUP_COLUMNS
        if column == 0:
            store_tile(decoded, decode_groups(op.weight_type, panel, 0, group, DECODED_VECTORS))
        quant = np.float32(view_uint8(lane)[column // 4 * VECTOR_BYTES + column % 4])
        half, zero_point = column // LANES, np.float32(Q6_ZERO_POINT)
        value = quant * factors[0] + factors[LANES]
        if op.quant_bits == 6 or op.quant_bits == 3:
            value = (quant - zero_point) * factors[half * LANES]
        elif op.quant_bits == 2:
            value = quant * factors[0] - zero_point * factors[(1 + half) * LANES]
        view_float32(frame + op.target)[index] = value
