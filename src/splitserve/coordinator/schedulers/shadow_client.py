"""The coordinator's end of a shadow scheduler, without I/O."""

from collections.abc import Callable
from itertools import islice

from msgspec.structs import replace

from splitserve.membership.cluster_state import ClusterRecord
from splitserve.protocol.scheduler import (
    EraseTags,
    FollowGroup,
    GroupCommand,
    IndexBlocks,
    ShadowStatus,
    StartSequence,
)
from splitserve.protocol.session import SessionRequest
from splitserve.sessions.admission.affinity import AffinityIndex, hash_stored_prefixes
from splitserve.tokenlog.entries import StoredSession


def describe_followed_group(record: ClusterRecord, index: int) -> FollowGroup:
    addresses = {
        worker_id: worker.address
        for worker_id, worker in enumerate(record.workers)
        if worker.is_member and worker.slot and worker.slot.group == index
    }
    min_generation = record.min_generations.get(index, 0)
    return FollowGroup(record.placement, record.model_fingerprint, addresses, min_generation)


class ShadowClient:
    """Records which sessions the shadow knows, and which it has asked for."""

    def __init__(self, group: FollowGroup) -> None:
        self.group = group
        self.affinity = AffinityIndex(group.placement.block_count)
        self.is_ready = False  # Set once it has listed a worker and received the running sessions.
        self._has_listing = False
        self._requested_tags: dict[int, None] = {}
        self._running_requests: dict[int, SessionRequest] = {}  # By tag. The shadow keeps these.

    def record_status(self, status: ShadowStatus) -> None:
        self._has_listing = status.has_listing
        self._requested_tags = dict.fromkeys(status.requested_tags) | self._requested_tags

    def take_requested_tags(self, max_count: int, is_running: Callable[[int], bool]) -> list[int]:
        """Return the next tags to index: running and just ended sessions, then the newest."""
        urgent_tags = [tag for tag in self._running_requests if not is_running(tag)]
        urgent_tags += filter(is_running, self._requested_tags)
        if self._has_listing and len(urgent_tags) <= max_count:
            self.is_ready = True
        tags = list(islice(dict.fromkeys(urgent_tags) | self._requested_tags, max_count))
        for tag in tags:
            self._requested_tags.pop(tag, None)
        return tags

    def build_commands(
        self, tags: list[int], sessions: list[StoredSession], is_running: Callable[[int], bool]
    ) -> list[GroupCommand]:
        """Answer `take_requested_tags`. `sessions` are those of `tags` that the log has."""
        released_tags = [tag for tag in tags if self._running_requests.pop(tag, None)]
        commands: list[GroupCommand] = [EraseTags(released_tags)] if released_tags else []
        for stored in sessions:
            hashes = hash_stored_prefixes(stored, self.group.placement.block_size)
            if hashes is None:
                continue
            self.affinity.add_prefixes(hashes)
            if is_kept := is_running(stored.tag):
                self._running_requests[stored.tag] = stored.request
            commands.append(IndexBlocks(stored.tag, stored.request, stored.token_ids, is_kept))
        return commands

    def compress_command(self, command: GroupCommand) -> GroupCommand:
        """Omit a request that the process has kept. Every command that names a tag releases it."""
        match command:
            case StartSequence(_, tag, request):
                if self._running_requests.pop(tag, None) == request:
                    return replace(command, request=None)
            case IndexBlocks(tag):
                self._running_requests.pop(tag, None)
            case EraseTags(tags):
                for tag in tags:
                    self._running_requests.pop(tag, None)
        return command
