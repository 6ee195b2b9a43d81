"""A model's shards on one device each, run in order without any RPC."""

import itertools

import msgspec
import numpy as np

from splitserve.model.reference import load_shard
from splitserve.tensor.cpu import CpuDevice
from splitserve.tensor.device import Batch
from splitserve.tensor.graph import Graph, encode_graph
from splitserve.tensor.sampling import SamplingParams

GREEDY = SamplingParams(temperature=0)


class Pipeline:
    def __init__(self, model, boundaries=(), block_count=2):
        self.devices, self.graphs = [], []
        self.block_tables = np.arange(block_count, dtype=np.int32).reshape(1, -1)
        for start, stop in itertools.pairwise([0, *boundaries, model.config.layer_count]):
            shard = model.build_shard(range(start, stop), block_count, include_padding=False)
            device = CpuDevice(memory_limit=2**32, thread_count=1)
            self.devices.append(device)
            self.graphs.append(load_shard(device, shard))
        graph = msgspec.msgpack.decode(shard.encoded_graph, type=Graph)
        graph.ops.pop()  # Without `Sample`, the output is the logits.
        self.logit_graphs = [*self.graphs[:-1], device.register_graph(encode_graph(graph))]

    def compute_logits(self, token_ids, output_rows, position=0):
        output = self.run_graphs(self.logit_graphs, token_ids, position, output_rows, GREEDY)
        return np.frombuffer(output, np.float32).reshape(len(output_rows), -1)

    def generate_tokens(self, token_ids, token_count, sampling=GREEDY, position=0):
        generated = []
        for _ in range(token_count):
            last_row = len(token_ids) - 1
            output = self.run_graphs(self.graphs, token_ids, position, [last_row], sampling)
            position += len(token_ids)
            token_ids = np.frombuffer(output, np.int32).tolist()
            generated += token_ids
        return generated

    def run_graphs(self, graphs, token_ids, position, output_rows, sampling):
        row_count = len(token_ids)
        batch = Batch(
            inputs=np.array(token_ids, np.int32).tobytes(),
            positions=np.arange(position, position + row_count, dtype=np.int32),
            table_indices=np.zeros(row_count, np.int32),
            block_tables=self.block_tables,
            write_mask=np.ones(row_count, np.bool_),
            output_rows=np.array(output_rows, np.int32),
            sampling=[sampling.encode()] * len(output_rows),
        )
        for device, graph in zip(self.devices, graphs, strict=True):
            batch.inputs = device.run_graph(graph, batch)
        return batch.inputs
