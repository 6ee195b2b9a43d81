"""Compares the KV cache types by size, CPU time on one thread, and perplexity.

python -m benchmarks.kv_types --model HuggingFaceTB/SmolLM2-135M-Instruct
"""

import argparse
import itertools
import math
import time
from pydoc_data.topics import topics

import numpy as np

from benchmarks.harness import print_table
from benchmarks.perplexity import compute_losses, split_text
from splitserve.model.loader import load_model
from splitserve.tensor.cache_types import CacheType, CacheTypes
from splitserve.tensor.device import BLOCK_SIZE
from tests.model.pipeline import Pipeline

PREFILL_STEP_ROWS = 64
DECODE_TOKENS = 32


def measure_types(options, chunks, cache_types):
    model = load_model(options.model, cache_types)
    pipeline = Pipeline(model, block_count=options.context // BLOCK_SIZE + 2)
    prompt = np.resize(chunks, options.context)
    started_s = time.process_time()
    for position in range(0, options.context, PREFILL_STEP_ROWS):
        pipeline.generate_tokens(prompt[position:][:PREFILL_STEP_ROWS], 1, position=position)
    prefilled_s = time.process_time()
    pipeline.generate_tokens([1], DECODE_TOKENS, position=options.context)
    decode_s = time.process_time() - prefilled_s
    layout = model.build_shard(range(model.config.layer_count), 1).kv_layout
    losses = compute_losses(options.model, chunks, cache_types)
    return {
        "Keys, values": f"{cache_types.key}, {cache_types.value}",
        "Bytes per token": layout.token_bytes,
        "Prefill, CPU ms per token": 1000 * (prefilled_s - started_s) / options.context,
        "Decode, CPU ms per token": 1000 * decode_s / DECODE_TOKENS,
        "Perplexity": f"{math.exp(np.mean(losses)):.4f}",
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", required=True)
    parser.add_argument("--chunks", type=int, default=8, help="of text, for the perplexity")
    parser.add_argument("--context", type=int, default=2048, help="tokens, for the CPU time")
    options = parser.parse_args()
    chunks = split_text(options.model, "".join(topics.values()), options.chunks)
    pairs = itertools.product(CacheType, repeat=2)
    print_table(measure_types(options, chunks, CacheTypes(*pair)) for pair in pairs)


if __name__ == "__main__":
    main()
