"""Memory that a fork would share for writing, and how a process stops sharing it.

It may be a dataset's buffer, as from `mmap.mmap(-1, size)`. Ranks that shared it would read each
other's rows.
"""

import ctypes
import mmap
import os
import re
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from samebits.errors import Refused
from samebits.system import shared

_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_MOVE_TO = 3  # MREMAP_MAYMOVE | MREMAP_FIXED
_WRITABLE = mmap.PROT_READ | mmap.PROT_WRITE
_SHARED_MAP = re.compile(r"(?m)^(\w+)-(\w+) rw-s (\w+) \S+ (\d+) +(.*)$")
# A file with a name on a disk is meant to be written, and a semaphore to be shared.
_MEMORY = re.compile(r"(?!/dev/shm/sem\.|/memfd:samebits)(/dev/shm/psm_.*|.* \(deleted\))")


class SharedMap(NamedTuple):
    address: int
    size: int
    file: tuple[str, int]  # its name and inode
    offset: int


def shared_maps() -> set[SharedMap]:
    """Those of this process now, but for the ones that samebits makes for ranks to share."""
    found = _SHARED_MAP.findall(os.fsdecode(Path("/proc/self/maps").read_bytes()))
    return {
        SharedMap(int(start, 16), int(stop, 16) - int(start, 16), (name, int(inode)), int(at, 16))
        for start, stop, at, inode, name in found
        if _MEMORY.fullmatch(name) and not shared.is_own(int(start, 16))
    }


def make_private(maps: set[SharedMap]) -> None:
    """In a child: stops sharing these. Its own forks keep one copy of each unwritten page."""
    if maps:
        files = _open_files()
        for each in maps & shared_maps():  # The collector may have closed some.
            _remap(each.address, each.size, files.get(each.file), each.offset)


def _open_files() -> dict[tuple[str, int], int]:
    """Descriptors, by their files' names and inodes."""
    files = {}
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):  # that of the listing itself
            files[os.readlink(link), link.stat().st_ino] = int(link.name)
    return files


def _remap(address: int, size: int, file: int | None, offset: int) -> None:
    flags = mmap.MAP_PRIVATE | _MAP_NORESERVE
    if file is not None:
        _call("mmap", address, size, _WRITABLE, flags | _MAP_FIXED, file, offset)
        return
    copy = _call("mmap", 0, size, _WRITABLE, flags | mmap.MAP_ANONYMOUS, -1, 0)
    ctypes.memmove(copy, address, size)
    _call("mremap", copy, size, size, _MOVE_TO, address)


def _call(name: str, *arguments: int) -> int:
    function = getattr(ctypes.CDLL(None, use_errno=True), name)
    function.restype = ctypes.c_long
    address: int = function(*map(ctypes.c_long, arguments))
    if address == -1:
        raise Refused(
            "Ranks can't get their own copy of the script's shared memory: "
            f"{os.strerror(ctypes.get_errno())}. Keep the dataset in plain arrays or files."
        )
    return address
