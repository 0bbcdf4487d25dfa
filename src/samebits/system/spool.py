"""Bytes that wait in memory or on this host's disk. Any may be refused or lost."""

import math
import threading
import time
from collections.abc import Callable
from functools import partial

from xxhash import xxh3_128_digest

from samebits.errors import Unavailable
from samebits.system.local_disk import SpillFile

Bytes = bytes | bytearray | memoryview

SEGMENT_BYTES = 256 << 20  # A file goes with the last thing in it.
LEFT_FREE = 2 << 30  # of the disk
REST_SECONDS = 10.0  # for a disk that is full. One that has lost something is used no more.


class Lost(Exception):
    """What was spooled can't be read back as it was."""


class Spooled:
    """It keeps its room for as long as anything refers to it."""

    def __init__(self, read: Callable[[bytes], Bytes], data: Bytes, room: "_Room") -> None:
        self.nbytes, self.hash = len(data), xxh3_128_digest(data)
        self._read, self._room = read, room

    def read(self) -> Bytes:
        return self._read(self.hash)


class _Budget:
    def __init__(self, nbytes: int) -> None:
        self.left, self.lock = nbytes, threading.RLock()  # The collector may run inside it.


class _Room:
    """Bytes of a budget, which go back to it with this object."""

    def __init__(self, budget: _Budget) -> None:
        self._budget, self.nbytes = budget, 0

    def grow(self, nbytes: int) -> bool:
        with self._budget.lock:
            if nbytes > self._budget.left:
                return False
            self._budget.left -= nbytes
            self.nbytes += nbytes
            return True

    def __del__(self) -> None:
        with self._budget.lock:
            self._budget.left += self.nbytes


class Spool:
    """For any thread that may wait for the disk."""

    def __init__(self, memory_bytes: int, disk_bytes: int) -> None:
        self._memory, self._disk = _Budget(memory_bytes), _Budget(disk_bytes)
        self._segment_bytes = min(SEGMENT_BYTES, disk_bytes // 8)
        self._segment: tuple[SpillFile, _Room] | None = None
        self._writing = threading.Lock()
        self._rests_until = 0.0

    def put(self, data: Bytes) -> Spooled | None:
        """None if there is no room. Memory keeps `data` itself, so nothing may change it."""
        if (room := _Room(self._memory)).grow(len(data)):
            return Spooled(partial(_checked, data), data, room)
        with self._writing:
            if time.monotonic() < self._rests_until:
                return None
            try:
                return self._write(data)
            except OSError:
                self._rest(REST_SECONDS)
                return None

    def _write(self, data: Bytes) -> Spooled | None:
        file, room = self._segment = self._segment or (SpillFile(), _Room(self._disk))
        if not file.has_room(len(data) + LEFT_FREE // 2):
            self._rest(REST_SECONDS)
            return None
        if not room.grow(len(data)):
            self._segment = None
            return None
        if room.nbytes >= self._segment_bytes:
            self._segment = None
        return Spooled(partial(self._read, file, file.append(memoryview(data))), data, room)

    def _read(self, file: SpillFile, place: range, hash: bytes) -> Bytes:
        try:
            return _checked(file.read(place), hash)
        except (Lost, Unavailable) as error:
            self._rest(math.inf)
            raise Lost(str(error)) from None

    def _rest(self, seconds: float) -> None:
        self._segment = None
        self._rests_until = max(self._rests_until, time.monotonic() + seconds)


def _checked(data: Bytes, hash: bytes) -> Bytes:
    if xxh3_128_digest(data) != hash:
        raise Lost("it has changed since it was spooled")
    return data
