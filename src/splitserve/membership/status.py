"""Describes shards, workers and missing redundancy for operators."""

from collections.abc import Iterator

from splitserve.membership.membership import Membership
from splitserve.membership.worker import Worker, WorkerState
from splitserve.protocol import session as protocol


def describe_workers(membership: Membership) -> Iterator[protocol.WorkerStatus]:
    for worker in membership.workers.values():
        state, detail = _describe_state(membership, worker)
        replica = membership.find_replica(worker)
        yield protocol.WorkerStatus(
            worker.name,
            worker.record.address,
            state,
            detail,
            lag_tokens=membership.get_replica_status(replica).lag_tokens if replica else 0,
            is_reachable=state == "refused" or membership.is_reachable(worker),
            missing_weight_bytes=replica.missing_weight_bytes if replica else 0,
        )


def describe_shards(membership: Membership) -> list[protocol.ShardStatus]:
    record = membership.record
    shards = {
        (group, shard): protocol.ShardStatus(group, layers, [])
        for group in record.list_groups()
        for shard, layers in enumerate(record.placement.layer_ranges)
    }
    for slot, name in sorted((w.slot, w.name) for w in record.workers if w.slot):
        shards[slot.group, slot.shard].workers.append(name)
    return list(shards.values())


def describe_unprotected_slots(membership: Membership) -> Iterator[str]:
    """Yield the reason for each slot that has no replica in sync."""
    workers = {worker.record.slot: worker for worker in membership.workers.values()}
    protected_slots = {
        replica.slot
        for replica in membership.list_replicas()
        if membership.get_replica_status(replica).is_in_sync
    }
    for slot in membership.record.list_slots():
        if slot not in workers:
            group, shard, replica_index = slot
            yield f"replica {replica_index} of shard {shard} in group {group} has no worker"
        elif slot not in protected_slots:
            state, _ = _describe_state(membership, workers[slot])
            yield f"{workers[slot].name} is {state}"


def _describe_state(membership: Membership, worker: Worker) -> tuple[protocol.WorkerState, str]:
    replica = membership.find_replica(worker)
    if not worker.is_active and replica is None:
        return "drained", ""
    if not worker.is_connected:
        is_refused = worker.state is WorkerState.REFUSED
        return "refused" if is_refused else "down", worker.disconnection_reason
    if problem := membership.get_defect(worker) or membership.describe_memory_shortfall(worker):
        return "refused", problem
    if replica is None:
        return "spare", ""
    if not worker.is_active:
        return "draining", "waiting for the shard's other replicas to be in sync"
    status = membership.get_replica_status(replica)
    return status.state, status.detail
