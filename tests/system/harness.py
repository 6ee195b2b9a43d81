"""Drives a real local cluster through its public interfaces: HTTP, the CLI and fault injection."""

import contextlib
import json
import socket
import subprocess
import sys
import time
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import psutil
from prometheus_client.parser import text_string_to_metric_families

from splitserve.cluster.faults import inject_fault
from splitserve.cluster.handle import start_cluster
from splitserve.cluster.manifest import read_manifest
from splitserve.cluster.ports import PortReservations
from splitserve.rpc.address import parse_address

SPLITSERVE = (sys.executable, "-m", "splitserve")
WAIT_TIMEOUT_S = 60
EVICTION_TIMEOUT_S = 3
# The demo profile. Shard 0 is on workers 0 and 2, and shard 1 is on workers 1 and 3.
SMALL_CLUSTER = ("--shards=2", f"--eviction-timeout={EVICTION_TIMEOUT_S}")


def wait_until(predicate, description, timeout_s=WAIT_TIMEOUT_S):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s: {description}"
        time.sleep(0.05)
    return result


def get_faulty_program(defect, trigger_file):
    """Return a `program` for `Cluster.start_node_copy`."""
    return (sys.executable, Path(__file__).with_name("faulty_worker.py"), defect, trigger_file)


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(parse_address(address)) == 0


def run_command(*arguments, input_text=None):
    command = [*SPLITSERVE, *map(str, arguments)]
    return subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=300)


