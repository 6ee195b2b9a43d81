"""The periodic work on one database: erasing deleted values, and scrubbing."""

import random
from collections import deque

from splitserve.tokenlog.quorum.database import Database

SYNC_INTERVAL_S = 1.0
# Stored entries let a slightly lagging node catch up after a power loss on all nodes. A deleted
# value can remain in one, and then in the WAL, so these two intervals add up to the erasure delay.
STORED_ENTRY_AGE_S = 15.0
MAX_TRUNCATE_INTERVAL_S = 20.0
SCRUB_PAGE_INTERVAL_S = 0.25
SCRUB_PAUSE_S = 30.0  # Between two passes.


class Maintenance:
    def __init__(self, generator: random.Random) -> None:
        self.used_bytes = self.reusable_bytes = 0
        self._generator = generator
        self._sync_at = self._truncate_at = self._scrub_at = 0.0
        self._revision_samples: deque[tuple[float, int]] = deque()

    def run_due_tasks(self, database: Database, now: float) -> None:
        if now >= self._truncate_at:
            # The interval is random, so that two nodes of a quorum rarely pause together.
            self._truncate_at = now + self._generator.uniform(0.5, 1) * MAX_TRUNCATE_INTERVAL_S
            database.truncate_wal()
        if now >= self._sync_at:
            self._sync_at = now + SYNC_INTERVAL_S
            self.used_bytes, self.reusable_bytes = database.measure_space()
            self._revision_samples.append((now, database.state.applied.revision))
            while now - self._revision_samples[0][0] > STORED_ENTRY_AGE_S:
                database.delete_entries(self._revision_samples.popleft()[1] + 1)
            database.sync_changes()
        if now >= self._scrub_at:
            is_complete = database.rows.scrub_page()
            self._scrub_at = now + (SCRUB_PAUSE_S if is_complete else SCRUB_PAGE_INTERVAL_S)
            database.read_stored_state()
