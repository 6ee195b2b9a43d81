"""A new placement of a stored cluster, and the completion of a record of format version 1."""

import pytest
from msgspec.structs import replace

from tests.membership.harness import SHARD_SIZE, create_record

CONFIGURED_NAMES = ["w0", "w1", "w2", "w3"]


def place_again(record, **changes):
    topology = replace(record.placement.topology, **changes)
    names, groups = record.rank_workers(CONFIGURED_NAMES), record.choose_groups(topology)
    record.assign_slots(replace(record.placement, topology=topology), groups, names)
    return {worker.name for worker in record.workers if worker.is_member}


def test_new_placement_uses_an_added_worker_in_place_of_a_removed_one():
    record = create_record()
    record.workers[0].mode = "removed"
    record.add_worker("added", "127.0.0.1:100")
    assert place_again(record, context_length=512) == {"w1", "w2", "w3", "added"}
    assert record.workers[0].mode == "removed"


@pytest.mark.parametrize(
    ("changes", "expected_groups"), [({"context_length": 512}, [0, 1]), ({"shard_count": 3}, [0])]
)
def test_new_placement_keeps_an_added_group_if_the_workers_suffice(changes, expected_groups):
    record = create_record(spare_count=4)
    record.set_group_mode(1, "active")
    member_names = place_again(record, **changes)
    assert record.list_groups() == expected_groups
    assert len(member_names) == len(record.list_slots())
    assert len(record.list_addresses()) == 8


def test_placement_of_version_1_gets_its_shard_sizes():
    record = create_record()
    expected, record.placement = record.placement, replace(record.placement, shard_sizes=())
    record.measure_shards(lambda _: SHARD_SIZE)
    assert record.placement == expected


def test_address_of_version_1_is_preferred_to_another_in_the_flags():
    worker = create_record().workers[0]
    worker.configured_addresses = []
    worker.merge_address("127.0.0.1:100")
    assert (worker.address, worker.fallback_address) == ("127.0.0.1:1", "127.0.0.1:100")
