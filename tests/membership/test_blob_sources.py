import asyncio
from collections import Counter
from unittest.mock import Mock

from splitserve.membership.cluster_state import create_cluster_record
from splitserve.membership.provisioning.blob_sources import list_blob_sources
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.model.shard import Blob
from splitserve.placement.layout import Placement
from splitserve.placement.resources import ShardSize
from splitserve.placement.topology import Topology


def create_record(spare_count=0):
    """Return ten groups of twelve workers. Each worker's address is its id."""
    topology = Topology(group_count=10, shard_count=6, replication_factor=2, context_length=256)
    names = map(str, range(topology.slot_count + spare_count))
    shard_sizes = (ShardSize(1, 1),) * topology.shard_count
    placement = Placement(topology, (), (), 1, shard_sizes=shard_sizes)
    return create_cluster_record("", placement, {name: name for name in names})


def test_one_worker_per_shard_reads_from_the_store_and_each_peer_supplies_one():
    record = create_record()
    sources = [list_blob_sources(record, worker_id)[worker_id % 6] for worker_id in range(120)]
    reader_counts = Counter(peers[0] if peers else "store" for peers in sources)
    assert reader_counts == {"store": 6} | {str(worker_id): 1 for worker_id in range(114)}


def test_chain_skips_fenced_and_removed_workers_and_continues_through_spares():
    record = create_record(spare_count=3)
    record.workers[114].is_member = False
    record.workers[121].mode = "removed"
    assert list_blob_sources(record, 122)[:2] == [("120", "108", "102"), ("120", "115", "109")]


async def test_blob_is_hashed_once_for_all_workers_of_its_shard():
    store, blob = ModelStore(model=None), Blob(0, 1, Mock(), Mock(return_value="digest"))
    assert await asyncio.gather(*map(store.get_digest, 20 * [blob])) == 20 * ["digest"]
    assert blob.get_digest.call_count == 1
