"""Mapped files whose pages a disk may fail to give. That would end the process, by SIGBUS."""

import threading
import weakref
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import _native

_MOST_MAPPINGS = 1 << 20  # Each has an open file, and Linux allows no more of those.
_START, _STOP, _LOST = range(3)
# The C module's handler reads this, and a signal's handler is the whole process's.
_MAPPINGS = np.zeros((_MOST_MAPPINGS + 1, 3), np.uint64)
_ADDING = threading.Lock()


class LostPages:
    """While this lives, a page of that `array` that its file can't give turns into zeros.

    Whoever writes to the array must ask for `any` before it trusts a checksum of it.
    """

    def __init__(self, array: NDArray[Any]) -> None:
        with _ADDING:
            _native.guard_mappings(_MAPPINGS)
            self._row = next(row for row in _MAPPINGS if not row[_STOP])
            self._row[_START], self._row[_LOST] = array.ctypes.data, 0
            self._row[_STOP] = array.ctypes.data + array.nbytes
        weakref.finalize(self, self._row.__setitem__, _STOP, 0)

    @property
    def any(self) -> bool:
        return bool(self._row[_LOST])
