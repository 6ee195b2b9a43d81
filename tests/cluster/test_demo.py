import os
import signal
import subprocess
import sys

import psutil
import pytest
from rich.console import Console

from splitserve.cluster.demo import Session, compare_sessions
from splitserve.model.reference import Reference


def test_demo_matches_the_reference_through_a_worker_crash():
    command = [sys.executable, "-m", "splitserve", "demo"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "exited with code -9" in result.stderr
    assert "PASS: 320 of 320 tokens" in result.stdout


def test_interrupted_demo_exits_after_all_of_its_nodes():
    with subprocess.Popen(
        [sys.executable, "-m", "splitserve", "demo"],
        stdout=subprocess.PIPE,
        start_new_session=True,
        # A test run in a shell's background inherits SIG_IGN.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as demo:
        assert any(b"Streaming" in line for line in demo.stdout)
        (launcher,) = psutil.Process(demo.pid).children()
        processes = [launcher, *launcher.children()]
        os.killpg(demo.pid, signal.SIGINT)
        demo.communicate()
    assert demo.returncode == 130
    assert [process for process in processes if process.is_running()] == []


@pytest.mark.parametrize(
    "change_tokens",
    [lambda ids: [ids[0] ^ 1, *ids[1:]], lambda ids: ids[:-1], lambda ids: [*ids, ids[-1]]],
    ids=["wrong", "missing", "duplicated"],
)
def test_comparison_detects_a_mismatch(change_tokens):
    reference = Reference("synthetic:tiny")
    request = {"prompt": "A contract", "max_tokens": 4, "seed": 1, "ignore_eos": True}
    token_ids = reference.complete_request(request)["token_ids"]
    console = Console(quiet=True)
    assert compare_sessions(console, [Session(request, token_ids=token_ids)], reference)
    changed_session = Session(request, token_ids=change_tokens(token_ids))
    assert not compare_sessions(console, [changed_session], reference)
