"""Runs a log node on the requested store. A log on etcd migrates to the journal first."""

import asyncio
import logging
import time
from urllib.parse import urlsplit

import aiohttp

from splitserve.errors import UserError, get_first_error
from splitserve.tokenlog.etcd.client import EtcdClient, create_http_session
from splitserve.tokenlog.etcd.member import peers, supervisor
from splitserve.tokenlog.etcd.member.config import MemberConfig
from splitserve.tokenlog.etcd.member.process import wait_for_ports
from splitserve.tokenlog.node.directory import (
    ETCD_FORMAT_VERSION,
    FORMAT_VERSION,
    LogDirectory,
    lock_directory,
)
from splitserve.tokenlog.node.migration import Migration
from splitserve.tokenlog.quorum.client import probe_node
from splitserve.tokenlog.quorum.config import DEFAULT_QUOTA_BYTES, NodeConfig, StartMode
from splitserve.tokenlog.quorum.directory import NodeDirectory, has_data
from splitserve.tokenlog.quorum.server import run_log_node
from splitserve.tokenlog.store_kind import StoreKind
from splitserve.tokenlog.waiting import wait_for_first

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.1
WARNING_INTERVAL_S = 5.0

_ETCD_START_MODES = {
    StartMode.NORMAL: None,
    StartMode.CREATE: supervisor.StartMode.CREATE,
    StartMode.TRUST_DIRECTORY: supervisor.StartMode.RESUME,
    StartMode.FORCE_NEW_CLUSTER: supervisor.StartMode.FORCE_NEW_CLUSTER,
}


async def serve_log(config: MemberConfig, store_kind: StoreKind, mode: StartMode) -> None:
    with lock_directory(config.directory) as directory:
        is_empty = directory.etcd.is_empty() and not has_data(directory.journal_path)
        if is_empty and mode in (StartMode.TRUST_DIRECTORY, StartMode.FORCE_NEW_CLUSTER):
            raise UserError(f"--dir {config.directory} has no log to resume from")
        if store_kind is StoreKind.ETCD:
            if directory.is_journal or directory.journal_path.exists():
                raise UserError(
                    f"--dir {config.directory} holds a journal, which cannot return to etcd; "
                    "use --store journal, or another --dir"
                )
            await _run_etcd(config, directory, mode)
        else:
            if not directory.is_journal:
                mode = await _prepare_journal(config, directory, mode)
            await _run_journal(config, directory, mode)


async def _run_etcd(config: MemberConfig, directory: LogDirectory, mode: StartMode) -> None:
    directory.set_format_version(ETCD_FORMAT_VERSION)
    await supervisor.supervise_member(config, directory.etcd, _ETCD_START_MODES[mode])


async def _prepare_journal(
    config: MemberConfig, directory: LogDirectory, mode: StartMode
) -> StartMode:
    """Wait until no log depends on etcd, switch to the journal, and return its start mode."""
    client_urls = [address.client_url for address in config.members.values()]
    async with (
        create_http_session(config.credentials) as session,
        EtcdClient(client_urls, config.credentials) as client,
    ):
        if await peers.find_journal_peers(session, config):
            if mode is StartMode.FORCE_NEW_CLUSTER:
                raise UserError(
                    f"--dir {config.directory} holds a log on etcd, but another node runs the "
                    "journal; to replace that journal, stop the other nodes and empty their --dir"
                )
        elif not directory.etcd.is_empty() or await _do_peers_use_etcd(session, config, mode):
            await wait_for_first(
                _run_etcd(config, directory, mode),
                Migration(config, directory, client).run(),
                _wait_for_journal_peer(session, config),  # Then etcd may have no quorum anymore.
            )
        journals = await peers.find_journal_peers(session, config)
    has_copy = directory.journal_path.exists()
    if journals:
        was_created_empty = all(journal.was_created_empty for journal in journals)
    else:
        was_created_empty = mode is StartMode.CREATE and not has_copy
    if was_created_empty and directory.etcd.has_data():
        raise UserError(
            f"--dir {config.directory} holds a log on etcd, but the other nodes run a journal that "
            "--create started without it. The data is kept. To migrate it, stop all log nodes, "
            "then start each with its etcd directory. To discard it, use an empty --dir"
        )
    directory.set_format_version(FORMAT_VERSION)
    if was_created_empty:
        directory.mark_created_empty()
    # A verified copy permits creation, because etcd may have had no log at all. The recovery
    # flags have been applied to etcd, and must not be applied a second time.
    may_create = mode is StartMode.CREATE or has_copy
    return StartMode.CREATE if may_create else StartMode.NORMAL


