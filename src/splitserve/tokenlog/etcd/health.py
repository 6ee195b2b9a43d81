"""Describes the health of each etcd member."""

import asyncio
from urllib.parse import urlsplit

from splitserve.tokenlog.etcd.client import MAX_HEALTHY_LAG, EtcdClient
from splitserve.tokenlog.etcd.damage_reports import read_damage_reports
from splitserve.tokenlog.etcd.messages import StatusResponse
from splitserve.tokenlog.etcd.space_monitor import OUT_OF_SPACE
from splitserve.tokenlog.store import MemberHealth, MemberState


async def read_member_health(client: EtcdClient) -> list[MemberHealth]:
    statuses, leader_name, reports = await asyncio.gather(
        client.get_statuses_by_url(), client.get_leader_name(), read_damage_reports(client)
    )
    commit_index = max((status.raft_index for status in statuses.values() if status), default=0)
    members = []
    for url, status in statuses.items():
        address = urlsplit(url).netloc
        name = client.get_member_name(url) or address
        state, detail = _classify_status(status, commit_index)
        if name in reports:
            state, detail = "damaged", reports.pop(name)
        members.append(MemberHealth(name, address, state, detail, is_leader=name == leader_name))
    # The client does not know the name of a member that has never responded to it.
    return members + [MemberHealth(name, "", "damaged", text) for name, text in reports.items()]


def _classify_status(status: StatusResponse | None, commit_index: int) -> tuple[MemberState, str]:
    if status is None:
        return "unreachable", "it does not respond. Check its process, its log and its links"
    if any("NOSPACE" in text for text in status.errors):
        return "disk_error", OUT_OF_SPACE
    if not status.leader:
        return "recovering", "it has no quorum. Start the other members"
    if status.errors:
        return "damaged", f"etcd reports {', '.join(status.errors)}"
    if status.is_learner:
        return "recovering", "it is copying the log from the other members"
    if (lag := commit_index - status.raft_applied_index) > MAX_HEALTHY_LAG:
        return "lagging", f"it is {lag} commits behind. Check its disk and its links"
    return "healthy", ""
