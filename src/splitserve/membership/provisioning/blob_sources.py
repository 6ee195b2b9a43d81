"""Chooses the peers from which a worker downloads weights.

The workers that load a shard form a chain in the order of their ids, and only the first reads from
the model store. Ids never change, so choices made from different versions of the membership form no
cycle. No live state is needed: a peer that serves refuses, and the reader skips a dead or slow one.
"""

from itertools import islice

from splitserve.membership.cluster_state import ClusterRecord, WorkerRecord

MAX_PEER_COUNT = 3  # With one replica, the chain continues past a group that is down.


def list_blob_sources(record: ClusterRecord, worker_id: int) -> list[tuple[str, ...]]:
    """Return, for each shard, the addresses of the worker's predecessors, nearest first."""
    predecessors = record.workers[:worker_id][::-1]
    sources = []
    for shard in range(record.placement.topology.shard_count):
        addresses = (peer.address for peer in predecessors if _loads_shard(record, peer, shard))
        sources.append(tuple(islice(addresses, MAX_PEER_COUNT)))
    return sources


def _loads_shard(record: ClusterRecord, worker: WorkerRecord, shard: int) -> bool:
    if worker.slot is None:
        return worker.mode == "active"  # A spare stages every shard.
    # A worker loads its backups last, so it would delay the readers of those.
    return worker.is_member and shard in record.get_assignment(worker.slot).served
