"""Loads the tokens of adopted blocks from the log, which returns them to the prefix cache."""

from splitserve.clock import Clock
from splitserve.coordinator.interface import Effects, TagsLoaded
from splitserve.coordinator.schedulers.client import GroupHandle, GroupTable
from splitserve.protocol.scheduler import EraseTags, LabelBlocks
from splitserve.scheduler.sequence import Sequence
from splitserve.sessions.admission.affinity import hash_prefixes

PAGE_SIZE = 64
WAIT_TIMEOUT_S = 3.0  # After this, a sequence recomputes its prefix instead of awaiting its labels.


class BlockLabeller:
    """Works from the newest session to the oldest, because the next turns continue recent ones."""

    def __init__(self, groups: GroupTable, block_size: int, clock: Clock, effects: Effects) -> None:
        self._groups = groups
        self._block_size = block_size
        self._clock = clock
        self._effects = effects
        self._tags: dict[int, None] = {}  # Ascending.
        self._groups_by_tag: dict[int, list[GroupHandle]] = {}  # Inverts `adopted_lengths`.
        self._is_loading = False
        self._wait_deadline = 0.0

    @property
    def is_awaited(self) -> bool:
        return (self._is_loading or bool(self._tags)) and self._clock.now < self._wait_deadline

    def record_adoption(self, group: GroupHandle, chain_lengths: dict[int, int]) -> None:
        group.is_adopted, group.adopted_lengths = True, chain_lengths
        group.status.outage = None  # Adoption needs a route, which the next status will show.
        for tag in chain_lengths:
            self._groups_by_tag.setdefault(tag, []).append(group)
        if chain_lengths:
            self._tags = dict.fromkeys(sorted({*self._tags, *chain_lengths}))
            self._wait_deadline = self._clock.now + WAIT_TIMEOUT_S

    def list_adopting_groups(self, tag: int) -> list[GroupHandle]:
        groups = self._groups_by_tag.get(tag, ())
        return [group for group in groups if self._groups.get(group.index) is group]

    def discard_tag(self, tag: int) -> None:
        """A session that runs again labels its blocks with its own tokens."""
        self._tags.pop(tag, None)
        for group in self._groups_by_tag.pop(tag, ()):
            del group.adopted_lengths[tag]

    def request_page(self) -> None:
        if self._tags and not self._is_loading:
            self._is_loading = True
            count = min(PAGE_SIZE, len(self._tags))
            self._effects.load_tags([self._tags.popitem()[0] for _ in range(count)])

    def apply_page(self, page: TagsLoaded) -> None:
        """Label the blocks of the page's tags, and erase those whose session is gone."""
        absent_tags = set(page.tags) - {session.tag for session in page.sessions}
        for group in self._groups.values():
            if tags := sorted(absent_tags & group.adopted_lengths.keys()):
                group.send_command(EraseTags(tags))
            for session in [item for item in page.sessions if item.tag in group.adopted_lengths]:
                group.send_command(LabelBlocks(session.tag, session.request, session.token_ids))
                self._groups.flush_commands()  # A page of long prompts would exceed one frame.
                sequence = Sequence(session.tag, session.request, session.token_ids)
                group.affinity.add_prefixes(hash_prefixes(sequence, self._block_size))
        self._is_loading = False
