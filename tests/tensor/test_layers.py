"""Runs of several graphs, on a KV pool whose layers come and go."""

import numpy as np
import pytest

from splitserve.model.loader import load_model
from splitserve.model.reference import load_shard
from splitserve.tensor.cpu import CpuDevice
from splitserve.tensor.device import Batch, DeviceError

MODEL = load_model("synthetic:tiny")
ROWS = np.arange(5, dtype=np.int32)
BATCH = Batch(ROWS.tobytes(), ROWS, 0 * ROWS, ROWS[None, :1], ROWS >= 0, ROWS[-1:], [b"\0"])
NO_BLOCKS = np.zeros(0, np.intp)


@pytest.fixture
def device():
    device = CpuDevice(2**26, 1)
    device.whole_graph = load_shard(device, MODEL.build_shard(range(4), 2, 16))
    shards = (MODEL.build_shard(range(i, i + 1), 1, first_kv_layer=i) for i in range(4))
    device.graphs = tuple(device.register_graph(shard.encoded_graph) for shard in shards)
    return device


def test_linked_graphs_give_the_bits_of_one_graph(device):
    assert device.run_graphs(device.graphs, BATCH) == device.run_graph(device.whole_graph, BATCH)


@pytest.mark.parametrize(
    ("indices", "reason"),
    [([], "graph count"), ([1, 0], "must be the first"), ([0, 1, 1], "used by an earlier op")],
)
def test_graphs_that_do_not_link_are_refused(device, indices, reason):
    with pytest.raises(DeviceError, match=reason):
        device.run_graphs(tuple(device.graphs[index] for index in indices), BATCH)


def test_no_graph_uses_an_evicted_layer(device):
    device.run_graphs(device.graphs, BATCH)
    device.replace_kv_region(2, device.allocate_kv_region(NO_BLOCKS, is_sparse=True), NO_BLOCKS)
    assert device.run_graphs(device.graphs[:2], BATCH)
    with pytest.raises(DeviceError, match="not registered"):
        device.run_graphs(device.graphs, BATCH)
    with pytest.raises(DeviceError, match="sparse"):
        device.register_graph(MODEL.build_shard(range(4), 1).encoded_graph)


def test_removed_layer_is_unreadable_and_its_memory_is_reused_without_its_kv(device):
    ranges = np.array([[0, 0, 5]], np.int32)
    device.run_graphs(device.graphs, BATCH)
    assert any(device.read_kv(ranges))
    device.remove_kv_layer(3)
    with pytest.raises(DeviceError, match="does not have layer 3"):
        device.read_kv(ranges)
    region = device.allocate_kv_region(NO_BLOCKS, is_sparse=False)
    assert region.is_recycled and not any(region.view)
