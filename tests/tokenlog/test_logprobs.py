"""Log probabilities in batch records, in checkpoints and across terms."""

import math
import random

from msgspec.structs import replace

from splitserve.tensor.sampling import SamplingParams
from splitserve.tokenlog import writer
from splitserve.tokenlog.entries import SessionFinished, StoredSession, TokensAppended
from splitserve.tokenlog.records import Segment
from tests.tokenlog.harness import create_entry, run_coordinator

SAMPLING = SamplingParams(top_logprobs=20)


def test_selected_and_joined_rows_keep_their_logprobs():
    entry = TokensAppended([1, 2, 3], [1, 1, 1], [7, 8, 9], {0: b"a", 2: b"c"})
    selected = entry.select_rows([False, True, True])
    selected.extend_rows(entry)
    assert [row[3] for row in selected.iterate_rows()] == [None, b"c", b"a", None, b"c"]


def test_overlapping_segments_merge_without_repeating_logprobs():
    whole, merged = Segment(1, 2, [5, 6, 7, 8], "stop", b"aabbccdd"), Segment(1)
    for offset, max_count in [(0, 2), (1, 2), (0, 1), (3, 9)]:
        assert merged.finish_reason is None
        merged.merge_segment(whole.slice_tokens(offset, max_count))
    assert merged == whole


async def test_logprobs_that_exceed_one_transaction_survive_checkpoints(store, monkeypatch):
    token_ids, size = list(range(10_000)), SAMPLING.logprob_bytes
    logprobs = random.Random(0).randbytes(len(token_ids) * size)
    plain, opened = create_entry(1, 8), create_entry(2, 8)
    opened = replace(opened, request=replace(opened.request, sampling=SAMPLING))
    entries = [
        TokensAppended([1, 2], [i + 1] * 2, [i] * 2, {1: logprobs[i * size : (i + 1) * size]})
        for i in token_ids
    ]
    expected = [
        StoredSession(1, plain.request, 7, token_ids, None),
        StoredSession(2, opened.request, 7, token_ids, "length", logprobs),
    ]
    with monkeypatch.context() as patch:
        patch.setattr(writer, "CHECKPOINT_INTERVAL_S", math.inf)
        async with run_coordinator(store) as first:
            await first.commit_entries(plain, opened, *entries, SessionFinished(2, "length"))
            assert await first.log.load_tagged_sessions([1, 2]) == expected
    async with run_coordinator(store) as second:
        assert await second.log.load_tagged_sessions([1, 2]) == expected
        await second.wait_for_key_counts(batch=0)
    async with run_coordinator(store) as third:
        assert await third.log.load_tagged_sessions([1, 2]) == expected
