"""The columnar encoding of tokens, and their grouping by session."""

import pytest

from splitserve.tokenlog.entries import TokensAppended
from splitserve.tokenlog.records import BatchRecord, DamagedRecordError, Segment
from splitserve.tokenlog.tail import LogTail, pack_tokens, unpack_tokens


def create_record(*rows, finishes=(), removed_tags=()):
    tokens = TokensAppended(*([row[column] for row in rows] for column in range(3)))
    return BatchRecord(list(finishes), list(removed_tags), pack_tokens(tokens))


@pytest.mark.parametrize("rows", [[], [(1, 1, 0)], [(2**64 - 1, 9, 2**31 - 1), (3, 9, 0)]])
def test_rows_round_trip(rows):
    assert unpack_tokens(create_record(*rows).token_planes).tolist() == rows


def test_token_of_one_term_takes_six_bytes():
    record = create_record(*((2**40 + index, index + 1, 50 * index) for index in range(1000)))
    assert sum(map(len, record.token_planes)) == 6 * 1000 + 10


@pytest.mark.parametrize("planes", [[b"a"] * 15, [b"ab"] * 15 + [b"abc"], [b"a"] * 15 + [b""]])
def test_invalid_planes_are_rejected(planes):
    with pytest.raises(DamagedRecordError, match="plane sizes"):
        unpack_tokens(planes)


def test_gap_in_the_positions_is_rejected():
    tail = LogTail()
    tail.apply_records(create_record((1, 1, 10), (1, 3, 12)))
    with pytest.raises(DamagedRecordError, match="do not continue"):
        tail.list_segments()


def test_read_during_a_checkpoint_leaves_the_frozen_segments_unchanged():
    tail = LogTail()
    tail.apply_records(create_record((2, 5, 20), (1, 1, 10), (2, 6, 21)))
    tail.freeze_segments()
    tail.apply_records(create_record((2, 7, 22), finishes=[Segment(2, finish_reason="stop")]))
    assert tail.copy_segments([2, 3]) == {2: Segment(2, 4, [20, 21, 22], "stop")}
    assert tail.frozen.pop(2) == Segment(2, 4, [20, 21])
    assert tail.copy_segments([2]) == {2: Segment(2, 6, [22], "stop")}


def test_removal_drops_frozen_and_ungrouped_tokens():
    tail = LogTail()
    tail.apply_records(create_record((1, 1, 10)))
    tail.freeze_segments()
    tail.apply_records(create_record((1, 2, 11), (2, 1, 20), removed_tags=[1]))
    assert tail.list_segments() == [Segment(2, 0, [20])]
