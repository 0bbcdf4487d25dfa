"""Tagged, asynchronous sends and receives between the ranks of one generation."""

import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache, partial
from typing import NamedTuple, TypeVar

from xxhash import xxh3_64_intdigest

from samebits.errors import Unavailable
from samebits.system.loop import Callback, Loop
from samebits.system.timeline import Timeline
from samebits.transport.addresses import Address
from samebits.transport.frames import BadFrame, Credentials, Header, Tag, derive_key
from samebits.transport.key_pairs import KEY_BYTES, KeyPair
from samebits.transport.link import MEMORY_BYTES, Link, Listener, views
from samebits.transport.window import Window

Item = TypeVar("Item")
Room = Callable[[int], tuple[Sequence[object], Callback]]
# The lowest bit of a frame's operation asks for an ack, which is an empty frame of its own.
_ASKS, _ACK = 1, 0


class RankKeys(NamedTuple):
    """This rank's key pair, and every rank's public key. The ranks of a host share its pair."""

    pair: KeyPair
    public: Sequence[bytes]

    @staticmethod
    def shared(ranks: int) -> "RankKeys":
        """One new pair for ranks that all inherit it."""
        pair = KeyPair(os.urandom(KEY_BYTES))
        return RankKeys(pair, [pair.public] * ranks)

    def is_of(self, rank: int, public: bytes) -> bool:
        return rank < len(self.public) and self.public[rank] == public


class PeerLost(Unavailable):
    def __init__(self, rank: int, reason: str) -> None:
        super().__init__(rank, reason)
        self.rank, self.reason = rank, reason

    def __str__(self) -> str:
        return f"Lost rank {self.rank}: {self.reason}."


@contextmanager
def sent_by(rank: int, what: str) -> Iterator[None]:
    """Around decoding a frame. One that passed its checksum and doesn't fit loses its sender."""
    try:
        yield
    except ValueError as error:
        raise PeerLost(rank, f"it sent {what} that don't fit: {error}") from None


class Transfer:
    """One send or receive. Its buffers belong to the mesh until it is done."""

    __slots__ = ("_failure", "_gate", "before", "began", "data", "done", "label", "parts", "then")

    def __init__(
        self, label: tuple[str, str], parts: list[memoryview] | None, then: Callback | None = None
    ) -> None:
        self.label, self.began = label, 0.0  # for the timeline: the direction and the operation
        self.parts, self.then = parts, then
        self.before: Callback | None = None
        self.data = bytearray()
        self.done = False
        self._failure: BaseException | None = None
        self._gate = threading.Lock()
        self._gate.acquire()

    def wait(self) -> bytearray:
        """Wait for the end. A receive that was given no buffers gives its bytes."""
        if not self.done:
            with self._gate:
                if self._failure:
                    raise self._failure
        return self.data

    def finish(self, failure: BaseException | None = None) -> None:
        self._failure, self.done, self.parts = failure, failure is None, None
        self._gate.release()


