"""Keeps a standby prepared for the stored workers and groups, which its flags may not list."""

import asyncio
from typing import NoReturn

from splitserve.coordinator.election.warm_endpoint import WarmEndpoint
from splitserve.coordinator.schedulers.process_pool import GroupProcessPool
from splitserve.membership.cluster_state import decode_cluster_record
from splitserve.tokenlog.reader import read_cluster_state
from splitserve.tokenlog.store import LogStore

POLL_INTERVAL_S = 1.0


async def follow_cluster_record(
    store: LogStore, endpoint: WarmEndpoint, pool: GroupProcessPool
) -> NoReturn:
    """Keep a connection to each worker and an idle process for each group, until cancelled."""
    connectors: dict[str, asyncio.Task[NoReturn]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            if cluster_state := await read_cluster_state(store):
                record = decode_cluster_record(cluster_state)
                addresses = set(record.list_addresses())
                for address in connectors.keys() - addresses:
                    connectors.pop(address).cancel()
                for address in addresses - connectors.keys():
                    connector = endpoint.maintain_idle_connection(address)
                    connectors[address] = tasks.create_task(connector)
                pool.grow_to(len(record.list_groups()))
            await asyncio.sleep(POLL_INTERVAL_S)
