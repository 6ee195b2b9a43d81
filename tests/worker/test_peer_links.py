import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from splitserve.protocol.peer import Ping, ToWorker
from splitserve.protocol.worker.connection import Member
from splitserve.rpc.endpoint import Endpoint
from splitserve.worker import peers


@pytest.fixture
async def connected_peer():
    """Yield the links, the peer's member record, and the peer's end of the connection."""
    connections = asyncio.Queue()
    handler = Mock(handle_open=connections.put_nowait)
    listener = await Endpoint(ToWorker, None).listen("127.0.0.1", 0, handler)
    member = Member(1, f"127.0.0.1:{listener.sockets[0].getsockname()[1]}", 7, join_epoch=1)
    links = peers.PeerLinks(Endpoint(ToWorker, None))
    links.set_members({1: member}, [1])
    while not links.send_message(1, Ping()):
        await asyncio.sleep(0.01)
    yield links, member, await connections.get()
    links.close()
    listener.close()


async def test_link_survives_a_new_configuration(connected_peer):
    links, member, _ = connected_peer
    links.set_members({1: replace(member, join_epoch=2)}, [1])
    assert links.send_message(1, Ping())


async def test_link_to_a_restarted_peer_is_replaced(connected_peer):
    links, member, connection = connected_peer
    links.set_members({1: replace(member, incarnation=8)}, [1])
    assert not links.send_message(1, Ping())
    await asyncio.wait_for(connection.wait_closed(), 30)


async def test_link_to_an_unlisted_peer_closes(connected_peer):
    links, _, connection = connected_peer
    links.set_members({}, [])
    assert not links.send_message(1, Ping())
    await asyncio.wait_for(connection.wait_closed(), 30)
    assert not connection.is_open
