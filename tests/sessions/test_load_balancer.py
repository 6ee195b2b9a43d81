import pytest

from splitserve.protocol.scheduler import GroupStatus
from tests.sessions.harness import BLOCK_SIZE, ManagerHarness


@pytest.mark.parametrize(("backlog", "expected_indices"), [(0, [0, 1]), (20_000, [0, 0])])
def test_document_is_computed_in_a_second_group_only_without_a_backlog(backlog, expected_indices):
    harness, document = ManagerHarness(group_count=2), [1] * 8 * BLOCK_SIZE
    harness.open_session(0, prompt=[*document, 2])
    for index in range(2):
        harness.send_group_message(index, GroupStatus(outage=None, prefill_token_count=backlog))
    harness.open_session(1, prompt=[*document, 3])
    assert [index for index, _ in harness.list_starts()] == expected_indices
