"""The record decoders."""

import contextlib
import struct

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from splitserve.tokenlog import records
from splitserve.tokenlog.chunks import pack_chunk, unpack_chunk
from splitserve.tokenlog.records import DamagedRecordError, Segment, decode_record, encode_record
from tests.tokenlog.harness import create_entry

KEY = b"/splitserve/test/key"
seeded = settings(derandomize=True, deadline=None, database=None, max_examples=200)

integers = st.integers(0, 2**64 - 1)
token_lists = st.lists(st.integers(0, 2**31 - 1))
segments = st.builds(Segment, integers, integers, token_lists, st.sampled_from([None, "stop"]))
valid_records = st.one_of(
    segments,
    st.builds(records.LeaderRecord, st.text(), st.text(), integers, integers, integers),
    st.builds(records.StateRecord, st.binary()),
    st.builds(records.BatchRecord, st.lists(segments, max_size=3), st.lists(integers)),
    st.builds(records.HeaderRecord, st.just(create_entry(1, 0).request), integers),
    st.builds(records.IndexRecord, integers, st.binary(), st.binary(), st.floats(0, 1e10)),
    st.builds(records.ChunkRecord, st.lists(st.binary())),
)


@seeded
@given(valid_records, st.data())
def test_only_the_unchanged_record_decodes(record, data):
    value = encode_record(KEY, record)
    assert decode_record(KEY, value, type(record)) == record
    index = data.draw(st.integers(0, len(value) - 1))
    flipped = bytearray(value)
    flipped[index] ^= data.draw(st.integers(1, 255))
    for key, damaged in [(KEY, flipped), (KEY, value[:index]), (KEY, value + b"\0"), (b"x", value)]:
        with pytest.raises(DamagedRecordError):
            decode_record(key, bytes(damaged), type(record))


@seeded
@given(valid_records, st.integers(0, 40), st.binary(max_size=8))
def test_malformed_body_with_a_valid_checksum_raises_no_other_error(record, offset, patch):
    body = bytearray(msgspec.msgpack.encode(record))
    body[offset : offset + len(patch)] = patch
    with contextlib.suppress(DamagedRecordError):
        decode_record(KEY, encode_record(KEY, msgspec.Raw(body)), type(record))


def test_unknown_format_version_is_named():
    with pytest.raises(DamagedRecordError, match="format version 3"):
        decode_record(KEY, b"\3" + encode_record(KEY, Segment(1))[1:], Segment)


@seeded
@given(token_lists)
def test_chunk_round_trip(token_ids):
    content = struct.pack(f"<{len(token_ids)}i", *token_ids)
    assert unpack_chunk(pack_chunk(content)) == content


@pytest.mark.parametrize(("start", "token_ids"), [(8, [1]), (6, [9]), (4, [0, 1, 2])])
def test_segment_rejects_gaps_and_contradictions(start, token_ids):
    with pytest.raises(DamagedRecordError):
        Segment(tag=1, start=5, token_ids=[1, 2]).extend_tokens(start, token_ids)
