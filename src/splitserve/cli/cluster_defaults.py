"""`--config`: the cluster file as a command's default map, which flags and variables override."""

import socket
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import psutil
import typer
from typer.core import TyperCommand, TyperOption

from splitserve.cli.cluster_file import ROLES, ClusterFileReader, Node, Role, Values
from splitserve.errors import UserError

_CLIENT_COMMANDS = ("status", "chat", "plan", "reference")
_CLIENT_GROUPS = ("workers", "groups", "credentials")


def enable_cluster_file(app: typer.Typer) -> None:
    commands = [info for info in app.registered_commands if info.name in ROLES + _CLIENT_COMMANDS]
    for group in app.registered_groups:
        if group.name in _CLIENT_GROUPS and group.typer_instance:
            commands += group.typer_instance.registered_commands
    for command in commands:
        command.cls = ConfigurableCommand


_declarations = typer.Typer(add_completion=False)


@_declarations.command()
def _declare_options(
    config: Annotated[
        Path | None,
        typer.Option(
            envvar="SPLITSERVE_CONFIG",
            expose_value=False,
            help="The cluster file. Flags and environment variables override it.",
        ),
    ] = None,
    name: Annotated[
        str | None,
        typer.Option(expose_value=False, help="This node in --config. Default: by host or IP."),
    ] = None,
) -> None:
    """Typer creates options only from a signature."""


class ConfigurableCommand(TyperCommand):
    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        declared = _get_options(typer.main.get_command(_declarations))
        if self.name in ROLES:
            if "name" not in _get_options(self):
                self.params.insert(0, declared["name"])
            # `auto_envvar_prefix` would use the names of Python parameters instead of flags.
            for key, option in _get_options(self).items():
                variable = f"SPLITSERVE_{self.name}_{key}".upper().replace("-", "_")
                option.show_envvar = option.envvar is not None
                option.envvar = option.envvar or variable
        self.params.insert(0, declared["config"])

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        options = _get_options(self)
        flags, _, _ = self.make_parser(ctx).parse_args(list(args))

        def get_text(key: str) -> str | None:
            return flags.get(key) or options[key].resolve_envvar_value(ctx)

        if (path := get_text("config")) and not flags.get("help"):
            roles = ClusterFileReader(Path(path).expanduser()).read_roles()
            if self.name in ROLES:
                node = _select_node(self.name, roles[self.name].nodes, get_text("name"))
                values = _list_peers(roles) | node.values
            else:
                values = _derive_client_values(roles)
            ctx.default_map = {option.name: values.get(key) for key, option in options.items()}
        return super().parse_args(ctx, args)


def _get_options(command: Any) -> dict[str, TyperOption]:
    return {
        max(option.opts, key=len).removeprefix("--"): option
        for option in command.params
        if isinstance(option, TyperOption)
    }


def _select_node(role: str, nodes: list[Node], name: str | None) -> Node:
    if name:
        matches = [node for node in nodes if node.name == name]
        problem = f"--name {name!r} is not in [{role}.nodes]"
    else:
        host_name = socket.gethostname().lower()
        identities = {host_name, host_name.partition(".")[0], "localhost"}
        identities |= {item.address for items in psutil.net_if_addrs().values() for item in items}
        matches = [
            node
            for node in nodes
            if identities & {node.name, node.host.lower(), node.host.lower().partition(".")[0]}
        ]
        problem = f"{len(matches)} entries of [{role}.nodes] match this machine, {host_name}"
    if len(matches) != 1:
        names = ", ".join(node.name for node in nodes)
        advice = f"set --name or SPLITSERVE_{role.upper()}_NAME to one of {names}"
        if not matches:
            advice = "add this node to the cluster file" + (f", or {advice}" if nodes else "")
        raise UserError(f"{problem}; {advice}")
    return matches[0]


def _join_nodes(roles: dict[str, Role], role: str, template: str) -> str:
    if not roles[role].nodes:
        raise UserError(f"the cluster file has no entry in [{role}.nodes]")
    return ",".join(
        template.format(node=node, scheme="https" if "ssl-cert-file" in node.values else "http")
        for node in roles[role].nodes
    )


def _list_peers(roles: dict[str, Role]) -> Values:
    """Typer calls a callable default only if no flag or variable gives the value."""
    join = partial(_join_nodes, roles)
    return {
        "rpc": partial(join, "worker", "{node.name}={node.address}"),
        "etcd": partial(join, "log", "{node.address}"),
        "members": partial(join, "log", "{node.name}={node.address}:{node.values[peer-port]}"),
        "coordinator": partial(join, "coordinator", "{node.address}"),
    }


def _derive_client_values(roles: dict[str, Role]) -> Values:
    workers = roles["worker"].nodes
    coordinator = roles["coordinator"].values
    return coordinator | {
        "url": partial(_join_nodes, roles, "gateway", "{scheme}://{node.address}"),
        "host": partial(_resolve_hosts, roles["log"].nodes),
        "workers": len(workers) or None,
        "group-size": coordinator.get("workers") or 0,
        "memory": partial(_join_memory_limits, workers),
    }


def _resolve_hosts(nodes: list[Node]) -> list[str]:
    """etcd verifies both the name that it dials and the IP address that a peer connects from."""
    hosts = [node.host for node in nodes]
    for node in nodes:
        try:
            hosts += [str(info[4][0]) for info in socket.getaddrinfo(node.host, None)]
        except OSError as error:
            raise UserError(
                f"cannot resolve {node.host!r}, the host of {node.name}: {error.strerror}; "
                "pass the name and the IP address of every log host as --host"
            ) from None
    return hosts


def _join_memory_limits(workers: list[Node]) -> str:
    for worker in workers:
        if "memory" not in worker.values:
            raise UserError(f"the cluster file has no memory for {worker.name}; pass --memory")
    limits = [worker.values["memory"] for worker in workers]
    return ",".join(limits[:1] if len(set(limits)) == 1 else limits)
