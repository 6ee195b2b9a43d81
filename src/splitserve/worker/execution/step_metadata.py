"""Holds each `StepMetadata` until the step's inputs arrive. See journal/step-metadata.md."""

from msgspec.structs import replace

from splitserve.protocol.worker.steps import Step
from splitserve.worker.interface import Origin

MAX_ENTRIES = 64
EXPIRY_S = 60.0  # Sampling records hold token ids, which must not outlive their session for long.
MAX_LEAD_S = 1.0  # A step that runs for longer is forwarded whole, so that expiry cannot fail it.


class MetadataCache:
    def __init__(self) -> None:
        # By the sender's incarnation and `Step.metadata_id`, oldest first, with the expiry time.
        self._entries: dict[tuple[int, int], tuple[Step, float]] = {}

    def add_metadata(self, step: Step, origin: Origin, now: float) -> None:
        self._entries[origin.incarnation, step.metadata_id] = step, now + EXPIRY_S
        if len(self._entries) > MAX_ENTRIES:
            del self._entries[next(iter(self._entries))]

    def complete_step(self, step: Step, origin: Origin) -> Step | None:
        """Return `step` with the fields that were sent ahead, or None if they are not cached."""
        if entry := self._entries.pop((origin.incarnation, step.metadata_id), None):
            return replace(entry[0], inputs=step.inputs, trace=step.trace, metadata_id=0)
        return None

    def evict_entries(self, now: float) -> None:
        self._entries = {key: entry for key, entry in self._entries.items() if now < entry[1]}
