"""The long sampling records that the last worker of a route keeps from one step to the next."""

import zlib
from collections import OrderedDict
from collections.abc import Iterable

from splitserve.protocol.worker.steps import SamplingDelta
from splitserve.worker.kv.step_plan import StepRejectedError

MAX_RECORD_BYTES = 4 * 2**20
MAX_TOTAL_BYTES = 64 * 2**20  # Of the cache, and of one step.
MAX_RECORD_COUNT = 16384
EXPIRY_S = 60.0  # A record holds token ids, which must not outlive their session for long.


class UnknownRecordError(Exception):
    """A delta's base is not cached. The coordinator then sends the whole record."""


class SamplingRecords:
    def __init__(self) -> None:
        # By key, oldest first: the record and its expiry time.
        self._records: OrderedDict[int, tuple[bytes, float]] = OrderedDict()
        self._total_bytes = 0

    def resolve_records(self, items: Iterable[bytes | SamplingDelta], now: float) -> list[bytes]:
        """Return a step's whole records. Raises `UnknownRecordError` or `StepRejectedError`."""
        records, step_bytes = [], 0
        for item in items:
            if isinstance(item, bytes):
                records.append(item)
                continue
            records.append(self._apply_delta(item, now))
            step_bytes += len(records[-1])
            if step_bytes > MAX_TOTAL_BYTES:
                raise StepRejectedError(f"the sampling records exceed {MAX_TOTAL_BYTES} bytes")
        return records

    def evict_records(self, now: float) -> None:
        while self._records:
            key, (_, expires_at) = next(iter(self._records.items()))
            is_full = self._total_bytes > MAX_TOTAL_BYTES or len(self._records) > MAX_RECORD_COUNT
            if not is_full and now < expires_at:
                return
            self._pop_record(key)

    def _apply_delta(self, delta: SamplingDelta, now: float) -> bytes:
        if delta.base_key is None:
            record = decompress_record(delta.data)
        elif delta.base_key in self._records:
            record = self._pop_record(delta.base_key) + delta.data
        else:
            raise UnknownRecordError("the base of a sampling record is not cached")
        if delta.key in self._records:
            self._pop_record(delta.key)
        self._records[delta.key] = record, now + EXPIRY_S
        self._total_bytes += len(record)
        self.evict_records(now)
        return record

    def _pop_record(self, key: int) -> bytes:
        record, _ = self._records.pop(key)
        self._total_bytes -= len(record)
        return record


def decompress_record(data: bytes) -> bytes:
    decompressor = zlib.decompressobj()
    try:
        record = decompressor.decompress(data, MAX_RECORD_BYTES)
    except zlib.error as error:
        raise StepRejectedError(f"a sampling record is malformed: {error}") from error
    if not decompressor.eof:
        raise StepRejectedError(f"a sampling record is truncated or over {MAX_RECORD_BYTES} bytes")
    return record