@contextlib.contextmanager
def start_process(command, log_file):
    with (
        log_file.open("ab") as output,
        subprocess.Popen(list(map(str, command)), stdout=output, stderr=output) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def open_cluster(directory, *arguments):
    with start_cluster(directory, *arguments) as description, contextlib.ExitStack() as processes:
        yield Cluster(directory, description, processes)


class Cluster:
    def __init__(self, directory, description, processes):
        self.directory = directory
        self.model = description["model"]
        self.gateways = description["gateways"]
        self.api_key = description.get("api_key")
        self.credentials = directory / "credentials"
        self.launcher_pid = description.get("launcher_pid")
        self._processes = processes
        self._arguments = {
            node["name"]: psutil.Process(node["pid"]).cmdline()[len(SPLITSERVE) :]
            for node in description["nodes"]
        }

    # Nodes

    def list_nodes(self, role=None):
        nodes = read_manifest(self.directory)["nodes"]
        return {node["name"]: node for node in nodes if role in (None, node["role"])}

    def get_node_directory(self, name):
        return Path(self.list_nodes()[name]["directory"])

    def list_exited_nodes(self):
        nodes = self.list_nodes()
        return [name for name, node in nodes.items() if not psutil.pid_exists(node["pid"])]

    def inject_fault(self, action, node=None, peer=None, duration_s=None):
        inject_fault(self.directory, action, node, peer, duration_s)

    def start_node_copy(self, name, *overrides, program=SPLITSERVE):
        """Run `program` with the arguments of node `name`, then `overrides`, as a test's child."""
        command = [*program, *self._arguments[name], *overrides]
        log_file = Path(self.list_nodes()[name]["log_file"])
        return self._processes.enter_context(start_process(command, log_file))

    def switch_to_keyed_gateway(self, port, key_file_text):
        """Start a gateway with these keys, and send later requests to it as its administrator."""
        key_file = self.directory / "keys.txt"
        key_file.write_text(key_file_text)
        self.gateways, self.api_key = [f"http://127.0.0.1:{port}"], "root"
        options = f"--port={port}", "--name=keyed", f"--api-key-file={key_file}", "--admin-key=root"
        self.start_node_copy("gateway-0", *options)
        wait_until(lambda: is_listening(f"127.0.0.1:{port}"), "the gateway listens")

    def restart_worker(self, name, action="restart"):
        """Return once the coordinator has admitted the new process and the cluster is healthy."""
        self.inject_fault("kill", name)
        self.wait_for_worker(name, "down")
        self.inject_fault(action, name)
        self.wait_for_state("healthy")

    def change_worker(self, action, name, *arguments):
        result = run_command("workers", action, name, "--url", self.gateways[0], *arguments)
        assert result.returncode == 0, result.stderr

    @contextlib.contextmanager
    def relocate_worker(self, name):
        """Yield a port at which the cluster expects worker `name`, for `start_node_copy`.

        The worker's own port is unusable: its proxy relays only for the launcher's processes.
        """
        with contextlib.closing(PortReservations()) as reservations:
            port = reservations.reserve_free_port()
            self.move_worker(name, port)
            yield port
            self._set_worker_address(name, self.list_nodes()[name]["address"])
        self.restart_worker(name)

    def move_worker(self, name, port):
        """Like `relocate_worker`, but permanently."""
        self.inject_fault("kill", name)
        self._set_worker_address(name, f"127.0.0.1:{port}")

    def _set_worker_address(self, name, address):
        path = f"/admin/workers/{name}"
        assert self.send_request("POST", f"{path}/remove")[0] == 200
        wait_until(lambda: name not in self.get_workers(), f"{name} is removed")
        assert self.send_request("POST", f"{path}/add", {"address": address})[0] == 200

    # HTTP

    @contextlib.contextmanager
    def open_response(self, method, path, body=None, *, gateway_index=0, api_key=None, headers=()):
        headers = {"Content-Type": "application/json", **dict(headers)}
        if api_key := api_key or self.api_key:
            headers["Authorization"] = f"Bearer {api_key}"
        address = urlsplit(self.gateways[gateway_index]).netloc
        with contextlib.closing(HTTPConnection(address, timeout=WAIT_TIMEOUT_S)) as connection:
            connection.request(method, path, body and json.dumps(body), headers)
            with connection.getresponse() as response:
                yield response

    def send_request(self, method, path, body=None, **options):
        """Return the status code and the decoded body."""
        with self.open_response(method, path, body, **options) as response:
            return response.status, json.load(response)

    def complete_request(self, body, **options):
        status_code, completion = self.send_request("POST", "/v1/completions", body, **options)
        assert status_code == 200, completion
        return completion

    def get_status(self):
        return self.send_request("GET", "/status")[1]

    def get_workers(self):
        return {worker["name"]: worker for worker in self.get_status()["workers"]}

    def read_metrics(self, gateway_index=0):
        with self.open_response("GET", "/metrics", gateway_index=gateway_index) as response:
            return response.read().decode()

    def get_counter(self, name):
        """Return a counter of the active coordinator."""

        def find_samples():
            families = text_string_to_metric_families(self.read_metrics())
            return [f.samples[0] for f in families if f.name == f"splitserve:{name}"]

        return wait_until(find_samples, f"/metrics has {name}")[0].value

    def wait_for_status(self, predicate, description):
        def match_status():
            status = self.get_status()
            return predicate(status) and status

        try:
            return wait_until(match_status, description)
        except AssertionError as error:
            error.add_note(f"last status: {self.get_status()}")
            raise

    def wait_for_state(self, state):
        return self.wait_for_status(lambda status: status["state"] == state, f"state is {state}")

    def wait_for_worker(self, name, *states):
        def has_state(status):
            return any(w["name"] == name and w["state"] in states for w in status["workers"])

        return self.wait_for_status(has_state, f"{name} is {' or '.join(states)}")

    def wait_for_log_degradation(self):
        self.wait_for_status(lambda status: "log" in (status["reason"] or ""), "a degraded log")

    def wait_for_eviction(self, previous_status):
        count = previous_status["eviction_count"]
        return self.wait_for_status(lambda status: status["eviction_count"] > count, "an eviction")

    def wait_for_takeover(self, previous_status):
        excluded = (None, previous_status["coordinator"])
        return self.wait_for_status(lambda s: s["coordinator"] not in excluded, "a takeover")

    def assert_refusal(self, code):
        """Check that a new session and /health both get status 503."""
        with self.open_response("POST", "/v1/completions", {"prompt": [1]}) as response:
            assert response.status == 503
            assert json.load(response)["error"]["code"] == code
            assert response.getheader("Retry-After")
        assert self.send_request("GET", "/health")[0] == 503
