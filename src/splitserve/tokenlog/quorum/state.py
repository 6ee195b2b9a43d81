"""The values that log nodes store and exchange. Their field order is part of the stored format."""

from collections.abc import Sequence

import msgspec

from splitserve.tokenlog.store import Operation, Put

OPERATION_OVERHEAD_BYTES = 200  # Approximates the memory of the Python objects.


class Term(msgspec.Struct, array_like=True, frozen=True, order=True, gc=False):
    number: int = 0
    nonce: int = 0  # Random, so that no two candidates have the same term.


class Position(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Identifies an entry: a term creates at most one entry per revision."""

    revision: int = 0
    term: Term = Term()


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A transaction. It is created only after the entry at `previous` has committed."""

    term: Term
    previous: Position
    operations: tuple[Operation, ...]

    @property
    def position(self) -> Position:
        return Position(self.previous.revision + 1, self.term)


class Proposal(msgspec.Struct, array_like=True, frozen=True, gc=False):
    term: Term  # Later than `entry.term` if a new leader proposes its predecessor's entry again.
    entry: Entry


class DurableState(msgspec.Struct, array_like=True, frozen=True, gc=False):
    promised: Term = Term()
    applied: Position = Position()  # The last entry that the node knows to be committed.
    accepted: Proposal | None = None  # Follows `applied`, and may not be committed.
    is_initialized: bool = False  # Whether the node has voted with this directory.
    log_id: int = 0  # Random, and 0 before the first entry. Reveals another deployment's directory.
    initial_revision: int = 0  # Above 0 after an import or --force-new-cluster.

    @property
    def rank(self) -> tuple[int, Term]:
        """In any quorum, the state with the highest rank has every committed entry."""
        return self.applied.revision, self.accepted.term if self.accepted else Term()

    def advance_position(self, entry: Entry) -> "DurableState":
        """Return the state after the committed `entry`."""
        log_id = self.log_id or entry.term.nonce
        return msgspec.structs.replace(self, applied=entry.position, accepted=None, log_id=log_id)

    def is_same_log(self, log_id: int) -> bool:
        return log_id == self.log_id or not log_id or not self.log_id


def get_quorum_size(member_count: int) -> int:
    return member_count // 2 + 1


def estimate_size(operations: Sequence[Operation]) -> int:
    sizes = (
        len(item.key) + len(item.value) if isinstance(item, Put) else len(item.start + item.end)
        for item in operations
    )
    return sum(sizes) + OPERATION_OVERHEAD_BYTES * (len(operations) + 1)
