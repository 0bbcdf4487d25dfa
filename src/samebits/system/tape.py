"""Records in shared memory that one process appends, and another reads after the writer's death."""

import numpy as np

from samebits.system import shared

_LENGTH = 4  # bytes before each record
_OVERFLOWED = -1


class Tape:
    """A kill at any moment leaves only whole records. Make it before the writer forks."""

    def __init__(self, capacity: int) -> None:
        self._memory = shared.array(capacity, np.uint8)
        self._bytes = self._memory.data
        self._end = shared.array(1, np.int64).data

    def append(self, *parts: bytes | memoryview) -> memoryview | None:
        """Returns the record in its place, or None if the tape is full."""
        size, start = sum(map(len, parts)), self._end[0]
        if start == _OVERFLOWED or start + _LENGTH + size > len(self._bytes):
            self._end[0] = _OVERFLOWED
            return None
        end = start
        for part in size.to_bytes(_LENGTH, "little"), *parts:
            # NumPy lets other threads run while it copies, and touches new pages.
            self._memory[end : end + len(part)] = np.frombuffer(part, np.uint8)
            end += len(part)
        self._end[0] = end
        return self._bytes[start + _LENGTH : end]

    def records(self) -> list[memoryview] | None:
        """All since the tape was last cleared, or None if any of them didn't fit."""
        if self._end[0] == _OVERFLOWED:
            return None
        found, rest = [], self._bytes[: self._end[0]]
        while rest:
            end = _LENGTH + int.from_bytes(rest[:_LENGTH], "little")
            found.append(rest[_LENGTH:end])
            rest = rest[end:]
        return found

    def clear(self) -> None:
        self._end[0] = 0

    def release(self) -> None:
        """Clears it and gives its pages back, in all processes."""
        self.clear()
        shared.release(self._memory)
