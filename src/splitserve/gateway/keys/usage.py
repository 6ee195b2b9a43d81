"""What each key has used of this gateway, for its limits and its metrics."""

import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator

from splitserve.gateway.errors import ApiError
from splitserve.gateway.keys.key_file import ApiKey

RATE_PERIOD_S = 60


class LeakyBucket:
    """Follows a running total, so that it costs nothing per token."""

    def __init__(self) -> None:
        self._level = 0.0
        self._total = 0
        self._updated_at = -math.inf

    def compute_wait(self, total: int, limit: int | None, now: float) -> float:
        """Return the seconds until one more unit is within `limit` per `RATE_PERIOD_S`."""
        level, elapsed_s = self._level + total - self._total, now - self._updated_at
        self._level, self._total, self._updated_at = 0.0, total, now
        if limit is None:
            return 0.0
        rate = limit / RATE_PERIOD_S
        self._level = max(level - rate * elapsed_s, 0.0)
        return max(self._level + 1 - limit, 0.0) / rate


class KeyUsage:
    """Shared by the keys that have one name."""

    def __init__(self) -> None:
        self.prompt_token_count = 0
        self.generation_token_count = 0
        self.response_counts = Counter[tuple[int, str]]()  # By HTTP status and error code.
        self.open_sessions = Counter[str]()  # The number of requests that hold each session id.
        self._admitted_count = 0
        self._request_bucket = LeakyBucket()
        self._token_bucket = LeakyBucket()

    def admit_request(self, key: ApiKey, now: float) -> None:
        """Count a request that creates sessions, or raise a 429. No started answer is cut off."""
        token_count = self.prompt_token_count + self.generation_token_count
        for unit, bucket, total, limit in (
            ("requests", self._request_bucket, self._admitted_count, key.requests_per_minute),
            ("tokens", self._token_bucket, token_count, key.tokens_per_minute),
        ):
            if wait_s := math.ceil(bucket.compute_wait(total, limit, now)):
                message = f"this API key has reached its limit of {limit} {unit} per minute"
                raise ApiError(429, "rate_limit_exceeded", message, retry_after_s=wait_s)
        self._admitted_count += 1

    @contextlib.contextmanager
    def reserve_sessions(self, key: ApiKey, session_ids: Collection[str]) -> Iterator[None]:
        limit = key.max_sessions or math.inf
        new_count = sum(session_id not in self.open_sessions for session_id in session_ids)
        if len(session_ids) > limit:
            message = f"{len(session_ids)} choices exceed this API key's limit of {limit} sessions"
            raise ApiError(400, "invalid_value", message, "n")
        if new_count and len(self.open_sessions) + new_count > limit:
            message = f"this API key has reached its limit of {limit} concurrent sessions"
            raise ApiError(429, "rate_limit_exceeded", message)
        self.open_sessions.update(session_ids)
        try:
            yield
        finally:
            for session_id in session_ids:
                self.open_sessions[session_id] -= 1
                if not self.open_sessions[session_id]:
                    del self.open_sessions[session_id]


UsageByName = defaultdict[str, KeyUsage]  # Requests without a valid key have the empty name.
