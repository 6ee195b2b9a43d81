"""The output of `splitserve plan`."""

import math
from collections.abc import Iterator

from rich import box
from rich.console import Console
from rich.filesize import decimal as format_size
from rich.table import Table

from splitserve.placement.capacity import Capacity
from splitserve.placement.planner import MAX_BLOCK_COUNT, PLANNED_MEMORY_SHARE, Placement, ShardSize


def print_plan(
    model_name: str, capacity: Capacity, sizes: list[ShardSize], spare_count: int
) -> None:
    placement = capacity.placement
    layer_count = placement.layer_ranges[-1][1]
    token_bytes = sum(size.block_bytes for size in sizes) // placement.block_size // layer_count
    summary = Table.grid(padding=(0, 2))
    summary.add_row("Model", f"{model_name}, with {token_bytes:,} B of KV per token and layer")
    for row in (*_describe_sessions(capacity, sizes), *_describe_links(capacity, sizes)):
        summary.add_row(*row)
    summary.add_row("Survives", _describe_tolerance(placement.topology.replication_factor))
    summary.add_row("Spares", str(spare_count))
    console = Console(markup=False, highlight=False, emoji=False)
    console.print(_build_shard_table(placement, sizes), summary)


def _build_shard_table(placement: Placement, sizes: list[ShardSize]) -> Table:
    topology = placement.topology
    table = Table("Shard", "Layers", "Weights", "KV pool", "Workers", box=box.SIMPLE_HEAD)
    for shard, ((start, end), size) in enumerate(zip(placement.layer_ranges, sizes, strict=True)):
        table.add_row(
            str(shard),
            f"{start}-{end - 1}",
            format_size(size.weight_bytes),
            format_size(size.block_bytes * placement.block_count),
            ", ".join(map(str, range(shard, topology.slot_count, topology.shard_count))),
        )
    return table


def _describe_sessions(capacity: Capacity, sizes: list[ShardSize]) -> Iterator[tuple[str, str]]:
    topology = capacity.placement.topology
    fitting_count, target_count = capacity.fitting_sessions_per_group, capacity.target_session_count
    text = (
        f"{fitting_count * topology.group_count:,} fit, "
        f"with unshared contexts of {topology.context_length:,} tokens"
    )
    if capacity.target_sessions_per_group > capacity.max_running:
        text += f"; --max-running allows {capacity.max_running} per group at a time"
    yield "Sessions", text
    if target_count and capacity.target_sessions_per_group > fitting_count:
        block_count = capacity.target_sessions_per_group * capacity.blocks_per_session
        size = max(sizes, key=lambda size: size.get_total_bytes(block_count))
        missing_bytes = (block_count - capacity.placement.block_count) * size.block_bytes
        group_count = math.ceil(target_count / capacity.running_sessions_per_group)
        worker_count = group_count * topology.shard_count * topology.replication_factor
        text = (
            f"{format_size(missing_bytes)} per worker for {target_count:,} sessions. Use "
            f"--groups {group_count} ({worker_count} workers)"
        )
        if block_count <= MAX_BLOCK_COUNT:
            memory_limit = size.get_total_bytes(block_count) / PLANNED_MEMORY_SHARE
            text += f", --memory {math.ceil(memory_limit / 1e9)}GB"
        yield "KV shortfall", f"{text} or a lower --ctx-size"


def _describe_links(capacity: Capacity, sizes: list[ShardSize]) -> Iterator[tuple[str, str]]:
    load = max(map(capacity.estimate_link_load, sizes))
    text = (
        f"{load * 8 / 1e6:,.1f} Mbit/s ({load / capacity.link_bytes_per_second:.0%}) on the "
        f"busiest worker, with {capacity.running_sessions_per_group} sessions per group at "
        f"{capacity.tokens_per_second:g} tokens/s"
    )
    yield "Link load", text
    empty_s, cached_s = (
        max(capacity.estimate_restoration_s(size, has_weights=has_weights) for size in sizes)
        for has_weights in (False, True)
    )
    if math.isinf(empty_s):
        text = "no estimate: the link load exceeds --link-speed, so the token rate will be lower"
    elif cached_s:
        text = f"about {empty_s:,.0f} s with an empty disk, {cached_s:,.0f} s with cached weights"
    else:
        text = f"about {empty_s:,.0f} s for the weights, plus the time to recompute the KV"
    yield "Restoration", text


def _describe_tolerance(replication_factor: int) -> str:
    pause = "sessions pause until the worker or a spare is ready, and no token is lost"
    if replication_factor == 1:
        return f"no worker failure without interruption: {pause}"
    return (
        f"the loss of {replication_factor - 1} of each shard's {replication_factor} copies. "
        f"Beyond that, {pause}"
    )
