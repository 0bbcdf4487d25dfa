"""A total's sums for an owner that is short of memory, in about a quarter of their size.

They can't be a file, since every frame would write all of it. See journal/fleet-memory.md.
"""

import math
import mmap
from collections.abc import Iterator

import numpy as np

from samebits.arithmetic import _native
from samebits.arithmetic.floats import Array
from samebits.store.checkpoints.sums import most_code_bytes
from samebits.system import recycling

RUN_VALUES = 1 << 17


class CodedSums:
    """An array of int32 zeros, of which consecutive rows can be read and written.

    Each run of rows has room for its longest code, and only the pages in use take memory.
    """

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._shape, width = shape, math.prod(shape[1:])
        self._run_rows = max(1, RUN_VALUES // width)
        runs, room = -(-shape[0] // self._run_rows), most_code_bytes(self._run_rows * width)
        mapping = mmap.mmap(-1, runs * room, flags=mmap.MAP_PRIVATE)
        mapping.madvise(mmap.MADV_NOHUGEPAGE)
        self._codes = np.frombuffer(mapping, np.uint8).reshape(runs, room)
        self._is_written = [False] * runs

    def __len__(self) -> int:
        return self._shape[0]

    def __getitem__(self, rows: slice) -> Array:
        """A copy. Raises ValueError if a code has changed in memory and no longer fits."""
        start, stop, _ = rows.indices(len(self))
        runs = [*self._runs(start, stop)]
        first, last = (runs[0][1], runs[-1][2]) if runs else (start, start)
        sums = recycling.array((last - first, *self._shape[1:]), np.int32)
        for run, begin, end in runs:
            values = sums[begin - first : end - first].reshape(-1)
            values.fill(0)
            if self._is_written[run]:
                _native.add_integers(values, self._codes[run].data)
        return sums[start - first : stop - first]

    def __setitem__(self, rows: slice, sums: Array) -> None:
        start, stop, _ = rows.indices(len(self))
        for run, begin, end in self._runs(start, stop):
            values = some = sums[max(begin - start, 0) : end - start]
            if len(some) < end - begin:
                values = self[begin:end]
                values[max(start - begin, 0) : stop - begin] = some
            _native.encode_integers(values.reshape(-1), self._codes[run])
            self._is_written[run] = True

    def _runs(self, start: int, stop: int) -> Iterator[tuple[int, int, int]]:
        """Each that has some of those rows, and where it begins and ends."""
        size = self._run_rows
        for run in range(start // size, -(-stop // size)):
            yield run, run * size, min((run + 1) * size, len(self))
