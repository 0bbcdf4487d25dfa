"""Bytes that wait in memory or on this host's disk. Any may be refused or lost.

No caller waits long for a disk that hangs or crawls. See journal/fleet-disk.md.
"""

import _thread
import math
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from xxhash import xxh3_128_digest

from samebits.errors import Unavailable
from samebits.system.local_disk import LEFT_FREE, SpillFile, aside

Bytes = bytes | bytearray | memoryview
Result = TypeVar("Result")

SEGMENT_BYTES = 256 << 20  # A file goes with the last thing in it.
REST_SECONDS = 10.0  # for a disk that is full. One that has lost something is used no more.
# A disk is too slow once it is so many seconds behind one with this rate and latency.
PATIENCE, LEAST_RATE, LATENCY = 5.0, 10e6, 0.05
SLOW_REST_SECONDS = 120.0


class Lost(Exception):
    """What was spooled can't be read back as it was."""


class Spooled:
    """It keeps its room for as long as anything refers to it."""

    def __init__(self, read: Callable[[bytes], Bytes], data: Bytes, room: "_Room") -> None:
        self.nbytes, self.hash = len(data), xxh3_128_digest(data)
        self._read, self._room = read, room

    def read(self) -> Bytes:
        return self._read(self.hash)


def room_held_by(spooled: Iterable[Spooled]) -> int:
    """With all else that is in their files."""
    return sum(room.nbytes for room in {each._room for each in spooled})


class _Budget:
    def __init__(self, limit: int) -> None:
        self.limit, self.used = limit, 0
        self.lock = threading.RLock()  # The collector may run inside it.


class _Room:
    """Bytes of a budget, which go back to it with this object."""

    def __init__(self, budget: _Budget) -> None:
        self._budget, self.nbytes = budget, 0

    def grow(self, nbytes: int) -> bool:
        with self._budget.lock:
            if self._budget.used + nbytes > self._budget.limit:
                return False
            self._budget.used += nbytes
            self.nbytes += nbytes
            return True

    def __del__(self) -> None:
        with self._budget.lock:
            self._budget.used -= self.nbytes


class _Segment(_Room):
    def __init__(self, budget: _Budget) -> None:
        super().__init__(budget)
        self.file = SpillFile()

    def __del__(self) -> None:
        """Even to close a file can wait for the disk. `threading` has locks that may be held."""
        super().__del__()
        with suppress(RuntimeError):  # With no memory for a thread, it is closed here.
            _thread.start_new_thread(list.clear, ([vars(self).pop("file")],))


class Spool:
    """For any thread that may wait for some seconds."""

    def __init__(self, memory_bytes: int, disk_bytes: int) -> None:
        self._memory, self._disk = _Budget(memory_bytes), _Budget(disk_bytes)
        self._segments: dict[bool, _Segment] = {}  # that have room, by `is_apart`
        self._writing = threading.Lock()
        self._rests_until = self._behind = 0.0
        self._overdue: Future[Any] | None = None

    @property
    def on_disk(self) -> int:
        return self._disk.used

    @property
    def room_on_disk(self) -> int:
        """Under its limit. It is negative if that was lowered too far."""
        return self._disk.limit - self._disk.used

    def limit_disk(self, nbytes: int) -> None:
        """What is on the disk stays until its keepers let go of it."""
        self._disk.limit = nbytes
        if self.room_on_disk < 0:
            self._segments.clear()

    def put(self, data: Bytes, is_apart: bool = False) -> Spooled | None:
        """None if there is no room. Memory keeps `data` itself, so nothing may change it.

        What `is_apart` shares no file with the rest, so that neither keeps the other's room.
        """
        if (room := _Room(self._memory)).grow(len(data)):
            return Spooled(partial(_checked, data), data, room)
        with self._writing:
            if time.monotonic() < self._rests_until:
                return None
            try:
                return self._write(data, is_apart)
            except OSError:
                self._rest(REST_SECONDS)
                return None

    def _write(self, data: Bytes, is_apart: bool) -> Spooled | None:
        segment = self._segments.pop(is_apart, None) or _Segment(self._disk)
        if not segment.grow(len(data)):
            self._segments.clear()
            return None
        place = self._in_time(partial(_append, segment.file, data), len(data))
        if place is None:
            self._rest(REST_SECONDS)
            return None
        if segment.nbytes < min(SEGMENT_BYTES, self._disk.limit // 8):
            self._segments[is_apart] = segment
        return Spooled(partial(self._read, segment, place), data, segment)

    def _read(self, segment: _Segment, place: range, hash: bytes) -> Bytes:
        try:
            return _checked(self._in_time(partial(segment.file.read, place), len(place)), hash)
        except TimeoutError:
            raise Lost("the disk is too slow") from None
        except (Lost, Unavailable) as error:
            self._rest(math.inf)
            raise Lost(str(error)) from None

    def _in_time(self, work: Callable[[], Result], nbytes: int) -> Result:
        """Raises `TimeoutError` if it takes too long, and until work that did has ended."""
        if self._overdue and not self._overdue.done():
            raise TimeoutError
        due, future = time.monotonic() + LATENCY + nbytes / LEAST_RATE, aside(work)
        if wait([future], due + PATIENCE - self._behind - time.monotonic()).not_done:
            self._overdue, self._behind = future, 0.0
            self._rest(SLOW_REST_SECONDS)
            raise TimeoutError
        self._behind = min(max(self._behind + time.monotonic() - due, 0.0), PATIENCE)
        return future.result()

    def _rest(self, seconds: float) -> None:
        self._segments.clear()
        self._rests_until = max(self._rests_until, time.monotonic() + seconds)


def _append(file: SpillFile, data: Bytes) -> range | None:
    return file.append(memoryview(data)) if file.has_room(len(data) + LEFT_FREE // 2) else None


def _checked(data: Bytes, hash: bytes) -> Bytes:
    if xxh3_128_digest(data) != hash:
        raise Lost("it has changed since it was spooled")
    return data
