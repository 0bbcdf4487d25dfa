"""A program that passes its parent's signals on to some of that parent's other children.

Its standard input is the parent's wake-up socket, to which Python writes the number of each signal
at once, whatever the parent's threads are doing. It imports nothing of samebits, to stay small.
"""

import ctypes
import json
import os
import signal
import socket
import struct
import sys
from contextlib import suppress
from pathlib import Path

CREDENTIALS = struct.Struct("iII")  # the writer's process, user and group
_SET_DEATH_SIGNAL, _SET_NAME = 1, 15  # PR_SET_PDEATHSIG and PR_SET_NAME in linux/prctl.h


def die_with_parent(name: str) -> None:
    """For every process of a job. `name` is what `ps` and `top` then show."""
    prctl = ctypes.CDLL(None).prctl
    prctl(_SET_DEATH_SIGNAL, ctypes.c_ulong(signal.SIGKILL))
    prctl(_SET_NAME, name.encode())


def relay(passed_as: dict[int, int], siblings: list[int]) -> None:
    parent, wakeups = os.getppid(), socket.socket(fileno=0)
    while True:
        data, ancillary, _, _ = wakeups.recvmsg(1, socket.CMSG_SPACE(CREDENTIALS.size))
        if not data:
            return
        writer, _, _ = CREDENTIALS.unpack(ancillary[0][2])
        if writer == parent and data[0] in passed_as:  # The parent's forks inherit the socket.
            for pid in siblings:
                _signal_sibling(pid, passed_as[data[0]])


def _signal_sibling(pid: int, number: int) -> None:
    """The number of a sibling that has ended may be another process's by now."""
    with suppress(FileNotFoundError, ProcessLookupError):
        if f"\nPPid:\t{os.getppid()}\n" in Path(f"/proc/{pid}/status").read_text():
            os.kill(pid, number)
            os.kill(pid, signal.SIGCONT)


if __name__ == "__main__":
    die_with_parent("sb-signals")
    relay(dict(json.loads(sys.argv[1])), json.loads(sys.argv[2]))
