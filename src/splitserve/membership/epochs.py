"""Commits each change of the cluster record under a new epoch."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from splitserve.coordinator.schedulers.client import GroupHandle
from splitserve.membership.cluster_state import ClusterRecord, encode_cluster_record
from splitserve.tokenlog.commit_queue import CommitQueue
from splitserve.tokenlog.entries import EpochAdvanced


class _Proposal(NamedTuple):
    entry: EpochAdvanced
    eviction_count: int
    fenced_group: GroupHandle | None
    change_count: int


class Epochs:
    def __init__(
        self, record: ClusterRecord, term: int, commits: CommitQueue, on_commit: Callable[[], None]
    ) -> None:
        self.committed = self.proposed = term
        self.eviction_count = record.eviction_count  # As of `committed`.
        self._record = record
        self._commits = commits
        self._on_commit = on_commit
        self._proposals: deque[_Proposal] = deque()
        self._actions: dict[int, Callable[[], None]] = {}

    def propose_epoch(self, fenced_group: GroupHandle | None = None) -> int:
        """The epoch is logged only once `fenced_group` has applied the changes sent to it.

        So no token that follows the epoch in the log comes from a worker that the epoch fences.
        """
        self.proposed += 1
        entry = EpochAdvanced(self.proposed, encode_cluster_record(self._record))
        change_count = fenced_group.change_count if fenced_group else 0
        self._proposals.append(
            _Proposal(entry, self._record.eviction_count, fenced_group, change_count)
        )
        self.append_proposals()
        return entry.epoch

    def run_after_commit(self, action: Callable[[], None]) -> None:
        """Run `action` once the epoch that was just proposed is committed."""
        self._actions[self.proposed] = action

    def append_proposals(self) -> None:
        while self._proposals:
            entry, eviction_count, group, change_count = self._proposals[0]
            if group and group.status.change_count < change_count:
                return
            self._proposals.popleft()
            self._commits.append_entry(
                entry, partial(self._enter_epoch, entry.epoch, eviction_count)
            )

    def _enter_epoch(self, epoch: int, eviction_count: int) -> None:
        self.committed, self.eviction_count = epoch, eviction_count
        self._on_commit()
        if action := self._actions.pop(epoch, None):
            action()
