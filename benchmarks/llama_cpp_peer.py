"""Compare a cluster's total token rates with llama.cpp's, on the cores that this process may use.

    python -m venv /tmp/peer && /tmp/peer/bin/pip install llama-cpp-python
    taskset -c 0-11 python -m benchmarks.llama_cpp_peer --peer-python /tmp/peer/bin/python \\
        --model MODEL.gguf

The two engines run alternately, on the same random prompts, which are new in each round. Prefill is
the time until every sequence has its first token, and decode is the time for the following greedy
tokens. The cluster is timed at an HTTP client, with its log, coordinators and gateways on the same
cores. Its decode phase is a second request, which finds the prompt's KV in the prefix cache.

llama.cpp's defaults were its fastest settings with float16 KV. See journal/real-model.md.
"""

# The peer's environment has no splitserve and this one has no llama_cpp, so imports are local.

import argparse
import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

PEER_BATCH_SIZE = 2048  # llama.cpp's default.
WARM_UP_SEQUENCE_COUNT = 2
SAMPLING = {"temperature": 0, "seed": 0, "ignore_eos": True}


class PeerContext:
    """A llama.cpp context in which each call decodes a batch of rows from several sequences."""

    def __init__(self, llama, model, sequence_count, job):
        parameters = llama.llama_context_default_params()
        parameters.n_ctx = sequence_count * job["context_length"]
        parameters.n_seq_max, parameters.n_batch = sequence_count, PEER_BATCH_SIZE
        parameters.n_threads = parameters.n_threads_batch = job["thread_count"]
        for name, value in job["overrides"].items():
            getattr(parameters, name)  # A ctypes structure would accept a misspelled field.
            setattr(parameters, name, value)
        self._llama = llama
        self._context = llama.llama_init_from_model(model, parameters)
        if not self._context:
            sys.exit(f"llama.cpp could not create a context for {sequence_count} sequences")
        self._batch = llama.llama_batch_init(PEER_BATCH_SIZE, 0, 1)
        self._vocab_size = llama.llama_vocab_n_tokens(llama.llama_model_get_vocab(model))

    def close(self):
        self._llama.llama_batch_free(self._batch)
        self._llama.llama_free(self._context)

    def extend_sequences(self, inputs, position):
        """Append `inputs[i]` to sequence `i` at `position`. Return each sequence's next input."""
        rows = [
            (sequence, position + index, token_id, index == len(token_ids) - 1)
            for sequence, token_ids in enumerate(inputs)
            for index, token_id in enumerate(token_ids)
        ]
        return [
            [token_id]
            for start in range(0, len(rows), PEER_BATCH_SIZE)
            for token_id in self._decode_rows(rows[start : start + PEER_BATCH_SIZE])
        ]

    def _decode_rows(self, rows):
        batch = self._batch
        batch.n_tokens = len(rows)
        for index, (sequence, position, token_id, is_last) in enumerate(rows):
            batch.token[index], batch.pos[index], batch.logits[index] = token_id, position, is_last
            batch.n_seq_id[index], batch.seq_id[index][0] = 1, sequence
        if status := self._llama.llama_decode(self._context, batch):
            sys.exit(f"llama_decode returned {status}")
        for index, (*_, is_last) in enumerate(rows):
            if is_last:
                logits = self._llama.llama_get_logits_ith(self._context, index)
                yield int(np.ctypeslib.as_array(logits, (self._vocab_size,)).argmax())


def run_peer_job():
    """Run in the peer's environment, with the job on standard input."""
    import llama_cpp as llama

    job = json.load(sys.stdin)
    llama.llama_backend_init()
    parameters = llama.llama_model_default_params()
    if not (model := llama.llama_model_load_from_file(job["model"].encode(), parameters)):
        sys.exit(f"llama.cpp could not load {job['model']}")
    durations = []
    for prompts in job["cases"]:
        context = PeerContext(llama, model, len(prompts), job)
        started_at = time.perf_counter()
        inputs = context.extend_sequences(prompts, 0)
        prefilled_at = time.perf_counter()
        for step in range(job["decode_length"]):
            inputs = context.extend_sequences(inputs, len(prompts[0]) + step)
        durations.append((prefilled_at - started_at, time.perf_counter() - prefilled_at))
        context.close()
    build = f"llama-cpp-python {llama.__version__}: {llama.llama_print_system_info().decode()}"
    json.dump({"build": build, "durations": durations}, sys.stdout)


def measure_peer(options, cases):
    """Return the prefill and decode seconds of each case, which is a list of prompts."""
    job = {
        "model": options.model,
        "cases": cases,
        "context_length": options.prompt_length + options.decode_length,
        "decode_length": options.decode_length,
        "thread_count": options.shards * options.threads,
        "overrides": options.peer_parameters,
    }
    script = f"import {__spec__.name} as benchmark; benchmark.run_peer_job()"
    command = [options.peer_python, "-c", script]
    result = subprocess.run(command, input=json.dumps(job), capture_output=True, errors="replace")
    if result.returncode:
        sys.exit(f"the peer exited with code {result.returncode}:\n{result.stderr[-2000:]}")
    report = json.loads(result.stdout)
    print(report["build"])
    return report["durations"]


