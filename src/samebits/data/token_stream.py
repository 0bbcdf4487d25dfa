"""Reads token or mask files end to end, and checks that each value is in range."""

import math
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.data.chunks import CheckedFiles, Memo, fingerprint_of
from samebits.data.dataset import Indices
from samebits.data.formats import (
    ArrayFile,
)
from samebits.errors import Refused

_TOGETHER = 256  # rows that are fetched from a bucket side by side


class TokenStream:
    """The values of several files, end to end. Each is at least 0 and under `limit`."""

    def __init__(self, arrays: Sequence[ArrayFile], limit: int, what: str) -> None:
        for array in arrays:
            if array.dtype.kind not in "biu":
                raise Refused(f"{array.extent.path} holds {array.dtype.name}, not integers.")
        self._arrays = arrays
        self._limit = limit
        self._what = what
        self.files = CheckedFiles([array.extent for array in arrays])
        self._starts = [0, *accumulate(math.prod(array.shape) for array in arrays)]
        self.length = self._starts[-1]

    def seal(self, memo: Memo | None) -> str:
        def inspect(index: int, offset: int, data: memoryview) -> None:
            self._decode(index, offset, data)

        types = [array.dtype.str for array in self._arrays]
        content = self.files.seal(memo, inspect, fingerprint_of(*types, self._limit))
        return fingerprint_of(*types, content)

    def rows(self, starts: Indices, width: int) -> NDArray[np.int32]:
        rows = np.empty((len(starts), width), np.int32)
        for number, (row, start) in enumerate(zip(rows, starts.tolist(), strict=True)):
            if number % _TOGETHER == 0:
                self.prefetch(starts[number : number + _TOGETHER], width)
            done = 0
            for index, low, high in self._ranges(start, width):
                values = self._decode(index, low, self.files.read(index, low, high))
                row[done : done + len(values)] = values
                done += len(values)
        return rows

    def position(self, start: int) -> tuple[str, int]:
        index = bisect_right(self._starts, start) - 1
        return str(self._arrays[index].extent.path), start - self._starts[index]

    def prefetch(self, starts: Indices, width: int) -> None:
        if self.files.remote:
            for start in starts.tolist():
                for part in self._ranges(start, width):
                    self.files.prefetch(*part)

    def _ranges(self, start: int, width: int) -> Iterator[tuple[int, int, int]]:
        """The files that hold these values, each with its range of bytes."""
        end = start + width
        while start < end:
            index = bisect_right(self._starts, start) - 1
            first, stop = self._starts[index], min(end, self._starts[index + 1])
            size = self._arrays[index].dtype.itemsize
            yield index, (start - first) * size, (stop - first) * size
            start = stop

    def _decode(self, index: int, offset: int, data: memoryview) -> NDArray[Any]:
        array = self._arrays[index]
        values = np.frombuffer(data, np.uint8 if array.dtype.kind == "b" else array.dtype)
        require_in_range(
            values, self._limit, self._what, array.extent.path, offset // values.itemsize
        )
        return values


def require_in_range(
    values: NDArray[Any], limit: int, what: str, where: object, first: int
) -> None:
    if int(values.max()) >= limit or (values.dtype.kind == "i" and values.min() < 0):
        at = int(np.argmax((values >= limit) | (values < 0)))
        rule = (
            f"outside the model's vocabulary of {limit}. Check the tokenizer and model.vocab"
            if what == "token"
            else "which is neither 0 nor 1"
        )
        raise Refused(f"{where} has the {what} {values[at]} at offset {first + at}, {rule}.")
