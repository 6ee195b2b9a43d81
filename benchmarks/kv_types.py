"""Compares the KV cache types by sessions and speed through the HTTP API, and by perplexity.

python -m benchmarks.kv_types --model HuggingFaceTB/SmolLM2-135M-Instruct

Each type gets one shard with a replica, and the memory for two full float16 contexts. The API has
no prompt logprobs, so the perplexity is computed in this process, by the same kernels.
"""

import argparse
import asyncio
import functools
import math
import tempfile
import threading
import time
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import openai

from benchmarks.default_chats import CONTEXT_LENGTH, compute_worker_memory, count_chats
from benchmarks.harness import print_table
from benchmarks.long_prompt import Session
from benchmarks.perplexity import compute_losses, split_text
from splitserve.cluster.handle import start_cluster
from splitserve.tensor.cache_types import CacheType, CacheTypes

FLOAT16_CONTEXTS = 2
CHAT_COUNT = 80  # More than fit with any type.
SPARE_TOKENS = 1024  # Their memory holds the vocabulary.
DECODE_TOKENS = 128


@functools.cache
def compute_perplexity(model, chunk_count, cache_type):
    chunks = split_text(model, "".join(topics.values()), chunk_count)
    return math.exp(np.mean(compute_losses(model, chunks, CacheTypes(cache_type, cache_type))))


def measure_type(options, cache_type):
    memory = compute_worker_memory(options.model, FLOAT16_CONTEXTS * CONTEXT_LENGTH + SPARE_TOKENS)
    flags = [f"--model={options.model}", "--shards=1", "--threads=2", f"--worker-memory={memory}"]
    flags += [f"--cache-type-k={cache_type}", f"--cache-type-v={cache_type}"]
    session = Session(seed=0, prompt_length=options.context, max_tokens=DECODE_TOKENS)
    with (
        tempfile.TemporaryDirectory(prefix="splitserve-") as name,
        start_cluster(Path(name), *flags) as cluster,
        openai.OpenAI(base_url=f"{cluster['gateways'][0]}/v1", api_key="-") as client,
    ):
        sent_at = time.monotonic()
        session.read_stream(client, cluster["model"], threading.Event())
        counts = asyncio.run(count_chats(cluster["gateways"][0], CHAT_COUNT, token_count=2))
    return {
        "Type": cache_type,
        "Short chats at once": counts["Running"],
        "First token, s": session.arrival_times[0] - sent_at,
        "Tokens/s": 1 / np.diff(session.arrival_times).mean(),
        "Perplexity": f"{compute_perplexity(options.model, options.chunks, cache_type):.4f}",
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", required=True)
    parser.add_argument("--chunks", type=int, default=8, help="of text, for the perplexity")
    parser.add_argument("--context", type=int, default=2048, help="prompt tokens, for the speed")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    cache_types = list(CacheType) * options.repeats
    print_table(measure_type(options, cache_type) for cache_type in cache_types)


if __name__ == "__main__":
    main()
