import contextlib
import itertools
import ssl

import pytest
from cryptography import x509
from typer.testing import CliRunner

from splitserve.cli.main import app
from splitserve.cli.options import load_credentials
from splitserve.errors import UserError
from splitserve.rpc.tls import (
    Credentials,
    create_credentials,
    create_role_credentials,
    require_credentials,
)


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


def can_connect(client_credentials, server_credentials):
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    try:
        client = client_credentials.create_client_context().wrap_bio(to_client, to_server)
        server = server_credentials.create_server_context().wrap_bio(to_server, to_client, True)
        for peer in (client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                peer.do_handshake()
        client.do_handshake()
        server.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return True


def test_a_role_accepts_only_the_roles_that_need_it(tmp_path):
    create_role_credentials(tmp_path)
    servers = ("worker", "log", "coordinator")
    links = {
        (client, server)
        for client, server in itertools.product((*servers, "gateway"), servers)
        if can_connect(Credentials(tmp_path / client), Credentials(tmp_path / server))
    }
    assert links == {
        ("gateway", "coordinator"),
        ("coordinator", "worker"),
        ("coordinator", "log"),
        ("worker", "worker"),
        ("log", "log"),
    }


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
