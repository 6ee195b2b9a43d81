"""The keys through which log nodes tell the coordinators, and so the status, about damaged data."""

import contextlib

from splitserve.tokenlog.etcd.client import STATUS_TIMEOUT_S, EtcdClient, EtcdError
from splitserve.tokenlog.etcd.messages import RangeResponse, Response, select_key, select_prefix

_KEY_PREFIX = b"/splitserve-damage/"


async def read_damage_reports(client: EtcdClient) -> dict[str, str]:
    """Return the reports by the name of the reporting node, or none if the log does not respond."""
    try:
        response = await client.send_request(
            "kv/range", select_prefix(_KEY_PREFIX), RangeResponse, timeout_s=STATUS_TIMEOUT_S
        )
    except EtcdError:
        return {}
    items = ((item.key.removeprefix(_KEY_PREFIX), item.value) for item in response.kvs)
    return {name.decode(errors="replace"): text.decode(errors="replace") for name, text in items}


async def write_damage_report(client: EtcdClient, name: str, text: str) -> None:
    with contextlib.suppress(EtcdError):  # The repair does not wait for its report.
        request = {"key": _KEY_PREFIX + name.encode(), "value": text.encode()}
        await client.send_request("kv/put", request, Response)


async def delete_damage_report(client: EtcdClient, name: str) -> None:
    if name in await read_damage_reports(client):
        with contextlib.suppress(EtcdError):  # Each successful comparison repeats this.
            request = select_key(_KEY_PREFIX + name.encode())
            await client.send_request("kv/deleterange", request, Response)
