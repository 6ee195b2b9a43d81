"""cluster.json, which describes a running local cluster to its clients. Only light imports."""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from splitserve.cluster.paths import ClusterPaths
from splitserve.errors import UserError, check_format_version

if TYPE_CHECKING:
    from splitserve.cluster.topology import LocalTopology

FORMAT_VERSION = 1


def build_manifest(
    paths: ClusterPaths, topology: "LocalTopology", pids: dict[str, int]
) -> dict[str, Any]:
    api_keys = topology.settings.api_key or []
    return {
        "format_version": FORMAT_VERSION,
        "launcher_pid": os.getpid(),
        "model": topology.settings.model,
        "api_key": next(iter(api_keys), None),
        "api_keys": api_keys,
        "gateways": topology.get_gateway_urls(),
        "credentials": str(paths.credentials),
        "nodes": [
            {
                "name": node.name,
                "role": node.role,
                "pid": pids[node.name],
                "address": node.address,
                "directory": str(paths.nodes / node.name),
                "log_file": str(paths.get_log_file(node.name)),
            }
            for node in topology.nodes
        ],
    }


def read_manifest(directory: Path) -> dict[str, Any]:
    """Return the current contents. A restart changes a node's `pid`."""
    path = ClusterPaths(directory).manifest_file
    try:
        manifest = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
    except msgspec.DecodeError as error:
        raise UserError(f"cannot read {path}: {error}") from error
    check_format_version(path, manifest.get("format_version"), FORMAT_VERSION)
    return manifest
