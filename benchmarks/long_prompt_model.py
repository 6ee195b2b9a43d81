"""Compares values of --min-decode-share while one long prompt is read, in virtual time.

python -m benchmarks.long_prompt_model --device cpu --sessions 1 8
"""

import argparse
import itertools
import logging

from benchmarks.harness import print_table
from tests.simulation.long_prompt import DEVICES, JitteryStepTime, set_step_time, start_decoding


def run_model(options, session_count, share):
    world, users, token_rate = start_decoding(
        options.device, session_count, options.seed, min_decode_share=share
    )
    if options.jitter:
        set_step_time(world, JitteryStepTime(world, options.jitter))
        world.engine.run_for(3)
        token_rate = users.measure_load(8).mean_rate
    figures = users.measure_prompt(options.length, token_rate)
    return {
        "Device": "shared host" if options.jitter else options.device,
        "Sessions": session_count,
        "Setting": share,
        "Tokens/s before": token_rate,
        "Share kept": figures.rate_share,
        "Worst gap, token times": figures.max_gap,
        "First token, s": figures.first_token_s,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--device", choices=DEVICES, default="cpu")
    parser.add_argument("--sessions", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--shares", type=float, nargs="+", default=[0, 0.5])
    parser.add_argument("--length", type=int, default=5000, help="prompt tokens")
    parser.add_argument("--jitter", type=float, help="models a shared host with this sigma")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    logging.disable()
    cases = itertools.product(options.sessions, options.shares)
    print_table(run_model(options, *case) for case in cases)


if __name__ == "__main__":
    main()
