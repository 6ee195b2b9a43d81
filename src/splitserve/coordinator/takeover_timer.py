"""Times the phases of a takeover, for the coordinator's log."""

from splitserve.coordinator import interface as events
from splitserve.membership.events import WorkerConnected
from splitserve.protocol.scheduler import BlocksRecovered, GroupOutput


class TakeoverTimer:
    """A phase ends when the last worker or group has reached it for the first time."""

    def __init__(self, elected_at: float) -> None:
        self._elected_at = elected_at
        self._first_times: dict[tuple[str, int], float] = {}  # By phase, and worker id or group.

    def record_event(self, event: events.Event, now: float) -> None:
        match event:
            case events.SessionsLoaded():
                key = "sessions loaded", 0
            case WorkerConnected():
                key = "workers connected", event.worker_id
            case events.GroupMessage(index, BlocksRecovered()):
                key = "KV recovered", index
            case events.GroupMessage(index, GroupOutput() as output) if output.token_ids:
                key = "first tokens", index
            case events.GroupMessage(index, GroupOutput() as output) if output.cached_counts:
                key = "sequences started", index
            case _:
                return
        self._first_times.setdefault(key, now)

    def describe_phases(self) -> str:
        end_times = {phase: time for (phase, _), time in self._first_times.items()}
        return ", ".join(
            f"{phase} {1000 * (end_times[phase] - self._elected_at):.0f} ms"
            for phase in sorted(end_times, key=end_times.__getitem__)
        )
