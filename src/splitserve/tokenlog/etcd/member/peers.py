"""How supervisors decide, without a quorum, which members may vote with their existing data.

While its etcd is stopped, a supervisor serves its log position on the member's peer port.
"""

import asyncio
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from http import HTTPStatus

import aiohttp
import msgspec
from aiohttp import web

from splitserve.errors import UserError
from splitserve.tokenlog.etcd.client import EtcdError
from splitserve.tokenlog.etcd.executable import EtcdVersion, parse_version
from splitserve.tokenlog.etcd.member.browser_filter import is_browser_request
from splitserve.tokenlog.etcd.member.config import MemberConfig
from splitserve.tokenlog.etcd.member.directory import LogPosition

PROBE_TIMEOUT_S = 1.0
_STATE_PATH = "/splitserve/v1/members/{name}"


class Stopped(msgspec.Struct, frozen=True):
    position: LogPosition | None  # None without usable data.

    @property
    def has_history(self) -> bool:
        # Term 1 holds only the initial membership.
        return self.position is not None and self.position.term > 1


class Running(msgspec.Struct, frozen=True):
    has_history: bool  # Whether the cluster has ever committed a write.


class Journal(msgspec.Struct, frozen=True):
    """The node runs the quorum journal. To an etcd supervisor, it is unreachable."""

    was_created_empty: bool  # By `--create`, so it has no data from etcd.


MemberState = Stopped | Running | None  # None if unreachable.


class _PublishedMember(msgspec.Struct):
    client_urls: list[str] = msgspec.field(name="clientURLs", default_factory=list)


class _PublishedVersions(msgspec.Struct):
    cluster_version: str = msgspec.field(name="etcdcluster")


def can_create_cluster(states: Mapping[str, MemberState]) -> bool:
    return all(state is not None and not state.has_history for state in states.values())


def select_resuming_members(states: Mapping[str, MemberState]) -> set[str]:
    """Return the stopped members that may start as voters although one directory may be old.

    An acknowledged write is in at least one good directory, hence in the most up-to-date log.
    The stopped members with the lowest positions stay out, so that exactly a quorum runs and
    includes that log. A leader then needs every running member's vote, so it has the write.
    """
    if None in states.values():
        return set()
    positions = {
        name: state.position for name, state in states.items() if isinstance(state, Stopped)
    }
    ranking = sorted(positions, key=lambda name: (positions[name] or (), name))
    minority_size = (len(states) - 1) // 2
    return {name for name in ranking[minority_size:] if positions[name]}


@asynccontextmanager
async def serve_state(config: MemberConfig, state: Stopped | Journal) -> AsyncIterator[None]:
    is_current = True

    async def handle_request(request: web.BaseRequest) -> web.Response:
        if not config.credentials and is_browser_request(request.headers.items()):
            return web.Response(status=403)
        if is_current and request.path == _STATE_PATH.format(name=config.name):
            status = HTTPStatus.GONE if isinstance(state, Journal) else HTTPStatus.OK
            return web.Response(status=status, body=msgspec.json.encode(state))
        response = web.Response(status=503)
        response.force_close()  # So that the sender's next request can reach etcd.
        return response

    runner = web.ServerRunner(web.Server(handle_request, access_log=None), shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = config.credentials.create_server_context("log") if config.credentials else None
        await web.TCPSite(runner, config.host, config.peer_port, ssl_context=context).start()
        yield
    finally:
        is_current = False  # A connection that is in its TLS handshake survives the cleanup.
        await runner.cleanup()


async def probe_peers(
    session: aiohttp.ClientSession, config: MemberConfig
) -> dict[str, MemberState]:
    probes = {
        name: _probe_peer(session, name, address.peer_url)
        for name, address in config.members.items()
        if name != config.name
    }
    return dict(zip(probes, await asyncio.gather(*probes.values()), strict=True))


async def find_journal_peers(session: aiohttp.ClientSession, config: MemberConfig) -> list[Journal]:
    async def probe_journal(name: str) -> Journal | None:
        url = config.members[name].peer_url + _STATE_PATH.format(name=name)
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S), session.get(url) as response:
                if response.status != HTTPStatus.GONE:
                    return None
                return msgspec.json.decode(await response.read(), type=Journal)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            return None

    states = await asyncio.gather(*map(probe_journal, config.members.keys() - {config.name}))
    return list(filter(None, states))


async def check_cluster_version(
    session: aiohttp.ClientSession, config: MemberConfig, version: EtcdVersion
) -> None:
    """Raise `UserError` if the running cluster would reject a member with etcd `version`."""
    peer_urls = [item.peer_url for name, item in config.members.items() if name != config.name]
    versions = await asyncio.gather(*(_read_cluster_version(session, url) for url in peer_urls))
    required = max(filter(None, versions), default=None)
    if required is None:
        raise EtcdError("no member reports the cluster's etcd version on its peer port")
    if version < required:
        raise UserError(
            f"the log's other members need etcd {required} or later, but this node has {version}; "
            f"put that version on PATH. --dir {config.directory} is unchanged"
        )


async def _read_cluster_version(session: aiohttp.ClientSession, url: str) -> EtcdVersion | None:
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S), session.get(url + "/version") as response:
            versions = msgspec.json.decode(await response.read(), type=_PublishedVersions)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None
    return parse_version(versions.cluster_version)


async def _probe_peer(session: aiohttp.ClientSession, name: str, peer_url: str) -> MemberState:
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            async with session.get(peer_url + _STATE_PATH.format(name=name)) as response:
                if response.ok:
                    return msgspec.json.decode(await response.read(), type=Stopped)
            # etcd serves its peer port at once, but its client port only after it has had a quorum.
            async with session.get(peer_url + "/members", raise_for_status=True) as response:
                members = msgspec.json.decode(await response.read(), type=list[_PublishedMember])
            return Running(has_history=any(member.client_urls for member in members))
    except (aiohttp.ClientError, OSError, msgspec.DecodeError):
        return None
