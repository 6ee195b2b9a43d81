"""The interpreter of lowered programs. A whole run is one call, made without the GIL."""

from splitserve.tensor.kernels import quantized, rowwise
from splitserve.tensor.kernels.attention import attend_rows
from splitserve.tensor.kernels.compiler import kernel
from splitserve.tensor.kernels.kv import build_group_tables, get_group_table, store_kv
from splitserve.tensor.kernels.matmul import TILE_ROWS, multiply_matrix
from splitserve.tensor.kernels.parallel import THREAD_COUNT, park_threads, run_parallel
from splitserve.tensor.kernels.pointers import (
    allocate_stack,
    load_record,
    view_int32,
    view_int64,
    view_uint8,
)
from splitserve.tensor.kernels.sampler import sample_row
from splitserve.tensor.program import (
    MAX_TASK_ROWS,
    IndexArray,
    Instruction,
    Opcode,
    Run,
    Stage,
    Task,
)

SUCCESS = -1
_TASKS_PER_THREAD = 2  # More tasks balance uneven rows better; fewer reuse the weights better.


@kernel
def _is_in_range(array: IndexArray) -> bool:
    invalid_count = 0
    for index in range(array.length):
        value = view_int32(array.address)[index]
        invalid_count += (value < 0) | (value >= array.limit)
    return invalid_count == 0


@kernel
def _choose_task_rows(row_count: int, part_count: int, thread_count: int) -> int:
    if thread_count == 1:
        return MAX_TASK_ROWS
    range_count = (thread_count * _TASKS_PER_THREAD + part_count - 1) // part_count
    task_rows = max(1, (row_count + range_count - 1) // range_count)
    if part_count > 1 or task_rows > 4:
        task_rows = (task_rows + TILE_ROWS - 1) // TILE_ROWS * TILE_ROWS
    return min(task_rows, MAX_TASK_ROWS)


def run_program(run_address: int, pool: int) -> int:
    """Entry point: return `SUCCESS`, or, with nothing run, the index of an invalid `IndexArray`."""
    run = load_record(Run, run_address, 0)
    for index in range(run.index_array_count):
        if not _is_in_range(load_record(IndexArray, run.index_arrays, index)):
            return index
    build_group_tables(run)

    thread_count = view_int64(pool + THREAD_COUNT)[0]
    argument = allocate_stack(24)
    for index in range(run.stage_count):
        stage = load_record(Stage, run.stages, index)
        row_count = run.output_count if stage.is_selected else run.row_count
        task_rows = _choose_task_rows(row_count, stage.part_count, thread_count)
        task_count = (row_count + task_rows - 1) // task_rows * stage.part_count
        fields = view_int64(argument)
        fields[0], fields[1], fields[2] = run_address, index, task_rows
        run_parallel(pool, run.task_function, argument, task_count)
    park_threads(pool)
    return SUCCESS


def run_task(argument: int, task_index: int) -> int:
    """Entry point: run one part of a stage on a range of rows."""
    fields = view_int64(argument)
    run_address, stage_index, task_rows = fields[0], fields[1], fields[2]
    run = load_record(Run, run_address, 0)
    stage = load_record(Stage, run.stages, stage_index)
    frames, frame_bytes, row_count = run.frames, run.frame_bytes, run.row_count
    if stage.is_selected:
        frames, frame_bytes = run.selected_frames, run.selected_frame_bytes
        row_count = run.output_count
    first_row, part = task_index // stage.part_count * task_rows, task_index % stage.part_count
    end_row = min(row_count, first_row + task_rows)
    task = Task(frames, frame_bytes, first_row, end_row, part)
    positions, output_rows = view_int32(run.positions), view_int32(run.output_rows)

    for index in range(stage.first_instruction, stage.end_instruction):
        op = load_record(Instruction, run.instructions, index)
        if not op.first_part <= part < op.first_part + op.part_count:
            continue
        if op.opcode == Opcode.MATMUL:
            multiply_matrix(op, task)
            continue
        if op.opcode == Opcode.ATTENTION:
            attend_rows(op, run, task)
            continue
        for row in range(first_row, end_row):
            frame = frames + row * frame_bytes
            source, target = frame + op.source, frame + op.target
            if op.opcode == Opcode.READ_INPUT:
                rowwise.copy_row(target, run.inputs + 4 * row * op.width, op.width)
            elif op.opcode == Opcode.WRITE_OUTPUT:
                rowwise.copy_row(run.outputs + 4 * row * op.width, source, op.width)
            elif op.opcode == Opcode.SELECT_ROWS:
                source_frame = run.frames + output_rows[row] * run.frame_bytes
                rowwise.copy_row(target, source_frame + op.source, op.width)
            elif op.opcode == Opcode.QUANTIZE:
                quantized.quantize_row(op, frame)
            elif op.opcode == Opcode.EMBEDDING and op.quant_bits:
                quantized.embed_token(op, frame, view_int32(run.inputs)[row])
            elif op.opcode == Opcode.EMBEDDING:
                rowwise.embed_token(op, frame, view_int32(run.inputs)[row])
            elif op.opcode == Opcode.RMS_NORM:
                rowwise.normalize_row(op, frame)
            elif op.opcode == Opcode.ROTATIONS:
                rowwise.compute_rotations(op, frame, positions[row])
            elif op.opcode == Opcode.ROPE:
                rowwise.apply_rope(op, frame)
            elif op.opcode == Opcode.STORE_KV:
                if view_uint8(run.write_mask)[row]:
                    store_kv(op, frame, get_group_table(run, row), positions[row])
            elif op.opcode == Opcode.SWIGLU:
                rowwise.apply_swiglu(op, frame)
            elif op.opcode == Opcode.ADD:
                rowwise.add_rows(op, frame)
            elif op.opcode == Opcode.SAMPLE:
                position, logprobs = positions[output_rows[row]], run.outputs + 4 * row_count
                view_int32(run.outputs)[row] = sample_row(
                    source, target, op.width, run.sampling, row, position, logprobs
                )
    return 0
