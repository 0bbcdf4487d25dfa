"""Large arrays whose pages are used again, in a process that frees and makes the same sizes.

The kernel clears a new page, and a virtual machine may first have to get it back from its host.
That costs more than most passes over the array. See journal/fleet-cpu.md.
"""

import math
import mmap
import weakref
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from samebits.system import pages

LEAST_BYTES = 1 << 20  # The allocator uses smaller ones again by itself.
_SIZE_BITS = 4  # that count, so that similar sizes share their pages
_TOO_LARGE = 4  # times an array's size, for a room to serve it


class _Room(NamedTuple):
    mapping: mmap.mmap
    start: int
    size: int


class _Freed:
    """One for the process, as its allocator is. One operation on a dict needs no lock."""

    limit = 0
    rooms: dict[_Room, None] = {}  # noqa: RUF012  # the oldest first


def keep(nbytes: int) -> None:
    """From now on, up to so many freed bytes are kept. The kernel takes any that it needs."""
    _Freed.limit = nbytes
    _drop_the_oldest()


def empty(nbytes: int) -> NDArray[np.uint8]:
    """Its bytes may be anything, and may change until they are written."""
    return np.empty(nbytes, np.uint8) if nbytes < LEAST_BYTES else mapped(nbytes)


def mapped(nbytes: int) -> NDArray[np.uint8]:
    """`empty`, beginning on a page."""
    if not LEAST_BYTES <= nbytes <= _Freed.limit:
        return pages.zeros(nbytes)
    unit = 1 << nbytes.bit_length() - _SIZE_BITS
    size = nbytes + -nbytes % unit
    room = _take(size) or _Room(*pages.mapped(size), size)
    owner = np.frombuffer(room.mapping, np.uint8, nbytes, room.start)  # Every view keeps it alive.
    weakref.finalize(owner, _give_back, room).atexit = False
    return owner


def array(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """`empty`, in that shape."""
    return empty(math.prod(shape) * np.dtype(dtype).itemsize).view(dtype).reshape(shape)


def _take(size: int) -> _Room | None:
    """The smallest that fits, since frames' sizes change by a third from one step to the next."""
    fitting = [x for x in reversed(list(_Freed.rooms)) if size <= x.size < _TOO_LARGE * size]
    for room in sorted(fitting, key=lambda room: room.size):
        with suppress(KeyError, OSError):  # Another thread was quicker, or the kernel refuses.
            del _Freed.rooms[room]
            if room.size > size:  # This splits any huge page, so the kernel can take its rest.
                room.mapping.madvise(mmap.MADV_FREE, room.start + size, room.size - size)
            return room
    return None


def _give_back(room: _Room) -> None:
    with suppress(OSError, AttributeError):  # Pages that the kernel can't take back aren't kept.
        room.mapping.madvise(mmap.MADV_FREE, room.start, room.size)
        _Freed.rooms[room] = None
        _drop_the_oldest()


def _drop_the_oldest() -> None:
    rooms = list(_Freed.rooms)
    over = sum(room.size for room in rooms) - _Freed.limit
    for room in rooms:
        if over <= 0:
            return
        _Freed.rooms.pop(room, None)
        over -= room.size
