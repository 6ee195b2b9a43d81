"""Delays a log node's syncs while the file $SLOW_DISK_DIRECTORY/PID exists.

`node_faults` puts this directory on its cluster's PYTHONPATH. Each delay appends a byte to the
file, which shows that the fault had an effect.
"""

import contextlib
import functools
import os
import sqlite3
import sys
import time
from pathlib import Path

SYNC_DELAY_S = 0.5


def add_delay(sync):
    def delay_and_sync(*arguments):
        path = Path(os.environ["SLOW_DISK_DIRECTORY"], str(os.getpid()))
        with contextlib.suppress(FileNotFoundError):
            os.truncate(path, path.stat().st_size + 1)
            time.sleep(SYNC_DELAY_S)
        return sync(*arguments)

    return delay_and_sync


class SlowConnection(sqlite3.Connection):
    commit = add_delay(sqlite3.Connection.commit)


if sys.orig_argv[1:4] == ["-m", "splitserve", "log"]:
    os.fsync = add_delay(os.fsync)
    sqlite3.connect = functools.partial(sqlite3.connect, factory=SlowConnection)
