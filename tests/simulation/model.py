"""A model made of hashes: a row's output depends on every earlier KV position of its sequence."""

import struct
from array import array

import numpy as np
from xxhash import xxh3_64_intdigest

from splitserve.tensor.device import KvLayout

VOCAB_SIZE = 16  # Small, so that unrelated sequences often share part of a block.
BLOCK_SIZE = 8


def create_layout(block_count):
    return KvLayout(block_count, BLOCK_SIZE, layer_count=1, head_count=1, head_size=2)


def compute_kv(shard, position, hidden_state):
    return xxh3_64_intdigest(struct.pack("<QQQ", shard, position, hidden_state))


def attend_to_context(context, hidden_state):
    return xxh3_64_intdigest(context, seed=hidden_state)


def sample_token(hidden_state, sampling):
    return xxh3_64_intdigest(sampling, seed=hidden_state) % VOCAB_SIZE


def generate_reference(request, shard_count):
    contexts = [array("Q") for _ in range(shard_count)]
    tokens, generated = list(array("i", request.prompt)), []
    for position, hidden_state in enumerate(tokens):
        for shard, context in enumerate(contexts):
            context.append(compute_kv(shard, position, hidden_state))
            hidden_state = attend_to_context(context.tobytes(), hidden_state)
        if position == len(tokens) - 1:
            generated.append(sample_token(hidden_state, request.sampling.encode()))
            if len(generated) < request.max_tokens and generated[-1] not in request.stop_token_ids:
                tokens.append(generated[-1])
    return generated


class HashDevice:
    def __init__(self, block_count):
        self._pool = np.zeros((block_count, BLOCK_SIZE), np.uint64)

    def damage_kv(self):
        self._pool ^= 1

    def read_kv(self, ranges):
        return b"".join(self._pool[b, start : start + n].tobytes() for b, start, n in ranges)

    def write_kv(self, ranges, data):
        values = np.frombuffer(data, np.uint64)
        for block, start, count in ranges:
            self._pool[block, start : start + count], values = values[:count], values[count:]

    def run_shard(self, shard, is_last, batch):
        inputs = array("Q" if shard else "i", batch.inputs)
        tables = batch.block_tables[batch.table_indices]
        rows = list(zip(inputs, batch.positions.tolist(), tables, strict=True))
        for (hidden_state, position, table), is_new in zip(rows, batch.write_mask, strict=True):
            if is_new:
                depth, offset = divmod(position, BLOCK_SIZE)
                self._pool[table[depth], offset] = compute_kv(shard, position, hidden_state)
        outputs = [
            attend_to_context(self._pool[table].ravel()[: position + 1].tobytes(), hidden_state)
            for hidden_state, position, table in rows
        ]
        if not is_last:
            return array("Q", outputs).tobytes()
        sampled = zip(batch.output_rows, batch.sampling, strict=True)
        return array("i", [sample_token(outputs[row], params) for row, params in sampled]).tobytes()
