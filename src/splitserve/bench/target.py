"""The cluster under test, and how to inject a fault into it."""

import json
import re
import shlex
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from splitserve.cluster.faults import inject_fault
from splitserve.cluster.manifest import read_manifest
from splitserve.errors import UserError
from splitserve.tensor.cache_types import FLOAT16_CACHE, CacheTypes

QUERY_TIMEOUT_S = 5.0
ELECTION_TIMEOUT_S = 600.0
POLL_INTERVAL_S = 0.25


class _ModelDescription(msgspec.Struct):
    max_model_len: int
    cache_types: CacheTypes | None = FLOAT16_CACHE  # Version 0.1.0 omits it.


@dataclass(frozen=True)
class Target:
    urls: list[str]
    model: str
    api_keys: list[str] = field(default_factory=list)
    directory: Path | None = None  # Of a local cluster.
    fault_command: str | None = None
    nodes_by_role: dict[str, list[str]] = field(default_factory=dict)  # Of a local cluster.

    def build_headers(self, key_index: int = 0) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.api_keys[key_index]}"} if self.api_keys else {}

    def fetch_context_length(self) -> int:
        """Ask a gateway, because `--ctx-size` may be below the model's context length."""
        return self._fetch_model().max_model_len

    def fetch_cache_types(self) -> CacheTypes:
        """Wait until a gateway has the KV cache types, which the active coordinator announces."""
        deadline = time.monotonic() + ELECTION_TIMEOUT_S
        while (cache_types := self._fetch_model().cache_types) is None:
            if time.monotonic() > deadline:
                raise UserError(f"no coordinator became active within {ELECTION_TIMEOUT_S:g} s")
            time.sleep(POLL_INTERVAL_S)
        return cache_types

    def _fetch_model(self) -> _ModelDescription:
        opener, errors = urllib.request.build_opener(urllib.request.ProxyHandler({})), []
        for url in self.urls:
            try:
                request = urllib.request.Request(f"{url}/v1/models", headers=self.build_headers())
                with opener.open(request, timeout=QUERY_TIMEOUT_S) as response:
                    return msgspec.convert(json.load(response)["data"][0], _ModelDescription)
            except (OSError, ValueError, LookupError, msgspec.ValidationError) as error:
                errors.append(f"GET {url}/v1/models: {error}")
        raise UserError(f"no gateway answers: {'; '.join(errors)}")

    def inject_fault(
        self, action: str, node: str, peer: str | None = None, duration_s: float | None = None
    ) -> None:
        """Return once the fault is in effect or, with `duration_s`, once it has ended."""
        if self.fault_command is None:
            assert self.directory is not None
            inject_fault(self.directory, action, node, peer, duration_s)
            return
        values = {"action": action, "node": node, "peer": peer or "", "duration": duration_s or 0}
        placeholder = re.compile(r"\{(action|node|peer|duration)\}")
        try:
            command = [
                placeholder.sub(lambda match: str(values[match[1]]), argument)
                for argument in shlex.split(self.fault_command)
            ]
            subprocess.run(command, check=True, stdin=subprocess.DEVNULL, stdout=sys.__stderr__)
        except (OSError, ValueError, subprocess.CalledProcessError) as error:
            raise UserError(f"--fault-command failed: {error}") from error


def load_local_target(directory: Path) -> Target:
    try:
        cluster = read_manifest(directory)
    except OSError as error:
        raise UserError(f"no cluster is running in {directory}: {error.strerror}") from error
    nodes_by_role: dict[str, list[str]] = {}
    for node in cluster["nodes"]:
        nodes_by_role.setdefault(node["role"], []).append(node["name"])
    return Target(
        cluster["gateways"], cluster["model"], cluster["api_keys"], directory, None, nodes_by_role
    )
