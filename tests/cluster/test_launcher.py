import contextlib
import os
import re
import select
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from splitserve.cluster.faults import inject_fault
from splitserve.cluster.handle import wait_for_cluster
from splitserve.cluster.manifest import read_manifest
from splitserve.errors import UserError
from splitserve.rpc.address import parse_address

STUB_CLI = [sys.executable, str(Path(__file__).with_name("stub_cli.py"))]


def build_up_command(directory, *arguments):
    return [*STUB_CLI, "cluster", "up", "--dir", str(directory), "--port", "0", *arguments]


@contextlib.contextmanager
def start_launcher(directory, *arguments):
    command = build_up_command(directory, "--stop-on-eof", *arguments)
    with subprocess.Popen(command, stdin=subprocess.PIPE) as launcher:
        try:
            wait_for_cluster(directory, launcher)
            yield launcher
        finally:
            launcher.terminate()


def get_launcher_error(directory, *arguments, **environment):
    command = build_up_command(directory, *arguments)
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=120, env=os.environ | environment
    )
    assert result.returncode == 1
    assert "Traceback" not in result.stderr
    return result.stderr


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def get_node(directory, name):
    return next(node for node in read_manifest(directory)["nodes"] if node["name"] == name)


def is_alive(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


def is_stopped(node):
    return psutil.Process(node["pid"]).status() == psutil.STATUS_STOPPED


def send_request(node):
    connection = socket.create_connection(parse_address(node["address"]), timeout=30)
    connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
    return connection


def is_answering(node):
    with send_request(node) as connection, contextlib.suppress(ConnectionResetError):
        return connection.recv(4096).startswith(b"HTTP")
    return False


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    # The path is longer than a Unix socket address.
    directory = tmp_path_factory.mktemp("cluster") / ("x" * 120)
    with start_launcher(directory, "--shards", "2", "--spares", "1", "--api-key", "secret"):
        # A stub gateway reports healthy whether or not the other nodes listen yet.
        wait_until(lambda: all(map(is_answering, read_manifest(directory)["nodes"])))
        yield directory


def test_cluster_file_describes_the_nodes(directory):
    cluster = read_manifest(directory)
    assert (cluster["model"], cluster["api_key"]) == ("synthetic:demo", "secret")
    roles = [node["role"] for node in cluster["nodes"]]
    assert roles == 5 * ["worker"] + 2 * ["coordinator"] + 2 * ["gateway"] + 3 * ["log"]
    assert all(os.getpgid(node["pid"]) == node["pid"] for node in cluster["nodes"])
    assert all(is_answering(node) for node in cluster["nodes"])
    assert not [path for path in directory.rglob("*") if path.stat().st_mode & 0o077]


def test_kill_restart_and_wipe(directory):
    node = get_node(directory, "worker-0")
    (child,) = psutil.Process(node["pid"]).children()
    data_file = Path(node["directory"]) / "data"
    data_file.touch(mode=0o600)

    os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: not is_alive(child.pid))
    inject_fault(directory, "kill", "worker-0")
    assert not is_answering(node)
    assert get_node(directory, "worker-0") == node

    inject_fault(directory, "restart", "worker-0")
    assert get_node(directory, "worker-0")["pid"] != node["pid"]
    wait_until(lambda: is_answering(node))
    assert data_file.exists()

    inject_fault(directory, "pause", "worker-0")
    inject_fault(directory, "wipe-restart", "worker-0")
    wait_until(lambda: is_answering(node))
    assert not data_file.exists()


def test_overlapping_faults_end_independently(directory):
    inject_fault(directory, "isolate", "log-0")
    with send_request(get_node(directory, "log-0")) as connection:
        started_at = time.monotonic()
        inject_fault(directory, "isolate", "log-0", duration_s=0.2)
        assert time.monotonic() - started_at > 0.19
        assert not select.select([connection], [], [], 0.2)[0]
        inject_fault(directory, "heal", None)
        assert connection.recv(4096).startswith(b"HTTP")


