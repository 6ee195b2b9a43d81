"""The limits on what a client can hold: connections, bytes and time."""

import asyncio
import contextlib
import json
import socket
import tracemalloc

import pytest

from splitserve.gateway.http import connection, listener
from splitserve.gateway.limits import request_scope
from splitserve.gateway.limits.work_queue import WorkQueue
from splitserve.rpc.tls import create_credentials
from tests.gateway.fake_coordinator import compute_tokens
from tests.gateway.harness import SEED, build_headers, read_error
from tests.helpers import TIMEOUT_S, wait_until

GET = b"GET /health HTTP/1.1\r\nHost: localhost\r\n"
POST = b"POST /tokenize HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer a\r\n"
CHUNKED_POST = POST + b"Transfer-Encoding: chunked\r\n\r\n"


@pytest.fixture
async def send_bytes():
    """Opens a connection with a small receive buffer, and returns its reader and writer."""
    writers = []

    async def open_connection(url, data):
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
        client.connect(("127.0.0.1", int(url.rpartition(":")[2])))
        reader, writer = await asyncio.open_connection(sock=client)
        writers.append(writer)
        writer.write(data)
        return reader, writer

    yield open_connection
    for writer in writers:
        writer.transport.abort()


async def read_until_closed(reader):
    data = b""
    async with asyncio.timeout(TIMEOUT_S):
        with contextlib.suppress(ConnectionError):
            while part := await reader.read(2**20):
                data += part
    return data


@pytest.mark.parametrize(
    "data",
    [
        b"GET /" + b"x" * 66_000,
        GET + b"x" * 66_000,
        GET + b"Cookie: " + b"x" * 66_000,
        GET + b"a:\r\n" * 200,
        b"\r\n" * 33_000,
        CHUNKED_POST + b"1;" + b"x" * 66_000,
        CHUNKED_POST + b"1\r\nx\r\n" * 14_000,
        CHUNKED_POST + b"0\r\nTrailer: " + b"x" * 66_000,
    ],
    ids=["url", "name", "value", "count", "blank_lines", "extension", "chunks", "trailer"],
)
async def test_everything_outside_the_body_is_limited(harness, send_bytes, data):
    reader, _ = await send_bytes(harness.url, data)
    head, _, body = (await read_until_closed(reader)).partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 431")
    assert json.loads(body)["error"]["code"] == "headers_too_large"


async def test_header_limit_applies_to_each_request(harness, send_bytes):
    reader, writer = await send_bytes(harness.url, b"")
    for _ in range(3):
        writer.write(GET + b"Cookie: " + b"x" * 60_000 + b"\r\n\r\n")
        assert (await reader.readuntil(b"}")).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize(
    ("module", "timeout_name", "start", "repeated", "expected_status"),
    [
        (connection, "HEADER_TIMEOUT_S", b"", b"", b""),
        (connection, "HEADER_TIMEOUT_S", GET + b"a: ", b"x", b""),
        (connection, "IDLE_TIMEOUT_S", GET + b"\r\n", b"\r\n", b"200"),
        (connection, "LINGER_TIMEOUT_S", GET + b"Content-Length: 9999\r\n\r\n", b"x", b"200"),
        (connection, "LINGER_TIMEOUT_S", POST + b"Content-Length: 999999\r\n\r\n", b"x", b"413"),
        (request_scope, "BODY_TIMEOUT_S", POST + b"Content-Length: 9999\r\n\r\n", b"x", b"408"),
    ],
    ids=["silent", "headers", "idle", "public_body", "refused_body", "body"],
)
async def test_slow_sender_is_disconnected(
    harness, send_bytes, monkeypatch, module, timeout_name, start, repeated, expected_status
):
    for name in ("HEADER_TIMEOUT_S", "IDLE_TIMEOUT_S"):
        monkeypatch.setattr(connection, name, 1000)
    monkeypatch.setattr(connection, "LINGER_TIMEOUT_S", 0.1)
    monkeypatch.setattr(module, timeout_name, 0.1)
    reader, writer = await send_bytes(harness.url, start)
    response = asyncio.create_task(read_until_closed(reader))
    while not response.done():
        writer.write(repeated)
        await asyncio.sleep(0.02)
    assert response.result()[9:12] == expected_status


