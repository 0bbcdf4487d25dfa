"""Finds transfers that are under way in this process's TCP connections, whoever opened them.

A store's client says nothing until a request has ended. On a slow link a host's requests share it,
and all end together, long after the watchdog.
"""

import ctypes
import os
import socket
import struct
from typing import NamedTuple

from samebits.data.in_script import InScript

# A store that hangs is still sent small requests, and may answer them.
FEWEST_BYTES = 16 << 10
_COUNTS = struct.Struct("120xQQ")  # tcpi_bytes_acked and tcpi_bytes_received, of linux/tcp.h
_LIBC = ctypes.PyDLL(None)  # Python can only ask a socket that it owns.


class Flow(NamedTuple):
    """A connection's bytes so far, and how many have gone one way since any went the other."""

    sent: int
    received: int
    one_way: int = 0


class Traffic(NamedTuple):
    is_sending: bool
    is_receiving: bool


class TrafficMeter:
    def __init__(self) -> None:
        self._flows: dict[int, Flow] = {}
        self._beats = 0

    def look(self) -> Traffic:
        """Which ways a long transfer has got on since the last look. A script's rows count too."""
        before, self._flows = self._flows, _flows()
        beats, self._beats = self._beats, InScript.beats
        is_sending, is_receiving = False, self._beats != beats
        for fd in before.keys() & self._flows.keys():
            old, new = before[fd], self._flows[fd]
            sent, received = new.sent - old.sent, new.received - old.received
            if min(sent, received) == 0:
                self._flows[fd] = new = new._replace(one_way=old.one_way + sent + received)
                is_sending |= sent > 0 and new.one_way >= FEWEST_BYTES
                is_receiving |= received > 0 and new.one_way >= FEWEST_BYTES
        return Traffic(is_sending, is_receiving)


def _flows() -> dict[int, Flow]:
    flows, info = {}, ctypes.create_string_buffer(_COUNTS.size)
    for fd in map(int, os.listdir("/proc/self/fd")):
        size = ctypes.byref(ctypes.c_uint32(_COUNTS.size))
        if _LIBC.getsockopt(fd, socket.IPPROTO_TCP, socket.TCP_INFO, info, size) == 0:
            flows[fd] = Flow(*_COUNTS.unpack(info.raw))
    return flows
