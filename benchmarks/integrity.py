"""Flip seeded bits, and count what each check detects: python -m benchmarks.integrity --help.

A trial flips one bit after the prompt, then decodes greedily and compares with a clean run. The
weight scrub, the KV checksum and the trace are the worker's own code.
"""

import argparse
import logging
import random
import statistics
import timeit
from collections import Counter
from typing import NamedTuple

import numpy as np

from splitserve.model.loader import load_model
from splitserve.model.reference import load_shard
from splitserve.protocol.message import pack_records
from splitserve.protocol.peer import KV_RANGE
from splitserve.tensor.cpu import CpuDevice
from splitserve.worker.execution.step_queue import hash_outputs
from splitserve.worker.interface import DefectError
from splitserve.worker.kv.cache import KvCache
from splitserve.worker.kv.step_plan import plan_step
from splitserve.worker.scrubber import verify_blocks
from splitserve.worker.weights.buffers import WeightBuffers
from tests.helpers import flip_bit
from tests.worker.core_harness import create_chain, create_step
from tests.worker.stored_blocks import flip_kv_bit, flip_weight_bit

BLOCK_SIZE = 256
CHECKS = ("non-finite", "weight scrub", "KV checksum", "trace")


class Stage:
    """One shard on its own device. Padding is left out, because no flip in it changes a token."""

    def __init__(self, model, layers, chain):
        shard = model.build_shard(layers, len(chain), include_padding=False)
        self.device, self.layout = CpuDevice(2**40, 1), shard.kv_layout
        self.layers = range(len(layers))  # In its KV pool.
        self.graph = load_shard(self.device, shard)
        self.weights = WeightBuffers(self.device)
        for buffer in shard.buffers:
            for blob in buffer.blobs:
                data, digest = blob.read_data(), blob.get_digest()
                self.weights.write_blob(buffer.handle, blob.offset, data, digest)
        self.clear_cache()

    def clear_cache(self):
        self.cache = KvCache(self.device, "pool", self.layout, 1)
        self.cache.set_hosted_layers(frozenset(self.layers))

    def has_damaged_weights(self):
        try:
            list(self.weights.verify_blobs())
        except DefectError:
            return True
        return False

    def has_damaged_kv(self):
        blocks = list(self.cache.table.headers)
        list(verify_blocks(self.cache, blocks))
        return len(self.cache.table.headers) < len(blocks)


class Decoding(NamedTuple):
    tokens: list[int]
    traces: list[bytes]
    is_finite: bool


