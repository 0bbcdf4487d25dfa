"""The connections that a fork would share, and how a child lets go of them.

A connection ends only when every process has closed it, so its peer would wait for the child.
"""

import fcntl
import os
import socket
import stat
from contextlib import suppress


class Inherited:
    """The sockets, pipes and event queues that this process can read from now."""

    def __init__(self) -> None:
        numbers = map(int, os.listdir("/proc/self/fd"))
        output = {_inode(1), _inode(2)}
        self._inodes = {
            number: inode
            for number in numbers
            if number > 2 and (inode := _inode(number)) not in output and _is_connection(number)
        }

    def drop(self) -> None:
        """In a child: makes any use of them an error. The collector may have closed some."""
        for number, inode in self._inodes.items():
            if inode and _inode(number) == inode:
                nothing = os.open("/", os.O_PATH)
                os.dup2(nothing, number, inheritable=os.get_inheritable(number))
                os.close(nothing)


def _is_connection(number: int) -> bool:
    with suppress(OSError):  # It has been closed since.
        kind = stat.S_IFMT(os.fstat(number).st_mode)
        if fcntl.fcntl(number, fcntl.F_GETFL) & (os.O_WRONLY | os.O_PATH):
            return False
        if kind == stat.S_IFSOCK:
            return _has_a_peer(number)
        return kind not in (stat.S_IFREG, stat.S_IFBLK, stat.S_IFDIR, stat.S_IFCHR)
    return False


def _has_a_peer(number: int) -> bool:
    # This flag keeps the wrapper from applying a default time-out to the owner's socket.
    sock = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=number)
    try:
        listens = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
        has_datagrams = sock.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_DGRAM
        return not (listens or has_datagrams)
    finally:
        sock.detach()


def _inode(number: int) -> tuple[int, int] | None:
    try:
        status = os.fstat(number)
    except OSError:  # that of the listing itself, say
        return None
    return status.st_dev, status.st_ino
