"""Messages of any size on one link, cut into chunks so that an urgent one can pass a large one.

A message is a frame with its header, and then its payload's chunks. Its number names it in both.
An asker's large payload waits until the other end's `Intake` has room.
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

CHUNK_BYTES = RECORD_BYTES
MAX_HEADER_BYTES = 16 << 20
MAX_PAYLOAD_BYTES = MEMORY_BYTES
_CHUNKS_IN_A_ROW = 4  # then the loop's other sockets and timers get a turn


class Kind(IntEnum):
    BULK = 0
    URGENT = 1
    CHUNK = 2
    PING = 3
    PONG = 4  # bytes have come from you
    MOVING = 5  # and some of them were of messages
    ROOM = 6  # for the payload of your last bulk message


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
        link.carries_bulk = True
        self._loop, self._on_message, self._on_close = loop, on_message, on_close
        self._urgent: deque[Iterator[tuple[Tag, list[memoryview]]]] = deque()
        self._bulk: deque[Iterator[tuple[Tag, list[memoryview]]]] = deque()
        self._pumping = self._closed = self._in_message = self._got_message = False
        self._coming: dict[int, tuple[Message, int]] = {}  # and how much of each is here
        self._received_bytes = self._unheard = 0
        self._intake, self._awaits_room = intake, False
        self._large: tuple[Channel, int] | None = None  # the request whose payload is to come

    def send(self, number: int, header: bytes, parts: list[memoryview], urgent: bool) -> None:
        """`parts` must not change until the other end has them."""
        if self._closed:
            return
        size = sum(map(len, parts))

        def frames() -> Iterator[tuple[Tag, list[memoryview]]]:
            self._awaits_room |= _needs_room(size, urgent) and not self._intake
            yield Tag(Kind.URGENT if urgent else Kind.BULK, number, size), views([header])
            for chunk in cut(parts, CHUNK_BYTES):
                yield Tag(Kind.CHUNK, number), chunk

        (self._urgent if urgent or not size else self._bulk).append(frames())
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

        After so many `silent_ticks`, its payload holds up no other.
        """
        assert self._intake
        is_heard, is_waiting = self.look(), self._intake.is_waiting(self._large)
        self._unheard = 0 if is_heard or is_waiting or not self._large else self._unheard + 1
        if self._unheard == silent_ticks:
            self._intake.end(self._large)
        nears = is_waiting and queue_moves
        if (is_heard or nears) and self.link.idle:
            is_moving = self._got_message or nears
            self.link.send(Tag(Kind.MOVING if is_moving else Kind.PONG), [], self._sent)
            self._got_message = False

    def close(self) -> None:
        self._closed = True
        self.link.close()
        self._urgent.clear()
        self._bulk.clear()
        self._coming.clear()
        if self._intake:
            self._intake.end(self._large)

    def closed(self, link: Link, reason: str) -> None:
        self.close()
        self._on_close(self)

    def frame(self, link: Link, header: Header) -> tuple[list[memoryview], Callback]:
        kind, number, size = header.tag
        self._in_message = kind <= Kind.CHUNK
        if kind == Kind.CHUNK:
            return self._room_for_chunk(number, header.size)
        if self._in_message:
            return self._room_for_header(number, header.size, size, kind == Kind.URGENT)
        if header.size or kind > Kind.ROOM:
            raise BadFrame(f"it sent a frame of kind {kind} with {header.size} bytes")
        self.moves += kind >= Kind.MOVING
        return [], self._on_room if kind == Kind.ROOM else lambda: None

    def _on_room(self) -> None:
        self._awaits_room = False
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
        request = self, message.number
        if size == len(message.payload):
            self._large = None if request == self._large else self._large
            self._on_message(self, message)
            return
        self._coming[message.number] = message, size
        if self._intake and not size and _needs_room(len(message.payload), message.urgent):
            self._large = request
            admit = partial(self.link.send, Tag(Kind.ROOM), [], self._sent)
            self._intake.ask(request, len(message.payload), admit)

    def _moved(self) -> None:
        self.moves += 1
        self._got_message = True

    def _sent(self) -> None:
        """The link's lock is held, so nothing can be sent from here."""
        if not self._pumping and any(self._queues()):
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

    def _queues(self) -> list[deque[Iterator[tuple[Tag, list[memoryview]]]]]:
        return [self._urgent] if self._awaits_room else [self._urgent, self._bulk]

    def _next_frame(self) -> tuple[Tag, list[memoryview]] | None:
        for queue in self._queues():
            while queue:
                if frame := next(queue[0], None):
                    return frame
                queue.popleft()
        return None


def _needs_room(payload_bytes: int, urgent: bool) -> bool:
    return payload_bytes > UNASKED_BYTES and not urgent
