"""Sockets on which a user's script answers the processes of its job."""

import os
import select
import socket

from samebits.system.signal_relay import CREDENTIALS


def listen_locally() -> socket.socket:
    """Its address is random, and is no file."""
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(f"\0samebits-{os.urandom(16).hex()}")
    listener.listen()
    return listener


def is_same_user(sock: socket.socket) -> bool:
    """Any user can dial such an address, and nothing of another's may be unpickled."""
    peer = sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, CREDENTIALS.size)
    return bool(CREDENTIALS.unpack(peer)[1] == os.geteuid())


def has_hung_up(sock: socket.socket) -> bool:
    return bool(_events(sock) & select.POLLHUP)


def is_waiting(sock: socket.socket) -> bool:
    """Whether a live peer has sent something that is still unread, or has dialled a listener."""
    return _events(sock) == select.POLLIN


def _events(sock: socket.socket) -> int:
    poll = select.poll()
    poll.register(sock, select.POLLIN)
    return sum(events for _, events in poll.poll(0))
