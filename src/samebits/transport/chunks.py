"""Messages of any size on one link, cut into chunks so that an urgent one can pass a large one.

A message is a frame with its header, and then its payload's chunks. Its number names it in both.
An asker's large message waits, and holds up no other, until the other end's `Intake` has room.
All of this runs in the loop's thread.
"""

from collections import deque
from collections.abc import Callable, Iterator
from enum import IntEnum
from functools import partial
from typing import NamedTuple

from samebits.system import recycling
from samebits.system.loop import Callback, Loop
from samebits.transport.frames import RECORD_BYTES, BadFrame, Header, Tag, cut
from samebits.transport.intake import UNASKED_BYTES, Intake
from samebits.transport.link import MEMORY_BYTES, Link, views

CHUNK_BYTES = 2 * RECORD_BYTES  # Each wakes the loops at both ends about once.
MAX_HEADER_BYTES = 16 << 20
MAX_PAYLOAD_BYTES = MEMORY_BYTES
_KIND_BITS = 8
_CHUNKS_IN_A_ROW = 2  # then the loop's other sockets and timers get a turn


Frames = Iterator[tuple[Tag, list[memoryview]]]


class Kind(IntEnum):
    BULK = 0
    URGENT = 1
    CHUNK = 2
    PING = 3
    PONG = 4  # bytes have come from you
    MOVING = 5  # and some of them were of messages
    ROOM = 6  # for your message of that number
    WANT = 7  # room for a message. The kind's higher bits are its rank.


class Message(NamedTuple):
    number: int
    header: bytearray
    payload: memoryview
    urgent: bool


