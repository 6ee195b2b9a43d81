"""Turns two successive cluster statuses into events: what failed, and what was done about it."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from splitserve.placement.layout import format_ranges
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
    previous_states = {worker.name: _get_condition(worker) for worker in previous.workers}
    changed_workers = defaultdict(list)
    for worker in status.workers:
        if previous_states.pop(worker.name, None) != _get_condition(worker):
            changed_workers[_get_condition(worker)].append(worker)
    for state, workers in changed_workers.items():
        if len(workers) > MAX_SEPARATE_EVENTS and state not in (*_FAILURE_STATES, "impaired"):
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


def _get_condition(worker: WorkerStatus) -> str:
    """A healthy worker has a `detail` if it is slow, or has less memory than planned."""
    return "impaired" if worker.state == "healthy" and worker.detail else worker.state


def _describe_worker(worker: WorkerStatus, status: ClusterStatus) -> Change:
    shards = [shard for shard in status.shards if worker.name in shard.workers]
    subject = f"{worker.name} ({_format_shards(shards)})" if shards else worker.name
    condition = _get_condition(worker)
    message = f"{subject} {_PREDICATES.get(condition, f'is {condition}')}"
    if worker.detail:
        message += f": {worker.detail}"
    if condition not in _FAILURE_STATES:
        return "warning" if condition == "impaired" else "info", message
    if not shards or condition == "suspect":
        return "warning", message
    live_names = [other.name for other in status.workers if other.state in _SERVING_STATES]
    if any(set(shard.workers).isdisjoint(live_names) for shard in shards):
        return "critical", f"{message}; its shard has no other live copy"
    servers = [name for name in live_names if any(name in shard.workers for shard in shards)]
    return "warning", f"{message}; its sessions continue on {', '.join(servers)}"


def _format_shards(shards: list[ShardStatus]) -> str:
    layers = [layer for shard in shards for layer in range(*shard.layers)]
    return f"group {shards[0].group}, layer{'s' if layers[1:] else ''} {format_ranges(layers)}"
