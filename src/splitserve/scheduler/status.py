"""Summarizes a group for the coordinator's membership decisions and for operators."""

from collections.abc import Iterator

from splitserve.protocol.scheduler import GroupStatus, Health, ReplicaStatus
from splitserve.protocol.session import WorkerState
from splitserve.scheduler.group import ReplicaGroup
from splitserve.scheduler.members import GroupMembers


def describe_group(group: ReplicaGroup, members: GroupMembers) -> GroupStatus:
    worker_ids = group.replicas.keys() | members.disconnection_reasons.keys()
    return GroupStatus(
        members.change_count,
        group.outage,
        list(_find_degradations(group)),
        {worker_id: _describe_replica(group, members, worker_id) for worker_id in worker_ids},
        dict(group.counters),
        sum(c.pending_count for c in group.scheduler.list_cursors() if c.is_prefilling),
        sum(replica.step_count for replica in group.replicas.values()),
        sum(replica.overrun_count for replica in group.replicas.values()),
    )


def _find_degradations(group: ReplicaGroup) -> Iterator[str]:
    if rebuilding_count := group.count_rebuilding_sequences():
        yield f"the KV of {rebuilding_count} sessions is being rebuilt"
    for replica in group.replicas.values():
        if replica.disk_problem:
            yield f"on {replica.name}, {replica.disk_problem}"
    for link, state in group.detector.links.items():
        if state.health_state.health:
            sender, receiver = (group.replicas[worker_id].name for worker_id in link)
            yield f"the link from {sender} to {receiver} {state.health_state.reason}"


def _describe_replica(group: ReplicaGroup, members: GroupMembers, worker_id: int) -> ReplicaStatus:
    status = ReplicaStatus(health=group.detector.get_health(worker_id))
    if members.is_connected(worker_id):
        status.state, status.detail = _get_state(group, worker_id)
        status.is_reachable = group.is_reachable(worker_id)
    elif reason := members.disconnection_reasons.get(worker_id):
        status.state, status.detail, status.is_reachable = "down", reason, False
    if replica := group.replicas.get(worker_id):
        shard = replica.slot.shard
        status.lag_tokens = replica.lag_tokens
        status.is_serving = worker_id in group.replicas.list_servers(shard)
        status.is_in_sync = group.replicas.is_in_sync(worker_id)
        status.is_used = group.scheduler.uses_worker(worker_id)
        if status.health == Health.DOWN:
            status.has_exclusive_kv = group.replicas.has_exclusive_kv(worker_id, shard)
    return status


def _get_state(group: ReplicaGroup, worker_id: int) -> tuple[WorkerState, str]:
    health_state = group.detector.workers[worker_id].health_state
    replica = group.replicas[worker_id]
    # A download saturates the worker's link, so its replies are often late. It has no steps yet.
    if not replica.has_weights and health_state.health < Health.DOWN:
        return "loading", ""
    if health_state.health:
        return (
            "down" if health_state.health == Health.DOWN else "suspect",
            f"it {health_state.reason}",
        )
    return "restoring" if replica.is_restoring else "healthy", ""
