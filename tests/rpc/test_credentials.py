import contextlib
import ssl

import pytest
from cryptography import x509
from typer.testing import CliRunner

from splitserve.cli.main import app
from splitserve.cli.options import load_credentials
from splitserve.errors import UserError
from splitserve.rpc.tls import (
    CLIENT_ROLES,
    Credentials,
    create_credentials,
    require_credentials,
)
from tests.formats.contents import SAMPLE_DIRECTORY
from tests.rpc.roles import create_roles, create_unverifying_context


def test_command_creates_private_files_for_the_given_hosts(tmp_path):
    directory = tmp_path / "log"
    hosts = ["--host", "log-0.example, 192.0.2.1", "--host", "*.log.example"]
    result = CliRunner().invoke(app, ["credentials", "create", str(tmp_path), *hosts])
    assert result.exit_code == 0, result.output
    assert directory.stat().st_mode & 0o777 == 0o700
    assert [path.stat().st_mode & 0o777 for path in directory.iterdir()] == [0o600] * 4
    pem = load_credentials(directory).certificate_file.read_bytes()
    extensions = x509.load_pem_x509_certificate(pem).extensions
    names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    expected = {"localhost", "127.0.0.1", "::1", "log-0.example", "192.0.2.1", "*.log.example"}
    assert {str(name.value) for name in names} == expected


def can_connect(client_context, server_context):
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, True)
    try:
        for peer in (client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                peer.do_handshake()
        client.do_handshake()
        server.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return True


@pytest.mark.parametrize(
    ("role", "client_role", "expected_roles"),
    [
        ("worker", None, {"worker", "coordinator", "scheduler"}),
        ("scheduler", None, {"coordinator"}),
        ("coordinator", None, {"gateway"}),
        ("log", None, {"log", "coordinator"}),
        ("log", "log", {"log"}),
    ],
)
def test_server_accepts_only_its_client_roles(tmp_path, role, client_role, expected_roles):
    roles = create_roles(tmp_path)
    server = roles[role].create_server_context(client_role)
    clients = {name: create_unverifying_context(roles[name]) for name in roles}
    assert {name for name in roles if can_connect(clients[name], server)} == expected_roles


@pytest.mark.parametrize(
    ("role", "server_role", "expected_role"),
    [
        ("gateway", None, "coordinator"),
        ("coordinator", None, "worker"),
        ("coordinator", "log", "log"),
        ("coordinator", "scheduler", "scheduler"),
        ("scheduler", None, "worker"),
        ("worker", None, "worker"),
        ("log", "log", "log"),
    ],
)
def test_client_accepts_only_one_server_role(tmp_path, role, server_role, expected_role):
    roles = create_roles(tmp_path)
    if server_role:
        client = roles[role].create_client_context(server_role)
    else:
        client = roles[role].create_endpoint_context()
    servers = {
        name: create_unverifying_context(roles[name], ssl.PROTOCOL_TLS_SERVER) for name in roles
    }
    assert {name for name in roles if can_connect(client, servers[name])} == {expected_role}


def test_credentials_of_the_wrong_role_are_reported(tmp_path):
    with pytest.raises(UserError, match="role 'gateway', which may not connect to the role 'log'"):
        create_roles(tmp_path)["gateway"].create_client_context("log")


@pytest.mark.parametrize("role", ["worker", "log", "coordinator", "gateway"])
def test_certificates_of_the_first_release_have_roles(role):
    """The sample's key files are empty, because private keys do not belong in a repository."""
    directory = SAMPLE_DIRECTORY / "credentials-0.1.0"
    credentials = Credentials(directory / role)
    assert credentials.role == role
    certificate = x509.load_pem_x509_certificate(credentials.certificate_file.read_bytes())
    for client_role in set(CLIENT_ROLES[role]) - {"scheduler"}:  # That release lacks it.
        pem = Credentials(directory / client_role).read_ca_certificate(role)
        (authority,) = x509.load_pem_x509_certificates(pem.encode())
        certificate.verify_directly_issued_by(authority)


def test_existing_files_are_never_overwritten(tmp_path):
    key_file = Credentials(tmp_path).key_file
    key_file.write_text("existing key")
    with pytest.raises(UserError, match="never overwritten"):
        create_credentials(tmp_path)
    assert list(tmp_path.iterdir()) == [key_file]
    assert key_file.read_text() == "existing key"


def test_invalid_host_writes_nothing(tmp_path):
    with pytest.raises(UserError, match="'log-0:2379'"):
        create_credentials(tmp_path, ["log-0:2379"])
    assert list(tmp_path.iterdir()) == []


def test_missing_or_damaged_files_are_reported(tmp_path):
    with pytest.raises(UserError, match=r"ca\.pem is missing"):
        load_credentials(tmp_path)
    create_credentials(tmp_path).key_file.write_text("damaged")
    with pytest.raises(UserError, match="are invalid"):
        load_credentials(tmp_path)


@pytest.mark.parametrize("host", ["0.0.0.0", "::", "", "192.0.2.1", "localhost.example"])
def test_non_loopback_host_requires_credentials(host, tmp_path):
    require_credentials(host, Credentials(tmp_path))
    with pytest.raises(UserError, match="--credentials is required"):
        require_credentials(host, None)


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1", "127.1.2.3", "::1"])
def test_loopback_host_requires_no_credentials(host):
    require_credentials(host, None)
