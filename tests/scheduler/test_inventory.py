from splitserve.placement.topology import ReplicaId
from splitserve.protocol.message import pack_records
from splitserve.protocol.worker.steps import SEGMENT
from splitserve.scheduler.kv.inventory import KvInventory


def test_step_that_finishes_after_a_replica_was_removed_counts_for_the_others():
    inventory = KvInventory(block_count=2, block_size=16)
    inventory.set_shards(0, {0: (0, 1)})
    inventory.reset_block(1, generation=5)
    fields = {"block": 1, "generation": 5, "row_count": 3}
    segments = pack_records([tuple(fields.get(name, 0) for name in SEGMENT.names)], SEGMENT)
    inventory.record_step((ReplicaId(0, 0), ReplicaId(1, 1)), segments)
    inventory.record_step((ReplicaId(1, 0), ReplicaId(1, 1)), segments)
    assert inventory.get_lengths(ReplicaId(0, 0)).tolist() == [0, 3]
