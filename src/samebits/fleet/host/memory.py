"""Where an owner's totals and states lie. Every frame writes a total, so totals come first."""

import math
import threading
import time
import weakref
from concurrent.futures import Future, wait
from contextlib import suppress

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.errors import Refused, Unavailable
from samebits.fleet.host.coded_sums import CodedSums
from samebits.system import disk_arrays, local_disk, machine, pages, recycling
from samebits.system.lost_pages import LostPages

LEAST_FILE_BYTES = 1 << 20
# For spooled frames to make room on a full disk. The longer wait is for a state that memory lacks
# the room for, since its host might be killed.
DISK_SECONDS, STARVED_SECONDS, RETRY_SECONDS = 1.0, 30.0, 0.1
# A disk that makes no file in so long is passed over, but only if memory has this much to spare.
HUNG_SECONDS, SPARE_BYTES = 5.0, 1 << 30
HUNG_LOOKS = 6  # after which a host that needs its disk gives up
LEFT_BY_REBUILDS = 3 << 29  # of the machine's memory, when they borrow some beyond the budget
PLAIN_TOTAL = 4  # bytes a value, in each open step
CODED_TOTALS = 3  # in all open steps. One has about 1.1, and 2.3 in a run's first steps.

Sums = Array | CodedSums


class Memory:
    """Past the `budget`, states are mappings of files, and totals are coded.

    It leaves room for the totals of the values that the host `owns`, and for those of as many more.
    """

    def __init__(self, budget: int, open_steps: int = 2) -> None:
        self._budget, self.owns = budget, 0
        self._for_totals = open_steps * PLAIN_TOTAL + CODED_TOTALS
        # One operation on a dict needs no lock.
        self._in_memory: dict[int, int] = {}
        self._in_files: dict[int, int] = {}
        self._wanted: dict[int, int] = {}  # by thread
        self._starved: set[int] = set()  # those threads that memory has no room for either
        self._disk_stays_full = False
        self._lost_pages: dict[int, LostPages] = {}
        self._overdue: Future[Array] | None = None
        self._borrowing = threading.Lock()
        self.trusts_the_disk = True

    @property
    def on_disk(self) -> int:
        """With the files that are about to be made."""
        return sum([*self._in_files.copy().values(), *self._wanted.copy().values()])

    @property
    def is_starved(self) -> bool:
        """Whether a state waits that neither the disk nor memory has room for."""
        return bool(self._starved)

    def is_a_file(self, array: Array) -> bool:
        """For what `empty` returned."""
        return id(array.base) in self._in_files

    def has_lost_a_page(self, array: Array) -> bool:
        """Whether its file has failed a read or a write, so that some of it is now zeros."""
        return self.is_a_file(array) and self._lost_pages[id(array.base)].any

    def sums(self, shape: tuple[int, ...]) -> Sums:
        nbytes = 4 * math.prod(shape)
        if nbytes < LEAST_FILE_BYTES:
            return np.zeros(shape, np.int32)
        if self._room() < 0:
            return CodedSums(shape)
        sums = recycling.array(shape, np.int32)
        sums.fill(0)
        return sums

    def empty(self, nbytes: int) -> Array:
        if nbytes < LEAST_FILE_BYTES:
            return np.empty(nbytes, np.uint8)
        if nbytes > self._room() and (array := self._on_the_disk(nbytes)) is not None:
            return array
        return _counted(recycling.empty(nbytes)[:], self._in_memory)

    def for_rebuilding(self, nbytes: int) -> Array:
        """A rebuild writes it once for each step, so it borrows any memory that is idle."""
        with self._borrowing:
            is_file = nbytes >= LEAST_FILE_BYTES and nbytes > self._room()
            if is_file and machine.available_memory() > nbytes + LEFT_BY_REBUILDS:
                array = pages.zeros(nbytes)
                array.fill(0)  # so that the next rebuild sees what is left
                return array
        return self.empty(nbytes)

    def _on_the_disk(self, nbytes: int) -> Array | None:
        """Without room there, memory is the only hope."""
        thread, began = threading.get_ident(), time.monotonic()
        self._wanted[thread] = nbytes
        try:
            while True:
                with suppress(Refused):
                    array = self._in_a_file(nbytes)
                    return None if array is None else self._watched(array)
                waited = time.monotonic() - began
                self._disk_stays_full |= waited >= STARVED_SECONDS
                if waited >= DISK_SECONDS:
                    if self._disk_stays_full or _fits_in_memory(nbytes):
                        return None
                    self._starved.add(thread)
                time.sleep(RETRY_SECONDS)
        finally:
            del self._wanted[thread]
            self._starved.discard(thread)

    def _watched(self, array: Array) -> Array:
        self._disk_stays_full = False
        self._lost_pages[key := id(array.base)] = LostPages(array)
        weakref.finalize(array.base, self._lost_pages.pop, key)
        return _counted(array, self._in_files)

    def _in_a_file(self, nbytes: int) -> Array | None:
        """None if the disk hangs or spoils files, and memory can do without it.

        If memory can't, other hosts had better take this one's shards than wait.
        """
        hangs = (overdue := self._overdue) and not overdue.done()
        if (hangs or not self.trusts_the_disk) and _fits_in_memory(nbytes):
            return None
        self._overdue = None
        made = local_disk.aside(lambda: disk_arrays.on_disk({0: (nbytes,)}, np.uint8)[0])
        for _ in range(HUNG_LOOKS):
            if wait([made], HUNG_SECONDS).done:
                return made.result()
            if _fits_in_memory(nbytes):
                self._overdue = made
                return None
        raise Unavailable(
            f"This host's disk has not answered for {HUNG_LOOKS * HUNG_SECONDS:g} s, and its "
            "memory has no room for its shards. Check the disk that TMPDIR is on."
        )

    def _room(self) -> int:
        in_states = sum(self._in_memory.copy().values())
        return self._budget - self._for_totals * self.owns - in_states


def _fits_in_memory(nbytes: int) -> bool:
    return machine.available_memory() > nbytes + SPARE_BYTES


def _counted(array: Array, sizes: dict[int, int]) -> Array:
    sizes[key := id(array.base)] = array.nbytes
    weakref.finalize(array.base, sizes.pop, key)
    return array