class Mesh:
    """A rank's connections, made when first needed and served by the thread that runs `loop`.

    A receive takes the oldest frame with its peer, step and operation. A frame that comes before
    its receive is kept, at the cost of a copy, so that it never holds up the frames behind it.
    The first failure ends every transfer: the generation is over.

    `loopback` says that no frame leaves this machine. All ranks must agree on it.
    """

    limit = MEMORY_BYTES

    def __init__(
        self,
        loop: Loop,
        rank: int,
        listener: socket.socket,
        addresses: Sequence[Address],
        secret: bytes,
        *,
        keys: RankKeys,
        generation: int = 0,
        timeout: float = 60.0,
        loopback: bool = False,
        on_failure: Callable[[BaseException], None] | None = None,
    ) -> None:
        self.rank, self.loopback = rank, loopback
        self.timeline = Timeline()
        self.note_resends: Callable[[int, bool], None] = lambda peer, is_resending: None
        self.sent_frames = self.sent_bytes = self.received_bytes = 0
        self._loop, self._addresses, self._secret = loop, addresses, secret
        self._keys = keys
        self._generation, self._timeout, self._on_failure = generation, timeout, on_failure
        self._tag = lru_cache(64)(partial(_tag, generation))  # many peers in a row get the same
        self._lock = threading.Lock()
        self._links: dict[int, Link] = {}
        self._accepted: list[Link] = []
        self._posted: dict[tuple[int, Tag], deque[Transfer]] = {}
        self._early: dict[tuple[int, Tag], deque[bytearray]] = {}
        self._listeners: dict[int, tuple[str, Room]] = {}
        self._pending: set[Transfer] = set()
        self._window = Window[tuple[Link, Tag, list[memoryview], Callback]](loopback)
        self._failure: BaseException | None = None
        Listener(loop, listener, self._credentials(rank), timeout, self._welcome)

    def send(
        self,
        peer: int,
        step: int,
        op: str,
        buffers: Sequence[object],
        bulk: bool = False,
        then: Callback | None = None,
    ) -> Transfer:
        """A `bulk` frame waits its turn behind those for any peer. Others may pass it, so it
        needs a step and operation of its own, or one that is listened for. `then` runs once the
        buffers are free, in any thread, and must not send."""
        parts = views(buffers)
        transfer, size = Transfer(("send", op), parts, then), sum(map(len, parts))
        if self.timeline.on:
            transfer.began = time.perf_counter()
        tag, sent = self._tag(step, op), partial(self._finish, transfer)
        with self._lock:
            if not self._admit(transfer):
                return transfer
            self.sent_frames += 1
            self.sent_bytes += size
            if (link := self._links.get(peer)) is None:
                link = self._links[peer] = Link(self._loop, self, peer)
                self._outlast_stalls(link)
                link.dial(self._addresses[peer], self._credentials(peer), self.rank, self._timeout)
            if bulk:
                self._window.add(peer, size, (link, tag, parts, sent))
        if bulk:
            self._release()
        else:
            link.send(tag, parts, sent)
        return transfer

    def receive(
        self,
        peer: int,
        step: int,
        op: str,
        buffers: Sequence[object] | None = None,
        then: Callback | None = None,
        before: Callback | None = None,
    ) -> Transfer:
        """`before` runs when the frame has begun to come and no buffer has changed, and must not
        use the mesh. `then` runs once the bytes are in place. Both run in the loop's thread, unless
        the frame came early."""
        transfer = Transfer(("receive", op), None if buffers is None else views(buffers), then)
        transfer.before = before
        key = peer, self._tag(step, op)
        with self._lock:
            if not self._admit(transfer):
                return transfer
            if key not in self._early:
                self._posted.setdefault(key, deque()).append(transfer)
                return transfer
            data = _take(self._early, key)
        self._deliver(peer, transfer, data)
        return transfer

    def listen(self, op: str, room_for: Room) -> None:
        """Take every frame of `op`, from any peer and step. Given a frame's size, `room_for` says
        where its bytes go and what to call then. Both run in the loop's thread."""
        self._listeners[self._tag(0, op).operation] = op, room_for

    def pending(self) -> tuple[Transfer, Callback]:
        """A wait for something else than one frame, and what ends it. A failure ends it too."""
        transfer = Transfer(("", ""), None)
        with self._lock:
            self._admit(transfer)
        return transfer, partial(self._end, transfer)

    @property
    def connections(self) -> int:
        """How many peers this rank has been connected to."""
        return len(self._links)

    @property
    def held(self) -> tuple[int, float]:
        """The bytes of bulk frames that have had to wait for the link, and for how long any did."""
        return self._window.held_bytes, self._window.held_seconds

    def take_transfer_times(self) -> list[tuple[int, float]]:
        """Each peer that has sent frames since the last call, and how long they took to arrive."""
        with self._lock:
            links = {*self._links.values(), *self._accepted}
        times = [(link.peer, link.receiving_seconds) for link in links if link.receiving_seconds]
        for link in links:
            link.receiving_seconds = 0.0
        return times

    def frame(self, link: Link, header: Header) -> tuple[list[memoryview], Callback]:
        if header.tag.generation != self._generation:
            raise BadFrame(f"it sent a frame of generation {header.tag.generation}")
        self.timeline.note_move()
        operation = header.tag.operation
        if operation == _ACK:
            with self._lock:
                if header.size or not self._window.awaits(link.peer):
                    raise BadFrame("it sent an ack that nothing had asked for")
                self._window.ack(link.peer, time.monotonic(), link.round_trip)
            return [], self._release
        if not operation & _ASKS:
            return self._room_for((link.peer, header.tag), header.size)
        tag = Tag(self._generation, header.tag.step, operation & ~_ASKS)
        parts, arrived = self._room_for((link.peer, tag), header.size)

        def answer() -> None:
            with self._lock:
                self.sent_frames += 1
            link.send(Tag(self._generation, 0, _ACK), [])
            arrived()

        return parts, answer

    def closed(self, link: Link, reason: str) -> None:
        self.fail(PeerLost(link.peer, reason))

    def _room_for(self, key: tuple[int, Tag], size: int) -> tuple[list[memoryview], Callback]:
        with self._lock:
            self.received_bytes += size
            parts = self._posted[key][0].parts if key in self._posted else None
            if parts is not None and sum(map(len, parts)) == size:
                transfer = _take(self._posted, key)
                if transfer.before:
                    transfer.before()
                return parts, partial(self._finish, transfer)
        if listener := self._listeners.get(key[1].operation):
            buffers, arrived = listener[1](size)
            parts = views(buffers)
            if self.timeline.on:
                arrived = partial(self._finish, Transfer(("receive", listener[0]), parts, arrived))
            return parts, arrived
        data = bytearray(size)
        return views([data]), partial(self._arrived, key, data)

    def _release(self) -> None:
        with self._lock:
            frames = [] if self._failure else list(self._window.release(time.monotonic()))
        for (link, tag, parts, sent), asks in frames:
            link.send(Tag(*tag[:2], tag.operation | _ASKS) if asks else tag, parts, sent)

    def _credentials(self, listener: int) -> Credentials:
        key = derive_key(self._secret, f"generation {self._generation} rank {listener}")
        return Credentials(key, self._keys.pair, self._keys.is_of)

    def _outlast_stalls(self, link: Link) -> None:
        def resending(is_resending: bool) -> None:
            self.note_resends(link.peer, is_resending)

        link.outlast_stalls(self._addresses[link.peer], self._timeout, resending)

    def _welcome(self, link: Link) -> "Mesh":
        self._outlast_stalls(link)
        # If both ranks dialed at once, each goes on sending on the link that it dialed.
        with self._lock:
            self._links.setdefault(link.peer, link)
            self._accepted.append(link)
        return self

    def _admit(self, transfer: Transfer) -> bool:
        if self._failure:
            transfer.finish(self._failure)
        else:
            self._pending.add(transfer)
        return self._failure is None

    def _arrived(self, key: tuple[int, Tag], data: bytearray) -> None:
        with self._lock:
            if key not in self._posted:
                self._early.setdefault(key, deque()).append(data)
                return
            transfer = _take(self._posted, key)
        self._deliver(key[0], transfer, data)

    def _deliver(self, peer: int, transfer: Transfer, data: bytearray) -> None:
        if transfer.before:
            transfer.before()
        parts = transfer.parts
        if parts is None:
            transfer.data = data
        elif (wanted := sum(map(len, parts))) != len(data):
            what = transfer.label[1].rstrip("0123456789 ")  # without a bucket's number
            sizes = f"{len(data)} bytes in place of {wanted}"
            self.fail(PeerLost(peer, f"it sent {what} that don't fit: {sizes}"))
            return
        else:
            rest = memoryview(data)
            for part in parts:
                part[:], rest = rest[: len(part)], rest[len(part) :]
        self._finish(transfer)

    def _finish(self, transfer: Transfer) -> None:
        if self.timeline.on:
            size = sum(map(len, transfer.parts or ())) + len(transfer.data)
            self.timeline.moved(*transfer.label, size, transfer.began)
        if transfer.then:
            transfer.then()
        self._end(transfer)

    def _end(self, transfer: Transfer) -> None:
        with self._lock:
            if transfer in self._pending:
                self._pending.remove(transfer)
                transfer.finish()

    def fail(self, failure: BaseException) -> None:
        """End every transfer, and report `failure` if it is the first. For any thread."""
        with self._lock:
            if self._failure:
                return
            self._failure = failure
            while self._pending:
                self._pending.pop().finish(failure)
        if self._on_failure:
            self._on_failure(failure)


def _tag(generation: int, step: int, op: str) -> Tag:
    return Tag(generation, step, xxh3_64_intdigest(op.encode()) & ~_ASKS)


def _take(queues: dict[tuple[int, Tag], deque[Item]], key: tuple[int, Tag]) -> Item:
    item = queues[key].popleft()
    if not queues[key]:
        del queues[key]
    return item
