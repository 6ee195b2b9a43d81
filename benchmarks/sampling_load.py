"""Measures what sessions with penalties, biases and log probabilities cost the plain sessions.

python -m benchmarks.sampling_load --sessions 64
"""

import asyncio
import random
import statistics
import sys

from benchmarks import harness
from splitserve.client import AsyncClient
from splitserve.model.reference import Reference
from splitserve.model.tokenizer import load_tokenizer

PENALTIES = {
    "frequency_penalty": 0.3,
    "repetition_penalty": 1.1,  # With a long prompt, the record is as large as after a long answer.
    "logit_bias": {str(token_id): -100 for token_id in range(300, 600)},
}
VARIANTS = {"plain": {}, "penalties": PENALTIES, "with logprobs": PENALTIES | {"logprobs": 20}}


async def run_sessions(target, bodies):
    """Return each session's token ids, and its tokens per second after the first token."""
    get_time = asyncio.get_running_loop().time

    async def run_session(client, body):
        token_ids, times = [], []
        async for output in client.stream_completion(**body):
            token_ids += output.token_ids
            times += [get_time()] * len(output.token_ids)
        return token_ids, (len(times) - 1) / (times[-1] - times[0])

    async with AsyncClient(target.urls, *target.api_keys[:1]) as client:
        return await asyncio.gather(*(run_session(client, body) for body in bodies))


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--length", type=int, default=2000, help="tokens of the shared prompt")
    parser.add_argument("--tokens", type=int, default=100, help="tokens of each answer")
    parser.add_argument("--repeats", type=int, default=3)
    rows, answers = [], []
    with harness.parse_options(parser) as options, harness.start_target(options) as target:
        vocabulary = range(load_tokenizer(target.model).vocab_size)
        rng = random.Random(options.seed)
        prompt = rng.choices(vocabulary, k=options.length)
        plain = {"prompt": prompt, "max_tokens": options.tokens, "ignore_eos": True}
        asyncio.run(run_sessions(target, [plain]))  # Caches the prompt.
        for name, fields in list(VARIANTS.items()) * options.repeats:
            # Sessions alternate between lanes, so every second one would fill exactly one lane.
            selected = rng.sample(range(options.sessions), options.sessions // 2)
            others = set(range(options.sessions)).difference(selected)
            bodies = [
                plain | {"seed": len(answers) + index} | (fields if index in selected else {})
                for index in range(options.sessions)
            ]
            results = asyncio.run(run_sessions(target, bodies))
            token_lists, rates = zip(*results, strict=True)
            answers += zip(bodies, token_lists, strict=True)
            rows.append(
                {
                    "Half of the sessions": name,
                    "Their tokens/s": statistics.median(rates[index] for index in selected),
                    "Plain half's tokens/s": statistics.median(rates[index] for index in others),
                }
            )
    harness.print_table(rows)
    reference = Reference(target.model, thread_count=2)
    if any(list(reference.predict_tokens(body, ids)) != ids for body, ids in answers):
        sys.exit("an answer differs from the reference")
    print(f"all {len(answers)} answers match the reference")


if __name__ == "__main__":
    main()