async def test_stalled_reader_is_disconnected_but_a_waiting_one_is_not(harness, monkeypatch):
    for name in ("SEND_TIMEOUT_S", "HEADER_TIMEOUT_S", "IDLE_TIMEOUT_S"):
        monkeypatch.setattr(connection, name, 0.2)
    waiting, stalled = [await harness.open_stream_at(1) for _ in range(2)]
    client_socket = stalled.response.connection.transport.get_extra_info("socket")
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
    harness.log.sessions[stalled.session_id].token_ids = compute_tokens(SEED, 400_000)
    await wait_until(lambda: len(harness.active.subscriptions) == 1)
    harness.continue_generation()
    assert (await waiting.read_to_end()).finish_reason == "length"


async def test_pipelined_requests_are_not_queued(harness, send_bytes):
    reader, _ = await send_bytes(harness.url, (GET + b"\r\n") * 500)
    response = await read_until_closed(reader)
    assert response.count(b"HTTP/1.1") == 1 and b"connection: close" in response
    assert "state" in json.loads(response.partition(b"\r\n\r\n")[2])


async def test_idle_connections_are_evicted_but_streams_are_not(harness, send_bytes, monkeypatch):
    monkeypatch.setattr(listener, "MAX_CONNECTION_COUNT", 10)
    monkeypatch.setattr(connection, "HEADER_TIMEOUT_S", 1000)
    url = harness.start_gateway()
    stream = await harness.open_stream_at(1, url=url)
    idle_connections = [await send_bytes(url, GET) for _ in range(30)]
    for reader, _ in idle_connections[:21]:
        assert await read_until_closed(reader) == b""
    await harness.fetch_json("/health", url=url)
    harness.continue_generation()
    assert (await stream.read_to_end()).finish_reason == "length"


async def test_unfinished_tls_handshakes_are_evicted(harness, send_bytes, monkeypatch, tmp_path):
    monkeypatch.setattr(listener, "MAX_CONNECTION_COUNT", 2)
    monkeypatch.setattr(connection, "HEADER_TIMEOUT_S", 1000)
    files = create_credentials(tmp_path / "credentials")
    url = harness.start_gateway(ssl_cert_file=files.certificate_file, ssl_key_file=files.key_file)
    [(reader, _), *_] = [await send_bytes(url, b"\x16") for _ in range(3)]
    assert await read_until_closed(reader) == b""


async def test_few_connections_may_buffer_a_large_header(harness, send_bytes, monkeypatch):
    monkeypatch.setattr(listener, "MAX_LARGE_HEADER_COUNT", 1)
    monkeypatch.setattr(connection, "HEADER_TIMEOUT_S", 1000)
    first_reader, _ = await send_bytes(harness.url, GET + b"a: " + b"x" * 9000)
    await harness.fetch_json("/health")
    reader, writer = await send_bytes(harness.url, GET + b"a: " + b"x" * 9000)
    assert await read_until_closed(first_reader) == b""
    writer.write(b"\r\n\r\n")
    assert b" 200 " in await reader.readline()


async def test_queued_request_without_a_key_holds_no_input(harness, send_bytes, monkeypatch):
    url, start, waiters = harness.start_gateway(api_keys=["b"]), asyncio.Event(), []

    async def wait_for_start(work_queue):
        waiters.append(work_queue)
        await start.wait()

    monkeypatch.setattr(WorkQueue, "wait_for_start", wait_for_start)
    request = POST + b"a: %b\r\nContent-Length: 99999\r\n\r\n%b" % (b"x" * 45_000, bytes(45_000))
    tracemalloc.start()
    try:
        readers = [(await send_bytes(url, request))[0] for _ in range(50)]
        await wait_until(lambda: len(waiters) == 50)
        allocated_size, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
        start.set()
    assert allocated_size < 50 * 45_000
    assert b" 401 " in await readers[0].readline()


