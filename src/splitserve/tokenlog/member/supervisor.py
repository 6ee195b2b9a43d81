"""Runs one etcd member, and keeps it from voting with a log that may lack acknowledged writes.

Nothing in a directory shows that it was rolled back, so every start is suspect. If the other
members have a quorum, this one rejoins as a learner with a new ID and no data. Otherwise the
supervisors compare their log positions. See journal/log-member-restarts.md.
"""

import asyncio
import enum
import logging
import time
from collections.abc import Mapping
from typing import NoReturn

from splitserve.errors import UserError
from splitserve.tokenlog.etcd import EtcdClient, EtcdError, create_http_session
from splitserve.tokenlog.install import find_etcd
from splitserve.tokenlog.member import peers
from splitserve.tokenlog.member.administration import POLL_INTERVAL_S, MemberAdministrator
from splitserve.tokenlog.member.config import MemberConfig
from splitserve.tokenlog.member.directory import MemberDirectory, lock_directory
from splitserve.tokenlog.member.process import Flags, run_etcd, wait_for_ports

logger = logging.getLogger(__name__)

WARNING_INTERVAL_S = 5.0
RESTART_DELAY_S = 0.5
# After this many consecutive exits, each within the minimum uptime, the data counts as damaged.
MAX_CRASH_COUNT = 3
MIN_UPTIME_S = 30.0


class StartMode(enum.Enum):
    CREATE = "creating the cluster"
    JOIN = "joining as a learner"
    RESUME = "resuming with the existing data"
    FORCE_NEW_CLUSTER = "resuming with the existing data as the only member"


async def supervise_member(config: MemberConfig, requested_mode: StartMode | None) -> NoReturn:
    """`CREATE` applies only if no member has data. Other requested modes bypass all checks."""
    client_urls = [address.client_url for address in config.members.values()]
    with lock_directory(config.directory) as directory:
        async with (
            EtcdClient(client_urls, config.credentials) as cluster,
            EtcdClient([config.address.client_url], config.credentials) as local,
        ):
            administrator = MemberAdministrator(config, cluster, local)
            await _Supervisor(config, directory, administrator).run(requested_mode)


class _Supervisor:
    def __init__(
        self, config: MemberConfig, directory: MemberDirectory, administrator: MemberAdministrator
    ) -> None:
        self._config = config
        self._directory = directory
        self._administrator = administrator
        self._executable = find_etcd()
        self._crash_count = 0

    async def run(self, mode: StartMode | None) -> NoReturn:
        while True:
            await wait_for_ports(self._config)
            if mode is None or mode is StartMode.CREATE:
                mode = await self._select_start_mode(allow_create=mode is StartMode.CREATE)
            elif self._directory.read_position() is None:
                raise UserError(f"--dir {self._config.directory} has no log to resume from")
            logger.info("%s is %s", self._config.name, mode.value)
            try:
                await self._run_member(mode)
            except EtcdError as error:
                logger.warning("cannot join the cluster: %s", error)
            mode = None
            await asyncio.sleep(RESTART_DELAY_S)

    async def _select_start_mode(self, allow_create: bool) -> StartMode:
        """Wait, with etcd stopped, until one of the start modes is safe."""
        is_damaged = self._crash_count >= MAX_CRASH_COUNT
        state = peers.Stopped(None if is_damaged else self._directory.read_position())
        async with peers.serve_state(self._config, state), asyncio.TaskGroup() as group:
            quorum = group.create_task(self._wait_for_quorum())
            comparison = group.create_task(self._compare_with_peers(state, allow_create))
            await asyncio.wait([quorum, comparison], return_when=asyncio.FIRST_COMPLETED)
            mode = StartMode.JOIN if quorum.done() else comparison.result()
            quorum.cancel()
            comparison.cancel()
        return mode

    async def _wait_for_quorum(self) -> None:
        while await self._administrator.commit_probe() is None:
            pass

    async def _compare_with_peers(self, state: peers.Stopped, allow_create: bool) -> StartMode:
        warning_time = time.monotonic() + WARNING_INTERVAL_S
        async with create_http_session(self._config.credentials) as session:
            while True:
                states = await peers.probe_peers(session, self._config)
                states[self._config.name] = state
                if allow_create and self._directory.is_empty() and peers.can_create_cluster(states):
                    return StartMode.CREATE
                if self._config.name in peers.select_resuming_members(states):
                    return StartMode.RESUME
                if time.monotonic() > warning_time:
                    warning_time = time.monotonic() + WARNING_INTERVAL_S
                    logger.warning(
                        "%s stays out: %s",
                        self._config.name,
                        _describe_remedy(self._config.name, states),
                    )
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _run_member(self, mode: StartMode) -> None:
        flags = {"data-dir": self._directory.data_path, **await self._prepare_start(mode)}
        start_time = time.monotonic()
        async with (
            run_etcd(self._executable, self._config, flags) as process,
            asyncio.TaskGroup() as group,
        ):
            maintenance = group.create_task(self._maintain_member(mode, process))
            exit_code = await process.wait()
            maintenance.cancel()
        logger.warning("etcd exited with code %d", exit_code)
        is_crash = exit_code > 0 and time.monotonic() - start_time < MIN_UPTIME_S
        self._crash_count = self._crash_count + 1 if is_crash else 0

    async def _prepare_start(self, mode: StartMode) -> Flags:
        match mode:
            case StartMode.CREATE:
                peer_urls = {name: item.peer_url for name, item in self._config.members.items()}
                return _build_bootstrap_flags("new", peer_urls)
            case StartMode.JOIN:
                # A quorum has just committed a write without this member, so it has every write.
                self._directory.reset_as_learner()
                self._crash_count = 0
                peer_urls = await self._administrator.register_learner()
                return _build_bootstrap_flags("existing", peer_urls)
            case StartMode.RESUME:
                return {"initial-cluster-state": "existing"}
            case StartMode.FORCE_NEW_CLUSTER:
                return {"force-new-cluster": "true"}

    async def _maintain_member(self, mode: StartMode, process: asyncio.subprocess.Process) -> None:
        if mode is StartMode.JOIN:
            if not await self._administrator.promote_learner():
                # Other supervisors count a running member as a voter, and would wait for its vote.
                logger.warning("the quorum was lost before %s caught up", self._config.name)
                process.kill()
                return
            logger.info("%s has caught up and is a voter", self._config.name)
        self._directory.mark_as_voter()
        await self._administrator.defragment_periodically()


def _build_bootstrap_flags(cluster_state: str, peer_urls: Mapping[str, str]) -> Flags:
    return {
        "initial-cluster-state": cluster_state,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
    }


def _describe_remedy(own_name: str, states: Mapping[str, peers.MemberState]) -> str:
    if unreachable := ", ".join(name for name, state in states.items() if state is None):
        remedy = (
            f"there is no quorum, and {unreachable} may have the only copy of acknowledged writes. "
            f"Start {unreachable} (with an empty --dir if the disk is lost)"
        )
        if states[own_name] == peers.Stopped(None):
            return remedy
        return (
            f"{remedy}. If that is impossible and this node's directory was not rolled back, "
            "run this command once with --trust-directory"
        )
    if peers.can_create_cluster(states):
        return "no member has data. For a new cluster, run this command with --create on every node"
    empty_names = sorted(name for name, state in states.items() if state == peers.Stopped(None))
    if not empty_names:
        return "the other members have no quorum yet. Check their logs and the links between them"
    return (
        f"there is no quorum, and no usable data on {', '.join(empty_names)}. If a majority has "
        "lost its data, run the command of a node that has data once with --force-new-cluster"
    )
