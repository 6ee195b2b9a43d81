"""`splitserve plan`: the coordinator's placement, without workers or weights."""

import re
from typing import Annotated

import typer

from splitserve.cli.coordinator import (
    REPLICATION_OPTION,
    ContextSizeOption,
    GroupsOption,
    MaxRunningOption,
    ReplicasOption,
    ShardsOption,
    TensorSplitOption,
    build_topology,
)
from splitserve.cli.options import parse_list, parse_size
from splitserve.errors import UserError
from splitserve.placement.replication import Replication
from splitserve.settings import Settings

ACTIVATION_ELEMENT_BYTES = 4

_LINK_SPEED = re.compile(r"([0-9]+(?:\.[0-9]+)?)\s*([kmgKMG])(?:b|[bB]it|bps|bE)?(?:/s)?")


def show_plan(
    model: Annotated[
        str, typer.Option("--model", "-m", help="As for the coordinator, or a config.json.")
    ],
    memory: Annotated[
        str, typer.Option(metavar="SIZE,...", help="The workers' --memory: one size, or one each.")
    ],
    workers: Annotated[int, typer.Option(min=1, max=100_000, help="Workers, spares included.")],
    shards: ShardsOption = None,
    replicas: ReplicasOption = 1,
    groups: GroupsOption = 1,
    tensor_split: TensorSplitOption = "",
    ctx_size: ContextSizeOption = None,
    max_running: MaxRunningOption = Settings.max_running,
    replication: Annotated[Replication, REPLICATION_OPTION] = Replication.STREAM,
    quantization: Annotated[
        str | None, typer.Option(metavar="TYPE", help="The type of every matrix, such as Q4_K.")
    ] = None,
    weight_size: Annotated[
        str | None, typer.Option(metavar="SIZE", help="Scale the weights to this total.")
    ] = None,
    link_speed: Annotated[str, typer.Option(help="A worker's link, each way.")] = "1Gbit/s",
    sessions: Annotated[
        int | None, typer.Option(min=1, help="Concurrent sessions. Default: as many as fit.")
    ] = None,
    token_rate: Annotated[float, typer.Option(min=0, help="Assumed tokens/s per session.")] = 20,
) -> None:
    """Show a model's placement, session capacity, link load and fault tolerance."""
    from splitserve.cli.plan_report import print_plan
    from splitserve.coordinator.config import validate_topology
    from splitserve.membership.provisioning.model_store import ModelStore
    from splitserve.model.outline import load_outline
    from splitserve.placement.capacity import Capacity
    from splitserve.placement.planner import ShardSize, WorkerMemory, plan_placement
    from splitserve.tensor.layout import WeightType

    link_bytes_per_second = parse_link_speed(link_speed) / 8
    limits = [parse_size(item) for item in parse_list(memory)]
    if len(limits) == 1:
        limits *= workers
    if len(limits) != workers:
        raise UserError(f"--memory has {len(limits)} sizes; expected 1 or --workers ({workers})")
    matrix_type = WeightType.__members__.get((quantization or "").upper())
    if quantization and matrix_type is None:
        raise UserError(
            f"--quantization {quantization!r} is not one of {', '.join(WeightType.__members__)}; "
            "for a mixture such as Q4_K_M, pass the file's size as --weight-size"
        )
    store = ModelStore(load_outline(model, matrix_type))
    config = store.model.config
    topology = build_topology(
        workers, config.context_length, shards, replicas, groups, tensor_split, ctx_size
    )
    validate_topology(topology, replication, config, workers, "--workers gives")
    stored_bytes = store.measure_shard(range(config.layer_count)).weight_bytes
    total_bytes = parse_size(weight_size) if weight_size else stored_bytes

    def measure_shard(layers: range) -> ShardSize:
        size = store.measure_shard(layers)
        return size._replace(weight_bytes=size.weight_bytes * total_bytes // stored_bytes)

    memories = [WorkerMemory(limit, f"worker {index}") for index, limit in enumerate(limits)]
    placement = plan_placement(topology, config.layer_count, measure_shard, memories)
    capacity = Capacity(
        placement=placement,
        replication=replication,
        max_running=max_running,
        target_session_count=sessions,
        tokens_per_second=token_rate,
        activation_bytes=config.hidden_size * ACTIVATION_ELEMENT_BYTES,
        link_bytes_per_second=link_bytes_per_second,
    )
    sizes = [measure_shard(range(*layers)) for layers in placement.layer_ranges]
    print_plan(store.model.name, capacity, sizes, workers - topology.slot_count)


def parse_link_speed(text: str) -> float:
    """Return bits per second. `GB` is refused, because people write it for bits and for bytes."""
    match = _LINK_SPEED.fullmatch(text.strip())
    if match is None or float(match[1]) == 0:
        raise UserError(f"--link-speed {text!r} must be a bit rate, as in 1Gbit/s or 500Mbps")
    return float(match[1]) * {"k": 1e3, "m": 1e6, "g": 1e9}[match[2].lower()]
