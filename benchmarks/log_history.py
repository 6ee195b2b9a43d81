"""Builds a journal file with hours of finished sessions, for `benchmarks.token_log --history`.

python -m benchmarks.log_history DIRECTORY --hours 24

The records are those that the full load leaves, in the order of its writes.
"""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import typer

from benchmarks.token_log import MEAN_ANSWER_LENGTH, SESSIONS_PER_HOUR, VOCABULARY_SIZE
from splitserve.protocol.session import SessionRequest
from splitserve.tensor.sampling import SamplingParams
from splitserve.tokenlog.catalog import build_index
from splitserve.tokenlog.chunks import pack_chunk, split_prompt
from splitserve.tokenlog.entries import SessionOpened
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.quorum.directory import import_log
from splitserve.tokenlog.records import Record, Segment, encode_record
from splitserve.tokenlog.writer import _build_header

FIRST_TAG = 2**40  # Above those of the benchmark's own sessions.
MEAN_TURN_COUNT = 4
SEGMENT_LENGTH = 140  # The tokens of one session between two checkpoints.
KEYS = KeySpace("test")


def generate_records(session_count: int) -> Iterator[tuple[bytes, Record]]:
    generator, history, stored_digests = np.random.default_rng(0), b"", set()
    for tag in range(FIRST_TAG, FIRST_TAG + session_count):
        if generator.random() < 1 / MEAN_TURN_COUNT:
            history, stored_digests = b"", set()
        length = 50 if history else generator.integers(7000, 8000)
        prompt = history + generator.integers(VOCABULARY_SIZE, size=length, dtype="i4").tobytes()
        chunks = dict(split_prompt("", prompt))
        for digest in chunks.keys() - stored_digests:
            yield KEYS.get_chunk_key(digest), pack_chunk(chunks[digest])
        stored_digests.update(chunks)

        request = SessionRequest(f"old-{tag}", "", prompt, SamplingParams(), 8192, (), bytes(100))
        index = build_index(request, tag, b"".join(chunks))
        yield KEYS.get_id_key(index.id_digest, tag), Record()
        yield KEYS.get_header_key(tag), _build_header(SessionOpened(tag, request, 0))
        length = generator.geometric(1 / MEAN_ANSWER_LENGTH)
        answer = generator.integers(VOCABULARY_SIZE, size=length, dtype="i4")
        for start in range(0, length, SEGMENT_LENGTH):
            end = start + SEGMENT_LENGTH
            reason = "stop" if end >= length else None
            segment = Segment(tag, start, answer[start:end].tolist(), reason)
            index.record_checkpoint(segment, 0)
            yield KEYS.get_segment_key(tag, start), segment
        yield KEYS.get_index_key(tag), index
        history = prompt + answer.tobytes()


def main(directory: Path, hours: float = 24) -> None:
    records = generate_records(round(hours * SESSIONS_PER_HOUR))
    import_log(directory, "test", ((key, encode_record(key, record)) for key, record in records))


if __name__ == "__main__":
    typer.run(main)
