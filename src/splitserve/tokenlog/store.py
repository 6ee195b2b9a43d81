"""The interface between the token log and the replicated store that holds it.

A store holds one log per cluster name. A log is an ordered map of byte strings with at most one
writer. Each transaction is atomic, and has a higher revision than the one before it.
"""

from collections.abc import Sequence
from contextlib import AbstractAsyncContextManager
from typing import Literal, Protocol

import msgspec

from splitserve.tokenlog.space import StoreUsage


class StoreError(Exception):
    """A read failed, or its revision is no longer available. Retry with a current revision."""


class LeadershipLostError(Exception):
    """Another writer has a later term. A transaction in flight may still be committed."""


class Put(msgspec.Struct, array_like=True, tag=0, frozen=True, gc=False):
    key: bytes  # Not empty.
    value: bytes


class DeleteRange(msgspec.Struct, array_like=True, tag=1, frozen=True, gc=False):
    start: bytes
    end: bytes  # Exclusive.


Operation = Put | DeleteRange


class KeyRange(msgspec.Struct, array_like=True, frozen=True, gc=False):
    start: bytes
    end: bytes  # Exclusive.
    limit: int = 0  # The maximum number of items, or 0 for all.
    keys_only: bool = False  # Values are returned empty.

    @classmethod
    def from_key(cls, key: bytes) -> "KeyRange":
        return cls(key, key + b"\0")

    @classmethod
    def from_prefix(cls, prefix: bytes, limit: int = 0, keys_only: bool = False) -> "KeyRange":
        """Return the range of the keys that start with `prefix`.

        The last byte of `prefix` must be below 0xFF.
        """
        return cls(prefix, prefix[:-1] + bytes([prefix[-1] + 1]), limit, keys_only)


class Item(msgspec.Struct, array_like=True, frozen=True, gc=False):
    key: bytes
    value: bytes
    revision: int  # Of the transaction that last wrote `key`.


MemberState = Literal["healthy", "unreachable", "recovering", "lagging", "damaged", "disk_error"]


class MemberHealth(msgspec.Struct, frozen=True):
    name: str  # The address, until the member has responded once.
    address: str
    state: MemberState
    detail: str = ""  # The cause and the remedy, unless `state` is "healthy".
    is_leader: bool = False  # etcd's leader, or the journal node that reads go to.
    is_slow: bool = False  # It responds later than the others, which costs no redundancy.
    version: str | None = None
    clock_offset_s: int | None = None  # Its wall clock minus this process's.


class StoreWriter(Protocol):
    """One term of one leader. It sends heartbeats by itself until the term ends."""

    @property
    def revision(self) -> int:
        """The last committed revision. It includes all that earlier terms have acknowledged."""

    async def commit_transaction(self, operations: Sequence[Operation]) -> int:
        """Apply `operations` in order, and return their revision once they are durable.

        etcd limits them to 127 and 1.5 MiB, and a key that is put must occur only once.
        Retries through any outage until `LeadershipLostError`. Only one call may be in progress,
        and its cancellation ends the term.
        """

    async def confirm_term(self) -> None:
        """Return once a quorum has confirmed the term, or raise `LeadershipLostError`.

        `revision` may advance. No commit may be in progress.
        """

    def resign_leadership(self) -> None:
        """End the term, so that standbys need not wait for a timeout. Idempotent."""


class LogStore(Protocol):
    """A client of one cluster's log. The leader timeout is a parameter of the implementation."""

    @property
    def cluster_name(self) -> str: ...

    async def wait_for_vacancy(self, min_duration_s: float = 0.0) -> int:
        """Return the last term, once it has had no live leader for `min_duration_s`."""

    async def start_term(self, node_name: str, vacant_term: int | None = None) -> StoreWriter:
        """Succeed `vacant_term`, or without it any leader, live or not. Waits for a quorum.

        Raises `LeadershipLostError` if another candidate wins. The previous leader's last
        unacknowledged transaction is decided, at the latest, by the new writer's first commit.
        """

    async def get_revision(self) -> int:
        """Return a recently committed revision, or raise `StoreError`."""

    async def read_ranges(
        self, ranges: Sequence[KeyRange], revision: int, confirm: bool = True
    ) -> list[list[Item]]:
        """Return the items of each range in key order, as of the committed `revision`.

        Any number and size of ranges is allowed. One damaged member cannot change the result,
        unless `confirm` is off because the caller verifies the items. Raises `StoreError`.
        """

    def get_usage(self) -> StoreUsage | None:
        """Return the last measurement, or None before the first."""

    async def get_member_health(self) -> list[MemberHealth]: ...

    async def list_cluster_names(self) -> set[str]:
        """Return the names of all logs in the store, or raise `StoreError`."""

    def open_cluster_log(self, cluster_name: str) -> AbstractAsyncContextManager["LogStore"]:
        """Return a client of another log in the same store."""
