"""A temporary file that is read back only with the checksums that were taken as it was written."""

import io
import os
from bisect import bisect_right
from pathlib import Path
from typing import Any

from samebits.system import local_disk

_BLOCK = 1 << 20


class StagedFile(io.FileIO):
    """It grows at its end. What is written over earlier bytes, as a header is, stays in memory."""

    def __init__(self, path: Path) -> None:
        super().__init__(path, "w+")
        self._ends, self._checksums = [0], list[int]()
        self._patches: list[tuple[int, bytes]] = []

    @property
    def size(self) -> int:
        return self._ends[-1]

    def write(self, data: Any) -> int:
        block, at = memoryview(data).cast("B")[:_BLOCK], self.tell()
        if at < self.size:
            self._patches.append((at, patch := bytes(block[: self.size - at])))
            self.seek(len(patch), os.SEEK_CUR)
            return len(patch)
        count = super().write(block)
        self._ends.append(at + count)
        self._checksums.append(local_disk.checksum(block[:count]))
        return count

    def stretch(self, start: int, stop: int) -> bytes:
        """These bytes, or fewer at its end. Several threads may call it."""
        stop = min(stop, self.size)
        number = bisect_right(self._ends, start) - 1
        first, data = self._ends[number], bytearray()
        while (at := self._ends[number]) < stop:
            block = os.pread(self.fileno(), self._ends[number + 1] - at, at)
            local_disk.require_unchanged(memoryview(block), self._checksums[number])
            data += block
            number += 1
        for at, patch in self._patches:
            if (low := max(at, start)) < (high := min(at + len(patch), stop)):
                data[low - first : high - first] = patch[low - at : high - at]
        return bytes(memoryview(data)[start - first : stop - first])