class Experiment:
    def __init__(self, options):
        self.generator, self.token_count = random.Random(options.seed), options.tokens
        model = load_model(options.model)
        self.chain = create_chain(range((options.prompt_length + options.tokens) // BLOCK_SIZE + 1))
        parts = np.array_split(range(model.config.layer_count), options.shards)
        self.stages = [Stage(model, range(part[0], part[-1] + 1), self.chain) for part in parts]
        self.prompt = self.generator.choices(
            range(model.config.vocab_size), k=options.prompt_length
        )
        self.run_step(self.prompt[:-1], 0)
        ranges = pack_records(
            [(header.block, header.generation, 0, BLOCK_SIZE) for header in self.chain], KV_RANGE
        )
        self.payloads = [
            stage.cache.read_payload(stage.layers, ranges, 2**30)[0] for stage in self.stages
        ]
        self.reset_caches()
        self.expected = self.decode_tokens()

    def reset_caches(self):
        for stage, payload in zip(self.stages, self.payloads, strict=True):
            stage.clear_cache()
            stage.cache.write_payload(payload)
            list(verify_blocks(stage.cache, stage.cache.table.unsealed_blocks))

    def run_step(self, tokens, start, faulty_stage=None):
        """Return the next token, the trace, and whether every hidden state was finite."""
        step = create_step(self.chain, tokens, start, block_size=BLOCK_SIZE)
        trace, is_finite = b"", True
        for stage in self.stages:
            plan, is_last = (
                plan_step(stage.cache.table, step, stage.layers, step.sampling),
                stage is self.stages[-1],
            )
            outputs = stage.device.run_graph(stage.graph, plan.batch)
            stage.cache.commit_step(plan)
            if stage is faulty_stage:
                outputs = flip_bit(outputs, self.generator.randrange(8 * len(outputs)))
            trace += hash_outputs(outputs, plan.batch, is_sampled=is_last)
            is_finite &= is_last or are_values_finite(outputs)
            step.inputs = outputs
        return int.from_bytes(outputs, "little"), trace, is_finite

    def decode_tokens(self, faulty_stage=None):
        """`faulty_stage` flips a bit of its output in the first step."""
        tokens, traces, is_finite = [], [], True
        for index in range(self.token_count):
            context = self.prompt + tokens
            result = self.run_step(context, len(context) - 1, None if index else faulty_stage)
            tokens.append(result[0])
            traces.append(result[1])
            is_finite &= result[2]
        return Decoding(tokens, traces, is_finite)

    def run_trial(self, target):
        """Return whether a token changed, and the checks that detected the flip."""
        self.reset_caches()
        generator, weight_bit = self.generator, None
        stage = generator.choice(self.stages[:-1] if target == "output" else self.stages)
        if target == "weights":
            sizes = {(s, h): n for s in self.stages for h, n in s.device.list_buffers().items()}
            ((stage, handle),) = generator.choices(list(sizes), sizes.values())
            weight_bit = handle, generator.randrange(8 * sizes[stage, handle])
            flip_weight_bit(stage.device, *weight_bit)
        elif target == "KV":
            token_bits = 8 * stage.layout.token_bytes
            bit_index = generator.randrange((len(self.prompt) - 1) * token_bits)
            flip_kv_bit(stage.device, stage.layout, *divmod(bit_index, BLOCK_SIZE * token_bits))
        actual = self.decode_tokens(stage if target == "output" else None)
        detections = (
            not actual.is_finite,
            stage.has_damaged_weights(),
            stage.has_damaged_kv(),
            actual.traces != self.expected.traces,
        )
        if weight_bit:
            flip_weight_bit(stage.device, *weight_bit)
        checks = [check for check, is_found in zip(CHECKS, detections, strict=True) if is_found]
        return actual.tokens != self.expected.tokens, checks


def are_values_finite(outputs):
    return bool(np.isfinite(np.frombuffer(outputs, np.float32)).all())


def print_detections(experiment, target, trial_count):
    trials = [experiment.run_trial(target) for _ in range(trial_count)]
    harmful = [trial for trial in trials if trial[0]]
    for name, selected in (("flips", trials), ("flips that changed a token", harmful)):
        counts = Counter(check for _, checks in selected for check in checks)
        details = ", ".join(f"{check} {counts[check]}" for check in CHECKS)
        print(f"{target}: of {len(selected)} {name}: {details}")


def print_costs(experiment):
    def time_call(function):
        return statistics.median(timeit.repeat(function, number=1, repeat=25))

    experiment.reset_caches()
    stage = experiment.stages[0]
    batch = plan_step(
        stage.cache.table, create_step(experiment.chain, [1] * 32, block_size=256), stage.layers
    ).batch
    outputs, batch.output_rows = stage.device.run_graph(stage.graph, batch), batch.positions
    weight_bytes = sum(stage.device.list_buffers().values())
    kv_bytes = np.count_nonzero(stage.cache.table.pages.sealed_checksums) * stage.layout.page_bytes
    trace_s = time_call(lambda: hash_outputs(outputs, batch, is_sampled=False))
    print(f"non-finite: {time_call(lambda: are_values_finite(outputs)) * 1e6:.1f} µs for 32 rows")
    print(f"trace: {trace_s * 1e6:.1f} µs for 32 rows, besides the second route")
    print(f"weight scrub: {weight_bytes / time_call(stage.has_damaged_weights) / 1e9:.1f} GB/s")
    print(f"KV checksum: {kv_bytes / time_call(stage.has_damaged_kv) / 1e9:.1f} GB/s")
    print(f"self-test: {time_call(stage.device.run_self_test) * 1e3:.1f} ms")


def main():
    targets = ["weights", "KV", "output"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="synthetic:roverlake")
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--prompt-length", type=int, default=2000)
    parser.add_argument("--tokens", type=int, default=32)
    parser.add_argument("--trials", type=int, default=500)
    parser.add_argument("--targets", nargs="+", choices=targets, default=targets)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    logging.disable(logging.WARNING)  # Each damaged block logs one.
    experiment = Experiment(options)
    assert experiment.run_trial(None) == (False, []), "a check fails without a flip"
    print_costs(experiment)
    for target in options.targets:
        print_detections(experiment, target, options.trials)


if __name__ == "__main__":
    main()
