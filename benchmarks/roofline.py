"""The host's peak rates, and the shortest time that they allow for a step."""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numba
import numpy as np

from splitserve.tensor import graph as ops
from splitserve.tensor.kernels import tiles
from splitserve.tensor.kernels.compiler import HAS_WIDE_REGISTERS
from splitserve.tensor.kernels.pointers import prefetch_line
from splitserve.tensor.layout import BLOCK_FORMATS, get_packed_size
from splitserve.tensor.memory import Region
from splitserve.tensor.program import LANES, VECTOR_BYTES
from splitserve.tensor.validation import decode_graph

PROBE_BYTES = 2**28
ITERATION_COUNT = 2**22
STREAM_COUNT = 4
CHAIN_COUNT = 16 if HAS_WIDE_REGISTERS else 6


class Peaks(NamedTuple):
    """Per second, for all threads of one process."""

    read_bytes: float
    float_products: float
    int8_products: float


@numba.njit(nogil=True)
def read_memory(address):
    total, stream_bytes = tiles.fill_tile(0, 1), PROBE_BYTES // STREAM_COUNT
    for line in range(address, address + stream_bytes, VECTOR_BYTES):
        for stream in range(STREAM_COUNT):
            prefetch_line(line + stream * stream_bytes + 2048)
            total = total + tiles.load_tile(line + stream * stream_bytes, 1)
    tiles.store_tile(address, total)
    return PROBE_BYTES


@numba.njit(nogil=True)
def multiply_floats(address):
    sums, factor = tiles.load_tile(address, CHAIN_COUNT), tiles.load_tile(address, 1)
    for _ in range(ITERATION_COUNT):
        sums = tiles.add_outer_product(sums, sums, factor)
    tiles.store_tile(address, sums)
    return ITERATION_COUNT * CHAIN_COUNT * LANES


def measure_peaks(thread_count, barrier):
    """Run each probe on all threads of all processes that share `barrier`."""

    def measure_rate(probe, region):
        rates = []
        for _ in range(15):
            start = time.perf_counter()
            rates.append(probe(region.address) / (time.perf_counter() - start))
        return np.median(rates)

    regions, totals = [Region(PROBE_BYTES) for _ in range(thread_count)], []
    for region in regions:
        region.prefault_pages()
    with ThreadPoolExecutor(thread_count) as threads:
        for probe in read_memory, multiply_floats:
            probe(regions[0].address)  # Compiles it.
            barrier.wait()
            totals.append(sum(threads.map(measure_rate, [probe] * thread_count, regions)))
    # vpdpbusd and vpmaddubsw issue at the rate of FMA, with four times as many products.
    return Peaks(*totals, 4 * totals[1])


def compute_floor(peaks, config, shard, sequence_count, length, position):
    """Return seconds. Each op is bound by its reads from memory or by its multiplications."""
    duration, row_count = 0, sequence_count * length
    for op in decode_graph(shard.encoded_graph).ops:
        if isinstance(op, ops.SelectRows):
            row_count = sequence_count
        elif isinstance(op, ops.Matmul):
            weight = op.weight
            size = get_packed_size(weight.type, weight.row_count, weight.column_count)
            product_count = row_count * weight.row_count * weight.column_count
            rate = peaks.int8_products if weight.type in BLOCK_FORMATS else peaks.float_products
            duration += max(size / peaks.read_bytes, product_count / rate)
        elif isinstance(op, ops.Attention):
            token_bytes = 4 * config.kv_head_count * config.head_size
            size = sequence_count * (position + length) * token_bytes
            token_count = row_count * (position + (length + 1) / 2)
            product_count = token_count * config.head_count * config.head_size * 2
            duration += max(size / peaks.read_bytes, product_count / peaks.float_products)
    return duration
