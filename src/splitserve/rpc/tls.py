"""Cluster credentials: one certificate authority and one node certificate for mutual TLS."""

import datetime
import os
import secrets
import ssl
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from splitserve.errors import UserError
from splitserve.rpc.address import is_host_name, is_loopback, parse_ip_address

LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
VALIDITY_PERIOD = datetime.timedelta(days=3650)
MAX_CLOCK_SKEW = datetime.timedelta(days=1)


class Credentials:
    """The files in `directory` that admit a node to a cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.ca_file = directory / "ca.pem"
        self.certificate_file = directory / "node.pem"
        self.key_file = directory / "node-key.pem"

    def create_server_context(self) -> ssl.SSLContext:
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # Nodes never resume a TLS session.
        return context

    def create_client_context(self) -> ssl.SSLContext:
        """Clients also accept TLS 1.2, the newest version that some etcd 3.4 builds offer."""
        return self._create_context(ssl.PROTOCOL_TLS_CLIENT)

    def _create_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        # The CA's signature is the proof of membership. All nodes present the same certificate,
        # so a host name check would distinguish nothing and prevent adding a machine later.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        for path in (self.ca_file, self.certificate_file, self.key_file):
            if not os.access(path, os.R_OK):
                raise UserError(
                    f"credentials file {path} is missing or unreadable; --credentials takes a "
                    "directory written by `splitserve credentials create`"
                )
        try:
            context.load_verify_locations(self.ca_file)
            context.load_cert_chain(self.certificate_file, self.key_file)
        except OSError as error:
            raise UserError(f"credentials in {self.directory} are invalid: {error}") from error
        return context


def require_credentials(host: str, credentials: Credentials | None) -> None:
    if credentials is None and not is_loopback(host):
        raise UserError(
            f"host {host!r} is not a loopback address, so --credentials is required; "
            "run `splitserve credentials create DIR` once and copy DIR to every node"
        )


def create_credentials(directory: Path, hosts: Sequence[str] = ()) -> Credentials:
    """Write new credentials, valid for loopback and `hosts`. The CA's key is never stored."""
    credentials = Credentials(directory)
    paths = (credentials.ca_file, credentials.certificate_file, credentials.key_file)
    names = [_parse_alternative_name(host) for host in dict.fromkeys([*LOOPBACK_HOSTS, *hosts])]
    try:
        for path in paths:
            if path.exists():
                raise UserError(f"{path} exists; credentials are never overwritten")
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for path, content in zip(paths, _generate_pem_files(names), strict=True):
            _write_private_file(path, content)
    except OSError as error:
        raise UserError(f"cannot write credentials to {directory}: {error.strerror}") from error
    return credentials


def _parse_alternative_name(host: str) -> x509.GeneralName:
    if (ip_address := parse_ip_address(host.strip("[]"))) is not None:
        return x509.IPAddress(ip_address)
    if not is_host_name(host.removeprefix("*.")):
        raise UserError(f"host {host!r} must be a host name or an IP address, without a port")
    return x509.DNSName(host.removesuffix("."))


def _generate_pem_files(names: list[x509.GeneralName]) -> tuple[bytes, bytes, bytes]:
    """Return the CA certificate, the node certificate and the node key."""
    ca_key = ec.generate_private_key(ec.SECP256R1())
    node_key = ec.generate_private_key(ec.SECP256R1())
    now = datetime.datetime.now(datetime.UTC)
    suffix = secrets.token_hex(4)

    def build_name(role: str) -> x509.Name:
        # No common name: etcd's JSON gateway can reject client certificates that have one.
        organization = f"splitserve {role} {suffix}"
        return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, organization)])

    def sign_certificate(
        role: str, key: ec.EllipticCurvePrivateKey, *extensions: x509.ExtensionType
    ) -> bytes:
        builder = (
            x509.CertificateBuilder()
            .subject_name(build_name(role))
            .issuer_name(build_name("CA"))
            .public_key(key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(now - MAX_CLOCK_SKEW)
            .not_valid_after(now + VALIDITY_PERIOD)
            .add_extension(x509.BasicConstraints(key is ca_key, path_length=None), critical=True)
        )
        for extension in (
            x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key()),
            *extensions,
        ):
            builder = builder.add_extension(extension, critical=False)
        return builder.sign(ca_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    ca_usage = x509.KeyUsage(
        key_cert_sign=True,
        crl_sign=False,
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    node_usage = x509.ExtendedKeyUsage(
        [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    )
    return (
        sign_certificate("CA", ca_key, ca_usage),
        sign_certificate("node", node_key, node_usage, x509.SubjectAlternativeName(names)),
        node_key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        ),
    )


def _write_private_file(path: Path, content: bytes) -> None:
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
