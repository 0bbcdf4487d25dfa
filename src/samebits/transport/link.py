"""One connection that carries frames without blocking, and the listener that accepts them."""

import errno
import fcntl
import itertools
import os
import select
import socket
import struct
import termios
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Protocol

from samebits.system.loop import Callback, Loop
from samebits.transport import frames
from samebits.transport.addresses import Address
from samebits.transport.frames import BadFrame, Cipher, Credentials, Header, Keys, Reader, Tag
from samebits.transport.liveness import Liveness, tune

MEMORY_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
MAX_STRANGERS = 512
REDIAL_SECONDS = 0.05
PROOF_TIME_OUTS = 40  # for a dialer that has its answer; the slowest that we have seen took 3
FEWEST_DIALS = 8  # a starved dialer can use up the whole time-out on one
PATIENCE_GROWTH = 4  # from one unanswered dial to the next
_MIN_RTT = struct.Struct("148xI")  # in linux/tcp.h's tcp_info, in microseconds
_READ_AHEAD = 16 << 10  # past a record: copying this much costs less than a second system call
_READS_IN_A_ROW = 64  # then the loop's other sockets and timers get a turn


class Receiver(Protocol):
    """What a link tells its owner, always in the loop's thread."""

    limit: int

    def frame(self, link: "Link", header: Header) -> tuple[list[memoryview], Callback]:
        """Where the frame's bytes go, and what to call once they have passed the checksum."""

    def closed(self, link: "Link", reason: str) -> None: ...


