import pytest
from msgspec.structs import replace

from splitserve.protocol.worker.connection import AttachScheduler, Hello
from splitserve.protocol.worker.layers import SetKvPool
from splitserve.protocol.worker.reports import Poll
from splitserve.rpc.connection import RemoteError
from splitserve.tensor.device import KvLayout
from tests.helpers import wait_until
from tests.worker.socket_harness import WorkerClient

LAYOUT = KvLayout(4, 16, 1, 1, 4)


@pytest.fixture
async def connections(start_worker):
    control = await start_worker()
    await control.set_kv_pool("pool", LAYOUT)
    scheduler = await WorkerClient(control.address).connect()
    return control, scheduler, AttachScheduler(1, control.member.incarnation, "pool")


@pytest.mark.parametrize("change", [{"term": 0}, {"incarnation": 1}, {"kv_pool": "other"}])
async def test_scheduler_with_a_stale_view_is_refused(connections, change):
    _, scheduler, attachment = connections
    with pytest.raises(RemoteError, match="another term or KV pool"):
        await scheduler.send_request(replace(attachment, **change))


@pytest.mark.parametrize("command", [Hello("cluster", 2), SetKvPool("other", LAYOUT)])
async def test_new_term_or_pool_fences_the_scheduler(connections, command):
    control, scheduler, attachment = connections
    await scheduler.send_request(attachment)
    await scheduler.get_report()
    await control.send_request(command)
    scheduler.send_message(Poll(2, 0, []))
    await wait_until(lambda: not scheduler.connection.is_open)


async def test_scheduler_stays_fenced_when_its_pool_handle_returns(connections):
    control, scheduler, attachment = connections
    await scheduler.send_request(attachment)
    for handle in ("other", attachment.kv_pool):
        await control.send_request(SetKvPool(handle, LAYOUT))
    scheduler.send_message(Poll(2, 0, []))
    await wait_until(lambda: not scheduler.connection.is_open)
    successor = await WorkerClient(control.address).connect()
    await successor.send_request(attachment)
    await successor.get_report()


async def test_restarted_scheduler_fences_its_predecessor(connections):
    control, scheduler, attachment = connections
    successor = await WorkerClient(control.address).connect()
    await successor.send_request(replace(attachment, epoch=3))
    with pytest.raises(RemoteError):
        await scheduler.send_request(replace(attachment, epoch=2))
    await successor.get_report()
