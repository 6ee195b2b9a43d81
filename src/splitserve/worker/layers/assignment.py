"""Which layers a worker hosts, which of them belong in memory, and where each one is now."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from splitserve.protocol.worker.layers import AssignLayers, BufferSpec, Residency
from splitserve.tensor.device import KvLayout


class LayerDefinition(NamedTuple):
    graph: str  # The digest of `encoded_graph`.
    encoded_graph: bytes = b""
    buffers: tuple[BufferSpec, ...] = ()


def count_fitting_layers(
    definitions: Sequence[LayerDefinition | None], layout: KvLayout, memory_limit: int
) -> int:
    """Return how many leading layers fit in memory, beside the tail pages of the others."""
    used_bytes, handles = len(definitions) * layout.tail_bytes, set()
    for index, definition in enumerate(definitions):
        if definition is None:
            return index
        used_bytes += layout.layer_bytes - layout.tail_bytes
        for buffer in definition.buffers:
            if buffer.handle not in handles:
                handles.add(buffer.handle)
                used_bytes += buffer.size
        if used_bytes > memory_limit:
            return index
    return len(definitions)


class LayerSet:
    """The layers of one KV pool."""

    def __init__(self, layout: KvLayout, memory_limit: int) -> None:
        self.assignment = AssignLayers(0, [])
        self.blob_sources: dict[int, tuple[str, ...]] = {}
        self.definitions: dict[int, LayerDefinition] = {}
        self.hosted: list[int] = []  # In order of priority.
        self.targets: list[int] = []  # The prefix of `hosted` that belongs in memory.
        self.residency = bytearray(layout.layer_count)
        self._layout = layout
        self._memory_limit = memory_limit

    def define_layer(self, layer: int, definition: LayerDefinition) -> None:
        self.definitions[layer] = definition
        self._update_targets()

    def apply_assignment(self, assignment: AssignLayers) -> bool:
        """Return False if `assignment` is outdated, unchanged or names an unknown layer."""
        # Only the coordinator names sources, and a ring's scheduler supersedes its assignment.
        self.blob_sources |= assignment.blob_sources
        hosted = list(dict.fromkeys(assignment.served + assignment.backups))
        if (
            assignment.version < self.assignment.version
            or assignment == self.assignment
            or not all(0 <= layer < len(self.residency) for layer in hosted)
        ):
            return False
        self.assignment, self.hosted = assignment, hosted
        self._update_targets()
        return True

    def set_residency(self, layer: int, residency: Residency) -> None:
        """Record where `layer` is. One that is not a target counts as evicted at once."""
        if layer not in self.hosted:
            residency = Residency.NONE
        elif layer not in self.targets:
            residency = min(residency, Residency.DISK)
        self.residency[layer] = residency

    def is_in_memory(self, layers: range) -> bool:
        return 0 < len(layers) == self.residency.count(Residency.MEMORY, layers.start, layers.stop)

    def list_graphs(self, layers: range) -> tuple[str, ...]:
        return tuple([self.definitions[layer].graph for layer in layers])

    def list_buffers(self, layers: Iterable[int]) -> list[BufferSpec]:
        """Return the distinct buffers of those `layers` that are defined, in order."""
        definitions = (self.definitions[layer] for layer in layers if layer in self.definitions)
        buffers = {buffer.handle: buffer for item in definitions for buffer in item.buffers}
        return list(buffers.values())

    def _update_targets(self) -> None:
        definitions = [self.definitions.get(layer) for layer in self.hosted]
        target_count = count_fitting_layers(definitions, self._layout, self._memory_limit)
        self.targets = self.hosted[:target_count]
        for layer, residency in enumerate(self.residency):
            self.set_residency(layer, Residency(residency) or Residency.STAGING)
