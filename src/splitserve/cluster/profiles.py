"""Profiles: the model and the emulated hardware of a local cluster."""

import math
import os
from dataclasses import dataclass, replace

import psutil

from splitserve.model.loader import Model
from splitserve.worker.disk.throttle import DiskRates

NVME_RATES = DiskRates(read_rate=2e9, write_rate=1e9)

_TARGET_KV_TOKENS = 2**18
_WEIGHT_MARGIN = 1.1


@dataclass(frozen=True)
class Profile:
    model: str
    worker_memory: int
    thread_count: int
    step_time: str | None = None  # BASE_MS,ROW_MS,CONTEXT_MS per layer.
    link_bits_per_second: int | None = None
    pipeline_depth: int | None = None
    disk_rates: DiskRates | None = None
    session_count: int | None = None  # Per group. It sizes the KV pool of a ring.


# A 70B model on workers with 16 GiB and 1 Gbit/s. Sizes and rates are divided by 25, times are
# real. Every published figure depends on these values, so they are not for tuning.
_ROVERLAKE = Profile(
    model="synthetic:roverlake",
    worker_memory=16 * 2**30 // 25,
    thread_count=2,
    session_count=200,
    step_time="0.225,0.004,0.002",
    link_bits_per_second=10**9 // 25,
    disk_rates=NVME_RATES.divide_by(25),
)

PROFILES = {
    "demo": Profile(
        model="synthetic:demo",
        worker_memory=64 * 2**20,
        thread_count=1,
        step_time="3.6,0.004,0.002",  # 12 layers take 43 ms: about 20 tokens/s with the hops.
        pipeline_depth=2,  # Few, larger steps, so that two cores suffice.
    ),
    "roverlake": _ROVERLAKE,
    "large-kv": replace(_ROVERLAKE, model="synthetic:large-kv", session_count=20),
}


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def derive_profile(
    spec: str, model: Model, shard_count: int, worker_count: int, context_length: int
) -> Profile:
    """Size the workers for `model` on this machine, with no emulation.

    The KV pools shrink until the workers fit in half of the memory, but hold at least one context.
    """
    layer_count = model.config.layer_count
    shard_layer_count = math.ceil(layer_count / shard_count)
    # The first and last shards are the largest: they hold the embedding and the output matrix.
    shards = [
        model.build_shard(range(start, start + shard_layer_count), block_count=1)
        for start in (0, layer_count - shard_layer_count)
    ]
    weight_bytes = int(_WEIGHT_MARGIN * max(shard.weight_bytes for shard in shards))
    block = shards[0].kv_layout
    free_bytes = psutil.virtual_memory().total // 2 // worker_count - weight_bytes
    minimum_kv_bytes = context_length * block.token_bytes + 2 * block.total_bytes
    kv_bytes = max(min(_TARGET_KV_TOKENS * block.token_bytes, free_bytes), minimum_kv_bytes)
    thread_count = min(max(count_cores() // worker_count, 1), 8)
    return Profile(spec, weight_bytes + kv_bytes, thread_count)
