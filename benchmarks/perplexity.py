"""Compare a GGUF model's perplexity with llama.cpp's: python -m benchmarks.perplexity --help."""

import argparse
import math
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np

from splitserve.model.loader import load_model
from splitserve.model.tokenizer import load_tokenizer
from splitserve.tensor.cache_types import FLOAT16_CACHE
from tests.model.pipeline import Pipeline

CHUNK_LENGTH = 512
SCORED_ROWS = np.arange(CHUNK_LENGTH // 2, CHUNK_LENGTH - 1)  # As in llama-perplexity.
TOLERANCE = 0.01


def split_text(model, text, chunk_count):
    tokenizer = load_tokenizer(model)
    token_ids, token_count = tokenizer.encode_text(text), chunk_count * CHUNK_LENGTH
    if len(token_ids) < token_count:
        sys.exit(f"the text has {len(token_ids)} tokens; --chunks requires {token_count}")
    chunks = np.reshape(token_ids[:token_count], (chunk_count, CHUNK_LENGTH))
    if bos_ids := tokenizer.encode_text(""):
        chunks[:, 0] = bos_ids
    return chunks


def compute_losses(model, chunks, cache_types=FLOAT16_CACHE):
    """Return the negative log-likelihood of the token after each scored row."""
    pipeline, losses = Pipeline(load_model(model, cache_types)), []
    for chunk in chunks:
        logits = pipeline.compute_logits(chunk, SCORED_ROWS).astype(np.float64)
        logits -= logits[np.arange(len(logits)), chunk[SCORED_ROWS + 1], None]
        losses.extend(np.log(np.exp(logits).sum(axis=1)))
    return losses


def measure_splitserve(options, text):
    chunks = split_text(options.model, text, options.chunks)
    groups = np.array_split(chunks, min(options.threads, options.chunks))
    with ThreadPoolExecutor(options.threads) as pool:
        losses = list(pool.map(partial(compute_losses, options.model), groups))
    return math.exp(np.concatenate(losses).mean())


def measure_llama_cpp(options, text):
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_text(text, encoding="utf-8")
        command = [options.llama_perplexity, "--model", options.model, "--file", file.name]
        command += ["--no-escape", "--ctx-size", CHUNK_LENGTH, "--chunks", options.chunks]
        command += ["--threads", options.threads]
        result = subprocess.run(list(map(str, command)), capture_output=True, errors="replace")
    if not (match := re.search(r"Final estimate: PPL = ([\d.]+)", result.stdout + result.stderr)):
        sys.exit(f"{options.llama_perplexity} reported no perplexity:\n{result.stderr}")
    return float(match[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", required=True, help="a local GGUF file")
    parser.add_argument("--text", type=Path, help="default: the Python language reference")
    parser.add_argument("--chunks", type=int, default=32, help=f"of {CHUNK_LENGTH} tokens each")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--llama-perplexity", default="llama-perplexity", help="the executable")
    options = parser.parse_args()
    text = options.text.read_text(encoding="utf-8") if options.text else "".join(topics.values())

    perplexity, expected = measure_splitserve(options, text), measure_llama_cpp(options, text)
    difference = perplexity / expected - 1
    print(f"splitserve {perplexity:.4f}, llama.cpp {expected:.4f}, difference {difference:+.2%}")
    sys.exit(0 if abs(difference) <= TOLERANCE else 1)


if __name__ == "__main__":
    main()