async def _do_peers_use_etcd(
    session: aiohttp.ClientSession, config: MemberConfig, mode: StartMode
) -> bool:
    """Return whether the other nodes keep the log in etcd.

    An empty directory does not show which store the other nodes use.

    Only `StartMode.CREATE` may start the first journal, because a node that returns with etcd's
    data takes any journal peer as proof that the migration has ended.
    """
    await wait_for_ports(config)
    warning_time = time.monotonic() + WARNING_INTERVAL_S
    async with peers.serve_state(config, peers.Stopped(None)):
        while not await peers.find_journal_peers(session, config):
            states = await peers.probe_peers(session, config)
            if any(state and state.has_history for state in states.values()):
                return True
            missing_names = ", ".join(name for name, state in states.items() if state is None)
            if not missing_names and mode is StartMode.CREATE:
                break
            if time.monotonic() > warning_time:
                warning_time = time.monotonic() + WARNING_INTERVAL_S
                logger.warning(_describe_missing_data(config.name, missing_names))
            await asyncio.sleep(POLL_INTERVAL_S)
    return False


def _describe_missing_data(name: str, missing_names: str) -> str:
    if not missing_names:
        return "no node has data. Check --dir, or start a new cluster's nodes once with --create"
    return (
        f"{name} has no data, and gets no response from the peer port of {missing_names}. Start "
        "the missing nodes, with an empty --dir if necessary"
    )


async def _wait_for_journal_peer(session: aiohttp.ClientSession, config: MemberConfig) -> None:
    while not await peers.find_journal_peers(session, config):
        await asyncio.sleep(POLL_INTERVAL_S)


async def _run_journal(config: MemberConfig, directory: LogDirectory, mode: StartMode) -> None:
    journal_config = NodeConfig(
        name=config.name,
        directory=directory.journal_path,
        host=config.host,
        port=config.client_port,
        members={name: urlsplit(item.client_url).netloc for name, item in config.members.items()},
        credentials=config.credentials,
        quota_bytes=config.quota_bytes or DEFAULT_QUOTA_BYTES,
        start_mode=mode,
    )
    await wait_for_ports(config)
    state = peers.Journal(directory.was_created_empty)
    try:
        async with peers.serve_state(config, state), asyncio.TaskGroup() as tasks:
            if directory.has_uncopied_etcd_data():
                logger.error(
                    "etcd's files are kept, because this node did not copy them and the journal "
                    "may lack their sessions. If no session is missing, delete %s",
                    ", ".join(map(str, directory.etcd.list_paths())),
                )
            elif directory.is_erasure_pending or directory.etcd.list_paths():
                tasks.create_task(_erase_etcd_files(journal_config, directory))
            await run_log_node(journal_config)
    except ExceptionGroup as errors:
        raise get_first_error(errors) from None


async def _erase_etcd_files(config: NodeConfig, directory: LogDirectory) -> None:
    """Erase them once this node has compared each journal log with its peers' copies."""

    async def is_voter(log_name: str) -> bool:
        status = await probe_node(config.members[config.name], log_name, config.credentials)
        return status is not None and status.replica.is_voter

    while True:
        log_names = NodeDirectory(config.directory).list_log_names()
        if log_names and all(await asyncio.gather(*map(is_voter, log_names))):
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    await asyncio.to_thread(directory.erase_etcd_files)
    logger.info("the log has migrated to the journal, and etcd's files are erased")
