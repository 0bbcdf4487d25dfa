"""A host's copies of parts of a checkpoint's files, which outlive the ranks that made them.

Nothing here is trusted: readers check these bytes against the manifest, as they do the store's.
"""

import fcntl
import math
import os
import struct
import threading
import time
import weakref
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from samebits.store.files import Buffer, Store, as_bytes
from samebits.system import local_disk, processes

# How much longer than the store a rank's copies may take. On a slower disk they aren't worth it.
GRACE_SECONDS = 10.0
_RECORD = struct.Struct("<128s2Q")  # a file's name, an offset in it and a size. The bytes follow.


class Extent(NamedTuple):
    """`size` bytes from `offset` of the store's file `name`, which are held at `start`."""

    name: str
    offset: int
    size: int
    start: int


class HeldFiles:
    """Parts of the files of one folder of the store. Make it before forking those that use it.

    It is on the local disk if there is one. The kernel then keeps it in memory while there is
    room, and drops it from there before it would kill a rank.
    """

    def __init__(self) -> None:
        on_disk = local_disk.unnamed_file()
        self.on_disk = on_disk is not None
        self.fd = processes.memory_file() if on_disk is None else on_disk
        self._lock = threading.Lock()
        weakref.finalize(self, os.close, self.fd)

    @property
    def nbytes(self) -> int:
        return os.fstat(self.fd).st_size

    @property
    def folder(self) -> str:
        return next((os.path.dirname(extent.name) for extent in self.extents()), "")

    def truncate(self, size: int = 0) -> None:
        with suppress(OSError):
            os.ftruncate(self.fd, size)

    def add(self, name: str, offset: int, parts: Sequence[Buffer], most: float = math.inf) -> None:
        """A part of another folder's file replaces all. One that finds no room, or would make
        this larger than `most`, is left out."""
        views = [as_bytes(part) for part in parts]
        size = sum(map(len, views))
        with self._lock, suppress(OSError):
            fcntl.lockf(self.fd, fcntl.LOCK_EX)
            try:
                if self.folder != os.path.dirname(name):
                    self.truncate()
                if (end := self.nbytes) + _RECORD.size + size <= most:
                    self._append(end, _RECORD.pack(name.encode(), offset, size), views)
            finally:
                fcntl.lockf(self.fd, fcntl.LOCK_UN)

    def _append(self, end: int, header: bytes, views: list[memoryview]) -> None:
        """The header goes last, so that a writer that is killed leaves none."""
        at = end + len(header)
        try:
            for view in views:
                while view:
                    written = os.pwrite(self.fd, view, at)
                    view, at = view[written:], at + written
            os.pwrite(self.fd, header, end)
        except OSError:
            self.truncate(end)

    def extents(self) -> Iterator[Extent]:
        """In the order of their writing, up to any whose writer was killed."""
        start, end = 0, self.nbytes
        while (start := start + _RECORD.size) <= end:
            self.read_into(start - _RECORD.size, [header := bytearray(_RECORD.size)])
            name, offset, size = _RECORD.unpack(header)
            if not name[0] or start + size > end:
                return
            yield Extent(name.rstrip(b"\0").decode(errors="replace"), offset, size, start)
            start += size

    def read_into(self, start: int, parts: Sequence[Buffer]) -> None:
        """What a failing disk can't give is left as it was, to fail its checksum."""
        with suppress(OSError):
            for view in map(as_bytes, parts):
                os.preadv(self.fd, [view], start)
                start += len(view)


class HoldingStore(Store):
    """`store`, but what is created in it, or read from it in ranges, is also added to `held`."""

    def __init__(self, store: Store, held: HeldFiles, most: float = math.inf) -> None:
        super().__init__(store.url, store.patience, store.backend)
        self._accepted, self._held, self._most = store._accepted, held, most
        self._credit = GRACE_SECONDS

    def create(self, name: str, parts: Sequence[Buffer], private: bool = False) -> bool:
        began = time.monotonic()
        created = super().create(name, parts, private)
        self._hold(name, 0, parts, began)
        return created

    def read_into(self, name: str, offset: int, parts: Sequence[Buffer]) -> int:
        began = time.monotonic()
        done = super().read_into(name, offset, parts)
        self._hold(name, offset, parts, began)
        return done

    def _hold(self, name: str, offset: int, parts: Sequence[Buffer], began: float) -> None:
        stored = time.monotonic()
        self._credit += stored - began
        if self._credit > 0:
            self._held.add(name, offset, parts, self._most)
            spent = time.monotonic() - stored
            self._credit -= spent
