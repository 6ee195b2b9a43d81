"""Turns two successive cluster statuses into events: what failed, and what was done about it."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from splitserve.protocol.nodes import NodeStatus, Severity
from splitserve.protocol.session import ClusterStatus, ShardStatus, WorkerStatus

Change = tuple[Severity, str]

MAX_SEPARATE_EVENTS = 2  # More workers that enter one state without a failure share an event.

_FAILURE_STATES = ("suspect", "down", "refused")
_SERVING_STATES = ("healthy", "suspect", "restoring", "draining")
_PREDICATES = {
    "loading": "is loading its weights",
    "restoring": "is restoring its KV",
    "spare": "is a spare",
    "disk_error": "has a disk error",
}


def describe_changes(previous: ClusterStatus, status: ClusterStatus) -> Iterator[Change]:
    if (eviction_count := status.eviction_count - previous.eviction_count) > 0:
        subject = "a worker was" if eviction_count == 1 else f"{eviction_count} workers were"
        yield "warning", f"{subject} evicted and fenced; the epoch is now {status.epoch}"
    previous_states = {worker.name: worker.state for worker in previous.workers}
    changed_workers = defaultdict(list)
    for worker in status.workers:
        if previous_states.pop(worker.name, None) != worker.state:
            changed_workers[worker.state].append(worker)
    for state, workers in changed_workers.items():
        if len(workers) > MAX_SEPARATE_EVENTS and state not in _FAILURE_STATES:
            yield "info", f"{len(workers)} workers are now {state}"
        else:
            yield from (_describe_worker(worker, status) for worker in workers)
    for name in previous_states:
        yield "info", f"{name} was removed"


def describe_node_changes(
    previous_states: dict[str, str], nodes: Sequence[NodeStatus]
) -> Iterator[Change]:
    """Describe the coordinators, log nodes and gateways. `previous_states` is by address."""
    for node in nodes:
        if node.state != previous_states.get(node.address, "healthy"):
            message = f"{node.name} {_PREDICATES.get(node.state, f'is {node.state}')}"
            is_planned = node.state in ("healthy", "stopping", "stopped")
            severity: Severity = "info" if is_planned else "warning"
            yield severity, f"{message}: {node.detail}" if node.detail else message


def _describe_worker(worker: WorkerStatus, status: ClusterStatus) -> Change:
    shard = next((shard for shard in status.shards if worker.name in shard.workers), None)
    subject = f"{worker.name} ({_format_shard(shard)})" if shard else worker.name
    message = f"{subject} {_PREDICATES.get(worker.state, f'is {worker.state}')}"
    if worker.detail:
        message += f": {worker.detail}"
    if worker.state not in _FAILURE_STATES:
        return "info", message
    if shard is None or worker.state == "suspect":
        return "warning", message
    servers = [
        other.name
        for other in status.workers
        if other.name in shard.workers and other.state in _SERVING_STATES
    ]
    if not servers:
        return "critical", f"{message}; its shard has no other live copy"
    return "warning", f"{message}; its sessions continue on {', '.join(servers)}"


def _format_shard(shard: ShardStatus) -> str:
    start, end = shard.layers
    layers = f"layer {start}" if end == start + 1 else f"layers {start}-{end - 1}"
    return f"group {shard.group}, {layers}"
