"""The command, with several load processes and a real cluster."""

import json
import subprocess
import sys

import pytest
from typer.testing import CliRunner

from splitserve.cli.main import app
from splitserve.cluster.handle import start_cluster


def run_bench(*arguments):
    command = [sys.executable, "-m", "splitserve", "bench", "--json", "--jobs=1", *arguments]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def test_processes_share_a_run_and_parts_share_its_check(tmp_path):
    directory, options = tmp_path / "cluster", ["--sessions=5", "--duration=4", "--seed=1"]
    with start_cluster(directory, "--groups=2", "--shards=1", "--replicas=0") as cluster:
        assert len(cluster["gateways"]) == 3
        options += ["--processes=2", f"--history={tmp_path}/history"]
        report = run_bench(f"--dir={directory}", *options)
    assert report["violations"] == []
    assert report["cpu_cores"].keys() == {"worker", "coordinator", "gateway", "log"}
    for name in ("steps", "device_steps", "link_bytes"):
        assert report["counters"][name]["total"] > 0
    files = list(tmp_path.glob("history.*"))
    parts = [run_bench("--check", *files, f"--part={index}/3") for index in range(3)]
    assert sum(part["token_count"] for part in parts) == report["token_count"]
    error = CliRunner().invoke(app, ["bench", "--check", str(files[0])]).exception
    assert "pass the other history files" in str(error)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--part=2/2"], "--part must be I/N"),
        (["--part=0/2"], "--part requires the same --seed"),
        (["--check"], "history files are required"),
        (["--fault-cycle", "--concurrent-faults=2"], "do not apply to --fault-cycle"),
        (["--trace=file", "--sessions=2"], "do not apply to --trace"),
    ],
)
def test_invalid_options_are_reported(arguments, message):
    assert message in str(CliRunner().invoke(app, ["bench", *arguments]).exception)
