"""A `roverlake` ring in virtual time."""

import random

from splitserve.cluster.profiles import PROFILES
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.model.loader import load_model
from splitserve.placement.planner import plan_layouts, plan_placement
from splitserve.placement.resources import WorkerSpec
from splitserve.placement.topology import Topology
from splitserve.protocol.worker.layers import BlobSpec, BufferSpec
from splitserve.settings import Settings
from splitserve.tensor.device import BLOCK_SIZE, KvLayout
from splitserve.worker.layers.assignment import LayerDefinition
from tests.simulation import roverlake
from tests.simulation.engine import Engine
from tests.simulation.ring import RingWorker, RingWorld

PROFILE = PROFILES["roverlake"]
LAYER_COUNT = 80


class TimedRingWorker(RingWorker, roverlake.TimedWorker):
    def create_layout(self):
        placement = self.world.placement
        return KvLayout(
            placement.block_count,
            BLOCK_SIZE,
            LAYER_COUNT,
            1,
            4,
            tail_block_count=placement.tail_block_count,
        )

    def attach_pool(self, handle):
        self.core.attach_empty_pool(handle, self.create_layout())
        for layer, size in enumerate(self.world.placement.shard_sizes):
            buffer = BufferSpec(str(layer), (BlobSpec("", size.weight_bytes),))
            self.core.layers.define_layer(layer, LayerDefinition(str(layer), buffers=(buffer,)))


class TimedRingWorld(RingWorld):
    def __init__(self, ring, seed=1, overhead_ms=0.5, disk_speed=2, group_count=1):
        self.rng, self.engine = random.Random(seed), Engine()
        self.settings = Settings(has_credentials=True)
        self.network = roverlake.CappedNetwork(self.engine, self.rng, overhead_ms / 1000)
        specs = [WorkerSpec(PROFILE.worker_memory, "")] * ring.worker_count * group_count
        measure_shard = ModelStore(load_model(PROFILE.model)).measure_shard
        topology = Topology(LAYER_COUNT, 2, group_count, 8192, ring=ring)
        self.placement = plan_placement(topology, LAYER_COUNT, measure_shard, specs)
        self.layouts = plan_layouts(self.placement, specs)
        self.layer_load_s = self.placement.required_bytes[1] / (disk_speed * 1e9 / 25)
        self.memory_limits = [spec.memory_limit for spec in specs]
        self.workers = [TimedRingWorker(self, index) for index in range(len(specs))]
        self.start_coordinators()