async def test_one_key_cannot_take_every_request(harness, monkeypatch):
    monkeypatch.setattr(listener, "MAX_CONNECTION_COUNT", 10)
    options = {"url": harness.start_gateway(api_keys=["a", "b"]), "headers": build_headers("a")}
    harness.log.position_limit = 0
    first_response = await harness.post_completion(stream=True, n=7, **options)
    response = await harness.post_completion(n=2, **options)
    assert await read_error(response) == (429, "capacity_exceeded")
    assert len(harness.log.sessions) == 7
    await harness.open_stream(n=2, **options | {"headers": build_headers("b")})
    harness.continue_generation()
    await first_response.read()
    assert (await harness.post_completion(n=2, **options)).status == 200


async def test_unfinished_large_bodies_delay_no_other_key(harness, send_bytes):
    url = harness.start_gateway(api_keys=["a", "b"], max_body_size=2**21)
    start = POST + b"Content-Length: %d\r\n\r\n" % 2**21 + bytes(70_000)
    uploads = [await send_bytes(url, start) for _ in range(40)]

    def tokenize_text(key, size):
        options = {"url": url, "headers": build_headers(key), "json": {"prompt": "1" * size}}
        return asyncio.create_task(harness.fetch_json("/tokenize", "POST", **options))

    await tokenize_text("a", 10)
    queued = tokenize_text("a", 100_000)
    expected = await tokenize_text("b", 100_000)
    await asyncio.wait([queued], timeout=0.3)
    assert not queued.done()
    for _, writer in uploads:
        writer.close()
    assert await queued == expected


async def test_unread_responses_are_limited(harness, send_bytes, monkeypatch):
    monkeypatch.setattr(request_scope, "MAX_UNSENT_SIZE", 5_000_000)
    url = harness.start_gateway(max_body_size=2**21)
    body = json.dumps({"prompt": "\n" * 500_000, "return_token_strs": True}).encode()
    request = POST + b"Connection: close\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
    readers = []
    for _ in range(2):
        readers.append((await send_bytes(url, request))[0])
        await readers[-1].readline()
    await asyncio.sleep(0.1)
    assert [(await read_until_closed(reader)).endswith(b"}") for reader in readers] == [True, False]


@pytest.mark.parametrize("path", ["/", "/health", "/status", "/v1/models", "/unknown"])
async def test_gateway_without_keys_refuses_a_foreign_host_header(harness, path):
    for host in ("site.invalid", "localhost.site.invalid:80", "127.0.0.1@site.invalid", "[::1", ""):
        response = await harness.send_request("GET", path, headers={"Host": host})
        assert await read_error(response) == (403, "host_not_allowed")
    for host in ("LOCALHOST", "localhost:1", "[::1]:8080", "127.0.0.1"):
        assert (await harness.send_request("GET", path, headers={"Host": host})).status != 403
    url, headers = harness.start_gateway(api_keys=["a"]), {"Host": "site.invalid"}
    assert (await harness.send_request("GET", path, url, headers=headers)).status != 403


async def test_gateway_without_keys_refuses_a_cross_site_get(harness):
    response = await harness.send_request(
        "GET", "/status", headers={"Sec-Fetch-Site": "cross-site"}
    )
    assert await read_error(response) == (403, "origin_not_allowed")
    await harness.fetch_json("/status", headers={"Sec-Fetch-Site": "same-origin"})


async def test_head_does_not_open_a_stream(harness, send_bytes):
    request = POST.replace(b"POST /tokenize", b"HEAD /v1/sessions/a/stream") + b"\r\n"
    reader, _ = await send_bytes(harness.url, request)
    assert await reader.readline() == b"HTTP/1.1 405 Method Not Allowed\r\n"


async def test_burst_of_connections_postpones_garbage_collection(harness, monkeypatch):
    calls = []
    monkeypatch.setattr(listener.gc, "disable", lambda: calls.append("disable"))
    monkeypatch.setattr(listener.gc, "enable", lambda: calls.append("enable"))
    address = "127.0.0.1", int(harness.url.rpartition(":")[2])
    with contextlib.ExitStack() as stack:
        for _ in range(2 * listener.BURST_CONNECTION_COUNT):
            stack.enter_context(socket.create_connection(address))
        await wait_until(lambda: calls == ["disable", "enable"])
