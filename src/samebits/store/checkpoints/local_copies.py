"""A host's copies of parts of a checkpoint's files, which outlive the ranks that made them.

Nothing here is trusted: readers check these bytes against the manifest, as they do the store's.
"""

import fcntl
import math
import os
import struct
import threading
import weakref
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from samebits.store.backends.files import Buffer, Store, as_bytes
from samebits.store.checkpoints.shards import FROZEN_FOLDER
from samebits.system import local_disk, processes

BACKLOG_BYTES = 32 << 20  # that a rank keeps for a disk that is behind the store
_RECORD = struct.Struct("<128s2Q")  # a file's name, an offset in it and a size. The bytes follow.


class Extent(NamedTuple):
    """`size` bytes from `offset` of the store's file `name`, which are held at `start`."""

    name: str
    offset: int
    size: int
    start: int


class _Copy(NamedTuple):
    name: str
    offset: int
    parts: Sequence[Buffer]
    most: float


class HeldFiles:
    """Parts of the files of one folder of the store. Make it before forking those that use it.

    It is on the local disk if there is one. The kernel then keeps it in memory while there is
    room, and drops it from there before it would kill a rank.
    """

    def __init__(self, disk: bool = True) -> None:
        on_disk = local_disk.unnamed_file() if disk else None
        self.on_disk = on_disk is not None
        self.fd = processes.memory_file() if on_disk is None else on_disk
        self._lock = threading.Lock()
        self._backlog: deque[_Copy] = deque()
        self._writer: threading.Thread | None = None
        self._trial: threading.Thread | None = None
        weakref.finalize(self, os.close, self.fd)

    @property
    def nbytes(self) -> int:
        return os.fstat(self.fd).st_size

    @property
    def folder(self) -> str:
        return next((os.path.dirname(extent.name) for extent in self.extents()), "")

    def answers(self, seconds: float, empty: bool = False) -> bool:
        """Whether the disk takes a change in time. It isn't asked again until it has answered."""
        if self._trial and self._trial.is_alive():
            return False

        def change() -> None:
            self.truncate(0 if empty else self.nbytes)

        self._trial = threading.Thread(target=change, daemon=True)
        self._trial.start()
        self._trial.join(seconds)
        return not self._trial.is_alive()

    def truncate(self, size: int = 0) -> None:
        with suppress(OSError):
            os.ftruncate(self.fd, size)

    def add_later(self, name: str, offset: int, parts: Sequence[Buffer], most: float) -> None:
        """`add` on another thread, so that no disk holds up the caller. Don't change `parts`."""
        with self._lock:
            self._backlog.append(_Copy(name, offset, parts, most))
            if not self._writer:
                self._writer = threading.Thread(target=self._write_backlog, daemon=True)
                self._writer.start()

    def shed(self, name: str) -> None:
        """Gives up the waiting copies of a file, if the disk is too far behind."""
        with self._lock:
            waiting = sum(len(as_bytes(part)) for copy in self._backlog for part in copy.parts)
            if waiting > BACKLOG_BYTES:
                self._backlog = deque(copy for copy in self._backlog if copy.name != name)

    def _write_backlog(self) -> None:
        while copy := self._next_copy():
            self.add(*copy)

    def _next_copy(self) -> _Copy | None:
        with self._lock:
            if self._backlog:
                return self._backlog.popleft()
            self._writer = None
            return None

    def add(self, name: str, offset: int, parts: Sequence[Buffer], most: float = math.inf) -> None:
        """A part of another folder's file replaces all. One that finds no room, or would make
        this larger than `most`, is left out. One thread of a process calls this at a time."""
        views = [as_bytes(part) for part in parts]
        size = sum(map(len, views))
        with suppress(OSError):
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


class Slot(NamedTuple):
    """Where copies go, until it has `most` bytes."""

    files: HeldFiles
    most: float = math.inf


class HoldingStore(Store):
    """`store`, but what is created in it, or read from it in ranges, is also added to a slot.

    Frozen shards go to `frozen`, and all else to `held`. No call waits for that. What the disk is
    too slow for is not held.
    """

    def __init__(self, store: Store, held: Slot, frozen: Slot | None = None) -> None:
        super().__init__(store.url, store.patience, store.backend)
        self._accepted, self.timeout = store._accepted, store.timeout
        self.outages = store.outages
        self.read_slots = store.read_slots
        self._held, self._frozen = held, frozen or held

    def create(self, name: str, parts: Sequence[Buffer], private: bool = False) -> bool:
        files, most = self._slot_for(name)
        files.add_later(name, 0, parts, most)  # while the store has its turn
        created = super().create(name, parts, private)
        files.shed(name)
        return created

    def read_into(self, name: str, offset: int, parts: Sequence[Buffer]) -> int:
        done = super().read_into(name, offset, parts)
        files, most = self._slot_for(name)
        files.add_later(name, offset, [b"".join(map(as_bytes, parts))], most)
        files.shed(name)
        return done

    def _slot_for(self, name: str) -> Slot:
        return self._frozen if os.path.dirname(name) == FROZEN_FOLDER else self._held
