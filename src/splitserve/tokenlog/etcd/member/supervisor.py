"""Runs one etcd member, and keeps it from voting with a log that may lack acknowledged writes.

Nothing in a directory shows that it was rolled back, so every start is suspect. If the other
members have a quorum, this one rejoins as a learner with a new ID and no data. Otherwise the
supervisors compare their log positions. See journal/log-member-restarts.md.

A member whose database differs from the majority's is stopped, and so replaced in the same way.
"""

import asyncio
import contextlib
import dataclasses
import enum
import logging
import time
from collections.abc import Mapping
from typing import NoReturn

import aiohttp

from splitserve.errors import UserError, get_first_error
from splitserve.tokenlog.etcd.client import EtcdClient, EtcdError, create_http_session
from splitserve.tokenlog.etcd.executable import find_etcd, read_supported_version
from splitserve.tokenlog.etcd.member import peers
from splitserve.tokenlog.etcd.member.administration import POLL_INTERVAL_S, MemberAdministrator
from splitserve.tokenlog.etcd.member.config import MemberConfig
from splitserve.tokenlog.etcd.member.directory import MemberDirectory
from splitserve.tokenlog.etcd.member.integrity import IntegrityChecker
from splitserve.tokenlog.etcd.member.process import Flags, run_etcd, wait_for_ports

logger = logging.getLogger(__name__)

WARNING_INTERVAL_S = 5.0
RESTART_DELAY_S = 0.5
# After this many consecutive exits, each within the minimum uptime, the data counts as damaged.
MAX_CRASH_COUNT = 3
MIN_UPTIME_S = 30.0
# etcd overwrites the database of a member that lags by 5,000 Raft entries with the leader's.
MAX_RESUME_LAG = 4000


class StartMode(enum.Enum):
    CREATE = "creating the cluster"
    JOIN = "joining as a learner"
    RESUME = "resuming with the existing data"
    FORCE_NEW_CLUSTER = "resuming with the existing data as the only member"


async def supervise_member(
    config: MemberConfig, directory: MemberDirectory, requested_mode: StartMode | None
) -> None:
    """Run an etcd member, and keep it from voting with outdated data.

    `CREATE` applies only if no member has data. Other requested modes bypass all checks.
    """
    client_urls = [address.client_url for address in config.members.values()]
    async with contextlib.AsyncExitStack() as stack:
        enter_context, credentials = stack.enter_async_context, config.credentials
        session = await enter_context(create_http_session(credentials))
        cluster = await enter_context(EtcdClient(client_urls, credentials))
        clients = {
            name: await enter_context(EtcdClient([address.client_url], credentials))
            for name, address in config.members.items()
        }
        administrator = MemberAdministrator(config, cluster, clients[config.name])
        checker = IntegrityChecker(config, administrator, cluster, clients, session)
        supervisor = _Supervisor(config, directory, administrator, checker, session)
        try:
            await supervisor.run(requested_mode)
        except ExceptionGroup as errors:
            raise get_first_error(errors) from None


