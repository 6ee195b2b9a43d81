"""Connections over loopback sockets, on both event loops, with and without TLS."""

import asyncio
import contextlib
import functools
import gc
import itertools
import socket
import ssl

import pytest
import uvloop

from splitserve.errors import UserError
from splitserve.rpc.connection import RemoteError
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.frame import encode_frame
from splitserve.rpc.tls import create_credentials

HOST = "127.0.0.1"


def run_on_both_loops(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        for loop_factory in (asyncio.new_event_loop, uvloop.new_event_loop):
            with asyncio.Runner(loop_factory=loop_factory) as runner:
                runner.run(asyncio.wait_for(test(**fixtures), 30))

    return run_test


@pytest.fixture(params=["plain", "tls"])
def credentials(request, tmp_path):
    return create_credentials(tmp_path) if request.param == "tls" else None


class EchoHandler:
    def __init__(self):
        self.opened, self.received, self.closed = asyncio.Queue(), asyncio.Queue(), asyncio.Queue()

    def handle_open(self, connection):
        self.opened.put_nowait(connection)

    def handle_close(self, connection):
        self.closed.put_nowait(connection)

    def handle_message(self, connection, envelope):
        self.received.put_nowait(envelope)
        if envelope.message == b"raise":
            raise RuntimeError("handler bug")
        if envelope.message in (b"refuse", b"refuse and close"):
            connection.send_error(envelope.request_id, "refused")
            if envelope.message == b"refuse and close":
                connection.close()
        elif envelope.request_id and envelope.message != b"ignore":
            connection.send_reply(envelope.request_id, envelope.message)


@contextlib.asynccontextmanager
async def start_server(credentials, port=0):
    handler = EchoHandler()
    server = await Endpoint(bytes, credentials).listen(HOST, port, handler)
    with contextlib.closing(server):
        yield server.sockets[0].getsockname()[1], handler
    while not handler.opened.empty():
        handler.opened.get_nowait().close()


@contextlib.asynccontextmanager
async def connect_pair(credentials):
    async with start_server(credentials) as (port, server_handler):
        endpoint = Endpoint(bytes, credentials, incarnation=42)
        connection = await endpoint.connect(f"{HOST}:{port}", EchoHandler())
        endpoint.set_epoch(7)
        with contextlib.closing(connection):
            yield connection, server_handler


async def open_raw_connection(port, credentials):
    context = credentials.create_client_context() if credentials else None
    return await asyncio.open_connection(HOST, port, ssl=context)


async def get_first_failure(credentials, port):
    failures, handler = asyncio.Queue(), EchoHandler()
    handler.handle_open = lambda connection: connection.send_message(b"hello")
    endpoint = Endpoint(bytes, credentials)
    task = asyncio.create_task(
        endpoint.maintain_connection(f"{HOST}:{port}", handler, failures.put_nowait)
    )
    reason = await failures.get()
    task.cancel()
    return reason


@run_on_both_loops
async def test_queued_messages_keep_their_order_among_sent_ones(credentials):
    async with connect_pair(credentials) as (connection, server_handler):
        connection.queue_message(b"a")
        connection.send_message(b"b")
        with pytest.raises(TypeError):
            connection.queue_message(object())
        connection.queue_message(b"c")
        connection.queue_message(b"d")
        messages = [(await server_handler.received.get()).message for _ in range(4)]
        assert messages == [b"a", b"b", b"c", b"d"]


@run_on_both_loops
async def test_messages_arrive_in_order_with_epoch_and_incarnation(credentials):
    async with connect_pair(credentials) as (connection, server_handler):
        messages = [bytes([index]) * index**3 for index in range(80)]
        for message in messages:
            connection.send_message(message)
        for message in messages:
            envelope = await server_handler.received.get()
            assert (envelope.epoch, envelope.incarnation, envelope.request_id) == (7, 42, 0)
            assert envelope.message == message


@run_on_both_loops
async def test_either_end_sends_concurrent_requests(credentials):
    async with connect_pair(credentials) as (connection, server_handler):
        messages = [b"a", bytes(9 * 2**20), b"b"]
        for end in (connection, await server_handler.opened.get()):
            assert await asyncio.gather(*map(end.send_request, messages)) == messages


@run_on_both_loops
async def test_error_reply_leaves_the_connection_open(credentials):
    async with connect_pair(credentials) as (connection, _):
        with pytest.raises(RemoteError, match="refused"):
            await connection.send_request(b"refuse")
        assert await connection.send_request(b"next") == b"next"


@run_on_both_loops
async def test_error_reply_sent_just_before_close_arrives(credentials):
    async with connect_pair(credentials) as (connection, _):
        with pytest.raises(RemoteError, match="refused"):
            await connection.send_request(b"refuse and close")
        await connection.wait_closed()


@run_on_both_loops
async def test_reply_to_a_cancelled_request_is_dropped(credentials):
    async with connect_pair(credentials) as (connection, server_handler):
        request = asyncio.create_task(connection.send_request(b"ignore"))
        envelope = await server_handler.received.get()
        request.cancel()
        (await server_handler.opened.get()).send_reply(envelope.request_id, b"late")
        assert await connection.send_request(b"next") == b"next"


@run_on_both_loops
async def test_close_fails_pending_and_later_requests(credentials):
    async with connect_pair(credentials) as (connection, server_handler):
        server_end = await server_handler.opened.get()
        request = asyncio.create_task(server_end.send_request(b"ignore"))
        await asyncio.sleep(0)
        server_end.close("evicted")
        assert not server_end.is_open
        assert server_handler.closed.empty(), "handle_close must not run inside close"
        server_end.send_message(b"dropped")
        for pending in (request, server_end.send_request(b"later")):
            with pytest.raises(ConnectionError, match="evicted"):
                await pending
        await connection.wait_closed()
        assert server_handler.closed.qsize() == 1


@run_on_both_loops
async def test_bad_frame_or_handler_exception_closes_only_that_connection(credentials, caplog):
    valid_frame = encode_frame(0, 0, 0, 0, b"\xc4\x05raise")
    async with start_server(credentials) as (port, server_handler):
        connection = await Endpoint(bytes, credentials).connect(f"{HOST}:{port}", EchoHandler())
        for data, expected_reason in [
            (b"GET / HTTP/1.1\r\n\r\n", "not a splitserve node"),
            (valid_frame[:-1] + b"!", "body checksum mismatch"),
            (valid_frame, "handler raised RuntimeError"),
        ]:
            _, writer = await open_raw_connection(port, credentials)
            writer.write(data)
            assert expected_reason in (await server_handler.closed.get()).close_reason
            assert await connection.send_request(b"alive") == b"alive"
            writer.transport.abort()
        connection.close()
    assert "handler bug" in caplog.text


@run_on_both_loops
async def test_write_buffer_is_bounded_when_the_peer_does_not_read(credentials, monkeypatch):
    monkeypatch.setattr("splitserve.rpc.connection.MAX_WRITE_BUFFER_SIZE", 2**22)
    async with connect_pair(credentials) as (connection, _):
        for _ in range(64):  # The peer shares this event loop, so it cannot read meanwhile.
            connection.send_message(bytes(2**20))
        assert "write buffer exceeds" in connection.close_reason


@run_on_both_loops
async def test_maintain_connection_reconnects_and_closes_on_cancellation(credentials):
    with socket.socket() as reserved_socket:
        reserved_socket.bind((HOST, 0))
        port = reserved_socket.getsockname()[1]
        handler, failures = EchoHandler(), asyncio.Queue()
        endpoint = Endpoint(bytes, credentials)
        task = asyncio.create_task(
            endpoint.maintain_connection(f"{HOST}:{port}", handler, failures.put_nowait)
        )
        assert await failures.get() == "connection refused"
    async with start_server(credentials, port) as (_, server_handler):
        first_connection = await handler.opened.get()
        (await server_handler.opened.get()).close()
        second_connection = await handler.opened.get()
        assert handler.closed.get_nowait() is first_connection
        assert await second_connection.send_request(b"again") == b"again"
        task.cancel()
        assert await handler.closed.get() is second_connection


@run_on_both_loops
async def test_attempt_that_opens_as_it_times_out_closes_before_it_fails(credentials, monkeypatch):
    async def open_until_timeout(*arguments, **options):
        transport, _ = await create_connection(*arguments, **options)
        transport.close()  # As a cancelled attempt does. TLS then waits for the peer.
        raise TimeoutError

    loop, handler = asyncio.get_running_loop(), EchoHandler()
    create_connection = loop.create_connection
    monkeypatch.setattr(loop, "create_connection", open_until_timeout)
    async with start_server(credentials) as (port, _):
        with pytest.raises(TimeoutError, match="connection attempt timed out"):
            await Endpoint(bytes, credentials).connect(f"{HOST}:{port}", handler)
        assert handler.closed.get_nowait() is handler.opened.get_nowait()


@run_on_both_loops
async def test_handshake_times_out_on_both_ends(tmp_path_factory, monkeypatch):
    monkeypatch.setattr("splitserve.rpc.endpoint.CONNECT_TIMEOUT_S", 0.1)
    credentials = create_credentials(tmp_path_factory.mktemp("credentials"))
    with socket.create_server((HOST, 0)) as silent_server:
        assert "timed out" in await get_first_failure(credentials, silent_server.getsockname()[1])
    async with start_server(credentials) as (port, _):
        reader, writer = await open_raw_connection(port, None)
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            assert await reader.read() == b""


@run_on_both_loops
async def test_mismatched_credentials_are_refused_with_a_reason(tmp_path_factory):
    first, second = (create_credentials(tmp_path_factory.mktemp("ca")) for _ in range(2))
    for server_credentials, client_credentials in [(first, second), (first, None), (None, first)]:
        async with start_server(server_credentials) as (port, server_handler):
            assert "--credentials" in await get_first_failure(client_credentials, port)
            assert server_handler.received.empty()


@pytest.mark.parametrize("has_certificate", [False, True])
@run_on_both_loops
async def test_server_verifies_the_client_certificate(tmp_path_factory, has_certificate):
    own, foreign = (create_credentials(tmp_path_factory.mktemp("ca")) for _ in range(2))
    context = ssl.create_default_context(cafile=own.ca_file)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if has_certificate:
        context.load_cert_chain(foreign.certificate_file, foreign.key_file)
    async with start_server(own) as (port, server_handler):
        # In TLS 1.3 the client's handshake ends before the server has verified the client.
        reader, writer = await asyncio.open_connection(HOST, port, ssl=context)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            assert await reader.read() == b""
        assert server_handler.opened.empty()
        assert server_handler.closed.empty()


@run_on_both_loops
async def test_busy_port_is_a_user_error():
    async with start_server(None) as (port, handler):
        with pytest.raises(UserError, match=f"{HOST}:{port}: address already in use"):
            await Endpoint(bytes, None).listen(HOST, port, handler)


@run_on_both_loops
async def test_cancelled_attempt_logs_no_error(credentials, caplog):
    async def run_iterations(count):
        for _ in range(count):
            await asyncio.sleep(0)

    endpoint = Endpoint(bytes, credentials)
    gc.collect()
    caplog.clear()
    for reset_delay, cancel_delay in itertools.product(range(6), repeat=2):
        with socket.create_server((HOST, 0)) as listener:
            address = f"{HOST}:{listener.getsockname()[1]}"
            attempt = asyncio.create_task(endpoint.connect(address, EchoHandler()))
            await run_iterations(reset_delay)
        await run_iterations(cancel_delay)
        attempt.cancel()
        await asyncio.gather(attempt, return_exceptions=True)
        await run_iterations(10)
    gc.collect()
    assert "never retrieved" not in caplog.text


@run_on_both_loops
async def test_cancelled_attempt_opens_no_connection(credentials):
    async with start_server(credentials) as (port, _):
        handler, earlier_tasks = EchoHandler(), asyncio.all_tasks()
        endpoint = Endpoint(bytes, credentials)
        attempt = asyncio.create_task(endpoint.connect(f"{HOST}:{port}", handler))
        await asyncio.sleep(0)
        attempt.cancel()
        await asyncio.wait(asyncio.all_tasks() - earlier_tasks)
        assert handler.opened.empty()
        assert handler.closed.empty()
