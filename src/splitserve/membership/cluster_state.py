"""The membership and placement that the token log keeps for the next coordinator."""

from collections.abc import Mapping
from itertools import zip_longest
from typing import Literal

import msgspec

from splitserve.errors import check_format_version
from splitserve.placement.planner import Placement, list_slots
from splitserve.placement.topology import Slot

FORMAT_VERSION = 2

WorkerMode = Literal["active", "draining", "removing", "removed"]
GroupMode = Literal["active", "draining", "removed"]


class WorkerRecord(msgspec.Struct):
    name: str
    address: str
    slot: Slot | None = None  # A fenced worker keeps its slot until a spare takes it.
    is_member: bool = False
    mode: WorkerMode = "active"


class ClusterRecord(msgspec.Struct):
    model_fingerprint: str
    placement: Placement
    workers: list[WorkerRecord]  # A worker's id is its index.
    eviction_count: int = 0
    group_modes: list[GroupMode] = []  # The topology has only the initial number of groups.
    min_generations: dict[int, int] = {}  # By group: KV of an older generation is invalid.

    def __post_init__(self) -> None:
        if not self.group_modes:
            self.group_modes = ["active"] * self.placement.topology.group_count

    def list_groups(self) -> list[int]:
        return [index for index, mode in enumerate(self.group_modes) if mode != "removed"]

    def list_slots(self) -> list[Slot]:
        return list_slots(self.placement.topology, self.list_groups())

    def merge_addresses(self, addresses: Mapping[str, str]) -> None:
        """Update the addresses of known workers, and add the other workers as spares."""
        known = {worker.name: worker for worker in self.workers}
        for name, address in addresses.items():
            if name in known:
                known[name].address = address
            else:
                self.workers.append(WorkerRecord(name, address))


def create_cluster_record(
    model_fingerprint: str, placement: Placement, addresses: Mapping[str, str]
) -> ClusterRecord:
    slots = list_slots(placement.topology, range(placement.topology.group_count))
    workers = [
        WorkerRecord(name, address, slot, is_member=slot is not None)
        for (name, address), slot in zip_longest(addresses.items(), slots)
    ]
    return ClusterRecord(model_fingerprint, placement, workers)


def encode_cluster_record(record: ClusterRecord) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(record)


def decode_cluster_record(data: bytes) -> ClusterRecord:
    if data[0] != 1:  # Version 2 only adds fields, whose defaults mean "unknown".
        check_format_version("the stored cluster state", data[0], FORMAT_VERSION)
    return msgspec.msgpack.decode(data[1:], type=ClusterRecord)
