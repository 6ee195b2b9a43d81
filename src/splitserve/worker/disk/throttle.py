"""Emulates a slower disk: one queue for all reads and writes, whatever the page cache holds."""

import errno
import threading
import time
from pathlib import Path
from typing import Annotated

import msgspec

RELOAD_INTERVAL_S = 0.1


class DiskRates(msgspec.Struct, frozen=True):
    """In bytes per second."""

    read_rate: Annotated[float, msgspec.Meta(gt=0)]
    write_rate: Annotated[float, msgspec.Meta(gt=0)]

    def divide_by(self, divisor: float) -> "DiskRates":
        return DiskRates(self.read_rate / divisor, self.write_rate / divisor)


class DiskThrottle:
    """Follows the `DiskRates` in a JSON file, and imposes no limit while that does not exist."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._rates: DiskRates | None = None
        self._reload_at = 0.0
        self._idle_at = 0.0
        self._lock = threading.Lock()

    def reserve_transfer(self, byte_count: int, *, is_write: bool) -> float:
        """Queue a transfer, and return the monotonic time at which it ends."""
        with self._lock:
            now = time.monotonic()
            if now >= self._reload_at:
                self._reload_at = now + RELOAD_INTERVAL_S
                self._reload_rates()
            if self._rates is None:
                return now
            rate = self._rates.write_rate if is_write else self._rates.read_rate
            self._idle_at = max(self._idle_at, now) + byte_count / rate
            return self._idle_at

    def _reload_rates(self) -> None:
        try:
            self._rates = msgspec.json.decode(self._path.read_bytes(), type=DiskRates)
        except FileNotFoundError:
            self._rates = None
        except msgspec.DecodeError as error:
            raise OSError(errno.EINVAL, f"{self._path} is invalid: {error}") from None
