"""The base classes of all messages and of the records inside them."""

from collections.abc import Iterable
from typing import Annotated

import msgspec
import numpy as np

Unsigned = Annotated[int, msgspec.Meta(ge=0)]


class Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    """Encoded as an array of the class name and the fields, so the order of fields matters."""


class Record(msgspec.Struct, array_like=True, frozen=True, gc=False):
    pass


def pack_records(records: Iterable[tuple[int, ...]], dtype: np.dtype[np.void]) -> bytes:
    """Encode the records that come one per row. Compiled code reads them without decoding."""
    return np.fromiter(records, dtype).tobytes()