class _Supervisor:
    def __init__(
        self,
        config: MemberConfig,
        directory: MemberDirectory,
        administrator: MemberAdministrator,
        checker: IntegrityChecker,
        session: aiohttp.ClientSession,
    ) -> None:
        self._config = config
        self._directory = directory
        self._administrator = administrator
        self._checker = checker
        self._session = session
        self._executable = find_etcd()
        self._version = read_supported_version(self._executable)
        logger.info("using etcd %s at %s", self._version, self._executable)
        self._has_quorum = False  # Whether the other members committed the last probe.
        self._is_outvoted = False  # The database differs from those of a majority.
        self._crash_count = 0

    async def run(self, mode: StartMode | None) -> NoReturn:
        if mode is StartMode.FORCE_NEW_CLUSTER:
            self._directory.restore_previous_data()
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
        is_damaged = self._is_outvoted or self._crash_count >= MAX_CRASH_COUNT
        state = peers.Stopped(None if is_damaged else self._directory.read_position())
        async with peers.serve_state(self._config, state), asyncio.TaskGroup() as group:
            quorum = group.create_task(self._wait_for_quorum(state))
            comparison = group.create_task(self._compare_with_peers(state, allow_create))
            await asyncio.wait([quorum, comparison], return_when=asyncio.FIRST_COMPLETED)
            mode = (quorum if quorum.done() else comparison).result()
            quorum.cancel()
            comparison.cancel()
        return mode

    async def _wait_for_quorum(self, state: peers.Stopped) -> StartMode:
        while True:
            self._has_quorum = await self._administrator.commit_probe() is not None
            if not self._has_quorum:
                continue
            try:
                if mode := await self._select_rejoin_mode(state):
                    return mode
                await asyncio.sleep(WARNING_INTERVAL_S)
            except EtcdError as error:
                logger.warning("cannot join the cluster: %s", error)
                await asyncio.sleep(RESTART_DELAY_S)

    async def _select_rejoin_mode(self, state: peers.Stopped) -> StartMode | None:
        """Decide how to join a quorum that has just committed a write without this member."""
        await peers.check_cluster_version(self._session, self._config, self._version)
        name, voter_names = self._config.name, await self._administrator.list_voter_names()
        peer_names = [voter_name for voter_name in voter_names if voter_name != name]
        # After --force-new-cluster, the voters are too few for a comparison.
        if len(peer_names) <= len(self._config.members) // 2 or await self._checker.verify_peers():
            return StartMode.JOIN
        problem = f"the databases of {' and '.join(peer_names)} differ or cannot be compared"
        if state.position and name in voter_names:
            lag = await self._administrator.read_commit_index() - state.position.entry_index
            # That quorum has every write, so even a rolled-back member is only a lagging follower.
            if lag <= MAX_RESUME_LAG:
                await self._checker.report_damage(f"{problem}; {name} keeps its data to decide")
                return StartMode.RESUME
        await self._checker.report_damage(
            f"{problem}, and {name} has no recent data to decide which is damaged, so it stays "
            "out. See the runbook"
        )
        return None

    async def _compare_with_peers(self, state: peers.Stopped, allow_create: bool) -> StartMode:
        warning_time = time.monotonic() + WARNING_INTERVAL_S
        while True:
            states = await peers.probe_peers(self._session, self._config)
            states[self._config.name] = state
            if allow_create and self._directory.is_empty() and peers.can_create_cluster(states):
                return StartMode.CREATE
            if self._config.name in peers.select_resuming_members(states):
                return StartMode.RESUME
            if time.monotonic() > warning_time and not self._has_quorum:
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
            run_etcd(self._executable, self._version, self._config, flags) as process,
            asyncio.TaskGroup() as group,
        ):
            maintenance = group.create_task(self._maintain_member(mode, process))
            exit_code = await process.wait()
            maintenance.cancel()
        logger.warning("etcd exited with code %d", exit_code)
        if self._is_outvoted:
            await self._checker.report_damage(
                f"the database of {self._config.name} is damaged, and is being replaced with a "
                "copy from the other members. Check that node's disk and memory"
            )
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
                self._crash_count, self._is_outvoted = 0, False
                peer_urls = await self._administrator.register_learner()
                return _build_bootstrap_flags("existing", peer_urls)
            case StartMode.RESUME:
                return {"initial-cluster-state": "existing"}
            case StartMode.FORCE_NEW_CLUSTER:
                if not self._directory.has_snapshot():
                    await self._create_snapshot()
                return {"force-new-cluster": "true"}

    async def _create_snapshot(self) -> None:
        """Make the members of a forced cluster copy this database instead of replaying the WAL.

        etcd drops the WAL's last entries even if the database has them, so a replay would differ.
        """
        config = dataclasses.replace(self._config, client_port=0)  # No member may join yet.
        flags = {
            "data-dir": self._directory.data_path,
            "force-new-cluster": "true",
            "snapshot-count": 1,
        }
        first_term, is_saved = self._directory.read_term(), False
        async with run_etcd(self._executable, self._version, config, flags) as process:
            while process.returncode is None and not is_saved:
                # etcd ignores a snapshot until the WAL has its commit index, as after an election.
                is_saved = (
                    self._directory.has_snapshot() and self._directory.read_term() > first_term
                )
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _maintain_member(self, mode: StartMode, process: asyncio.subprocess.Process) -> None:
        if mode is StartMode.JOIN:
            if not await self._administrator.promote_learner():
                # Other supervisors count a running member as a voter, and would wait for its vote.
                logger.warning("the quorum was lost before %s caught up", self._config.name)
                process.kill()
                return
            logger.info("%s has caught up and is a voter", self._config.name)
        self._directory.mark_as_voter()
        async with asyncio.TaskGroup() as group:
            defragmentation = group.create_task(self._administrator.defragment_periodically())
            await self._checker.wait_for_damage(self._directory.delete_previous_data)
            defragmentation.cancel()
        self._is_outvoted = True
        with contextlib.suppress(ProcessLookupError):
            process.kill()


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
