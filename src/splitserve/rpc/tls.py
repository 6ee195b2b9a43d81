"""Cluster credentials: the files for mutual TLS, and which roles may connect to which."""

import contextlib
import os
import ssl
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

from splitserve.errors import UserError
from splitserve.rpc.address import is_loopback

# The roles that may connect to each role. Each role has its own CA, so the handshake enforces this.
CLIENT_ROLES: Mapping[str, Sequence[str]] = {
    "worker": ("worker", "coordinator", "scheduler"),
    "log": ("log", "coordinator"),
    "coordinator": ("gateway",),
    "gateway": (),
    "scheduler": ("coordinator",),
}
SHARED_ROLE = "cluster"  # The role of a local cluster's one certificate, which has all roles.
# The role to which each role connects. A coordinator connects to the log and to schedulers too.
_SERVER_ROLES = {
    "worker": "worker",
    "log": "log",
    "coordinator": "worker",
    "gateway": "coordinator",
    "scheduler": "worker",
    SHARED_ROLE: SHARED_ROLE,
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

    @cached_property
    def role(self) -> str:
        return next(iter(self._read_certificates(self.certificate_file)))

    def read_ca_certificate(self, role: str) -> str:
        """Return the certificate of the one CA that signs for `role`, as PEM."""
        certificates = self._read_certificates(self.ca_file)
        if certificate := certificates.get(role) or certificates.get(SHARED_ROLE):
            return certificate
        if self.role in CLIENT_ROLES.get(role, ()):
            raise UserError(
                f"--credentials {self.directory} were created without the role {role!r}; "
                "run `splitserve credentials create` again, and restart all nodes with the result"
            )
        raise UserError(
            f"--credentials {self.directory} belong to the role {self.role!r}, which may not "
            f"connect to the role {role!r}; pass the directory of this node's role"
        )

    def create_server_context(self, client_role: str | None = None) -> ssl.SSLContext:
        """Accept only `client_role`, or by default this role's `CLIENT_ROLES`."""
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        if client_role:
            authorities = self.read_ca_certificate(client_role)
        else:
            authorities = "".join(self._read_certificates(self.client_ca_file).values())
        context.load_verify_locations(cadata=authorities)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # Nodes never resume a TLS session.
        return context

    def create_endpoint_context(self, server_role: str | None = None) -> ssl.SSLContext:
        """Return the client context for `server_role`, by default the one in `_SERVER_ROLES`."""
        return self.create_client_context(server_role or _SERVER_ROLES[self.role])

    def create_client_context(self, server_role: str = "log") -> ssl.SSLContext:
        """Accept only a server of `server_role`.

        Clients also accept TLS 1.2, the newest version that some etcd 3.4 builds offer.
        """
        context = self._create_context(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=self.read_ca_certificate(server_role))
        return context

    def _create_context(self, protocol: int) -> ssl.SSLContext:
        """Return a context that presents this node's certificate and trusts no CA yet."""
        context = ssl.SSLContext(protocol)
        # A CA's signature is the proof of membership. A role's nodes present the same certificate,
        # so a host name check would distinguish nothing and prevent adding a machine later.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        with self._report_file_errors():
            context.load_cert_chain(self.certificate_file, self.key_file)
        return context

    def _read_certificates(self, path: Path) -> dict[str, str]:
        """Return each certificate in `path` as PEM, by the role of its issuer."""
        from splitserve.rpc.certificates import split_certificates  # See `_write_credentials`.

        with self._report_file_errors():
            certificates = split_certificates(path.read_bytes())
            return {_parse_role(issuer): pem for issuer, pem in certificates.items()}

    @contextlib.contextmanager
    def _report_file_errors(self) -> Iterator[None]:
        for path in self.files:
            if not os.access(path, os.R_OK):
                raise UserError(
                    f"credentials file {path} is missing or unreadable; --credentials takes "
                    "DIR/ROLE as written by `splitserve credentials create DIR`"
                )
        try:
            yield
        except (OSError, ValueError) as error:
            raise UserError(f"credentials in {self.directory} are invalid: {error}") from error


def get_peer_roles(tls: ssl.SSLObject | None) -> frozenset[str]:
    """Return the roles in which a connection's peer may act. Without TLS, these are all roles."""
    if tls is None:
        return frozenset(CLIENT_ROLES)
    # No node's certificate may sign another, so the verified issuer is one of the trusted CAs.
    certificate: Any = tls.getpeercert()
    role = _parse_role(dict(certificate["issuer"][0])["organizationName"])
    return frozenset(CLIENT_ROLES if role == SHARED_ROLE else [role])


def _parse_role(ca_name: str) -> str:
    match ca_name.split():
        case ["splitserve", role, "CA", _] if role in _SERVER_ROLES:
            return role
    raise ValueError(f"the CA {ca_name!r} is not from `splitserve credentials create`")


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
    _write_credentials({SHARED_ROLE: directory}, {SHARED_ROLE: (SHARED_ROLE,)}, hosts)
    return Credentials(directory)


def _write_credentials(
    directories: Mapping[str, Path], clients: Mapping[str, Sequence[str]], hosts: Sequence[str]
) -> None:
    # Imported here so that commands without credentials do not load the cryptography package.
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
