"""Reads and validates the cluster file. Its schema is the options of the role commands."""

import difflib
import re
import tomllib
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from splitserve.cli.cluster_schema import Setting, load_schema
from splitserve.cli.options import parse_size
from splitserve.errors import UserError
from splitserve.rpc.address import format_address, is_loopback, parse_address, parse_ip_address

ROLES = ("worker", "log", "coordinator", "gateway")

_SHARED_KEYS = ("model",)
_REFUSED_KEYS = {
    "name": "a node's name is its key in the role's `nodes` table",
    "api-key": "every host has this file; use api-key-file or SPLITSERVE_API_KEYS",
    "admin-key": "every host has this file; use SPLITSERVE_ADMIN_KEY",
} | dict.fromkeys(
    ("create", "trust-directory", "force-new-cluster"),
    "it can lose data at a later start; pass it as a flag, once",
)
_NODE_NAME = re.compile(r"[\w.-]+", re.ASCII)

Values = dict[str, Any]  # By flag name, without the leading dashes.


class Node(msgspec.Struct, frozen=True):
    name: str
    host: str  # `host` and `port` are what other nodes connect to.
    port: int
    values: Values  # Includes those of the role.

    @property
    def address(self) -> str:
        return format_address(self.host, self.port)


class Role(msgspec.Struct, frozen=True):
    values: Values
    nodes: list[Node]


class ClusterFileReader:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._schemas = {role: load_schema(role) for role in ROLES}

    def read_roles(self) -> dict[str, Role]:
        """Validate the whole file, so that any host reports an error in any role's table."""
        with _prefix_errors(str(self._path)):
            try:
                document = tomllib.loads(self._path.read_text(encoding="utf-8-sig"))
            except OSError as error:
                raise UserError(f"cannot read the cluster file: {error.strerror}") from None
            except ValueError as error:
                raise UserError(f"expected TOML in UTF-8: {error}") from None
            for key in document:
                _check_key(key, key, (*_SHARED_KEYS, *ROLES))
            tables = {role: document.pop(role, {}) for role in ROLES}
            shared = self._convert_table("coordinator", "", document)
            roles = {role: self._read_role(role, tables[role], shared) for role in ROLES}
            _check_addresses([node for role in roles.values() for node in role.nodes])
        return roles

    def _read_role(self, role: str, table: object, shared: Values) -> Role:
        table = _require_table(role, table)
        entries = _require_table(f"{role}.nodes", table.pop("nodes", {}))
        schema = self._schemas[role]
        ports = {key: schema[key].default for key in ("port", "peer-port") if key in schema}
        values = ports | shared | self._convert_table(role, f"{role}.", table)
        return Role(values, [self._read_node(role, *entry, values) for entry in entries.items()])

    def _read_node(self, role: str, name: str, entry: object, role_values: Values) -> Node:
        key_path = f"{role}.nodes.{name}"
        table = entry if isinstance(entry, dict) else {"address": entry}
        address = table.pop("address", None)
        values = self._convert_table(role, f"{key_path}.", table)
        with _prefix_errors(key_path):
            if not _NODE_NAME.fullmatch(name):
                raise UserError("a node name has only letters, digits, '_', '-' and '.'")
            if not isinstance(address, str):
                raise UserError('expected "HOST[:PORT]" or { address = "HOST[:PORT]", ... }')
            host, port = _parse_node_address(address.strip(), (role_values | values)["port"])
        # A machine's own name often resolves to loopback there, so it is no address to listen on.
        listen_host = host if parse_ip_address(host) or is_loopback(host) else "0.0.0.0"
        values = {"host": listen_host} | role_values | {"name": name, "port": port} | values
        return Node(name, host, port, values)

    def _convert_table(self, role: str, key_prefix: str, table: Values) -> Values:
        schema = self._schemas[role]
        values: Values = {}
        for spelling, value in table.items():
            key, key_path = spelling.replace("_", "-"), key_prefix + spelling
            if key in _REFUSED_KEYS:
                raise UserError(f"{key_path} is not allowed: {_REFUSED_KEYS[key]}")
            if key in values:
                raise UserError(f"{key_path} is set twice")
            _check_key(key, key_path, schema.keys() - _REFUSED_KEYS.keys())
            with _prefix_errors(f"{key_path} = {value!r}"):
                values[key] = self._convert_value(schema[key], value)
        return values

    def _convert_value(self, setting: Setting, value: object) -> object:
        """Validate `value`, and resolve a relative path from the file's directory."""
        try:
            converted = setting.convert_value(value)
        except msgspec.ValidationError as error:
            raise UserError(str(error)) from None
        if setting.is_size:
            parse_size(converted)
        if isinstance(converted, Path) or str(converted).startswith(("./", "../")):
            return str(self._path.absolute().parent / Path(converted).expanduser())
        return converted


@contextmanager
def _prefix_errors(prefix: str) -> Iterator[None]:
    try:
        yield
    except UserError as error:
        raise UserError(f"{prefix}: {error}") from None


def _require_table(key_path: str, value: object) -> Values:
    if not isinstance(value, dict):
        raise UserError(f"{key_path} = {value!r}: expected a table, [{key_path}]")
    return value


def _check_key(key: str, key_path: str, known_keys: Collection[str]) -> None:
    if key not in known_keys:
        expected = difflib.get_close_matches(key, known_keys, 1, 0.75) or sorted(known_keys)
        raise UserError(f"unknown key {key_path}; expected {' or '.join(expected)}")


def _parse_node_address(text: str, default_port: int) -> tuple[str, int]:
    if parse_ip_address(text):
        return text, default_port
    has_port = ":" in text and not text.endswith("]")
    return parse_address(text if has_port else f"{text}:{default_port}")


def _check_addresses(nodes: list[Node]) -> None:
    owners: dict[str, Node] = {}
    for node in nodes:
        if (owner := owners.setdefault(node.address.lower(), node)) is not node:
            raise UserError(f"{owner.name} and {node.name} have the same address, {node.address}")