class Link:
    """Frames sent before the link is open wait their turn. `send` is for any thread."""

    def __init__(self, loop: Loop, receiver: Receiver, peer: int = 0) -> None:
        self.peer = peer
        self.peer_key = b""  # its public key, once it has proved that
        self.receiver = receiver
        self.opened = self.has_spoken = False
        self.refused = False  # nothing listens at the address, or nothing that has the secret
        self.receiving_seconds = 0.0  # between frames' headers and their ends
        # Of the bytes that wait in the kernel, where nothing can pass them. A link that has such a
        # limit carries bulk, so it also reads whole frames.
        self.unsent_limit = 0
        # Given the keys and the bytes so far, it reads on if the first header can't be decrypted.
        self.read_otherwise: Callable[[Keys, bytes], Reader[None]] | None = None
        self._loop = loop
        self._sock: socket.socket | None = None
        self._closed = self._wants_writes = False
        self._read_bytes, self._low_water = 0, 1
        self._missing = 0  # At least so many bytes of the present frame are yet to be read.
        self._lock = threading.Lock()
        self._outgoing: deque[tuple[Iterator[list[memoryview]], Callback | None]] = deque()
        self._unsent: list[memoryview] = []  # of the record that is being sent
        self._incoming = memoryview(b"")  # what is left to fill
        self._reader = self._frames(Keys())
        self._cipher: Cipher
        self._redial: Callable[[str], None] | None = None
        self._peer_listens: tuple[Address, float, Callable[[bool], None]] | None = None

    def outlast_stalls(
        self, address: Address, timeout: float, resending: Callable[[bool], None]
    ) -> None:
        """Once open, wait for as long as the peer's listener at `address` can be reached."""
        self._peer_listens = address, timeout, resending

    def adopt(self, sock: socket.socket) -> None:
        """Use a private socket, whose other end needs no proof."""
        self._attach(sock, self._frames(Keys()))

    def accept(self, sock: socket.socket, ours: Credentials, proved: Callback) -> None:
        def conversation() -> Reader[None]:
            self.peer, self.peer_key, keys = yield from frames.answer(ours, self._say)
            proved()
            yield from self._frames(keys)

        self._attach(sock, conversation())

    def dial(self, address: Address, ours: Credentials, number: int, timeout: float) -> None:
        """Connect. A listener that hangs up may be a generation behind, so it is tried again.

        So is one that doesn't answer: an old generation may have accepted the connection just as
        it stopped. It may also be only late, so each such wait is longer, and none is a failure.
        """
        deadline: float | None = None
        patience = timeout
        dials = itertools.count(1)

        def conversation() -> Reader[None]:
            _, self.peer_key, keys = yield from frames.greet(ours, number, self.peer, self._say)
            self._redial = None
            yield from self._frames(keys)

        def connected(sock: socket.socket) -> None:
            if self._sock is not sock:
                return None
            problem = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            if problem:
                return not_connected(problem)
            self._redial = redial
            self._loop.unwatch(sock)
            self._loop.later(patience, lambda: redial_if_unanswered(sock))
            return self._attach(sock, conversation())

        def redial_if_unanswered(sock: socket.socket) -> None:
            nonlocal patience
            if self._sock is sock and not self.opened:
                patience *= PATIENCE_GROWTH
                self._redial = None
                self._hang_up()
                connect()

        def connect() -> None:
            if self._closed:
                return
            self._sock = sock = socket.socket(address.family)
            tune(sock, timeout)
            self._loop.watch(sock, lambda _: connected(sock))
            self._loop.want_writes(sock, True)
            if (problem := sock.connect_ex(address)) not in (0, errno.EINPROGRESS):
                not_connected(problem)

        def not_connected(problem: int) -> None:
            self.refused = problem == errno.ECONNREFUSED
            if problem == errno.ECONNRESET:
                self._redial = redial
            self._fail(f"can't connect to {address}: {os.strerror(problem)}")

        def redial(reason: str) -> None:
            nonlocal deadline
            deadline = deadline or time.monotonic() + timeout
            if next(dials) >= FEWEST_DIALS and time.monotonic() > deadline:
                self.refused = True
                self._fail(f"{address} did not accept the run's secret: {reason}")
            else:
                self._loop.later(REDIAL_SECONDS, connect)

        self._loop.soon(connect)

    def send(self, tag: Tag, parts: list[memoryview], sent: Callback | None = None) -> None:
        """Queue a frame. `sent` runs once the kernel has it all, and `parts` are free again."""

        def records() -> Iterator[list[memoryview]]:
            yield from self._cipher.encrypt(tag, parts)

        with self._lock:
            if not self._closed:
                self._outgoing.append((records(), sent))
                if self.opened and len(self._outgoing) == 1:
                    self._write()

    @property
    def idle(self) -> bool:
        """Nothing is left to send."""
        return not self._outgoing

    @property
    def received_bytes(self) -> int:
        """With those that wait in the kernel for the rest of a frame. For the loop's thread."""
        if self._sock is None or self._low_water == 1:
            return self._read_bytes
        unread: int = struct.unpack("i", fcntl.ioctl(self._sock, termios.FIONREAD, bytes(4)))[0]
        return self._read_bytes + unread

    @property
    def round_trip(self) -> float:
        """The shortest that the kernel has seen lately, in seconds. For the loop's thread."""
        if self._sock is None:
            return 0.0
        info = self._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_RTT.size)
        return int(_MIN_RTT.unpack(info.ljust(_MIN_RTT.size, b"\0"))[0]) / 1e6

    def close(self) -> None:
        with self._lock:
            self._closed = True
            self._outgoing.clear()
            self._unsent = []
            self._hang_up()

    def _hang_up(self) -> None:
        if self._sock:
            self._loop.unwatch(self._sock)
            self._sock.close()
        self._sock = None
        self._incoming = memoryview(b"")

    def _fail(self, reason: str) -> None:
        redial, self._redial = self._redial, None
        if redial:
            self._hang_up()
            redial(reason)
        elif not self._closed:
            self.close()
            self.receiver.closed(self, reason)

    def _attach(self, sock: socket.socket, reader: Reader[None]) -> None:
        self._sock, self._reader = sock, reader
        self._loop.watch(sock, self._ready)
        self._incoming = next(reader)

    def _say(self, proof: bytes) -> None:
        """A part of the proof always fits an empty socket. The reader meets any failure."""
        self.has_spoken = True
        if self._sock:
            with suppress(OSError):
                self._sock.send(proof, socket.MSG_NOSIGNAL)

    def _frames(self, keys: Keys) -> Reader[None]:
        if self._sock and self._peer_listens:
            address, timeout, resending = self._peer_listens
            Liveness(self._loop, self._sock, address, timeout, self._fail, resending)
        if self._sock and self.unsent_limit:
            self._sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, self.unsent_limit)
        with self._lock:
            self._cipher = Cipher(keys.sending)
            self.opened = True
            self._write()
        incoming = Cipher(keys.receiving)
        record = memoryview(bytearray(frames.HEADER_BYTES))
        while True:
            yield record
            try:
                header = incoming.decrypt_header(record, self.receiver.limit)
            except BadFrame:
                if self.read_otherwise:
                    yield from self.read_otherwise(keys, bytes(record))
                raise
            self.read_otherwise, self._missing = None, header.size
            parts, arrived = self.receiver.frame(self, header)
            if header.size:
                began = time.perf_counter()
                yield from incoming.decrypt_payload(header, parts)
                self.receiving_seconds += time.perf_counter() - began
            arrived()
            del parts, arrived  # Each of hundreds of idle links would keep its last payload.

    def _ready(self, events: int) -> None:
        if events & select.EPOLLOUT:
            with self._lock:
                if self._outgoing:
                    self._write()
                else:  # No sooner, since the next chunk often follows at once.
                    self._want_writes(False)
        if events & ~select.EPOLLOUT:
            self._read()

    def _read(self) -> None:
        for _ in range(_READS_IN_A_ROW):
            if (sock := self._sock) is None:
                return
            wanted, ahead = len(self._incoming), memoryview(bytearray(_READ_AHEAD))
            try:
                count = sock.recvmsg_into([self._incoming, ahead])[0]
            except BlockingIOError:
                break
            except OSError as error:
                self._fail(str(error.strerror))
                return
            if not count:
                self._fail("the connection was closed")
                return
            self._read_bytes += count if self.opened else 0
            self._advance(min(count, wanted))
            self._hand_out(sock, ahead[: max(count - wanted, 0)])
            # Most likely nothing is left, and the loop calls again if there is.
            if count < wanted + _READ_AHEAD:
                break
        self._await_the_frame()

    def _await_the_frame(self) -> None:
        """If much of one is missing, the loop is woken once for it, and not for each packet."""
        low_water = self._missing if self._missing > _READ_AHEAD else 1
        if self._sock and self.unsent_limit and low_water != self._low_water:
            self._low_water = low_water
            self._sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water)

    def _hand_out(self, sock: socket.socket, data: memoryview) -> None:
        """Give the reader all that was read ahead, unless it ends the connection first."""
        while data and self._sock is sock:
            count = min(len(data), len(self._incoming))
            self._incoming[:count] = data[:count]
            data = data[count:]
            self._advance(count)

    def _advance(self, count: int) -> None:
        """So many more bytes are in the reader's buffer."""
        self._incoming = self._incoming[count:]
        self._missing -= count
        if self._incoming:
            return
        try:
            self._incoming = next(self._reader)
        except BadFrame as error:
            self._fail(str(error))

    def _write(self) -> None:
        """Send what the kernel will take. The caller holds the lock."""
        if self._sock is None:
            return
        while self._outgoing:
            records, sent = self._outgoing[0]
            unsent = self._unsent = self._unsent or next(records, [])
            if not unsent:
                self._outgoing.popleft()
                if sent:
                    sent()
                continue
            try:
                count = self._sock.sendmsg(unsent, (), socket.MSG_NOSIGNAL)
            except OSError:  # It is full, or the reader drains it and then meets the same failure.
                break
            while unsent and count >= len(unsent[0]):
                count -= len(unsent.pop(0))
            if unsent:
                unsent[0] = unsent[0][count:]
                break
        if self._outgoing:
            self._want_writes(True)

    def _want_writes(self, wanted: bool) -> None:
        if self._sock and wanted != self._wants_writes:
            self._wants_writes = wanted
            self._loop.want_writes(self._sock, wanted)


