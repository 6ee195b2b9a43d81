"""A scheduler process before `StartGroup`: it follows a group's KV, and changes nothing.

The block headers come from the workers and their tokens from the log, so a shadow needs no
connection to the scheduler that it may replace. Does no I/O.
"""

import logging
from dataclasses import dataclass

from splitserve.protocol.inventory import BlockList, ListBlocks
from splitserve.protocol.scheduler import (
    CommandBatch,
    EraseTags,
    FollowGroup,
    IndexBlocks,
    ShadowStatus,
    StartGroup,
)
from splitserve.protocol.validation import validate_blocks
from splitserve.scheduler.kv.identity import GenerationCounter
from splitserve.scheduler.kv.recovery import SHADOW_EPOCH, BlockRecovery
from splitserve.scheduler.sequence import Sequence

logger = logging.getLogger(__name__)

SHADOW_INTERVAL_S = 0.25  # Between two listings of a worker, and between two statuses.
MIN_RETRY_DELAY_S = 0.2


@dataclass(slots=True)
class _IndexRequest:
    """When to request a session's tokens again.

    Its delay doubles, because a tag can be absent from the log for good.
    """

    due_at: float = 0.0
    delay_s: float = MIN_RETRY_DELAY_S


class ShadowCore:
    def __init__(self, group: FollowGroup) -> None:
        self.group = group
        self.recovery = BlockRecovery(group.placement, group.model_fingerprint)
        self._requests: dict[int, _IndexRequest] = {}  # By tag.
        self.update_group(group)

    def update_group(self, group: FollowGroup) -> None:
        for worker_id in self.group.addresses.keys() - group.addresses.keys():
            self.recovery.remove_worker(worker_id)
        self.recovery.set_generations(
            GenerationCounter(SHADOW_EPOCH, 0, group.min_valid_generation)
        )
        self.group = group

    def apply_listing(self, worker_id: int, query: ListBlocks, listing: BlockList) -> None:
        """Apply a worker's reply to `query`.

        Raises `InvalidMessageError` for a listing that no correct worker sends.
        """
        if worker_id in self.group.addresses:
            placement = self.group.placement
            validate_blocks(listing, placement.block_count, placement.block_size)
            self.recovery.apply_listing(worker_id, query, listing)

    def apply_commands(self, batch: CommandBatch) -> None:
        for command in batch.commands:
            match command:
                case IndexBlocks():
                    self._index_blocks(command)
                case EraseTags(tags):  # Their blocks go when the workers drop them.
                    self.recovery.discard_sequences(tags)

    def _index_blocks(self, command: IndexBlocks) -> None:
        try:
            sequence = Sequence(command.tag, command.request, command.token_ids)
        except Exception:  # Every later shadow would fail on the same session.
            logger.exception("the prefix of session %s is skipped", command.request.session_id)
            return
        self.recovery.blocks.index_blocks(sequence)
        self._requests.pop(command.tag, None)
        if command.is_running:
            self.recovery.keep_sequence(sequence)

    def build_status(self, now: float) -> ShadowStatus:
        """Request the tokens of the sessions that have new blocks, newest first."""
        if not self.recovery.has_complete_mirror():
            return ShadowStatus(has_listing=False, requested_tags=[])
        tags = sorted(self.recovery.blocks.unindexed_tags, reverse=True)
        self._requests = {tag: self._requests.get(tag) or _IndexRequest() for tag in tags}
        due_tags = [tag for tag in tags if self._requests[tag].due_at <= now]
        for tag in due_tags:
            delay_s = self._requests[tag].delay_s
            self._requests[tag] = _IndexRequest(now + delay_s, 2 * delay_s)
        return ShadowStatus(has_listing=True, requested_tags=due_tags)

    def take_recovery(self, start: StartGroup) -> BlockRecovery | None:
        return self.recovery if self.group.placement == start.placement else None
