"""Generates and parses the X.509 certificates for mutual TLS."""

import datetime
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from splitserve.errors import UserError
from splitserve.rpc.address import is_host_name, parse_ip_address

LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
VALIDITY_PERIOD = datetime.timedelta(days=3650)
MAX_CLOCK_SKEW = datetime.timedelta(days=1)


class Identity(NamedTuple):
    """All fields are PEM."""

    ca_certificate: bytes
    certificate: bytes
    key: bytes


def generate_identity(name: str, hosts: Sequence[str]) -> Identity:
    """Sign one certificate, valid for loopback and `hosts`, and discard the new CA's key."""
    names = [_parse_alternative_name(host) for host in dict.fromkeys([*LOOPBACK_HOSTS, *hosts])]
    ca_key = ec.generate_private_key(ec.SECP256R1())
    node_key = ec.generate_private_key(ec.SECP256R1())
    now = datetime.datetime.now(datetime.UTC)
    suffix = secrets.token_hex(4)

    def build_name(kind: str) -> x509.Name:
        # No common name: etcd's JSON gateway can reject client certificates that have one.
        organization = f"splitserve {name} {kind} {suffix}"
        return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, organization)])

    def sign_certificate(
        kind: str, key: ec.EllipticCurvePrivateKey, *extensions: x509.ExtensionType
    ) -> bytes:
        builder = (
            x509.CertificateBuilder()
            .subject_name(build_name(kind))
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
    return Identity(
        sign_certificate("CA", ca_key, ca_usage),
        sign_certificate("node", node_key, node_usage, x509.SubjectAlternativeName(names)),
        node_key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        ),
    )


def split_certificates(pem: bytes) -> dict[str, str]:
    """Return each certificate in `pem` by its issuer's organization. Raises `ValueError`."""
    certificates = {}
    for certificate in x509.load_pem_x509_certificates(pem):
        issuer = certificate.issuer.rfc4514_string().removeprefix("O=")
        certificates[issuer] = certificate.public_bytes(serialization.Encoding.PEM).decode()
    return certificates


def _parse_alternative_name(host: str) -> x509.GeneralName:
    if (ip_address := parse_ip_address(host.strip("[]"))) is not None:
        return x509.IPAddress(ip_address)
    if not is_host_name(host.removeprefix("*.")):
        raise UserError(f"host {host!r} must be a host name or an IP address, without a port")
    return x509.DNSName(host.removesuffix("."))
