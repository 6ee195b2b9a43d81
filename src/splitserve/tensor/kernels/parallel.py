"""A parallel loop on native threads, which never take the GIL.

Threads claim ranges of tasks, and the caller claims them too. It therefore waits only for ranges
that have started, never for a thread that is asleep or that has no CPU. The counters only grow, so
a thread that was suspended for many loops cannot claim a task of a finished loop.
"""

from splitserve.tensor.kernels.compiler import kernel
from splitserve.tensor.kernels.pointers import view_int64
from splitserve.tensor.kernels.threads import (
    add_atomic,
    call_function,
    compare_and_swap,
    load_atomic,
    pause_cpu,
    post_semaphore,
    sleep_briefly,
    wait_semaphore,
    yield_cpu,
)

# Byte offsets in a pool's state. Fields with different writers are in different cache lines.
THREAD_COUNT = 0
IS_STOPPED = 8
_CLAIMED_COUNT = 64
_SUBMITTED_COUNT = 72
_FIRST_TASK = 80  # The value of the counters at the start of the current loop.
_FUNCTION = 88
_ARGUMENT = 96
_IS_ACTIVE = 104  # Whether another loop is likely to start within microseconds.
_FINISHED_COUNT = 128
_SLEEPER_COUNT = 192
SEMAPHORE = 256
STATE_BYTES = 512

# A waiting thread first spins, then yields its CPU, then sleeps.
_SPIN_ATTEMPTS = 500
_YIELD_ATTEMPTS = _SPIN_ATTEMPTS + 1000


@kernel
def _back_off(attempt: int) -> None:
    if attempt < _SPIN_ATTEMPTS:
        pause_cpu()
    elif attempt < _YIELD_ATTEMPTS:
        yield_cpu()
    else:
        sleep_briefly()


@kernel
def _run_unclaimed_tasks(pool: int) -> int:
    """Run tasks until all are claimed, and return how many this thread ran."""
    finished_count = 0
    while True:
        task = load_atomic(pool + _CLAIMED_COUNT)
        unclaimed_count = load_atomic(pool + _SUBMITTED_COUNT) - task
        if unclaimed_count == 0:
            break
        # A task prefetches the next one's weights. Ranges shrink, so that threads finish together.
        count = max(1, unclaimed_count // (2 * load_atomic(pool + THREAD_COUNT)))
        if compare_and_swap(pool + _CLAIMED_COUNT, task, task + count):
            # The loop cannot end before these tasks are reported, so its fields are stable.
            function, argument = load_atomic(pool + _FUNCTION), load_atomic(pool + _ARGUMENT)
            first_index = task - load_atomic(pool + _FIRST_TASK)
            for index in range(first_index, first_index + count):
                call_function(function, argument, index)
            finished_count += count
    if finished_count:
        add_atomic(pool + _FINISHED_COUNT, finished_count)
    return finished_count


@kernel
def run_parallel(pool: int, function: int, argument: int, task_count: int) -> None:
    """Call the C function `function(argument, index)` for each index in `range(task_count)`."""
    thread_count = load_atomic(pool + THREAD_COUNT)
    if min(thread_count, task_count) <= 1:
        for index in range(task_count):
            call_function(function, argument, index)
        return

    first_task = load_atomic(pool + _SUBMITTED_COUNT)
    view_int64(pool + _IS_ACTIVE)[0] = 1
    view_int64(pool + _FIRST_TASK)[0] = first_task
    view_int64(pool + _FUNCTION)[0] = function
    view_int64(pool + _ARGUMENT)[0] = argument
    add_atomic(pool + _SUBMITTED_COUNT, task_count)

    # A thread that falls asleep just now misses this loop, which costs only its share of the work.
    surplus_count = max(0, thread_count - task_count)
    for _ in range(load_atomic(pool + _SLEEPER_COUNT) - surplus_count):
        add_atomic(pool + _SLEEPER_COUNT, -1)
        post_semaphore(pool + SEMAPHORE)

    _run_unclaimed_tasks(pool)
    attempt = 0
    while load_atomic(pool + _FINISHED_COUNT) < first_task + task_count:
        attempt += 1
        _back_off(attempt)


@kernel
def park_threads(pool: int) -> None:
    """Let the threads sleep at once instead of polling for another loop."""
    view_int64(pool + _IS_ACTIVE)[0] = 0


def run_thread(pool: int) -> int:
    """Entry point: the start routine of a pool thread."""
    attempt = 0
    while not load_atomic(pool + IS_STOPPED):
        attempt = 0 if _run_unclaimed_tasks(pool) else attempt + 1
        if attempt < _YIELD_ATTEMPTS and load_atomic(pool + _IS_ACTIVE):
            _back_off(attempt)
        else:
            add_atomic(pool + _SLEEPER_COUNT, 1)
            wait_semaphore(pool + SEMAPHORE)
            attempt = 0
    return 0
