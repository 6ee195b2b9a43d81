"""Decides what a restarted node must hold before it may vote. Does no I/O.

Its directory may be empty or rolled back, so it may have forgotten promises and entries. Every
quorum that counted one of its votes has another member, and the node must hear from one of those.
"""

from collections import Counter
from collections.abc import Sequence

import msgspec

from splitserve.tokenlog.quorum.messages import CompareResult
from splitserve.tokenlog.quorum.state import DurableState, get_quorum_size


class Recovery:
    def __init__(self, peer_names: Sequence[str], incarnation: int) -> None:
        self.incarnation = incarnation
        self.target: DurableState | None = None
        self.detail = "it is starting"
        self._peer_names = peer_names
        self._quorum_size = get_quorum_size(len(peer_names) + 1)
        self._tolerated_fault_count = len(peer_names) + 1 - self._quorum_size
        self._reports: dict[str, CompareResult] = {}

    def trust_state(self, own_state: DurableState) -> None:
        self.target = own_state

    def add_report(self, peer_name: str, report: CompareResult) -> None:
        if report.incarnation == self.incarnation:  # An earlier report lacks later votes.
            self._reports[peer_name] = report

    def choose_target(self, own_state: DurableState, may_create: bool) -> None:
        """Set `target` if the reports suffice. Otherwise, set `detail` to the reason."""
        reports = self._exclude_other_logs(own_state)
        if reports is None:
            return
        states = [own_state, *(report.state for report in reports)]
        newest = max(states, key=lambda state: state.rank)
        voter_count = sum(report.is_voter for report in reports)
        if voter_count > self._tolerated_fault_count or self._can_restart_cluster(
            states, newest, may_create
        ):
            promised = max(state.promised for state in states)
            self.target = msgspec.structs.replace(newest, promised=promised)
            self.detail = "it is catching up with its peers"

    def _exclude_other_logs(self, own_state: DurableState) -> list[CompareResult] | None:
        """Treat a peer with another deployment's data as empty. None if this node may be one."""
        reports = list(self._reports.values())
        log_ids = [own_state.log_id, *(report.state.log_id for report in reports)]
        counts = Counter(filter(None, log_ids))
        if len(counts) <= 1:
            return reports
        ((log_id, count),) = counts.most_common(1)
        if count < self._quorum_size or not own_state.is_same_log(log_id):
            self.detail = (
                "its peers have the data of another deployment; check --dir and --members, and "
                "empty the directory that does not belong to this cluster"
            )
            return None
        empty = CompareResult(self.incarnation, False, DurableState())
        return [report if report.state.is_same_log(log_id) else empty for report in reports]

    def _can_restart_cluster(
        self, states: Sequence[DurableState], newest: DurableState, may_create: bool
    ) -> bool:
        """Return whether the nodes may resume without enough running voters.

        All directories together hold every vote, unless a majority of them is bad.
        """
        if missing_names := [name for name in self._peer_names if name not in self._reports]:
            self.detail = (
                f"it must compare its data with {', '.join(missing_names)}; start the missing "
                "nodes, with an empty --dir if necessary, or start this node once with "
                "--trust-directory if its data is certainly current"
            )
            return False
        empty_count = sum(not state.is_initialized for state in states)
        if empty_count == len(states) and not may_create:
            self.detail = "no node has data; start the nodes once with --create"
            return False
        is_unused = newest.applied.revision == newest.initial_revision and not newest.accepted
        if empty_count > self._tolerated_fault_count and not is_unused:
            self.detail = (
                f"{empty_count} of {len(states)} directories are lost; restore one, or start the "
                "node with the newest data once with --force-new-cluster"
            )
            return False
        return True


def merge_target(state: DurableState, target: DurableState) -> DurableState | None:
    """Return the state with which the node may vote, or None if it must catch up first."""
    if state.applied.revision < target.applied.revision:
        return None
    return msgspec.structs.replace(
        state,
        promised=max(state.promised, target.promised),
        accepted=target.accepted if target.rank > state.rank else state.accepted,
        is_initialized=True,
    )