async def time_requests(client, prompts, max_tokens, *, expects_cache_hits=False):
    """Return the elapsed seconds, and each prompt extended by its answer."""
    started_at = time.perf_counter()
    outputs = await asyncio.gather(
        *(client.complete_prompt(prompt, max_tokens=max_tokens, **SAMPLING) for prompt in prompts)
    )
    duration_s = time.perf_counter() - started_at
    assert all(len(output.token_ids) == max_tokens for output in outputs)
    cached_counts = [output.usage["prompt_tokens_details"]["cached_tokens"] for output in outputs]
    expected_count = len(prompts[0]) - 1 if expects_cache_hits else 0
    if set(cached_counts) != {expected_count}:
        print(f"warning: expected {expected_count} cached tokens per prompt, got {cached_counts}")
    pairs = zip(prompts, outputs, strict=True)
    return duration_s, [prompt + output.token_ids for prompt, output in pairs]


async def time_cases(gateways, cases, decode_length):
    from splitserve.client import AsyncClient

    durations, answers = [], []
    async with AsyncClient(gateways) as client:
        for prompts in cases:
            prefill_s, sequences = await time_requests(client, prompts, 1)
            decode_s, sequences = await time_requests(
                client, sequences, decode_length, expects_cache_hits=True
            )
            durations.append((prefill_s, decode_s))
            answers += sequences
    return durations, answers


def check_sequences(options, sequences):
    from splitserve.model.reference import Reference

    reference = Reference(options.model, options.shards * options.threads)
    for sequence in sequences:
        prompt, answer = sequence[: options.prompt_length], sequence[options.prompt_length :]
        body = {"prompt": prompt, "max_tokens": len(answer), **SAMPLING}
        if list(reference.predict_tokens(body, answer)) != answer:
            sys.exit("the cluster's tokens differ from the reference's")
    print(f"Every token of {len(sequences)} sequences matches the reference")


def measure_cluster(options, cases):
    from splitserve.cluster.handle import start_cluster

    arguments = [f"--model={options.model}", f"--shards={options.shards}", "--replicas=0"]
    arguments += [f"--threads={options.threads}", f"--worker-memory={options.worker_memory}"]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *arguments, *options.cluster_arguments) as cluster,
    ):
        coroutine = time_cases(cluster["gateways"], cases, options.decode_length)
        durations, sequences = asyncio.run(coroutine)
    if options.check:
        check_sequences(options, sequences)
    return durations


def generate_cases(options, round_index):
    from splitserve.model.tokenizer import load_tokenizer

    vocab_size = load_tokenizer(options.model).vocab_size
    generator = np.random.default_rng([options.seed, round_index])
    return [
        generator.integers(vocab_size, size=(count, options.prompt_length)).tolist()
        for count in [WARM_UP_SEQUENCE_COUNT, *options.sequences]
    ]


def print_summary(sequence_counts, peer_rates, cluster_rates):
    """The rates are indexed by [round, case, phase]."""
    print("\nTokens per second in total: median (minimum to maximum)\n")
    print("| Phase | Sequences | llama.cpp | splitserve | Ratio |\n|---|--:|--:|--:|--:|")
    for phase_index, phase in enumerate(("Prefill", "Decode")):
        for case_index, count in enumerate(sequence_counts):
            samples = [rates[:, case_index, phase_index] for rates in (peer_rates, cluster_rates)]
            cells = [f"{np.median(x):,.0f} ({x.min():,.0f} to {x.max():,.0f})" for x in samples]
            ratio = np.median(samples[1]) / np.median(samples[0])
            print(f"| {phase} | {count} | {' | '.join(cells)} | {ratio:.2f} |")


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--model", required=True, help="a local GGUF file")
    parser.add_argument("--peer-python", required=True, help="an interpreter with llama_cpp")
    parser.add_argument(
        "--peer-parameters",
        type=json.loads,
        default={},
        help='fields of llama_context_params, such as {"flash_attn_type": 0}',
    )
    parser.add_argument("--sequences", type=int, nargs="+", default=[1, 8, 32, 64])
    parser.add_argument("--prompt-length", type=int, default=256, help="use whole KV blocks of 256")
    parser.add_argument("--decode-length", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--threads", type=int, default=2, help="per worker; the peer gets the sum")
    parser.add_argument("--worker-memory", default="4GiB")
    parser.add_argument(
        "--no-check", dest="check", action="store_false", help="skip the reference's token check"
    )
    parser.add_argument("cluster_arguments", nargs="*", help="after --, flags for `cluster up`")
    return parser.parse_args()


def main():
    options = parse_options()
    print(f"Cores: {sorted(os.sched_getaffinity(0))}")
    token_counts = np.outer(options.sequences, [options.prompt_length, options.decode_length])
    engines = {"llama.cpp": measure_peer, "splitserve": measure_cluster}
    rates = {name: [] for name in engines}
    for round_index in range(options.rounds):
        cases = generate_cases(options, round_index)
        for name, measure_engine in engines.items():
            _, *durations = measure_engine(options, cases)  # The first case is the warm-up.
            rates[name].append(token_counts / durations)
            print(f"{name} (prefill, decode): {rates[name][-1].round(1).tolist()}", flush=True)
    print_summary(options.sequences, *map(np.array, rates.values()))


if __name__ == "__main__":
    main()
