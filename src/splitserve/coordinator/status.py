"""Describes groups, shards, workers and missing redundancy for operators."""

from collections import Counter
from collections.abc import Iterator

from splitserve.membership.membership import Membership
from splitserve.membership.worker_state import Worker
from splitserve.protocol.session import (
    ClusterStatus,
    GroupState,
    GroupSummary,
    ShardStatus,
    WorkerState,
    WorkerStatus,
)
from splitserve.sessions.manager import SessionManager
from splitserve.tokenlog.commit_queue import LOG_OUTAGE, CommitQueue

COUNTER_NAMES = (
    "steps",
    "repeated_steps",
    "scheduled_tokens",
    "recomputed_tokens",
    "reroutes",
    "lost_steps",
    "rejected_steps",
    "stale_replies",
    "fenced_frames",
    "health_changes",
    "disputed_tokens",
    "prefix_cache_queries",
    "prefix_cache_hits",
)


def describe_cluster(
    membership: Membership, sessions: SessionManager, commits: CommitQueue
) -> ClusterStatus:
    groups = membership.groups.values()
    outage = LOG_OUTAGE if commits.is_unavailable else _describe_outage(membership, sessions)
    degradations = list(_find_degradations(membership))
    counters = Counter(dict.fromkeys(COUNTER_NAMES, 0))
    for group in groups:
        counters.update(group.status.counters)
    block_count = len(groups) * membership.record.placement.block_count
    available_count = sum(g.capacity.reported_block_count for g in sessions.groups.values())
    status = ClusterStatus(
        state="unavailable" if outage else "degraded" if degradations else "healthy",
        reason=outage or "; ".join(degradations) or None,
        epoch=membership.epochs.committed,
        eviction_count=membership.epochs.eviction_count,
        shards=_describe_shards(membership),
        workers=[_describe_worker(membership, worker) for worker in membership.workers.values()],
        groups=list(_describe_groups(membership, sessions)),
        degraded_roles=("worker",) if degradations else (),
        counters=dict(counters),
        gauges={
            "num_requests_running": len(sessions.admission.running),
            "num_requests_waiting": sessions.admission.queued_count,
            "kv_cache_usage_perc": 1 - available_count / block_count,
            "device_steps": sum(group.status.step_count for group in groups),
            "device_overruns": sum(group.status.overrun_count for group in groups),
        },
    )
    is_log_late = commits.is_stalled and not commits.is_unavailable
    return status.add_degradation("log", LOG_OUTAGE) if is_log_late else status


def _describe_outage(membership: Membership, sessions: SessionManager) -> str | None:
    if (outage := sessions.groups.describe_outage()) is None:
        return None
    members = [worker for worker in membership.workers.values() if worker.record.is_member]
    if sessions.groups.is_taking_over and not any(
        worker.missing_weight_bytes for worker in members
    ):
        return "the coordinator is contacting the workers after its election"
    if any(worker.pool and not worker.has_weights for worker in members):
        loaded_count = sum(worker.has_weights for worker in members)
        outage += f"; {loaded_count} of {len(members)} workers have loaded their weights"
    return outage


def _describe_groups(membership: Membership, sessions: SessionManager) -> Iterator[GroupSummary]:
    for index in membership.record.list_groups():
        group = sessions.groups[index]
        state: GroupState = "serving" if group.is_serving else "unavailable"
        yield GroupSummary(
            index, state if group.is_active else "draining", group.capacity.session_count
        )


def _describe_worker(membership: Membership, worker: Worker) -> WorkerStatus:
    state, detail = _get_state(membership, worker)
    is_reachable = state == "refused" or membership.is_reachable(worker)
    record, lag_tokens = worker.record, membership.get_replica(worker).lag_tokens
    missing_bytes = worker.missing_weight_bytes
    return WorkerStatus(
        record.name, record.address, state, detail, lag_tokens, is_reachable, missing_bytes
    )


def _describe_shards(membership: Membership) -> list[ShardStatus]:
    shards = {
        (group, shard): ShardStatus(group, layers, [])
        for group in membership.record.list_groups()
        for shard, layers in enumerate(membership.record.placement.layer_ranges)
    }
    holders = [(record.slot, record.name) for record in membership.record.workers if record.slot]
    for slot, name in sorted(holders):
        shards[slot.group, slot.shard].workers.append(name)
    return list(shards.values())


def _find_degradations(membership: Membership) -> Iterator[str]:
    """Yield each reason why the failure of one more worker might not be hidden."""
    workers = membership.workers.values()
    holders = {worker.record.slot: worker for worker in workers}
    protected_slots = {w.member_slot for w in workers if membership.get_replica(w).is_protecting}
    for slot in membership.record.list_slots():
        if slot not in holders:
            yield f"copy {slot.copy} of shard {slot.shard} in group {slot.group} has no worker"
        elif slot not in protected_slots:
            yield f"{holders[slot].record.name} is {_get_state(membership, holders[slot])[0]}"
    for group in membership.groups.values():
        yield from group.status.degradations


def _get_state(membership: Membership, worker: Worker) -> tuple[WorkerState, str]:
    record = worker.record
    if record.mode != "active" and not record.is_member:
        return "drained", ""
    if event := worker.disconnection:
        return "refused" if event.is_refused else "down", event.reason
    if worker.defect:
        return "refused", worker.defect
    if shortfall := membership.describe_memory_shortfall(worker):
        return "refused", shortfall
    if not record.is_member:
        return "spare", ""
    if record.mode != "active":
        return "draining", "waiting for the shard's other copies to be complete"
    replica = membership.get_replica(worker)
    return replica.state, replica.detail
