from splitserve.protocol.worker.device import Done
from splitserve.rpc.connection import RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.pool import PooledEndpoint
from tests.tokenlog.harness import wait_until


class Recorder(RepliesOnly):
    def __init__(self):
        self.connections, self.messages = [], []

    def handle_open(self, connection):
        self.connections.append(connection)

    def handle_message(self, connection, envelope):
        self.messages.append(envelope.message)


async def test_spare_connection_is_restored_and_then_used_once():
    worker, client, endpoint = Recorder(), Recorder(), PooledEndpoint(Done, None)
    async with await Endpoint(Done, None).listen("127.0.0.1", 0, worker) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        endpoint.set_addresses([address])
        await wait_until(lambda: worker.connections and endpoint._spares)
        worker.connections.pop().close()
        await wait_until(lambda: worker.connections and endpoint._spares[address].is_open)

        await endpoint.connect(address, client)
        endpoint.set_addresses([])
        worker.connections[0].send_message(Done())
        await wait_until(lambda: client.messages == [Done()])
        assert len(worker.connections) == 1
        await endpoint.connect(address, client)
        await wait_until(lambda: len(worker.connections) == len(client.connections) == 2)
        for connection in worker.connections + client.connections:
            connection.close()
