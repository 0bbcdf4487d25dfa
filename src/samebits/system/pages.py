"""Anonymous memory that can lie on huge pages, and a limit on what the allocator keeps."""

import ctypes
import mmap
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

HUGE_PAGE = 2 << 20
# NumPy asks for huge pages from this size on, so a new mapping is quick to fill.
MAPPED_BYTES = 4 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3  # as in malloc.h


def zeros(nbytes: int, flags: int = mmap.MAP_PRIVATE) -> NDArray[np.uint8]:
    """A new mapping, which begins on a huge page if it can fill one, and on a small one if not.

    Private memory asks for the huge pages that lie wholly inside it, and gets them when touched.
    """
    mapping, start = mapped(nbytes, flags)
    return np.frombuffer(mapping, np.uint8)[start : start + nbytes]


def mapped(nbytes: int, flags: int = mmap.MAP_PRIVATE) -> tuple[mmap.mmap, int]:
    """The mapping of `zeros`, and where they begin in it."""
    huge = nbytes - nbytes % HUGE_PAGE
    unit = HUGE_PAGE if huge else 1
    mapping = mmap.mmap(-1, max(nbytes, 1) + unit - 1, flags=flags)
    start = -np.frombuffer(mapping, np.uint8).ctypes.data % unit
    if huge and flags & mmap.MAP_PRIVATE:
        with suppress(OSError, AttributeError):  # not every kernel has huge pages
            mapping.madvise(mmap.MADV_HUGEPAGE, start, huge)
    return mapping, start


def release_freed_buffers(least: int = MAPPED_BYTES) -> None:
    """From now on, this process gives freed buffers of `least` bytes or more back to the system.

    Otherwise glibc raises its thresholds at each such free, up to 32 MiB, and every thread's heap
    then stays as large as it has ever been. See journal/freed-buffers.md.
    """
    with suppress(AttributeError):  # Other C libraries have no such thresholds.
        mallopt = ctypes.CDLL(None).mallopt
        mallopt(_M_MMAP_THRESHOLD, least)
        mallopt(_M_TRIM_THRESHOLD, 2 * least)
