"""Keeps a standby prepared for the stored workers and groups, which its flags may not list."""

import asyncio
from typing import NoReturn

from splitserve.coordinator.election.warm_endpoint import WarmEndpoint
from splitserve.coordinator.schedulers.process_pool import GroupProcessPool
from splitserve.membership.cluster_state import ClusterRecord, decode_cluster_record
from splitserve.tokenlog.etcd import EtcdClient
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.reader import read_current_key
from splitserve.tokenlog.records import StateRecord, decode_record

POLL_INTERVAL_S = 1.0


async def follow_cluster_record(
    etcd: EtcdClient, cluster_name: str, endpoint: WarmEndpoint, pool: GroupProcessPool
) -> NoReturn:
    """Keep a connection to each worker and an idle process for each group, until cancelled."""
    connectors: dict[str, asyncio.Task[NoReturn]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            if record := await _read_cluster_record(etcd, KeySpace(cluster_name).state):
                addresses = set(record.list_addresses())
                for address in connectors.keys() - addresses:
                    connectors.pop(address).cancel()
                for address in addresses - connectors.keys():
                    connector = endpoint.maintain_idle_connection(address)
                    connectors[address] = tasks.create_task(connector)
                pool.grow_to(len(record.list_groups()))
            await asyncio.sleep(POLL_INTERVAL_S)


async def _read_cluster_record(etcd: EtcdClient, key: bytes) -> ClusterRecord | None:
    item = await read_current_key(etcd, key)
    if item is None:
        return None
    state = decode_record(key, item.value, StateRecord)
    return decode_cluster_record(state.cluster_state)
