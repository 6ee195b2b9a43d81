"""Sends a long sampling record or a grammar along a route once, and then only the new tokens."""

import zlib

import numpy as np
from xxhash import xxh3_64_intdigest

from splitserve.protocol.worker import ConstraintDelta, SamplingDelta
from splitserve.scheduler.batching.pipeline import Cursor


def encode_sampling_delta(cursor: Cursor) -> SamplingDelta:
    """Return the delta for the cursor's next sampled row. Call it once per row, in step order.

    A key is a hash chain over the deltas, so in every term it names exactly one record. Any retry
    replaces the cursor, and so starts again from the whole record.
    """
    sequence, base_key = cursor.sequence, cursor.sampling_key
    start = sequence.prompt_length if base_key is None else cursor.sampling_token_count
    data = sequence.tokens[start:].tobytes() if sequence.has_penalties else b""
    if base_key is None:
        if not sequence.request.sampling.repetition_window:  # Sorted ids compress better.
            data = np.sort(np.frombuffer(data, np.int32)).tobytes()
        data = zlib.compress(sequence.sampling + data, level=1)
        # A delta consumes its base, so equal records of two cursors need different keys.
        key = xxh3_64_intdigest(f"{sequence.tag},{cursor.lane},".encode() + data)
    else:
        key = xxh3_64_intdigest(base_key.to_bytes(8, "little") + data)
    cursor.sampling_key, cursor.sampling_token_count = key, len(sequence.tokens)
    return SamplingDelta(key, base_key, data)


def encode_constraint_delta(cursor: Cursor, step_id: int) -> ConstraintDelta:
    """Return the delta for the cursor's next sampled row. Call it once per row, in step order."""
    sequence, start, grammar = cursor.sequence, cursor.constraint_token_count, None
    if cursor.constraint_key is None:
        # A late step of an earlier cursor must not reach this state.
        name = f"{step_id},{sequence.tag},{cursor.lane},".encode() + sequence.inputs_digest
        cursor.constraint_key, start = xxh3_64_intdigest(name), sequence.prompt_length
        grammar = zlib.compress(sequence.request.sampling.grammar.encode(), level=1)
    cursor.constraint_token_count = len(sequence.tokens)
    return ConstraintDelta(cursor.constraint_key, start, sequence.tokens[start:].tobytes(), grammar)
