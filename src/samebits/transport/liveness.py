"""When a silent connection counts as cut.

TCP's own time-out can't tell a cut from a late reader. It also fires when the peer's window stays
closed, and a socket answers nothing at all while its reader waits for a page inside `recv`. So a
link between ranks has none, and its peer's kernel is asked on a connection that carries no data.
See journal/late-or-cut.md.
"""

import socket
import struct
from collections.abc import Callable
from contextlib import suppress

from samebits.system.loop import Loop
from samebits.transport.addresses import Address

# From linux/tcp.h.
_TCP_RTO_MAX_MS, _USUAL_RTO_MAX_MS = 44, 120_000  # since Linux 6.15
_INFO = struct.Struct("B51xII")  # the state, and the milliseconds since data and since an ack came
_RESENDS = struct.Struct("2xB")  # how often in a row its time-out has sent a segment again
_ESTABLISHED, _SYN_SENT, _CLOSE_WAIT = 1, 2, 8
_FOR_EVER = 10**9  # milliseconds. Linux subtracts from it in 32 signed bits, so it needs room.


def keepalive_seconds(timeout: float) -> int:
    return min(max(int(timeout / 8), 1), 600)


def tune(sock: socket.socket, timeout: float) -> None:
    """Send at once, outlast a cut of `timeout`, and notice a longer one soon, idle or busy."""
    idle = keepalive_seconds(timeout)
    patience = min(timeout, 1e6) + idle  # it counts from the last packet, not from the cut
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, idle)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(patience * 1000))
    # Retry each second. An older kernel doubles each wait, and a cut looks up to twice as long.
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 127)  # or those run out first


class Liveness:
    """Takes over a tuned socket's time-out. `lost` is called if the host at `address` is cut off.

    While the socket is silent, a probe is kept connected to the peer's listener. Its kernel answers
    that whatever the process is doing. All of this runs in the loop's thread.
    While TCP waits to resend a packet, each look tells `resending` so, and then that it is over.
    """

    def __init__(
        self,
        loop: Loop,
        sock: socket.socket,
        address: Address,
        timeout: float,
        lost: Callable[[str], None],
        resending: Callable[[bool], None],
    ) -> None:
        self._loop, self._sock, self._address = loop, sock, address
        self._timeout, self._lost = timeout, lost
        self._resending, self._is_resending = resending, False
        self._period = keepalive_seconds(timeout)
        self._probe: socket.socket | None = None
        self._unanswered = 0  # looks, not seconds, so that a late process blames nobody else
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _FOR_EVER)
        # TCP still gives up after 15 unanswered window probes. Doubling makes that a quarter hour.
        with suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, _USUAL_RTO_MAX_MS)
        loop.later(self._period, self._look)

    def _look(self) -> None:
        if self._sock.fileno() < 0:
            self._end_probe()
            return
        self._loop.later(self._period, self._look)
        was_resending, self._is_resending = self._is_resending, _resends(self._sock) > 0
        if was_resending or self._is_resending:
            self._resending(self._is_resending)
        if self._answers(self._sock):
            self._unanswered = 0
            self._end_probe()
            return
        if self._probe and self._answers(self._probe):
            self._unanswered = 0
        elif self._unanswered * self._period > self._timeout:
            self._end_probe()
            self._lost(f"{self._address} did not answer for {self._timeout:g} s")
            return
        else:
            self._unanswered += 1
        # A listener hangs up on a probe after a while, as on any stranger.
        if not self._probe or _state(self._probe)[0] not in (_ESTABLISHED, _SYN_SENT):
            self._end_probe()
            self._probe = socket.socket(self._address.family)
            self._probe.setblocking(False)
            tune(self._probe, self._timeout)
            self._probe.connect_ex(self._address)

    def _answers(self, sock: socket.socket) -> bool:
        """Keepalives bring an answer in each period."""
        state, silence = _state(sock)
        return state in (_ESTABLISHED, _CLOSE_WAIT) and silence < 1.5 * self._period

    def _end_probe(self) -> None:
        if self._probe:
            self._probe.close()
        self._probe = None


def _resends(sock: socket.socket) -> int:
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _RESENDS.size)
    return int(_RESENDS.unpack(info)[0])


def _state(sock: socket.socket) -> tuple[int, float]:
    """TCP's state, and the seconds since the peer was last heard."""
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size)
    state, since_data, since_ack = _INFO.unpack(info)
    return state, min(since_data, since_ack) / 1000
