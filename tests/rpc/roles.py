"""Credentials of every role, and TLS peers that leave all verification to the node under test."""

import ssl

from splitserve.rpc.tls import (
    CLIENT_ROLES,
    Credentials,
    create_credentials,
    create_role_credentials,
)


def create_roles(directory):
    """Return credentials by role. Those named "foreign" belong to another cluster."""
    create_role_credentials(directory)
    roles = {role: Credentials(directory / role) for role in CLIENT_ROLES}
    return roles | {"foreign": create_credentials(directory / "foreign")}


def create_unverifying_context(credentials, protocol=ssl.PROTOCOL_TLS_CLIENT):
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials.certificate_file, credentials.key_file)
    return context
