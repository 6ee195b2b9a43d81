"""Delta encoding of announcements, whose traffic would otherwise be workers times gateways."""

from msgspec.structs import replace

from splitserve.protocol.session import Announcement


def compress_announcement(current: Announcement, previous: Announcement | None) -> Announcement:
    status, base = current.status, previous.status if previous else None
    if not (status and base):
        return current
    if status.shards != base.shards or len(status.workers) != len(base.workers):
        return current
    changes = {i: worker for i, worker in enumerate(status.workers) if worker != base.workers[i]}
    return replace(current, status=replace(status, shards=[], workers=[]), changed_workers=changes)


def expand_announcement(current: Announcement, previous: Announcement | None) -> Announcement:
    """`previous` is the connection's last expanded announcement."""
    if (changes := current.changed_workers) is None:
        return current
    if not (current.status and previous and (base := previous.status)):
        raise ValueError("an announcement has changed_workers, but no status to apply them to")
    workers = list(base.workers)
    for index, worker in changes.items():
        workers[index] = worker
    status = replace(current.status, shards=base.shards, workers=workers)
    return replace(current, status=status, changed_workers=None)
