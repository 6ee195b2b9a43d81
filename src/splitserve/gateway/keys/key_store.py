"""The keys that a gateway accepts."""

from collections.abc import Sequence
from pathlib import Path

from starlette.requests import Request

from splitserve.errors import UserError
from splitserve.gateway.file_watcher import FileWatcher
from splitserve.gateway.keys.key_file import (
    ADMIN_NAME,
    ANONYMOUS_TENANT,
    KEY_ID_PATTERN,
    ApiKey,
    create_key,
    format_key_id,
    hash_key,
    parse_key_file,
)

ANONYMOUS_KEY = ApiKey(ANONYMOUS_TENANT, ANONYMOUS_TENANT)


class KeyStore:
    def __init__(self, secrets: Sequence[str], admin_secret: str | None, path: Path | None) -> None:
        # Constant, so that removing the file's last key cannot disable authentication.
        self.is_key_required = bool(secrets or path)
        self.admin_key = create_key(admin_secret, name=ADMIN_NAME) if admin_secret else None
        self.watcher: FileWatcher | None = None
        self._flag_keys = list(map(create_key, secrets))
        self._set_file_keys([])
        if path is not None:
            self.watcher = FileWatcher(
                {"--api-key-file": path},
                lambda contents: self._set_file_keys(parse_key_file(path, contents[0])),
            )
            if not self._file_keys:
                raise UserError(f"--api-key-file {path} has no keys")

    def find_key(self, secret: str) -> ApiKey | None:
        """Look up `secret` by its digest, so that the time taken reveals nothing of any key."""
        return self._keys.get(hash_key(secret))

    def get_name(self, tenant: str) -> str:
        return self._keys[tenant].name if tenant in self._keys else format_key_id(tenant)

    def list_tenant_prefixes(self, name: str) -> list[str]:
        """Return the tenants of the keys with `name`. A key id also finds a revoked key."""
        if match := KEY_ID_PATTERN.fullmatch(name):
            return [match[1]]
        return [key.tenant for key in (*self._keys.values(), ANONYMOUS_KEY) if key.name == name]

    def _set_file_keys(self, file_keys: list[ApiKey]) -> None:
        self._file_keys = file_keys
        keys = [*self._flag_keys, *file_keys, self.admin_key]
        self._keys = {key.tenant: key for key in keys if key}


def get_api_key(request: Request) -> ApiKey:
    key: ApiKey = request.state.key
    return key