class Listener:
    """Accepts connections, and hands over those that pass the proof.

    The others cost a socket each, and the oldest makes room for the newest. Those that we have
    answered get far longer: a dialer that has its answer takes the link for open, however late it
    gets a core, and would take a hang-up for our death.
    """

    limit = 0

    def __init__(
        self,
        loop: Loop,
        sock: socket.socket,
        ours: Credentials,
        timeout: float,
        welcome: Callable[[Link], Receiver],
    ) -> None:
        self._loop, self._sock, self._ours = loop, sock, ours
        self._timeout, self._welcome = timeout, welcome
        self._strangers: dict[Link, float] = {}
        self._sweeping = False
        loop.watch(sock, self._accept)

    def close(self) -> None:
        self._loop.unwatch(self._sock)
        for link in list(self._strangers):
            self._evict(link)

    def frame(self, link: Link, header: Header) -> tuple[list[memoryview], Callback]:
        raise BadFrame("a frame came before the proof")

    def closed(self, link: Link, reason: str) -> None:
        self._strangers.pop(link, None)

    def _accept(self, _: int) -> None:
        try:
            sock = self._sock.accept()[0]
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE) and self._strangers:
                self._make_room()
            return
        if len(self._strangers) >= MAX_STRANGERS:
            self._make_room()
        tune(sock, self._timeout)
        link = Link(self._loop, self)

        def proved() -> None:
            del self._strangers[link]
            link.receiver = self._welcome(link)

        self._strangers[link] = time.monotonic()
        link.accept(sock, self._ours, proved)
        if not self._sweeping:
            self._sweep()

    def _make_room(self) -> None:
        """Drops a stranger's link. Those that are halfway through the proof go last."""
        unanswered = (link for link in self._strangers if not link.has_spoken)
        self._evict(next(unanswered, next(iter(self._strangers))))

    def _evict(self, link: Link) -> None:
        del self._strangers[link]
        link.close()

    def _sweep(self) -> None:
        for link, came in list(self._strangers.items()):
            time_outs = PROOF_TIME_OUTS if link.has_spoken else 1
            if time.monotonic() > came + time_outs * self._timeout:
                self._evict(link)
        self._sweeping = bool(self._strangers)
        if self._sweeping:
            self._loop.later(self._timeout, self._sweep)


def views(buffers: Sequence[object]) -> list[memoryview]:
    """The bytes of contiguous buffers, without a copy."""
    whole: Iterable[memoryview] = map(memoryview, buffers)  # type: ignore[arg-type]
    return [view.cast("B") for view in whole if view.nbytes]
