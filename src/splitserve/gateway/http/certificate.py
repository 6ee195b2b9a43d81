"""The gateway's HTTPS certificate. A reloaded one applies to new connections."""

import ssl
from pathlib import Path

from splitserve.errors import UserError
from splitserve.gateway.file_watcher import FileWatcher


class ServerCertificate:
    context: ssl.SSLContext

    def __init__(self, certificate_file: Path, key_file: Path) -> None:
        self._certificate_file = certificate_file
        self._key_file = key_file
        paths_by_flag = {"--ssl-cert-file": certificate_file, "--ssl-key-file": key_file}
        self.watcher = FileWatcher(paths_by_flag, lambda contents: self._load_context())

    def _load_context(self) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        try:
            # Without a password, OpenSSL would prompt for that of an encrypted key.
            context.load_cert_chain(self._certificate_file, self._key_file, password="")
        except OSError as error:
            raise UserError(
                f"cannot load --ssl-cert-file {self._certificate_file} "
                f"with --ssl-key-file {self._key_file}: {error}"
            ) from None
        self.context = context
