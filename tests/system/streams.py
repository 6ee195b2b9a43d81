"""Background streams, and the checks of their tokens, positions and stalls."""

import contextlib
import functools
import itertools
import json
import random
import threading
import time
from http.client import HTTPException

from splitserve.model.reference import Reference
from tests.system.harness import wait_until

MAX_STALL_S = 10
CONTEXT_LENGTH = 8192

_load_reference = functools.cache(Reference)


def create_body(seed, prompt_length=300, max_tokens=None):
    """Return a completion body. By default, the session outlasts any test."""
    return {
        "prompt": random.Random(seed).choices(range(4096), k=prompt_length),
        "max_tokens": max_tokens or CONTEXT_LENGTH - prompt_length,
        "seed": seed,
        "temperature": 0.8 if seed % 4 else 0,
        "ignore_eos": True,
        "return_token_ids": True,
    }


def assert_reference_tokens(model, body, token_ids):
    """Check that `token_ids` is a non-empty prefix of the reference's output for `body`."""
    assert token_ids, "the session delivered no token"
    expected = _load_reference(model, 1).complete_request(body | {"max_tokens": len(token_ids)})
    assert token_ids == expected["token_ids"], f"wrong tokens for seed {body['seed']}"


class Stream:
    """Reads one session on a thread. It never reconnects by itself, so a disconnect is an error."""

    def __init__(self, cluster, body, **options):
        self.body = body
        self.session_id = None
        self.token_ids = []
        self.pause_reason = None
        self.is_complete = False
        self._cluster = cluster
        self._positions = []  # Per chunk: the reported position and the received token count.
        self._progress_times = [time.monotonic()]
        self._start_reader("POST", "/v1/completions", body | {"stream": True}, options)

    @property
    def path(self):
        return f"/v1/sessions/{self.session_id}"

    def resume_reading(self, **options):
        self._start_reader("GET", f"{self.path}/stream?after={len(self.token_ids)}", None, options)

    def request_stop(self):
        self._is_stopping = True

    def stop_reading(self):
        self.request_stop()
        self._thread.join()

    def wait_for_position(self, position):
        position = min(position, self.body["max_tokens"])
        wait_until(
            lambda: self.error or len(self.token_ids) >= position,
            f"the stream with seed {self.body['seed']} reaches position {position}",
        )
        assert self.error is None, self.error

    def assert_promises(self, max_stall_s):
        assert self.error is None, self.error
        for position, token_count in self._positions:
            assert position == token_count, f"position {position} after {token_count} tokens"
        assert_reference_tokens(self._cluster.model, self.body, self.token_ids)
        stall_s = max(end - start for start, end in itertools.pairwise(self._progress_times))
        assert stall_s <= max_stall_s, f"a stall of {stall_s:.1f} s exceeds {max_stall_s} s"

    def exclude_prefill(self):
        """Do not count the time to the first token as a stall."""
        self._progress_times[0] = self._progress_times[1]

    def _start_reader(self, *request):
        self.error, self._is_stopping = None, False
        self._thread = threading.Thread(target=self._read_response, args=request, daemon=True)
        self._thread.start()

    def _read_response(self, method, path, body, options):
        try:
            with self._cluster.open_response(method, path, body, **options) as response:
                self.error = self._read_events(response)
        except (OSError, HTTPException) as error:
            self.error = repr(error)

    def _read_events(self, response):
        """Return a description of the error, if there is one."""
        if response.status != 200:
            return f"HTTP {response.status}: {response.read().decode()}"
        for line in response:
            self.is_complete = line == b"data: [DONE]\n"
            if self.is_complete or self._is_stopping:
                return None
            if line.startswith(b"data:") and line.endswith(b"\n"):
                chunk = json.loads(line.removeprefix(b"data:"))
                if "error" in chunk:
                    return str(chunk["error"])
                self._record_chunk(chunk)
        return "the stream ended without [DONE]"

    def _record_chunk(self, chunk):
        self.session_id = chunk["id"]
        if token_ids := chunk["choices"][0].get("token_ids"):
            self._progress_times.append(time.monotonic())
            self.token_ids += token_ids
        self._positions.append((chunk["position"], len(self.token_ids)))
        self.pause_reason = chunk["reason"] if chunk.get("status") == "paused" else None


class Load:
    def __init__(self, cluster):
        self.streams = []
        self._cluster = cluster

    def start_stream(self, body, **options):
        options.setdefault("gateway_index", len(self.streams) % len(self._cluster.gateways))
        self.streams.append(Stream(self._cluster, body, **options))
        return self.streams[-1]

    def wait_for_progress(self, token_count=10):
        positions = [len(stream.token_ids) + token_count for stream in self.streams]
        for stream, position in zip(self.streams, positions, strict=True):
            stream.wait_for_position(position)

    def wait_for_pause(self):
        wait_until(lambda: all(s.pause_reason for s in self.streams), "every stream is paused")

    def fail_over_from(self, worker):
        """Make every session use the weights and KV of the other copy, then restore `worker`."""
        self._cluster.wait_for_state("healthy")
        self._cluster.inject_fault("kill", worker)
        self.wait_for_progress()
        self._cluster.restart_worker(worker)

    def stop_streams(self):
        for stream in self.streams:
            stream.request_stop()
        for stream in self.streams:
            stream.stop_reading()

    @contextlib.contextmanager
    def suspend_streams(self):
        """Disconnect the clients, so that the cluster runs no step during the block."""

        def is_idle():
            scheduled_count = self._cluster.get_counter("scheduled_tokens")
            time.sleep(1)
            return self._cluster.get_counter("scheduled_tokens") == scheduled_count

        self.stop_streams()
        assert [stream.error for stream in self.streams if stream.error] == []
        wait_until(is_idle, "no step is scheduled")
        yield
        for stream in self.streams:
            stream.resume_reading()


@contextlib.contextmanager
def run_load(cluster, stream_count=6, prompt_length=300, max_stall_s=MAX_STALL_S, max_tokens=None):
    """Stream sessions throughout the block. Then check that all continue and kept the promises."""
    load = Load(cluster)
    try:
        for seed in range(stream_count):
            load.start_stream(create_body(seed, prompt_length, max_tokens))
        for stream in load.streams:
            stream.wait_for_position(5)
            stream.exclude_prefill()  # No fault has been injected yet.
        yield load
        load.wait_for_progress()
    finally:
        load.stop_streams()
    for stream in load.streams:
        stream.assert_promises(max_stall_s)
