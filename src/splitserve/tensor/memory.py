"""Page-aligned memory whose address kernels can use."""

import contextlib
import mmap
from array import array

import numpy as np

from splitserve.tensor.device import DeviceError


class Region:
    """Zeroed memory that stays mapped while any reference to the region exists."""

    def __init__(self, size: int) -> None:
        try:
            mapping = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        except (OSError, OverflowError) as error:
            raise DeviceError(f"cannot map {size} bytes: {error}") from error
        with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE)
        self.size = size
        self.view = memoryview(mapping)  # Copies through it keep the GIL.
        self.array = np.frombuffer(mapping, np.uint8)  # Large copies through it release the GIL.
        self.address: int = self.array.ctypes.data

    def prefault_pages(self) -> None:
        """Take the page faults of a new region now instead of at first use."""
        self.array[:: mmap.PAGESIZE] = 0


def get_address(values: "array[int] | array[float]") -> int:
    return values.buffer_info()[0]
