"""One rank's results of attention, which wait for backward in memory or on the disk.

Only a thread of its own touches the disk. A result that isn't back in time is computed again.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from xxhash import xxh3_128_digest

from samebits.arithmetic.floats import Array
from samebits.system.spool import Bytes, Lost, Spool, Spooled


class _Kept:
    def __init__(self, result: Array) -> None:
        data = result.tobytes()
        self.nbytes, self.hash = len(data), xxh3_128_digest(data)
        self.data: Bytes | None = data
        self.on_disk: Spooled | None = None
        self.is_needed_soon = False


class AttentionSpool:
    """The last results, which backward needs first, stay in memory. Earlier ones pass through."""

    def __init__(self, memory_bytes: int, disk_bytes: int) -> None:
        self._memory_bytes, self._disk = memory_bytes, Spool(0, disk_bytes)
        self._kept: dict[int, _Kept] = {}
        self._mover = ThreadPoolExecutor(1, "attention")

    def clear(self) -> None:
        """An abandoned leaf leaves some."""
        while self._kept:
            self._drop(self._kept.popitem()[1])

    def keep(self, node: int, result: Array, later_bytes: int) -> None:
        if result.nbytes > self._room():
            return
        kept = self._kept[node] = _Kept(result)
        if result.nbytes + later_bytes > self._memory_bytes:
            self._mover.submit(self._write, kept)

    def restore(self, node: int, result: Array) -> bool:
        is_restored = False
        if kept := self._kept.pop(node, None):
            if (data := kept.data) is not None and xxh3_128_digest(data) == kept.hash:
                result[...] = np.frombuffer(data, result.dtype).reshape(result.shape)
                is_restored = True
            self._drop(kept)
        self._read_ahead()
        return is_restored

    def _room(self) -> int:
        in_memory = (x for x in self._kept.values() if x.data is not None or x.is_needed_soon)
        return self._memory_bytes - sum(each.nbytes for each in in_memory)

    def _read_ahead(self) -> None:
        room = self._room()
        for kept in reversed(self._kept.values()):
            if kept.is_needed_soon or (kept.data is None and not kept.on_disk):
                continue
            room -= kept.nbytes if kept.data is None else 0
            if room < 0:
                return
            kept.is_needed_soon = True
            self._mover.submit(self._read, kept)

    def _drop(self, kept: _Kept) -> None:
        kept.data, kept.is_needed_soon = None, False
        self._mover.submit(self._forget, kept)

    # The rest is for the mover's thread.

    def _write(self, kept: _Kept) -> None:
        """Its memory goes to a later result, even if the disk refuses it."""
        if (data := kept.data) is not None and not kept.is_needed_soon:
            kept.on_disk = self._disk.put(data)
            kept.data = None

    def _read(self, kept: _Kept) -> None:
        if kept.is_needed_soon and kept.data is None and kept.on_disk:
            with suppress(Lost):
                kept.data = kept.on_disk.read()

    def _forget(self, kept: _Kept) -> None:
        """Even to close a file can wait for the disk."""
        kept.data = kept.on_disk = None
