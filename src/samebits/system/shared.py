"""Memory that forked processes share, and the counters that they wait on.

All of it is made before the fork. It has no name, so the size of /dev/shm doesn't
limit it, and the kernel frees it with the last process, however that ends.
"""

import copy
import ctypes
import math
import mmap
import os
import weakref
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from samebits import text
from samebits.arithmetic import wait
from samebits.errors import Refused
from samebits.system import machine, pages, processes
from samebits.system.pages import HUGE_PAGE

T = TypeVar("T")

SPINS = 20_000  # about 0.4 ms: longer than ranks in step differ by, shorter than a time slice
_LINE = 16  # words in a cache line
_WORD = 2**32
# Linux's numbers for what the mmap module doesn't name.
_FIXED, _NO_RESERVE, _COLLAPSE = 0x10, 0x4000, 25
_ANONYMOUS = mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _NO_RESERVE
_RECORDED: ContextVar[list[NDArray[np.uint8]] | None] = ContextVar("mappings", default=None)


def array(shape: int | tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """A page-aligned array of zeros. Only the pages that are touched take memory."""
    count = shape if isinstance(shape, int) else math.prod(shape)
    return np.frombuffer(_map(count * np.dtype(dtype).itemsize).data, dtype, count).reshape(shape)


class Region:
    """Memory whose size is known only after the fork. It begins as zeros, and never shrinks.

    Up to `expected` bytes have the same address in every process.
    """

    def __init__(self, expected: int = 0) -> None:
        self.file = processes.memory_file()
        weakref.finalize(self, os.close, self.file)
        self.expected = _map(expected, self.file) if expected else np.empty(0, np.uint8)

    def array(self, nbytes: int, index: int = 0, count: int = 1) -> NDArray[np.uint8]:
        """The first `nbytes` of this memory, all to be used. For the rest, see `will_use`."""
        fits = nbytes <= len(self.expected)
        memory = self.expected[:nbytes] if fits else _map(nbytes, self.file)
        will_use(memory, index, count)
        return memory


def _map(size: int, file: int = -1) -> NDArray[np.uint8]:
    """To begin on a huge page, as it must to get any, a mapping is laid over a larger one."""
    size = max(size, 1)
    try:
        memory = pages.zeros(size, _ANONYMOUS)
        if file >= 0:
            os.posix_fallocate(file, size - 1, 1)
        flags = _FIXED | (_ANONYMOUS if file < 0 else mmap.MAP_SHARED)
        _system("mmap", memory, mmap.PROT_READ | mmap.PROT_WRITE, flags, file, 0)
    except (OSError, OverflowError) as error:
        raise Refused(
            f"Can't map {text.size(size)} of shared memory: {error}. "
            "Raise `ulimit -v` and `ulimit -f`, or use more hosts."
        ) from None
    record(memory)
    return memory


def record(memory: NDArray[np.uint8]) -> None:
    """Tell the `WorkBoard` that is recording, if any, about memory that its ranks will share."""
    if (mappings := _RECORDED.get()) is not None:
        mappings.append(memory)


def will_use(part: NDArray[Any], index: int = 0, count: int = 1) -> None:
    """Put a contiguous `part` of an `array` on huge pages, as far as they lie wholly inside it.

    Linux gives shared memory none unless it is asked in this way. They take their memory at once,
    and serve every process. `count` callers can divide the work, each with its own `index`.
    """
    memory = part.reshape(-1).view(np.uint8)[-part.ctypes.data % HUGE_PAGE :]
    whole = len(memory) // HUGE_PAGE
    first, last = (whole * each // count * HUGE_PAGE for each in (index, index + 1))
    if first < last:
        memory[first:last:HUGE_PAGE].max()  # a range without any small page would be refused
        with suppress(OSError):  # before Linux 6.1, or none is free: small pages only cost time
            _system("madvise", memory[first:last], _COLLAPSE)


def is_resident(memory: NDArray[np.uint8]) -> bool:
    """Whether most of an `array`'s pages have been touched, by any process."""
    states = np.zeros(-(-len(memory) // mmap.PAGESIZE), np.uint8)
    with suppress(OSError):
        _system("mincore", memory, states.ctypes.data)
    return bool((states & 1).mean() > 0.5)


def release(part: NDArray[Any]) -> None:
    """Give back the whole pages in a contiguous `part`, shared or private. They become zeros."""
    memory = part.reshape(-1).view(np.uint8)[-part.ctypes.data % mmap.PAGESIZE :]
    if len(memory := memory[: len(memory) - len(memory) % mmap.PAGESIZE]):
        try:
            _system("madvise", memory, mmap.MADV_REMOVE)
        except OSError:  # it is private
            _system("madvise", memory, mmap.MADV_DONTNEED)


def _system(name: str, memory: NDArray[np.uint8], *arguments: int) -> None:
    call = ctypes.CDLL(None, use_errno=True)[name]
    call.restype = ctypes.c_long
    if call(*map(ctypes.c_long, (memory.ctypes.data, len(memory), *arguments))) == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def require_memory(nbytes: int, what: str) -> None:
    """Refuse now, where touching the pages later would get a rank killed."""
    if nbytes > (available := machine.available_memory()):
        raise Refused(
            f"{what} needs {text.size(nbytes)} of memory, and this host has "
            f"{text.size(available)} free. Use more hosts, or free some memory."
        )


class WorkBoard:
    """Where a host's ranks offer their large kernel calls to each other. See native/stealing.h.

    A rank that waits for a counter computes blocks of those calls meanwhile, so that nobody waits
    long for a slow core. That needs all of a call's arrays to be in memory made under `recording`.
    """

    def __init__(self, ranks: int) -> None:
        self._board = array(wait.board_bytes(ranks), np.uint8)
        self._mappings: list[NDArray[np.uint8]] = []  # kept, so that no address is used again

    @contextmanager
    def recording(self) -> Iterator[None]:
        token = _RECORDED.set(self._mappings)
        try:
            yield
        finally:
            _RECORDED.reset(token)

    def join(self, index: int) -> None:
        """For the rest of this process's life, on the thread that calls the kernels."""
        ranges = [(x.ctypes.data, x.ctypes.data + len(x)) for x in self._mappings]
        wait.join_board(self._board, np.array(ranges, np.uintp).tobytes(), index)


def result_of(future: Future[T]) -> T:
    """`future.result()`, but a thread that has joined a `WorkBoard` works for others meanwhile."""
    done = np.zeros(1, np.uint32)

    def finish(_: Future[T]) -> None:
        wait.store(done, 0, 1)
        wait.wake(done, 0)

    future.add_done_callback(finish)
    while not wait.wait(done, 0, 0, 0, 3600.0):  # no spinning: the other thread needs this core
        pass
    return future.result()


class Counters:
    """32-bit counters, from 0. What was written before a change is seen by whoever sees it.

    Each has a cache line, in which a second word counts its sleepers: a change makes a system
    call only if there are any.
    """

    def __init__(self, count: int) -> None:
        self._words = array(count * _LINE, np.uint32)

    def get(self, index: int) -> int:
        return wait.load(self._words, index * _LINE)

    def set(self, index: int, value: int) -> None:
        wait.store(self._words, index * _LINE, value % _WORD)
        self._wake(index * _LINE)

    def add(self, index: int, amount: int = 1) -> int:
        value = wait.add(self._words, index * _LINE, amount % _WORD)
        self._wake(index * _LINE)
        return value

    def reached(self, index: int, at_least: int) -> bool:
        """Whether `wait` would return at once."""
        return (self.get(index) - at_least) % _WORD < _WORD // 2

    def wait(self, index: int, at_least: int, spin: bool = False) -> None:
        """Wait until the counter is `at_least`, or up to 2**31 past it, counting with wrap-around.

        There is no time-out: if the process that should move it dies, this one is killed.
        """
        words, at = self._words, index * _LINE
        value = wait.load(words, at)
        while (value - at_least) % _WORD >= _WORD // 2:
            old = value
            if spin:
                value = wait.wait(words, at, old, SPINS, 0.0)
            if value == old:
                wait.add(words, at + 1, 1)
                value = wait.wait(words, at, old, 0, 3600.0)
                wait.add(words, at + 1, _WORD - 1)

    def _wake(self, at: int) -> None:
        # Adding 0, unlike a load, can't be reordered before the change, and so miss a sleeper.
        if wait.add(self._words, at + 1, 0):
            wait.wake(self._words, at)


class Semaphore:
    """Lets `slots` holders in at a time, from any process, in the order in which they came."""

    def __init__(self, slots: int) -> None:
        self._slots, self._counters = slots, Counters(2)  # those who have come, and have left

    def __enter__(self) -> None:
        self._counters.wait(1, self._counters.add(0) - self._slots)

    def __exit__(self, *error: object) -> None:
        self._counters.add(1)


class Barriers:
    """Barrier i opens once in each round, when `parties[i]` arrivals have come.

    Only the last arrival wakes the waiters. The next round's arrivals must not start before that.
    """

    def __init__(self, parties: list[int]) -> None:
        self._parties = parties
        self._arrivals = array(max(1, len(parties)) * _LINE, np.uint32)  # nobody waits on these
        self._rounds = Counters(max(1, len(parties)))

    def with_parties(self, parties: list[int]) -> "Barriers":
        """The first of these barriers, for parties that were not known before the fork."""
        barriers = copy.copy(self)
        barriers._parties = parties
        return barriers

    def arrive(self, index: int = 0) -> None:
        if wait.add(self._arrivals, index * _LINE, 1) == self._parties[index]:
            wait.store(self._arrivals, index * _LINE, 0)
            self._rounds.add(index)

    def wait(self, index: int, rounds: int, spin: bool = False) -> None:
        """Return once the barrier has opened `rounds` times."""
        if self._parties[index]:
            self._rounds.wait(index, rounds, spin)

    def has_opened(self, index: int, rounds: int) -> bool:
        """Whether `wait` would return at once."""
        return not self._parties[index] or self._rounds.reached(index, rounds)
