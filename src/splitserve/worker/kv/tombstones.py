"""Remembers dropped generations, so that a late frame cannot restore deleted KV."""

from splitserve.protocol.worker.blocks import BlockHeader


class Tombstones:
    def __init__(self) -> None:
        # By block, the newest generation that the current scheduler dropped, and that any one did.
        self._current_generations: dict[int, int] = {}
        self._all_generations: dict[int, int] = {}
        self._scheduler_epoch = 0

    def record_drop(self, block: int, generation: int) -> None:
        for generations in (self._current_generations, self._all_generations):
            generations[block] = max(generations.get(block, 0), generation)

    def record_new_scheduler(self, epoch: int) -> None:
        """Exempt frames from `epoch` on: the scheduler may recover a dropped block from a peer."""
        self._current_generations.clear()
        self._scheduler_epoch = epoch

    def is_dropped(self, header: BlockHeader, frame_epoch: int | None = None) -> bool:
        """Return whether the block refuses this generation.

        `frame_epoch` is None for a command, which only the current scheduler can send.
        """
        is_current = frame_epoch is None or frame_epoch >= self._scheduler_epoch
        generations = self._current_generations if is_current else self._all_generations
        return header.generation <= generations.get(header.block, 0)
