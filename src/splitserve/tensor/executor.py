"""Validation of a batch, and its run as one native call."""

import threading
from array import array

import numpy as np

from splitserve.tensor.device import Batch, DeviceError
from splitserve.tensor.kernels.interpreter import SUCCESS
from splitserve.tensor.kernels.library import RUN_PROGRAM, RUN_TASK
from splitserve.tensor.layout import round_up
from splitserve.tensor.lowering import Program, pack_records
from splitserve.tensor.memory import Region, get_address
from splitserve.tensor.program import LANES, PREFETCH_GROUPS, IndexArray, Run
from splitserve.tensor.sampling import join_records
from splitserve.tensor.thread_pool import ThreadPool
from splitserve.tensor.validation import (
    MAX_POSITIONS,
    MAX_ROWS,
    MAX_SCRATCH_BYTES,
    check_array,
    check_equal,
    check_range,
)

_SCRATCH_INCREMENT = 2 * 2**20  # One huge page.


class Executor:
    """Runs one program at a time on its threads and scratch memory."""

    def __init__(self, thread_count: int) -> None:
        self._threads = ThreadPool(thread_count)
        self._scratch = Region(_SCRATCH_INCREMENT)
        self._lock = threading.Lock()

    def run_program(self, program: Program, batch: Batch) -> bytes:
        _check_shapes(program, batch)
        # Private copies: the caller cannot change an index between its check and its use.
        fields = {
            "inputs": array("i", bytes(batch.inputs)),
            "positions": array("i", batch.positions.tobytes()),
            "output_rows": array("i", batch.output_rows.tobytes()),
            "table_indices": array("i", batch.table_indices.tobytes()),
            "block_tables": array("i", batch.block_tables.tobytes()),
            "write_mask": array("B", batch.write_mask.tobytes()),
            "sampling": array("B", join_records(batch.sampling if program.is_sampled else ())),
        }
        # The kernel checks the indices, because NumPy's reductions would release the GIL.
        limits = _get_index_limits(program, batch)
        index_arrays = pack_records(
            IndexArray(*fields[name].buffer_info(), limit) for name, limit in limits
        )

        pool = program.kv_pool
        row_count, output_count = len(batch.positions), len(batch.output_rows)
        table_count, table_length = batch.block_tables.shape
        groups_per_block = pool.layout.block_size // LANES if pool else 0
        group_count = table_count * table_length * groups_per_block + PREFETCH_GROUPS
        result_count = output_count if program.is_output_selected else row_count

        # Offsets in the scratch memory, which starts with the frames of all rows.
        selected_frames = row_count * program.frame_bytes
        group_tables = selected_frames + output_count * program.selected_frame_bytes
        outputs = group_tables + 8 * group_count
        end = outputs + result_count * program.output_row_bytes
        check_range("scratch size of the batch", end, 0, MAX_SCRATCH_BYTES)

        with self._lock:
            if end > self._scratch.size:
                self._scratch = Region(round_up(end, _SCRATCH_INCREMENT))
            scratch = self._scratch.address
            run = Run(
                instructions=get_address(program.instructions),
                stages=get_address(program.stages),
                stage_count=program.stage_count,
                index_arrays=get_address(index_arrays),
                index_array_count=len(limits),
                row_count=row_count,
                output_count=output_count,
                table_count=table_count,
                table_length=table_length,
                groups_per_block=groups_per_block,
                group_bytes=pool.group_bytes if pool else 0,
                group_tables=scratch + group_tables,
                frames=scratch,
                frame_bytes=program.frame_bytes,
                selected_frames=scratch + selected_frames,
                selected_frame_bytes=program.selected_frame_bytes,
                outputs=scratch + outputs,
                **{name: get_address(values) for name, values in fields.items()},
            )
            status = self._call_interpreter(run)
            if status == SUCCESS:
                return bytes(self._scratch.view[outputs:end])

        name, limit = limits[status]
        index, value = next(item for item in enumerate(fields[name]) if not 0 <= item[1] < limit)
        raise DeviceError(f"{name}[{index}] is {value}, expected 0 to {limit - 1}")

    def _call_interpreter(self, run: Run) -> int:
        """ctypes releases the GIL for the duration of this call."""
        record, threads = array("q", run), self._threads
        status: int = RUN_PROGRAM.ctypes(
            get_address(record), RUN_TASK.address, threads.address, threads.thread_count
        )
        return status


def _check_shapes(program: Program, batch: Batch) -> None:
    check_array("positions", batch.positions, np.int32, (None,))
    row_count = len(batch.positions)
    check_array("table_indices", batch.table_indices, np.int32, (row_count,))
    check_array("write_mask", batch.write_mask, np.bool_, (row_count,))
    check_array("block_tables", batch.block_tables, np.int32, (None, None))
    check_array("output_rows", batch.output_rows, np.int32, (None,))
    check_range("row count", row_count, 1, MAX_ROWS)
    check_range("output row count", len(batch.output_rows), 0, MAX_ROWS)
    check_equal(
        "size of inputs", memoryview(batch.inputs).nbytes, row_count * program.input_row_bytes
    )
    if program.is_sampled:
        check_equal("sampling record count", len(batch.sampling), len(batch.output_rows))


def _get_index_limits(program: Program, batch: Batch) -> list[tuple[str, int]]:
    """Return the exclusive upper bound of each field that the program uses as an index."""
    limits = [("output_rows", len(batch.positions))]
    position_limit = MAX_POSITIONS
    if program.vocabulary_size is not None:
        limits.append(("inputs", program.vocabulary_size))
    if program.kv_pool is not None:
        layout = program.kv_pool.layout
        table_count, table_length = batch.block_tables.shape
        limits += [("table_indices", table_count), ("block_tables", layout.block_count)]
        position_limit = min(position_limit, table_length * layout.block_size)
    return [*limits, ("positions", position_limit)]
