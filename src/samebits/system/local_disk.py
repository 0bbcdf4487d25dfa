"""Temporary files on this host's own disk. The kernel caches them in memory that nothing needs."""

import fcntl
import os
import re
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path
from typing import TypeVar

from xxhash import xxh3_64_intdigest

from samebits.errors import Unavailable
from samebits.system import pages

Result = TypeVar("Result")

# Not tmpfs, whose pages can't be dropped, and nothing that crosses a network.
LOCAL_KINDS = frozenset({"ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "overlay"})
FOLDERS = ("/tmp", "/var/tmp")  # unless TMPDIR names one
LEFT_FREE = 2 << 30  # of the disk, by caches
_ADVICE = "Check that disk, or name another in TMPDIR."
_MARK = ".delete-if-unlocked"


def folder() -> str | None:
    """The folder for such files, or None if there is no such disk."""
    for name in [named] if (named := os.environ.get("TMPDIR")) else FOLDERS:
        with suppress(OSError), tempfile.TemporaryFile(dir=name) as file:
            if _kind(file.fileno()) in LOCAL_KINDS:
                return name
    return None


def unnamed_file() -> int | None:
    """A descriptor of a file that goes with its last process, or None without a local disk."""
    if name := folder():
        with suppress(OSError), tempfile.TemporaryFile(dir=name) as file:
            return os.dup(file.fileno())
    return None


def checksum(data: memoryview) -> int:
    """To be taken as the bytes go to a temporary file, for `require_unchanged`."""
    return xxh3_64_intdigest(data)


def require_unchanged(data: memoryview, written: int) -> None:
    if checksum(data) != written:
        raise Unavailable(
            "A temporary file on this host's disk has changed since it was written. Nothing in "
            f"the run is damaged. {_ADVICE}"
        )


def unreadable(error: OSError) -> Unavailable:
    return Unavailable(
        f"Can't read back a temporary file on this host's disk: {error.strerror}. {_ADVICE}"
    )


def aside(work: Callable[[], Result]) -> Future[Result]:
    """Begins work that may wait for a disk for ever, on a thread that holds up no exit."""

    def settle() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    future = Future[Result]()
    threading.Thread(target=settle, name="disk", daemon=True).start()
    return future


class SpillFile:
    """Bytes that wait on the disk, for want of memory. One thread appends, and any may read."""

    def __init__(self) -> None:
        self._size = 0
        self._has_failed = False

    @cached_property
    def _fd(self) -> int:
        if (fd := unnamed_file()) is None:
            return -1
        weakref.finalize(self, os.close, fd)
        return fd

    def has_room(self, nbytes: int) -> bool:
        """Whether the disk works, and would keep half of its free space."""
        return self._fd >= 0 and not self._has_failed and 2 * nbytes <= free_bytes(self._fd)

    def append(self, data: memoryview) -> range:
        place = range(self._size, self._size + len(data))
        try:
            while self._size < place.stop:
                self._size += os.pwrite(self._fd, data[self._size - place.start :], self._size)
        except OSError:
            self._has_failed = True
            raise
        return place

    def read(self, place: range) -> memoryview:
        data = pages.zeros(len(place)).data
        try:
            os.preadv(self._fd, [data], place.start)
        except OSError as error:
            raise unreadable(error) from None
        return data


@contextmanager
def temporary_folder() -> Iterator[str]:
    """A folder for large files that need names. The next call deletes any that a kill has left."""
    local = folder()
    root = Path(local or tempfile.gettempdir())
    for other in root.glob("samebits-*"):
        with suppress(OSError):
            if other.lstat().st_uid == os.getuid():
                with (other / _MARK).open("r+b") as mark:
                    fcntl.flock(mark, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    shutil.rmtree(other)
    with (
        tempfile.TemporaryDirectory(prefix="samebits-", dir=root) as name,
        Path(name, "new").open("wb") as own_mark,
    ):
        if local:  # Elsewhere a lock may be refused, or unseen by other machines.
            fcntl.flock(own_mark, fcntl.LOCK_EX)
            Path(name, "new").rename(Path(name, _MARK))  # so that nobody finds it unlocked
        Path(name, "files").mkdir()
        yield str(Path(name, "files"))


def exists() -> bool:
    return folder() is not None


def room() -> int:
    """The bytes that caches may take now."""
    name = folder()
    return max(shutil.disk_usage(name).free - LEFT_FREE, 0) if name else 0


def free_bytes(fd: int) -> int:
    disk = os.fstatvfs(fd)
    return disk.f_bavail * disk.f_frsize


def _kind(fd: int) -> str:
    """The type of the file system that an open file is on."""
    mount = re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{fd}").read_text())
    for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines():
        if line.split()[:1] == mount:
            return line.partition(" - ")[2].split()[0]
    return ""
