"""The etcd membership and maintenance requests that a supervisor makes for its member."""

import asyncio
import contextlib
import logging
import time
from typing import NoReturn

from splitserve.tokenlog.etcd.client import REQUEST_TIMEOUT_S, EtcdClient, EtcdError
from splitserve.tokenlog.etcd.member.config import MemberConfig
from splitserve.tokenlog.etcd.messages import MembersResponse, Request, Response

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.1
QUORUM_TIMEOUT_S = 2.0
DEFRAGMENT_TIMEOUT_S = 300.0
_PROBE_KEY = b"/splitserve-quorum-probe"


class MemberAdministrator:
    def __init__(self, config: MemberConfig, cluster: EtcdClient, local: EtcdClient) -> None:
        """`cluster` has every member as an endpoint, and `local` only the supervised one."""
        self._config = config
        self._cluster = cluster
        self._local = local
        self.database_lock = asyncio.Lock()  # A member that defragments would seem to hang.

    async def commit_probe(self) -> int | None:
        """Commit a write and return its revision, or None if there is no quorum."""
        deadline = time.monotonic() + QUORUM_TIMEOUT_S
        while time.monotonic() < deadline:
            with contextlib.suppress(EtcdError):
                response = await self._cluster.send_request("kv/put", {"key": _PROBE_KEY}, Response)
                return response.header.revision
            await asyncio.sleep(POLL_INTERVAL_S)
        return None

    async def list_voter_names(self) -> list[str]:
        """Return the names of the voting members.

        A member that has never started has an empty name.
        """
        response = await self._cluster.send_request("cluster/member/list", {}, MembersResponse)
        return sorted(member.name for member in response.members if not member.is_learner)

    async def read_commit_index(self) -> int:
        statuses = await self._cluster.get_statuses()
        if not statuses:
            raise EtcdError("no member reports its commit index")
        return max(status.raft_index for status in statuses)

    async def register_learner(self) -> dict[str, str]:
        """Replace this member's ID with that of a new learner. Return all peer URLs by name."""
        peer_url = self._config.address.peer_url
        response = await self._cluster.send_request("cluster/member/list", {}, MembersResponse)
        for member in response.members:
            if peer_url in member.peer_urls or member.name == self._config.name:
                await self._change_membership("remove", {"ID": member.id})
        response = await self._change_membership("add", {"peerURLs": [peer_url], "isLearner": True})
        peers = [member for member in response.members if peer_url not in member.peer_urls]
        return {self._config.name: peer_url} | {peer.id: peer.peer_urls[0] for peer in peers}

    async def promote_learner(self) -> bool:
        """Make this member a voter once it has caught up. Return False if the quorum is lost."""
        join_revision = await self.commit_probe()
        if join_revision is None:
            return False
        has_quorum = True
        while has_quorum:
            await asyncio.sleep(POLL_INTERVAL_S)
            has_quorum = await self.commit_probe() is not None
            for status in await self._local.get_statuses():
                if status.header.revision < join_revision:
                    continue
                with contextlib.suppress(EtcdError):
                    if status.is_learner:  # False if a promotion that timed out was applied.
                        await self._change_membership("promote", {"ID": status.header.member_id})
                    return True
        return False

    async def defragment_periodically(self) -> NoReturn:
        """Rewrite the database file, whose free pages still hold deleted prompts."""
        interval_s = self._config.defragment_interval_s
        names = sorted(self._config.members)
        # A member applies no writes while it defragments, so each has its own wall-clock phase.
        phase_s = interval_s * names.index(self._config.name) / len(names)
        while True:
            await asyncio.sleep(interval_s / 2)
            await asyncio.sleep((phase_s - time.time()) % interval_s)
            try:
                async with self.database_lock:
                    await self._defragment_database()
            except EtcdError as error:
                logger.warning("defragmentation failed: %s", error)

    async def _defragment_database(self) -> None:
        healthy_count, member_count = await self._cluster.count_healthy_members()
        if healthy_count < member_count:
            raise EtcdError(f"only {healthy_count} of {member_count} members are healthy")
        await self._transfer_leadership()
        await self._local.send_request(
            "maintenance/defragment",
            {},
            Response,
            timeout_s=DEFRAGMENT_TIMEOUT_S,
            hedge_delay_s=DEFRAGMENT_TIMEOUT_S,
        )
        logger.info("defragmented the database")

    async def _transfer_leadership(self) -> None:
        """Make another member the leader if this one is."""
        member_ids = {status.header.member_id for status in await self._cluster.get_statuses()}
        for status in await self._local.get_statuses():
            follower_ids = member_ids - {status.leader}
            if status.leader == status.header.member_id and follower_ids:
                request = {"targetID": min(follower_ids)}
                await self._local.send_request("maintenance/transfer-leadership", request, Response)

    async def _change_membership(self, action: str, request: Request) -> MembersResponse:
        return await self._cluster.send_request(
            f"cluster/member/{action}", request, MembersResponse, hedge_delay_s=REQUEST_TIMEOUT_S
        )
