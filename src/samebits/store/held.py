"""Copies of a checkpoint's files in a host's memory, which outlive the ranks that wrote them.

Nothing here is trusted: readers check these bytes against the manifest, as they do the store's.
"""

import fcntl
import os
import struct
import threading
import weakref
from collections.abc import Iterator, Sequence
from contextlib import suppress

from samebits.store.files import MAX_DOCUMENT_BYTES, Buffer, Store, as_bytes
from samebits.system import processes

_RECORD = struct.Struct("<128sQ")  # a file's name and size. Its bytes follow.


class HeldFiles:
    """Files of one folder of the store. Make it before forking the processes that use it."""

    def __init__(self) -> None:
        self.fd = processes.memory_file()
        self._lock = threading.Lock()
        weakref.finalize(self, os.close, self.fd)

    @property
    def nbytes(self) -> int:
        return os.fstat(self.fd).st_size

    @property
    def folder(self) -> str:
        return next((os.path.dirname(name) for name, _ in self.places()), "")

    def clear(self) -> None:
        os.ftruncate(self.fd, 0)

    def add(self, name: str, parts: Sequence[Buffer]) -> None:
        """The first file of another folder replaces all. One that finds no room is left out."""
        views = [as_bytes(part) for part in parts]
        header = _RECORD.pack(name.encode(), sum(map(len, views)))
        with self._lock, suppress(OSError):
            fcntl.lockf(self.fd, fcntl.LOCK_EX)
            try:
                if self.folder != os.path.dirname(name):
                    self.clear()
                os.pwritev(self.fd, [header, *views], self.nbytes)
            finally:
                fcntl.lockf(self.fd, fcntl.LOCK_UN)

    def places(self) -> Iterator[tuple[str, range]]:
        """Each file's name and where its bytes lie, up to any whose writer was killed."""
        start, end = 0, self.nbytes
        while (start := start + _RECORD.size) <= end:
            name, size = _RECORD.unpack(os.pread(self.fd, _RECORD.size, start - _RECORD.size))
            if not name[0] or start + size > end:
                return
            yield name.rstrip(b"\0").decode(errors="replace"), range(start, start + size)
            start += size


class HoldingStore(Store):
    """`store`, but what it creates is also put in `held`, and what was there is read from there."""

    def __init__(self, store: Store, held: HeldFiles, reading: bool = True) -> None:
        super().__init__(store.url, store.patience, store.backend)
        self._accepted, self._held = store._accepted, held
        self._places = dict(held.places()) if reading else {}

    def create(self, name: str, parts: Sequence[Buffer], private: bool = False) -> bool:
        created = super().create(name, parts, private)
        self._held.add(name, parts)
        return created

    def size(self, name: str) -> int | None:
        return len(self._places[name]) if name in self._places else super().size(name)

    def read(self, name: str, limit: int = MAX_DOCUMENT_BYTES) -> bytes | None:
        if (place := self._places.get(name)) is None:
            return super().read(name, limit)
        return os.pread(self._held.fd, len(place), place.start)

    def read_into(self, name: str, offset: int, parts: Sequence[Buffer]) -> int:
        if (place := self._places.get(name)) is None:
            return super().read_into(name, offset, parts)
        done = 0
        for view in map(as_bytes, parts):
            rest = place[offset + done :]
            done += os.preadv(self._held.fd, [view[: len(rest)]], rest.start)
        return done
