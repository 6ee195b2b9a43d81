"""`splitserve.client`, and the commands built on it."""

import asyncio
import json
import re
import signal
import subprocess
import sys

import pytest

from splitserve.client import AsyncClient, Client, GatewayError, asynchronous, responses
from splitserve.protocol.session import ChangeWorker
from splitserve.timeouts import Timeouts
from tests.gateway.fake_coordinator import compute_tokens
from tests.gateway.harness import SEED
from tests.gateway.helpers import run_command, start_command
from tests.helpers import TIMEOUT_S, wait_until


@pytest.mark.parametrize(
    "signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGINT, signal.SIGTERM]
)
async def test_stream_continues_after_its_gateway_fails(harness, tmp_path, signal_number):
    harness.log.position_limit = 5
    key_file = tmp_path / "keys"
    key_file.write_text("# comment\nalpha\n\nbeta\n")
    arguments = ["--model", "synthetic:tiny", "--coordinator", harness.active.address, "--port", 0]
    arguments += ["--drain-timeout", 0.2]  # The stream cannot end before the process has exited.
    async with start_command("gateway", *arguments, "--api-key-file", key_file) as process:
        url = re.search(r"http://\S+", (await process.stderr.readline()).decode())[0]
        async with AsyncClient([url, harness.start_gateway(api_keys=["beta"])], "beta") as client:
            token_ids = []
            async for output in client.stream_completion("hello", max_tokens=20):
                token_ids += output.token_ids
                if output.position == harness.log.position_limit:
                    process.send_signal(signal_number)
                    if signal_number != signal.SIGSTOP:
                        assert await process.wait() in (0, -signal.SIGKILL)
                        assert b"Traceback" not in await process.stderr.read()
                    harness.continue_generation()
    assert token_ids == compute_tokens(output.seed, 20)
    assert (output.finish_reason, output.usage["completion_tokens"]) == ("length", 20)


async def test_silent_gateway_is_left_without_waiting_for_any_timeout(harness, monkeypatch):
    monkeypatch.setattr(responses, "CHUNK_TIMEOUT_S", 3600)
    monkeypatch.setattr(asynchronous, "DEFAULT_TIMEOUTS", Timeouts(request_hold_s=3600))
    harness.log.position_limit = 5
    arguments = ["--model", "synthetic:tiny", "--coordinator", harness.active.address, "--port", 0]
    async with start_command("gateway", *arguments) as process:
        url = re.search(r"http://\S+", (await process.stderr.readline()).decode())[0]
        async with asyncio.timeout(TIMEOUT_S):
            async with AsyncClient([url, harness.url]) as client:
                async for output in client.stream_completion("hello", max_tokens=20):
                    if output.position == 5:
                        process.send_signal(signal.SIGSTOP)
                        harness.continue_generation()
            assert output.position == 20
            async with AsyncClient([url, harness.url]) as client:  # Silent before the headers.
                assert (await client.complete_prompt("hello", max_tokens=3)).position == 3


async def test_slow_or_held_request_stays_on_its_gateway(harness):
    harness.active.step_interval_s = 0.7
    async with AsyncClient([harness.url, harness.start_gateway()]) as client:
        assert (await client.complete_prompt("a", max_tokens=3)).position == 3
        assert len(harness.active.received) == 1
        harness.active.is_replying = False
        request = asyncio.create_task(client.complete_prompt("a"))
        await asyncio.sleep(1.5)
        assert len(harness.active.received) == 2
        request.cancel()


async def test_request_without_a_response_creates_one_session(harness):
    harness.active.is_replying = False
    async with AsyncClient([harness.url, harness.start_gateway()]) as client:
        request = asyncio.create_task(
            client.complete_chat([{"role": "user", "content": "a"}], max_tokens=5)
        )
        await wait_until(lambda: harness.log.sessions)
        harness.log.position_limit = 0
        harness.active.is_replying = True
        await harness.stop_gateway(harness.url)
        harness.continue_generation()
        output = await request
    assert list(harness.log.sessions) == [output.session_id]
    assert output.token_ids == compute_tokens(output.seed, 5)


async def test_only_retryable_errors_are_retried(harness):
    harness.active.refusal_code = "capacity_exceeded"
    async with AsyncClient(harness.url, retry_timeout_s=0) as client:
        with pytest.raises(GatewayError, match="capacity_exceeded"):
            await client.complete_prompt("a")
    async with AsyncClient(harness.url) as client:
        with pytest.raises(GatewayError, match="max_tokens"):
            await client.complete_prompt("a", max_tokens=0)
        request = asyncio.create_task(client.complete_prompt("a", max_tokens=2))
        await wait_until(lambda: len(harness.active.received) == 2)
        harness.active.refusal_code = None
        assert (await request).position == 2


async def test_blocking_client_closes_and_resumes_a_stream(harness):
    harness.log.position_limit = 3
    with Client(harness.url) as client:
        stream = client.stream_completion([1, 2], max_tokens=9, seed=SEED)
        session_id = (await asyncio.to_thread(next, stream)).session_id
        stream.close()
        await wait_until(lambda: not harness.active.subscriptions)
        harness.continue_generation()
        outputs = await asyncio.to_thread(list, client.resume_stream(session_id))
        token_ids = [token_id for output in outputs for token_id in output.token_ids]
        assert token_ids == compute_tokens(SEED, 9)
        for method in (client.get_session, client.cancel_session):
            assert (await asyncio.to_thread(method, session_id))["status"] == "completed"
        for _ in range(2):
            await asyncio.to_thread(client.delete_session, session_id)
    assert not harness.log.sessions


async def test_status_command(harness, tmp_path):
    url = harness.start_gateway(api_keys=["alpha"])
    manifest = {"format_version": 1, "gateways": [url], "api_key": "alpha"}
    (tmp_path / "cluster.json").write_text(json.dumps(manifest))
    harness.active.status.reason = "worker-1 is [slow]"
    table = await run_command("status", "--dir", tmp_path)
    assert "worker-1 is [slow]" in table
    assert re.search(r"0-5 +worker-0 .* healthy", table) and re.search("worker-2 .* spare", table)
    assert json.loads(await run_command("status", "--json", "--url", harness.url))["epoch"] == 3
    assert "invalid_api_key" in await run_command("status", "--url", url, expected_code=1)


async def test_chat_command_sends_the_history(harness):
    harness.log.scripted_ids = [*b"o\x1bk", *harness.tokenizer.eos_token_ids]
    output = await run_command("chat", "--url", harness.url, input_text="a\nb\n/clear\na\n")
    assert output == "ok\n" * 3
    first, second, third = (session.request.prompt for session in harness.log.sessions.values())
    assert second.startswith(first) and third == first


@pytest.mark.parametrize("action", ["drain", "remove"])
async def test_workers_command_waits_for_the_change(harness, action):
    async with start_command("workers", action, "worker-0", "--url", harness.url) as process:
        assert await process.stdout.readline() == b"worker-0: healthy\n"
        [change] = harness.active.get_received(ChangeWorker)
        assert (change.action, change.name, process.returncode) == (action, "worker-0", None)
        if action == "drain":
            harness.active.status.workers[0].state = "drained"
        else:
            del harness.active.status.workers[0]
        assert await process.wait() == 0


def test_gateway_does_not_import_numba():
    code = "import sys, splitserve.gateway.server; sys.exit('numba' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