class Channel:
    """One end of a link. It counts the `moves` of messages in either direction.

    The end that is asked has an `intake`.
    """

    limit = MAX_HEADER_BYTES

    def __init__(
        self,
        loop: Loop,
        on_message: Callable[["Channel", Message], None],
        on_close: Callable[["Channel"], None],
        link: Link,
        intake: Intake | None = None,
    ) -> None:
        self.link, self.moves = link, 0
        link.receiver = self
        # An asker has a limit for all its links, but every link may have an answer at once.
        link.unsent_limit = RECORD_BYTES if intake else CHUNK_BYTES
        self._loop, self._on_message, self._on_close = loop, on_message, on_close
        self._urgent, self._bulk = deque[Frames](), deque[Frames]()
        self._without_room: dict[int, Frames] = {}
        self._pumping = self._closed = self._in_message = self._got_message = False
        self._coming: dict[int, tuple[Message, int]] = {}  # and how much of each is here
        self._received_bytes = self._unheard = 0
        self._intake = intake
        self._wanted: set[tuple[Channel, int]] = set()  # the large requests that are to come

    def send(
        self, number: int, header: bytes, parts: list[memoryview], urgent: bool, rank: int = 0
    ) -> None:
        """`parts` must not change until the other end has them."""
        if self._closed:
            return
        size = sum(map(len, parts))

        def frames() -> Frames:
            yield Tag(Kind.URGENT if urgent else Kind.BULK, number, size), views([header])
            for chunk in cut(parts, CHUNK_BYTES):
                yield Tag(Kind.CHUNK, number), chunk

        if urgent or not size:
            self._urgent.append(frames())
        elif self._intake or size <= UNASKED_BYTES:
            self._bulk.append(frames())
        else:
            self._without_room[number] = frames()
            self._urgent.append(iter([(Tag(Kind.WANT | rank << _KIND_BITS, number, size), [])]))
        self._pump()

    def ping(self) -> None:
        if self.link.idle:
            self.link.send(Tag(Kind.PING), [], self._sent)

    def look(self) -> bool:
        """Whether any byte has come since the last look, though it may not end a frame."""
        before, received = self._received_bytes, self.link.received_bytes
        heard, self._received_bytes = received > before, max(received, before)
        if heard and self._in_message:
            self._moved()
        return heard

    def acknowledge(self, queue_moves: bool, silent_ticks: int) -> None:
        """At each tick, tell the asker that its bytes arrive, if they do, or that its turn nears.

        After so many `silent_ticks`, its payloads hold up no other.
        """
        assert self._intake
        admitted = {each for each in self._wanted if not self._intake.is_waiting(each)}
        is_heard = self.look()
        self._unheard = 0 if is_heard or not admitted else self._unheard + 1
        nears = queue_moves and admitted != self._wanted
        if self._unheard == silent_ticks:
            self._wanted -= admitted
            self._unheard = 0
            self._intake.end(*admitted)
        if (is_heard or nears) and self.link.idle:
            is_moving = self._got_message or nears
            self.link.send(Tag(Kind.MOVING if is_moving else Kind.PONG), [], self._sent)
            self._got_message = False

    def close(self) -> None:
        self._closed = True
        self.link.close()
        self._urgent.clear()
        self._bulk.clear()
        self._without_room.clear()
        self._coming.clear()
        if self._intake:
            self._intake.end(*self._wanted)

    def closed(self, link: Link, reason: str) -> None:
        self.close()
        self._on_close(self)

    def frame(self, link: Link, header: Header) -> tuple[list[memoryview], Callback]:
        ranked, number, size = header.tag
        rank, kind = divmod(ranked, 1 << _KIND_BITS)
        self._in_message = kind <= Kind.CHUNK
        if kind == Kind.CHUNK:
            return self._room_for_chunk(number, header.size)
        if self._in_message:
            return self._room_for_header(number, header.size, size, kind == Kind.URGENT)
        if header.size or kind > Kind.WANT:
            raise BadFrame(f"it sent a frame of kind {kind} with {header.size} bytes")
        self.moves += kind >= Kind.MOVING
        if kind == Kind.WANT:
            return [], partial(self._on_want, number, size, rank)
        return [], partial(self._on_room, number) if kind == Kind.ROOM else lambda: None

    def _on_want(self, number: int, size: int, rank: int) -> None:
        if not self._intake:
            raise BadFrame("it asked for room for an answer")
        self._wanted.add(request := (self, number))
        admit = partial(self.link.send, Tag(Kind.ROOM, number), [], self._sent)
        self._intake.ask(request, size, rank, admit)

    def _on_room(self, number: int) -> None:
        if number not in self._without_room:
            raise BadFrame("it gave room that nobody had asked for")
        self._bulk.append(self._without_room.pop(number))
        self._pump()

    def _room_for_header(
        self, number: int, header_bytes: int, payload_bytes: int, urgent: bool
    ) -> tuple[list[memoryview], Callback]:
        if len(self._coming) > 1 or number in self._coming:
            raise BadFrame("it began a message before it had ended the last")
        if payload_bytes > MAX_PAYLOAD_BYTES:
            raise BadFrame(f"a payload of {payload_bytes} bytes is more than this host's memory")
        payload = recycling.empty(payload_bytes).data
        message = Message(number, bytearray(header_bytes), payload, urgent)
        return views([message.header]), lambda: self._arrived(message, 0)

    def _room_for_chunk(self, number: int, size: int) -> tuple[list[memoryview], Callback]:
        if number not in self._coming:
            raise BadFrame("it sent a chunk of no message")
        message, start = self._coming.pop(number)
        if not 0 < size <= len(message.payload) - start:
            raise BadFrame("it sent a chunk that doesn't fit its message")
        return [message.payload[start : start + size]], lambda: self._arrived(message, start + size)

    def _arrived(self, message: Message, size: int) -> None:
        self._moved()
        self._in_message = False
        if size < len(message.payload):
            self._coming[message.number] = message, size
        else:
            self._wanted.discard((self, message.number))
            self._on_message(self, message)

    def _moved(self) -> None:
        self.moves += 1
        self._got_message = True

    def _sent(self) -> None:
        """The link's lock is held, so nothing can be sent from here."""
        if not self._pumping and (self._urgent or self._bulk):
            self._loop.soon(self._pump)

    def _pump(self) -> None:
        """Give the link one frame at a time, since nothing can pass what it has."""
        self._pumping = True
        for _ in range(_CHUNKS_IN_A_ROW):
            if not self.link.idle or not (frame := self._next_frame()):
                break
            self.link.send(*frame, self._sent)
        self._pumping = False
        if self.link.idle:
            self._sent()

    def _next_frame(self) -> tuple[Tag, list[memoryview]] | None:
        for queue in self._urgent, self._bulk:
            while queue:
                if frame := next(queue[0], None):
                    return frame
                queue.popleft()
        return None
