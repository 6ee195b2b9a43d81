"""Describes workers, shards and missing redundancy for operators."""

from collections.abc import Iterator

from splitserve.coordinator.group import ReplicaGroup
from splitserve.coordinator.health import Health
from splitserve.coordinator.membership import Membership, Worker
from splitserve.coordinator.placement import list_slots
from splitserve.rpc.session_messages import ShardStatus, WorkerState, WorkerStatus


def describe_worker(membership: Membership, worker: Worker) -> WorkerStatus:
    group = membership.get_group(worker.worker_id)
    lag_tokens = group.replicas[worker.worker_id].lag_tokens if group else 0
    state, detail = _get_state(worker, group)
    is_reachable = state == "refused" or membership.is_reachable(worker)
    record = worker.record
    return WorkerStatus(record.name, record.address, state, detail, lag_tokens, is_reachable)


def describe_shards(membership: Membership) -> list[ShardStatus]:
    placement = membership.record.placement
    shards = {
        (group, shard): ShardStatus(group, layers, [])
        for group in range(placement.topology.group_count)
        for shard, layers in enumerate(placement.layer_ranges)
    }
    holders = [(record.slot, record.name) for record in membership.record.workers if record.slot]
    for slot, name in sorted(holders):
        shards[slot.group, slot.shard].workers.append(name)
    return list(shards.values())


def find_degradations(membership: Membership, groups: list[ReplicaGroup]) -> Iterator[str]:
    """Yield each reason why the failure of one more worker might not be hidden."""
    holders = {worker.record.slot: worker for worker in membership.workers.values()}
    protected_slots = {
        replica.slot
        for group in groups
        for worker_id, replica in group.replicas.items()
        if group.replicas.is_protecting(worker_id)
    }
    for slot in list_slots(membership.record.placement.topology):
        if slot not in holders:
            yield f"copy {slot.copy} of shard {slot.shard} in group {slot.group} has no worker"
        elif slot not in protected_slots:
            status = describe_worker(membership, holders[slot])
            yield f"{status.name} is {status.state}"
    if rebuilding_count := sum(group.count_rebuilding_sequences() for group in groups):
        yield f"the KV of {rebuilding_count} sessions is being rebuilt"
    for group in groups:
        for link, state in group.detector.links.items():
            if state.verdict.health:
                sender, receiver = (group.replicas[worker_id].name for worker_id in link)
                yield f"the link from {sender} to {receiver} {state.verdict.reason}"


def _get_state(worker: Worker, group: ReplicaGroup | None) -> tuple[WorkerState, str]:
    record = worker.record
    if record.mode != "active" and not record.is_member:
        return "drained", ""
    if event := worker.disconnection:
        return "refused" if event.is_refused else "down", event.reason
    if worker.defect:
        return "refused", worker.defect
    if not record.is_member:
        return "spare", ""
    if record.mode != "active":
        return "draining", "waiting for the shard's other copies to be complete"
    if group is None:
        return "loading", ""
    verdict = group.detector.workers[worker.worker_id].verdict
    if verdict.health:
        return "down" if verdict.health == Health.DOWN else "suspect", f"it {verdict.reason}"
    replica = group.replicas[worker.worker_id]
    if not replica.has_weights:
        return "loading", ""
    return "restoring" if replica.is_restoring else "healthy", ""
