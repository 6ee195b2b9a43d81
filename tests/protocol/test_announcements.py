import msgspec
import pytest

from splitserve.protocol.announcements import compress_announcement, expand_announcement
from splitserve.protocol.session import Announcement, ClusterStatus, ShardStatus, WorkerStatus


def create_announcement(*states, holder="worker-0"):
    workers = [WorkerStatus(f"worker-{i}", "", state, "", 0) for i, state in enumerate(states)]
    status = ClusterStatus(
        "healthy", None, 1, 0, [ShardStatus(0, (0, 1), [holder])], workers, {}, {}
    )
    return Announcement("coordinator", 1, None, "", 1, status if states else None)


def test_every_change_reaches_the_gateway_and_unchanged_workers_are_omitted():
    announcements = [
        create_announcement("healthy", "spare"),
        create_announcement("healthy", "spare"),
        create_announcement("down", "spare"),
        create_announcement("down", "loading", holder="worker-1"),
        create_announcement("down", "loading", "spare", holder="worker-1"),
        create_announcement(),
        create_announcement("healthy"),
    ]
    previous, worker_counts = None, []
    for expected in announcements:
        data = msgspec.msgpack.encode(compress_announcement(expected, previous))
        received = msgspec.msgpack.decode(data, type=Announcement)
        previous = expand_announcement(received, previous)
        assert previous == expected
        worker_counts.append(data.count(b"lag_tokens"))
    assert worker_counts == [2, 0, 1, 2, 3, 0, 1]


def test_changes_without_a_previous_status_are_rejected():
    announcement = create_announcement("healthy")
    with pytest.raises(ValueError, match="changed_workers"):
        expand_announcement(compress_announcement(announcement, announcement), None)
