"""Turns a micro-batch into a `Step`, and its `StepResult` into one output per sampled chunk."""

from array import array
from dataclasses import dataclass

from splitserve.protocol.ids import generate_ids
from splitserve.protocol.validation import InvalidMessageError
from splitserve.protocol.worker import SEGMENT, Route, SamplingDelta, Step, StepResult, pack_records
from splitserve.scheduler.batching.pipeline import Chunk, Pipeline
from splitserve.scheduler.batching.sampling_encoder import (
    encode_constraint_delta,
    encode_sampling_delta,
)
from splitserve.scheduler.sequence import Output


@dataclass(slots=True)
class IssuedStep:
    message: Step
    pipeline: Pipeline
    chunks: list[Chunk]

    def list_logprob_sizes(self) -> list[int]:
        sequences = (chunk.cursor.sequence for chunk in self.chunks if chunk.is_sampled)
        return [sequence.logprob_bytes for sequence in sequences if sequence.logprob_bytes]

    def decode_outputs(self, result: StepResult) -> list[tuple[Chunk, Output]]:
        chunks = [chunk for chunk in self.chunks if chunk.is_sampled]
        token_ids, trace = array("i", result.outputs), array("Q", result.trace or b"")
        if len(token_ids) != len(chunks):
            raise InvalidMessageError(f"{len(token_ids)} outputs, expected {len(chunks)}")
        outputs, route, logprobs, end = [], self.message.route, result.logprobs or b"", 0
        for index, chunk in enumerate(chunks):
            start, end = end, end + chunk.cursor.sequence.logprob_bytes
            digests = tuple(trace[index :: len(chunks)])
            output = Output(
                token_ids[index], chunk.cursor.lane, route, digests, logprobs[start:end]
            )
            if result.has_output(index, chunk.end - 1):
                outputs.append((chunk, output))
        if end != len(logprobs):
            raise InvalidMessageError(f"logprobs has {len(logprobs)} bytes, expected {end}")
        return outputs

    def list_unmasked_chunks(self, result: StepResult) -> list[tuple[int, Chunk]]:
        """Return the constrained chunks whose outputs are invalid, with their output indices."""
        if not result.mask_positions:
            return []
        chunks = enumerate(chunk for chunk in self.chunks if chunk.is_sampled)
        return [(i, chunk) for i, chunk in chunks if not result.has_output(i, chunk.end - 1)]


class StepBuilder:
    def __init__(self, term: int, block_size: int, *, is_verified: bool) -> None:
        # A chained step would use a token before the routes have agreed on it.
        self._is_chainable = not is_verified
        self._trace = b"" if is_verified else None
        self._block_size = block_size
        self._step_ids = generate_ids(term)

    def build_step(self, route: Route, chunks: list[Chunk], epoch: int) -> Step:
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
                    constraints[len(sampling)] = encode_constraint_delta(cursor, step_id)
                is_long = sequence.has_long_sampling
                sampling.append(encode_sampling_delta(cursor) if is_long else sequence.sampling)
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
            route,
            headers,
            pack_records(segments, SEGMENT),
            sampling,
            inputs.tobytes(),
            self._trace,
            self._is_chainable,
            constraints,
        )
