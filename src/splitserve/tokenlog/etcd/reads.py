"""Reads that one damaged or stale etcd member cannot falsify.

Two members must agree, because a checksum cannot reveal that a damaged member omits a key or
returns an old value.
"""

import itertools
from collections.abc import Sequence

from splitserve.tokenlog.etcd.client import EtcdClient, ResponseTooLargeError
from splitserve.tokenlog.etcd.messages import (
    MAX_OPERATION_COUNT,
    KeyValue,
    Request,
    TransactionResponse,
    select_key,
)
from splitserve.tokenlog.reader import split_sequence
from splitserve.tokenlog.records import DamagedRecordError, verify_record
from splitserve.tokenlog.waiting import retry_operation

READ_HEDGE_DELAY_S = 0.3


def build_read_request(*keys: bytes) -> Request:
    return {"success": [{"request_range": select_key(key)} for key in keys]}


async def read_current_keys(client: EtcdClient, *keys: bytes) -> list[KeyValue | None]:
    """Retry until two members agree on the values of `keys`."""
    request = build_read_request(*keys)
    response = await retry_operation(
        lambda: client.send_confirmed_read("kv/txn", request, TransactionResponse, _is_confirmed)
    )
    return response.get_first_items()


async def read_selections(
    client: EtcdClient, selections: Sequence[Request], revision: int = 0, confirm: bool = True
) -> list[list[KeyValue]]:
    """Read at `revision`, or with 0 at each member's latest one."""
    results = []
    for group in split_sequence(selections, MAX_OPERATION_COUNT):
        results += await _read_group(client, group, revision, confirm)
    return results


async def _read_group(
    client: EtcdClient, selections: Sequence[Request], revision: int, confirm: bool
) -> list[list[KeyValue]]:
    """Use one request, and bisect it if its response is too large."""
    try:
        response = await _send_read(client, selections, revision, confirm)
    except ResponseTooLargeError:
        if middle := len(selections) // 2:
            first_half = await _read_group(client, selections[:middle], revision, confirm)
            return first_half + await _read_group(client, selections[middle:], revision, confirm)
        (selection,) = selections
        if "range_end" not in selection or selection.get("keys_only"):
            raise
        (items,) = await read_selections(client, [selection | {"keys_only": True}], revision)
        results = await read_selections(client, [select_key(item.key) for item in items], revision)
        return [list(itertools.chain(*results))]
    return response.get_ranges()


async def _send_read(
    client: EtcdClient, selections: Sequence[Request], revision: int, confirm: bool
) -> TransactionResponse:
    # A linearizable read makes a follower wait for the revision, instead of refusing it.
    options = {"revision": revision, "serializable": not confirm}
    request = {"success": [{"request_range": item | options} for item in selections]}
    if confirm:
        return await client.send_confirmed_read(
            "kv/txn", request, TransactionResponse, _is_confirmed, READ_HEDGE_DELAY_S
        )
    return await client.send_request(
        "kv/txn", request, TransactionResponse, hedge_delay_s=READ_HEDGE_DELAY_S
    )


def _is_confirmed(response: TransactionResponse, other: TransactionResponse) -> bool:
    """At most one member is damaged, so proof of damage in `other` also confirms `response`."""
    return response.get_ranges() == other.get_ranges() or (
        _has_damaged_record(other) and not _has_damaged_record(response)
    )


def _has_damaged_record(response: TransactionResponse) -> bool:
    items = itertools.chain(*response.get_ranges())
    return not all(_is_intact(item) for item in items if item.value)  # Empty with `keys_only`.


def _is_intact(item: KeyValue) -> bool:
    try:
        verify_record(item.key, item.value)
    except DamagedRecordError:
        return False
    return True
