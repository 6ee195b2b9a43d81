"""Keeps web pages away from the loopback ports of a log node that has no credentials.

etcd's --cors and --host-whitelist cover only its client port, and do not stop a cross-origin POST
from taking effect. So etcd listens on private Unix sockets, and the supervisor relays connections.
"""

import asyncio
import contextlib
import email.parser
import weakref
from collections.abc import AsyncIterator, Iterable
from pathlib import Path
from urllib.parse import urlsplit

from splitserve.rpc.address import is_loopback

_READ_SIZE = 2**18
_FORBIDDEN = b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"


def is_browser_request(headers: Iterable[tuple[str, str]]) -> bool:
    """Return whether the request has the headers of a browser.

    A page cannot remove these headers. After DNS rebinding, `Host` names the page's domain.
    """
    values = {name.lower(): value for name, value in headers}
    try:
        host = urlsplit("//" + values.get("host", "localhost")).hostname or ""
    except ValueError:
        return True
    return (
        not is_loopback(host)
        or "origin" in values
        or "sec-fetch-site" in values
        or values.get("user-agent", "").startswith("Mozilla/")
    )


@contextlib.asynccontextmanager
async def serve_filtered_port(ip_address: str, port: int, socket_path: Path) -> AsyncIterator[None]:
    """Relay each connection to `socket_path`, unless its first request is from a browser."""

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writers.add(writer)
        with (
            contextlib.closing(writer),
            contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError),
        ):
            head = await reader.readuntil(b"\r\n\r\n")  # gRPC's preface passes: it has no headers.
            header_text = head.partition(b"\r\n")[2].decode("latin-1")
            if is_browser_request(email.parser.HeaderParser().parsestr(header_text).items()):
                writer.write(_FORBIDDEN)
                return
            etcd_reader, etcd_writer = await asyncio.open_unix_connection(socket_path)
            etcd_writer.write(head)
            await asyncio.gather(
                _copy_stream(reader, etcd_writer), _copy_stream(etcd_reader, writer)
            )

    writers = weakref.WeakSet[asyncio.StreamWriter]()
    server = await asyncio.start_server(relay_connection, ip_address, port)
    try:
        yield
    finally:
        server.close()
        for writer in writers:  # So that their clients reach the port's next server.
            writer.close()


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while (data := await reader.read(_READ_SIZE)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()
