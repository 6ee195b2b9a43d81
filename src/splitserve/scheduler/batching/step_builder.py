"""Encodes a micro-batch as a `Step`."""

from array import array

from splitserve.protocol.ids import generate_ids
from splitserve.protocol.message import pack_records
from splitserve.protocol.worker.steps import SEGMENT, SamplingDelta, Step
from splitserve.scheduler.batching.pipeline import Chunk


class StepBuilder:
    def __init__(self, term: int, block_size: int, *, is_verified: bool) -> None:
        # A chained step would use a token before the routes have agreed on it.
        self._is_chainable = not is_verified
        self._trace = b"" if is_verified else None
        self._block_size = block_size
        self._step_ids = generate_ids(term)

    def build_step(self, worker_ids: tuple[int, ...], chunks: list[Chunk], epoch: int) -> Step:
        step_id, constraints = next(self._step_ids), {}
        headers, segments, inputs = [], [], array("i")
        sampling: list[bytes | SamplingDelta] = []
        for cursor, position, end, is_sampled, source in chunks:
            sequence = cursor.sequence
            # The placeholder of a chained row is the token before it: see `apply_result`.
            inputs.extend(
                sequence.tokens[position - 1 : position]
                if source
                else sequence.tokens[position:end]
            )
            if is_sampled:
                if sequence.is_constrained:
                    constraints[len(sampling)] = cursor.encoder.encode_constraint_delta(step_id)
                if sequence.has_long_sampling:
                    sampling.append(cursor.encoder.encode_sampling_delta())
                else:
                    sampling.append(sequence.sampling)
            while position < end:
                depth, offset = divmod(position, self._block_size)
                header = sequence.blocks[depth].header
                if offset == 0:
                    headers.append(header)
                row_count = min(end - position, self._block_size - offset)
                has_output = is_sampled and position + row_count == end
                segments.append((header.block, header.generation, position, row_count, has_output))
                position += row_count
        return Step(
            step_id,
            epoch,
            worker_ids,
            headers,
            pack_records(segments, SEGMENT),
            sampling,
            inputs.tobytes(),
            self._trace,
            self._is_chainable,
            constraints,
        )
