"""Commits each change of the cluster record under a new epoch."""

from collections import deque
from typing import NamedTuple

from splitserve.membership.cluster_state import ClusterRecord, encode_cluster_record
from splitserve.membership.effects import CommitEpoch, Effect
from splitserve.membership.group import Group


class _Proposal(NamedTuple):
    commit: CommitEpoch
    fenced_group: Group | None
    membership_version: int  # That the group must have applied.


class Epochs:
    """Numbers the snapshots of the record, and releases them to the log in order."""

    def __init__(self, record: ClusterRecord, term: int, effects: list[Effect]) -> None:
        self.committed = term
        self.proposed = term
        self.eviction_count = record.eviction_count  # As of `committed`.
        self._record = record
        self._effects = effects
        self._proposals: deque[_Proposal] = deque()
        self._eviction_counts: dict[int, int] = {}  # By uncommitted epoch.

    def propose_epoch(self, fenced_group: Group | None = None) -> int:
        """Snapshot the record under the next epoch, and return that.

        The epoch is logged only once `fenced_group` has applied the changes sent to it. So no
        token that follows the epoch in the log comes from a worker that the epoch fences.
        """
        self.proposed += 1
        self._eviction_counts[self.proposed] = self._record.eviction_count
        commit = CommitEpoch(self.proposed, encode_cluster_record(self._record))
        membership_version = fenced_group.sent_version if fenced_group else 0
        self._proposals.append(_Proposal(commit, fenced_group, membership_version))
        self.release_proposals()
        return self.proposed

    def release_proposals(self) -> None:
        while self._proposals:
            commit, group, membership_version = self._proposals[0]
            if group and group.applied_version < membership_version:
                return
            self._proposals.popleft()
            self._effects.append(commit)

    def record_commit(self, epoch: int) -> None:
        self.committed = epoch
        self.eviction_count = self._eviction_counts.pop(epoch)
