"""Network addresses in the form HOST:PORT."""

import errno
import ipaddress
import os
import re

from splitserve.errors import UserError

_ADDRESS = re.compile(r"(?:\[(?P<ipv6>[^\]]+)\]|(?P<host>[^:]+)):(?P<port>[0-9]{1,9})")
_HOST_NAME = re.compile(r"[\w-]{1,63}(\.[\w-]{1,63})*\.?", re.ASCII)


def parse_address(text: str) -> tuple[str, int]:
    """Split `name:50052`, `10.0.0.1:50052` or `[fd00::1]:50052` into host and port."""
    match = _ADDRESS.fullmatch(text.strip())
    if match is None:
        raise UserError(f"address {text!r} must be HOST:PORT, or [HOST]:PORT for IPv6")
    host, port = match["ipv6"] or match["host"], int(match["port"])
    if parse_ip_address(host) is None and not is_host_name(host):
        raise UserError(f"address {text!r}: {host!r} is not a host name or an IP address")
    if not 1 <= port <= 65535:
        raise UserError(f"address {text!r}: port {port} must be between 1 and 65535")
    return host, port


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def create_listen_error(host: str, port: int, error: OSError) -> UserError:
    advice = {
        errno.EADDRINUSE: f"; stop its owner (`ss -ltnp sport = :{port}`) or choose another port",
        errno.EADDRNOTAVAIL: "; --host must be an address of this machine, or 0.0.0.0",
        errno.EACCES: "; choose a port above 1023",
    }.get(error.errno or 0, "")
    reason = os.strerror(error.errno).lower() if error.errno and advice else error
    return UserError(f"cannot listen on {format_address(host, port)}: {reason}{advice}")


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return None unless `host` is an IP address literal."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def is_host_name(host: str) -> bool:
    return _HOST_NAME.fullmatch(host) is not None


def is_loopback(host: str) -> bool:
    """Decide without DNS, so any name other than `localhost` counts as non-loopback."""
    ip_address = parse_ip_address(host)
    return host.lower() == "localhost" if ip_address is None else ip_address.is_loopback
