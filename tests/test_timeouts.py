import math

import pytest

from splitserve.clock import Clock
from splitserve.settings import Settings
from splitserve.timeouts import Timeouts


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"leader_s": 1.6}, r"leader_s \(1.6\) must be below process_silence_s \(1.5\)"),
        ({"heartbeat_interval_s": 0.2}, "leader_transfer_s .* below worker_down_s"),
        ({"log_stall_s": 0.05}, "heartbeat_interval_s .* below log_stall_s"),
        ({"log_stall_s": 6}, "log_stall_s .* below request_hold_s"),
        ({"worker_down_s": 4}, "takeover_grace_s .* below request_hold_s"),
        ({"leader_s": 0.1}, "etcd_heartbeat_interval_s .* below leader_s"),
        ({"orphaned_log_s": 0.5}, "leader_s .* below orphaned_log_s"),
        ({"worker_lease_s": 1}, "leader_transfer_s .* below worker_lease_s"),
        ({"eviction_s": 0}, "eviction_s is 0, but must be positive"),
        ({"eviction_s": math.nan}, "eviction_s is nan"),
    ],
)
def test_inconsistent_settings_are_rejected(settings, message):
    with pytest.raises(ValueError, match=message):
        Timeouts(**settings)


def test_membership_timeouts_follow_the_eviction_timeout():
    timeouts = Settings(eviction_timeout_s=30).timeouts
    assert (timeouts.substitution_s, timeouts.last_replica_s) == (2, 120)


@pytest.mark.parametrize("eviction_s", [0.5, 3, 15, 60])
def test_substitution_does_not_precede_session_migration(eviction_s):
    timeouts = Timeouts(eviction_s=eviction_s)
    assert timeouts.substitution_s >= timeouts.migration_delay_s


def test_clock_discounts_its_own_pause():
    clock = Clock(100, max_advance_s=0.5)
    assert [clock.advance_to(100.25), clock.advance_to(160)] == [0.25, 0.5]
    assert clock.now == 0.75
