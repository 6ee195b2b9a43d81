"""Measures, through the HTTP API, what one long prompt costs the other sessions of a real model.

python -m benchmarks.long_prompt --model HuggingFaceTB/SmolLM2-1.7B-Instruct

Each value of --min-decode-share gets its own start of the cluster. The figures are those of the
most affected session, and the token time is its mean gap before the prompt. Every run must produce
the same tokens.
"""

import argparse
import random
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import openai

from benchmarks.harness import print_table
from splitserve.cluster.handle import start_cluster

CONTEXT_LENGTH = 8192
SHORT_PROMPT_LENGTH = 32
EXTENSIONS = {"return_token_ids": True, "ignore_eos": True}


class Session:
    def __init__(self, seed, prompt_length, max_tokens):
        self.seed, self.max_tokens = seed, max_tokens
        self.prompt = random.Random(seed).choices(range(4096), k=prompt_length)
        self.token_ids, self.arrival_times = [], []
        self.has_started = threading.Event()

    def read_stream(self, client, model, stop_event):
        request = {"prompt": self.prompt, "max_tokens": self.max_tokens, "seed": self.seed}
        try:
            with client.completions.create(
                model=model, stream=True, extra_body=EXTENSIONS, **request
            ) as stream:
                for chunk in stream:
                    for token_id in getattr(chunk.choices[0], "token_ids", None) or ():
                        self.token_ids.append(token_id)
                        self.arrival_times.append(time.monotonic())
                        self.has_started.set()
                    if stop_event.is_set():
                        return
        finally:
            self.has_started.set()

    def list_gaps(self, start_s, end_s):
        """Return the gaps between tokens that end within the period."""
        times = np.array(self.arrival_times)
        return np.diff(times)[(times[1:] > start_s) & (times[1:] <= end_s)]


def run_sessions(options, cluster):
    """Return the figures, and the token ids of each session."""
    max_tokens = CONTEXT_LENGTH - SHORT_PROMPT_LENGTH
    sessions = [Session(seed, SHORT_PROMPT_LENGTH, max_tokens) for seed in range(options.sessions)]
    document, stop_event = Session(options.sessions, options.length, 1), threading.Event()
    with (
        openai.OpenAI(base_url=f"{cluster['gateways'][0]}/v1", api_key="-") as client,
        ThreadPoolExecutor(options.sessions) as pool,
    ):
        arguments = client, cluster["model"], stop_event
        futures = [pool.submit(session.read_stream, *arguments) for session in sessions]
        try:
            for session in sessions:
                session.has_started.wait()
            time.sleep(1 + options.duration)
            sent_at = time.monotonic()
            document.read_stream(*arguments)
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    answered_at = document.arrival_times[0]
    before = [session.list_gaps(sent_at - options.duration, sent_at).mean() for session in sessions]
    during = [session.list_gaps(sent_at, answered_at) for session in sessions]
    ratios = [gaps / token_time_s for gaps, token_time_s in zip(during, before, strict=True)]
    slowest = np.argmax([gaps.mean() for gaps in ratios])
    figures = {
        "Tokens/s before": 1 / before[slowest],
        "Tokens/s during": 1 / during[slowest].mean(),
        "Share kept": 1 / ratios[slowest].mean(),
        "p99 gap, token times": np.percentile(ratios[slowest], 99),
        "Worst gap, token times": max(gaps.max() for gaps in ratios),
        "First token, s": answered_at - sent_at,
    }
    return figures, [session.token_ids for session in (*sessions, document)]


def compare_shares(options):
    flags = [f"--model={options.model}", f"--threads={options.threads}", "--port=0"]
    flags += [f"--shards={options.shards}", f"--replicas={options.replicas}"]
    flags += [f"--worker-memory={options.worker_memory}"]
    expected = None
    for share in options.shares * options.repeats:
        with (
            tempfile.TemporaryDirectory(prefix="splitserve-") as name,
            start_cluster(Path(name), *flags, f"--min-decode-share={share}") as cluster,
        ):
            figures, outputs = run_sessions(options, cluster)
        expected = expected or outputs
        for token_ids, expected_ids in zip(outputs, expected, strict=True):
            if token_ids[: len(expected_ids)] != expected_ids[: len(token_ids)]:
                sys.exit(f"the tokens at --min-decode-share {share} differ from the first run's")
        yield {"Setting": share} | figures


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--model", required=True)
    parser.add_argument("--sessions", type=int, default=4)
    parser.add_argument("--length", type=int, default=5000, help="prompt tokens")
    parser.add_argument("--shares", type=float, nargs="+", default=[0, 0.5])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration", type=float, default=3, help="seconds before the prompt")
    parser.add_argument("--shards", default="6")
    parser.add_argument("--replicas", default="1")
    parser.add_argument("--threads", default="2", help="per worker")
    parser.add_argument("--worker-memory", default="2GiB")
    print_table(compare_shares(parser.parse_args()))


if __name__ == "__main__":
    main()