def test_fault_ends_although_its_command_is_killed(directory):
    node = get_node(directory, "gateway-1")
    arguments = ["--dir", str(directory), "pause", "gateway-1", "--duration", "1"]
    with subprocess.Popen([*STUB_CLI, "cluster", "fault", *arguments]) as command:
        wait_until(lambda: is_stopped(node))
        command.kill()
    assert is_answering(node)


def test_slow_node_answers_unless_it_is_also_paused(directory):
    node = get_node(directory, "coordinator-0")
    inject_fault(directory, "slow", "coordinator-0")
    wait_until(lambda: is_stopped(node))
    assert is_answering(node)
    inject_fault(directory, "pause", "coordinator-0")
    wait_until(lambda: is_stopped(node))
    with send_request(node) as connection:
        assert not select.select([connection], [], [], 0.3)[0]
        inject_fault(directory, "heal", "coordinator-0")
        assert connection.recv(4096).startswith(b"HTTP")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("kill", "worker-9"), "unknown node 'worker-9'; the nodes are worker-0, .*log-2"),
        (("cut-link", "worker-0", "absent"), "unknown node 'absent'"),
        (("cut-link", "worker-0"), "requires a --peer"),
        (("pause", "worker-0", "worker-1"), "--peer applies to cut-link"),
        (("slow-disk", "log-0"), "slow-disk applies to workers"),
        (("pause", None), "requires NODE"),
        (("pause", "worker-0", None, -1), "--duration must be positive"),
        (("kill", "worker-0", None, 1), "--duration does not apply"),
        (("pause", "worker-0", None, 1, (1, 2)), "--delay-ms applies to delay"),
        (("delay", "worker-0", None, 1, (2, 1)), "--delay-ms needs 0 <= MIN <= MAX"),
        (("delay", "worker-0", None, 1, None, 5), "--loss-percent applies to loss"),
        (("loss", "worker-0", None, 1, None, 100), "--loss-percent must be above 0 and below 50"),
        (("reboot", "worker-0"), "'reboot'.*action"),
    ],
)
def test_invalid_fault_is_refused(directory, arguments, message):
    with pytest.raises(UserError, match=message):
        inject_fault(directory, *arguments)


def test_slow_disk_lasts_until_it_is_healed(directory):
    path = directory / "disks" / "worker-0.json"
    inject_fault(directory, "slow-disk", "worker-0")
    inject_fault(directory, "slow-disk", "worker-0", duration_s=0.01)
    assert path.exists()
    inject_fault(directory, "heal", "worker-0")
    assert not path.exists()


def test_fault_requires_a_running_cluster(tmp_path):
    with pytest.raises(UserError, match="no cluster is running"):
        inject_fault(tmp_path, "kill", "worker-0")


def test_second_launcher_is_refused(directory):
    cluster = read_manifest(directory)
    assert "already running" in get_launcher_error(directory)
    assert read_manifest(directory) == cluster


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL, None])
def test_no_process_outlives_the_launcher_and_the_cluster_resumes(tmp_path, signal_number):
    with start_launcher(tmp_path, "--shards", "1") as launcher:
        addresses = [node["address"] for node in read_manifest(tmp_path)["nodes"]]
        inject_fault(tmp_path, "pause", "worker-0")
        inject_fault(tmp_path, "slow", "log-0")
        descendants = psutil.Process(launcher.pid).children(recursive=True)
        if signal_number:
            launcher.send_signal(signal_number)
        else:
            launcher.stdin.close()
        assert launcher.wait(30) == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)
        wait_until(lambda: not any(is_alive(process.pid) for process in descendants))
    with start_launcher(tmp_path):
        assert [node["address"] for node in read_manifest(tmp_path)["nodes"]] == addresses


def test_start_up_failure_names_the_node_and_leaves_the_directory_usable(tmp_path):
    error = get_launcher_error(tmp_path, "--shards", "1", FAILING_ROLE="gateway")
    assert re.search(r"gateway-[01] exited with code 1", error)
    assert "stub failure" in error
    assert not (tmp_path / "cluster.json").exists()
    with start_launcher(tmp_path, "--shards", "2"):
        assert get_node(tmp_path, "worker-3")
