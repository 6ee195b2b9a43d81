"""Cluster credentials: the files for mutual TLS, and which roles may connect to which."""

import os
import ssl
from collections.abc import Mapping, Sequence
from pathlib import Path

from splitserve.errors import UserError
from splitserve.rpc.address import is_loopback

# The roles that may connect to each role. Each role has its own CA, so the handshake enforces this.
CLIENT_ROLES: Mapping[str, Sequence[str]] = {
    "worker": ("worker", "coordinator"),
    "log": ("log", "coordinator"),
    "coordinator": ("gateway",),
    "gateway": (),
}


class Credentials:
    """The files in `directory` that admit a node to a cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.ca_file = directory / "ca.pem"  # The CAs of all peers.
        self.client_ca_file = directory / "client-ca.pem"  # The CAs of the peers that may connect.
        self.certificate_file = directory / "node.pem"
        self.key_file = directory / "node-key.pem"
        self.files = (self.ca_file, self.client_ca_file, self.certificate_file, self.key_file)

    def create_server_context(self) -> ssl.SSLContext:
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER, self.client_ca_file)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # Nodes never resume a TLS session.
        return context

    def create_client_context(self) -> ssl.SSLContext:
        """Clients also accept TLS 1.2, the newest version that some etcd 3.4 builds offer."""
        return self._create_context(ssl.PROTOCOL_TLS_CLIENT, self.ca_file)

    def _create_context(self, protocol: int, ca_file: Path) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        # A CA's signature is the proof of membership. A role's nodes present the same certificate,
        # so a host name check would distinguish nothing and prevent adding a machine later.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        for path in self.files:
            if not os.access(path, os.R_OK):
                raise UserError(
                    f"credentials file {path} is missing or unreadable; --credentials takes "
                    "DIR/ROLE as written by `splitserve credentials create DIR`"
                )
        try:
            context.load_verify_locations(ca_file)
            context.load_cert_chain(self.certificate_file, self.key_file)
        except OSError as error:
            raise UserError(f"credentials in {self.directory} are invalid: {error}") from error
        return context


def require_credentials(host: str, credentials: Credentials | None) -> None:
    if credentials is None and not is_loopback(host):
        raise UserError(
            f"host {host!r} is not a loopback address, so --credentials is required; "
            "run `splitserve credentials create DIR` once and copy DIR/ROLE to each role's nodes"
        )


def create_role_credentials(directory: Path, log_hosts: Sequence[str] = ()) -> None:
    """Write each role's credentials to `directory`/ROLE."""
    _write_credentials({role: directory / role for role in CLIENT_ROLES}, CLIENT_ROLES, log_hosts)


def create_credentials(directory: Path, hosts: Sequence[str] = ()) -> Credentials:
    """Write one certificate for all roles, for nodes that can read each other's files anyway."""
    _write_credentials({"cluster": directory}, {"cluster": ("cluster",)}, hosts)
    return Credentials(directory)


def _write_credentials(
    directories: Mapping[str, Path], clients: Mapping[str, Sequence[str]], hosts: Sequence[str]
) -> None:
    # Imported here so that nodes start without the cryptography package.
    from splitserve.rpc.certificates import generate_identity

    identities = {role: generate_identity(role, hosts) for role in directories}

    def join_authorities(*roles: str) -> bytes:
        return b"".join(identities[role].ca_certificate for role in dict.fromkeys(roles))

    files: dict[Path, bytes] = {}
    for role, directory in directories.items():
        credentials = Credentials(directory)
        servers = [server for server in clients if role in clients[server]]
        files[credentials.ca_file] = join_authorities(*servers, *clients[role])
        files[credentials.client_ca_file] = join_authorities(*clients[role])
        files[credentials.certificate_file] = identities[role].certificate
        files[credentials.key_file] = identities[role].key
    try:
        for path in files:
            if path.exists():
                raise UserError(f"{path} exists; credentials are never overwritten")
        for path, content in files.items():
            _write_private_file(path, content)
    except OSError as error:
        raise UserError(f"cannot write credentials to {path.parent}: {error.strerror}") from error


def _write_private_file(path: Path, content: bytes) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
