"""`splitserve log`: one member of the replicated token log."""

from pathlib import Path
from typing import Annotated

import typer

from splitserve.cli.options import (
    CredentialsOption,
    HostOption,
    PortOption,
    load_credentials,
    parse_list,
    parse_size,
    run_node,
)
from splitserve.errors import UserError
from splitserve.tokenlog.store_kind import DEFAULT_STORE_KIND, StoreKind

MIN_QUOTA_BYTES = 2**20


def run_log(
    name: Annotated[str, typer.Option(help="This node's name in --members.")],
    directory: Annotated[Path, typer.Option("--dir", help="The data directory.")],
    members: Annotated[
        str,
        typer.Option(
            metavar="NAME=HOST:CLIENT_PORT:PEER_PORT,...",
            help="The advertised addresses of all log nodes.",
        ),
    ],
    host: HostOption = "127.0.0.1",
    port: PortOption = 2379,
    peer_port: Annotated[
        int, typer.Option(min=1, max=65535, help="The port for other log nodes.")
    ] = 2380,
    credentials: CredentialsOption = None,
    store: Annotated[
        StoreKind, typer.Option(help="With journal, a log on etcd migrates to the journal.")
    ] = DEFAULT_STORE_KIND,
    quota: Annotated[
        str | None, typer.Option(metavar="SIZE", help="Default: 64GiB, or 10GiB on etcd.")
    ] = None,
    election_timeout: Annotated[
        int, typer.Option(min=100, max=50_000, metavar="MS", help="etcd's election timeout.")
    ] = 300,
    defragment_interval: Annotated[
        int, typer.Option(min=1, metavar="S", help="How often etcd erases its free pages.")
    ] = 3600,
    create: Annotated[
        bool, typer.Option("--create", help="Create the cluster if no member has data.")
    ] = False,
    # The next two end an outage that the supervisors cannot prove safe to end. They are off because
    # they can lose acknowledged writes; use one when a node's warning names it.
    # See journal/log-member-restarts.md.
    trust_directory: Annotated[
        bool,
        typer.Option(
            "--trust-directory",
            help="Recovery: vote with the data in --dir. Loses writes if it was rolled back.",
        ),
    ] = False,
    force_new_cluster: Annotated[
        bool,
        typer.Option(
            "--force-new-cluster",
            help="Recovery: continue from --dir alone. The other nodes discard their data.",
        ),
    ] = False,
) -> None:
    """Run a node of the replicated token log."""
    from splitserve.tokenlog.etcd.member.config import MemberConfig, parse_members
    from splitserve.tokenlog.node.server import serve_log
    from splitserve.tokenlog.quorum.config import StartMode

    switches = {
        StartMode.CREATE: create,
        StartMode.TRUST_DIRECTORY: trust_directory,
        StartMode.FORCE_NEW_CLUSTER: force_new_cluster,
    }
    modes = [mode for mode, is_set in switches.items() if is_set]
    if len(modes) > 1:
        raise UserError("--create, --trust-directory and --force-new-cluster exclude each other")
    quota_bytes = None if quota is None else parse_size(quota)
    if quota_bytes is not None and quota_bytes < MIN_QUOTA_BYTES:
        raise UserError(f"--quota is {quota}, but must be at least 1MiB")
    loaded_credentials = load_credentials(credentials)
    config = MemberConfig(
        name=name,
        directory=directory,
        host=host,
        client_port=port,
        peer_port=peer_port,
        members=parse_members(parse_list(members), loaded_credentials),
        credentials=loaded_credentials,
        election_timeout_ms=election_timeout,
        defragment_interval_s=defragment_interval,
        quota_bytes=quota_bytes,
    )
    run_node(serve_log(config, store, modes[0] if modes else StartMode.NORMAL))
