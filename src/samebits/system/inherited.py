"""The open files and connections that a fork would share, and how a child stops sharing them.

They may be a dataset's. Ranks that shared a file's offset, or a connection, would read each
other's rows.
"""

import fcntl
import os
import socket
import stat
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_NONBLOCK | os.O_DIRECT


class _Descriptor(NamedTuple):
    number: int
    inode: tuple[int, int]
    is_file: bool  # or else a connection: a socket, a pipe or an event queue

    def is_open(self) -> bool:
        """Whether the descriptor is still this file's. The collector may close it at any time."""
        try:
            return _inode(os.fstat(self.number)) == self.inode
        except OSError:
            return False


class Inherited:
    """What this process has open for reading now. Whatever it opens later is left as it is."""

    def __init__(self) -> None:
        self._descriptors = list(_readable())

    def offsets(self) -> dict[_Descriptor, int | None]:
        """For the moment before a fork: where each file is, and None for each connection."""
        found: dict[_Descriptor, int | None] = {}
        for each in self._descriptors:
            with suppress(OSError):  # It has been closed since.
                found[each] = os.lseek(each.number, 0, os.SEEK_CUR) if each.is_file else None
        return found


def separate(offsets: dict[_Descriptor, int | None]) -> None:
    """In a child: opens each file again at its offset, and makes any use of the rest an error."""
    still_open = {each.number: offset for each, offset in offsets.items() if each.is_open()}
    for number, offset in still_open.items():
        own = None if offset is None else _opened_again(number, offset)
        if own is None:
            own = os.open("/", os.O_PATH)
        os.dup2(own, number, inheritable=os.get_inheritable(number))
        os.close(own)


def _opened_again(number: int, offset: int) -> int | None:
    try:
        own = os.open(f"/proc/self/fd/{number}", fcntl.fcntl(number, fcntl.F_GETFL) & _KEPT_FLAGS)
    except OSError:
        return None
    os.lseek(own, offset, os.SEEK_SET)
    return own


def _readable() -> Iterator[_Descriptor]:
    """All but the output, which processes are meant to share, and sockets that have no peer."""
    statuses = {}
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):  # that of the listing itself
            statuses[number] = os.fstat(number)
    output = {_inode(statuses[number]) for number in (1, 2) if number in statuses}
    for number, status in statuses.items():
        with suppress(OSError):  # It has been closed since.
            kind, flags = stat.S_IFMT(status.st_mode), fcntl.fcntl(number, fcntl.F_GETFL)
            if flags & (os.O_WRONLY | os.O_PATH) or _inode(status) in output:
                continue
            if kind in (stat.S_IFREG, stat.S_IFBLK):
                yield _Descriptor(number, _inode(status), is_file=True)
            elif number > 2 and _is_connection(number, kind):
                yield _Descriptor(number, _inode(status), is_file=False)


def _is_connection(number: int, kind: int) -> bool:
    if kind != stat.S_IFSOCK:
        return kind not in (stat.S_IFDIR, stat.S_IFCHR)
    # This flag keeps the wrapper from applying a default time-out to the owner's socket.
    sock = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=number)
    try:
        listens = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
        has_datagrams = sock.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_DGRAM
        return not (listens or has_datagrams)
    finally:
        sock.detach()


def _inode(status: os.stat_result) -> tuple[int, int]:
    return status.st_dev, status.st_ino
