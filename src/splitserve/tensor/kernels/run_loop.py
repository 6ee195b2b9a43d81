"""The loop of the thread that executes a `RunQueue`'s runs. It never takes the GIL."""

from splitserve.tensor.kernels.pointers import view_int64
from splitserve.tensor.kernels.threads import (
    add_atomic,
    call_function,
    load_atomic,
    signal_event,
    store_time,
    wait_semaphore,
)

# Indices in a queue's state, which is an array of int64.
IS_STOPPED = 0
STARTED_COUNT = 1
FINISHED_COUNT = 2
SEMAPHORE = 8
FIRST_SLOT = 16
SLOT_COUNT = 4
# Indices in a slot.
RECORD = 0  # The address of a `Run`, or 0 for a run that does nothing.
STATUS = 1
END_TIME = 2  # Seconds, then nanoseconds.
SLOT_SIZE = 4


def execute_runs(state: int, program_function: int, pool: int, descriptor: int) -> int:
    """Entry point. `program_function` is the address of the compiled `run_program`."""
    while not load_atomic(state + 8 * IS_STOPPED):
        index = load_atomic(state + 8 * FINISHED_COUNT)
        if index == load_atomic(state + 8 * STARTED_COUNT):
            wait_semaphore(state + 8 * SEMAPHORE)
            continue
        slot = state + 8 * (FIRST_SLOT + index % SLOT_COUNT * SLOT_SIZE)
        record = view_int64(slot)[RECORD]
        if record:
            view_int64(slot)[STATUS] = call_function(program_function, record, pool)
        store_time(slot + 8 * END_TIME)
        add_atomic(state + 8 * FINISHED_COUNT, 1)
        signal_event(descriptor)
    return 0
