"""The configuration of one log node."""

import contextlib
import re
import ssl
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from splitserve.errors import UserError
from splitserve.rpc.tls import Credentials, require_credentials
from splitserve.tokenlog.etcd.client import format_url


@dataclass(frozen=True)
class MemberAddress:
    """The advertised URLs of a member, which may be those of a proxy."""

    client_url: str
    peer_url: str


@dataclass(frozen=True)
class MemberConfig:
    name: str
    directory: Path
    host: str
    client_port: int
    peer_port: int
    members: dict[str, MemberAddress]
    credentials: Credentials | None
    election_timeout_ms: int
    defragment_interval_s: int
    quota_bytes: int | None = None  # None selects the store's default.

    def __post_init__(self) -> None:
        require_credentials(self.host, self.credentials)
        if self.name not in self.members:
            raise UserError(f"--name {self.name!r} is not in --members ({', '.join(self.members)})")
        if self.client_port == self.peer_port:
            raise UserError(f"--port and --peer-port are both {self.peer_port}")
        if self.credentials:
            _check_certificate(self.credentials, urlsplit(self.address.peer_url).hostname)

    @property
    def address(self) -> MemberAddress:
        return self.members[self.name]


def parse_members(items: list[str], credentials: Credentials | None) -> dict[str, MemberAddress]:
    members: dict[str, MemberAddress] = {}
    for item in items:
        match = re.fullmatch(r"([\w.-]+)=(.+):(\d+):(\d+)", item)
        if not match:
            raise UserError(f"--members item {item!r} is not NAME=HOST:CLIENT_PORT:PEER_PORT")
        name, host, *ports = match.groups()
        address = MemberAddress(*(format_url(f"{host}:{port}", credentials) for port in ports))
        if name in members or any(other.peer_url == address.peer_url for other in members.values()):
            raise UserError(f"--members item {item!r} repeats a name or a peer address")
        members[name] = address
    return members


def _check_certificate(credentials: Credentials, host: str | None) -> None:
    """Verify `host` in an in-memory handshake. etcd peers do, and would silently form no quorum."""
    client_context = credentials.create_client_context()
    client_context.check_hostname = True
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    server = credentials.create_server_context().wrap_bio(to_server, to_client, server_side=True)
    try:
        for endpoint in (client, server, client):
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
    except ssl.SSLCertVerificationError as error:
        raise UserError(
            f"{credentials.certificate_file} is not valid for {host!r} ({error.verify_message}); "
            "pass the host of every log node to `splitserve credentials create --host`"
        ) from error
