"""Measures what a fifth of the sessions, constrained by a schema, costs the other sessions.

python -m benchmarks.constrained_load --sessions 200
"""

import asyncio
import random
import statistics
import sys

from benchmarks import harness
from benchmarks.sampling_load import run_sessions
from splitserve.model.reference import Reference
from splitserve.model.tokenizer import load_tokenizer

MAX_LOSS = 0.05


def build_fields(property_count):
    """Return the fields for a JSON list that is too long to end before `max_tokens`."""
    types = [{"type": "string", "maxLength": 40}, {"type": "string", "format": "date"}]
    properties = {f"field_{index}": types[index % 2] for index in range(property_count)}
    item = {"type": "object", "properties": properties, "additionalProperties": False}
    schema = {"type": "array", "items": item | {"required": ["field_0"]}, "minItems": 1000}
    return {"response_format": {"type": "json_schema", "schema": schema}, "ignore_eos": False}


VARIANTS = {"plain": {}, "4 properties": build_fields(4), "200 properties": build_fields(200)}


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--length", type=int, default=2000, help="tokens of the shared prompt")
    parser.add_argument("--tokens", type=int, default=150, help="tokens of each answer")
    parser.add_argument("--repeats", type=int, default=3)
    rows, answers, other_rates = [], [], {name: [] for name in VARIANTS}
    with harness.parse_options(parser) as options, harness.start_target(options) as target:
        rng = random.Random(options.seed)
        prompt = rng.choices(range(load_tokenizer(target.model).vocab_size), k=options.length)
        plain = {"prompt": prompt, "max_tokens": options.tokens, "ignore_eos": True}
        # Caches the prompt, and the gateway's checks of the schemas.
        asyncio.run(run_sessions(target, [plain | fields for fields in VARIANTS.values()]))
        for name, fields in list(VARIANTS.items()) * options.repeats:
            selected = rng.sample(range(options.sessions), options.sessions // 5)
            others = set(range(options.sessions)).difference(selected)
            bodies = [
                plain | {"seed": len(answers) + index} | (fields if index in selected else {})
                for index in range(options.sessions)
            ]
            token_lists, rates = zip(*asyncio.run(run_sessions(target, bodies)), strict=True)
            answers += zip(bodies, token_lists, strict=True)
            other_rates[name].append(statistics.median(rates[index] for index in others))
            rows.append(
                {
                    "A fifth of the sessions": name,
                    "Their tokens/s": statistics.median(rates[index] for index in selected),
                    "The others' tokens/s": other_rates[name][-1],
                }
            )
    harness.print_table(rows)
    baseline = statistics.median(other_rates.pop("plain"))
    for name, rates in other_rates.items():
        loss = 1 - statistics.median(rates) / baseline
        print(f"{name}: the others lose {loss:.1%}; the target is below {MAX_LOSS:.0%}", flush=True)
    reference = Reference(target.model, thread_count=4)
    if any(list(reference.predict_tokens(body, ids)) != ids for body, ids in answers):
        sys.exit("an answer differs from the reference")
    print(f"all {len(answers)} answers match the reference")


if __name__ == "__main__":
    main()
