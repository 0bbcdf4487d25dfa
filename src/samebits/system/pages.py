"""Anonymous memory that can lie on huge pages."""

import mmap
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

HUGE_PAGE = 2 << 20


def zeros(nbytes: int, flags: int = mmap.MAP_PRIVATE) -> NDArray[np.uint8]:
    """A new mapping, which begins on a huge page if it can fill one, and on a small one if not.

    Private memory asks for the huge pages that lie wholly inside it, and gets them when touched.
    """
    huge = nbytes - nbytes % HUGE_PAGE
    unit = HUGE_PAGE if huge else 1
    mapping = mmap.mmap(-1, max(nbytes, 1) + unit - 1, flags=flags)
    room = np.frombuffer(mapping, np.uint8)
    start = -room.ctypes.data % unit
    if huge and flags & mmap.MAP_PRIVATE:
        with suppress(OSError, AttributeError):  # not every kernel has huge pages
            mapping.madvise(mmap.MADV_HUGEPAGE, start, huge)
    return room[start : start + nbytes]
