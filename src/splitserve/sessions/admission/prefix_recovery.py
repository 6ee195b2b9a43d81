"""Rebuilds the prefix cache after a takeover.

The workers keep their KV blocks, but not the tokens in them. This module reads those tokens from
the log, and sends them to the groups that recovered the blocks.
"""

from collections.abc import Iterable, Sequence

from splitserve.clock import Clock
from splitserve.protocol.scheduler import EraseTags, IndexBlocks
from splitserve.sessions.admission.affinity import hash_stored_prefixes
from splitserve.sessions.admission.groups import GroupViews
from splitserve.sessions.effects import LoadTags, SendGroupCommand, SessionEffect
from splitserve.tokenlog.entries import StoredSession

PAGE_SIZE = 64


class PrefixRecovery:
    """Works from the newest session to the oldest, because the next turns continue recent ones."""

    def __init__(
        self, groups: GroupViews, block_size: int, clock: Clock, effects: list[SessionEffect]
    ) -> None:
        self._groups = groups
        self._block_size = block_size
        self._clock = clock
        self._effects = effects
        self._tags: dict[int, None] = {}  # Still to be read, ascending.
        self._is_loading = False
        self._wait_deadline = 0.0

    @property
    def is_in_progress(self) -> bool:
        """Whether a session whose prefix is not known to be cached should wait."""
        has_tags = self._is_loading or bool(self._tags)
        return self._groups.is_recovering or (has_tags and self._clock.now < self._wait_deadline)

    def add_tags(self, tags: Iterable[int]) -> None:
        if new_tags := set(tags):
            self._tags = dict.fromkeys(sorted(new_tags.union(self._tags)))
            self._wait_deadline = self._clock.now + self._clock.timeouts.prefix_recovery_s

    def discard_tag(self, tag: int) -> None:
        """Skip a session that runs again, because its group receives its tokens anyway."""
        self._tags.pop(tag, None)
        for group in self._groups.values():
            group.affinity.discard_recovered_blocks(tag)

    def request_page(self) -> None:
        if self._tags and not self._is_loading:
            self._is_loading = True
            count = min(PAGE_SIZE, len(self._tags))
            self._effects.append(LoadTags([self._tags.popitem()[0] for _ in range(count)]))

    def apply_page(self, tags: Sequence[int], sessions: Sequence[StoredSession]) -> None:
        """Send the tokens of `sessions` to their groups, and erase the other `tags`."""
        absent_tags = sorted(set(tags) - {stored.tag for stored in sessions})
        for group in self._groups.values():
            if erased_tags := list(filter(group.affinity.count_recovered_blocks, absent_tags)):
                self._effects.append(SendGroupCommand(group.index, EraseTags(erased_tags)))
        for stored in sessions:
            self._recover_prefix(stored)
        self._is_loading = False

    def _recover_prefix(self, stored: StoredSession) -> None:
        hashes = hash_stored_prefixes(stored, self._block_size)
        if hashes is None:
            return
        command = IndexBlocks(stored.tag, stored.request, stored.token_ids)
        for group in self._groups.list_groups_with_blocks(stored.tag):
            self._effects.append(SendGroupCommand(group.index, command))
            group.affinity.add_prefixes(hashes)
