"""Messages of any size on one link, cut into chunks so that an urgent one can pass a large one.

A message is a frame with its header, and then its payload's chunks. Its number names it in both.
All of this runs in the loop's thread.
"""

from collections import deque
from collections.abc import Callable, Iterator
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from samebits.system.loop import Callback, Loop
from samebits.transport.frames import RECORD_BYTES, BadFrame, Header, Tag, cut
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


class Message(NamedTuple):
    number: int
    header: bytearray
    payload: memoryview
    urgent: bool


class Channel:
    """One end of a link. It counts the `moves` of messages in either direction."""

    limit = MAX_HEADER_BYTES

    def __init__(
        self,
        loop: Loop,
        on_message: Callable[["Channel", Message], None],
        on_close: Callable[["Channel"], None],
        link: Link,
    ) -> None:
        self.link, self.moves = link, 0
        link.receiver = self
        link.unsent_limit = CHUNK_BYTES
        self._loop, self._on_message, self._on_close = loop, on_message, on_close
        self._urgent: deque[Iterator[tuple[Tag, list[memoryview]]]] = deque()
        self._bulk: deque[Iterator[tuple[Tag, list[memoryview]]]] = deque()
        self._pumping = self._closed = self._in_message = self._got_message = False
        self._coming: dict[int, tuple[Message, int]] = {}  # and how much of each is here
        self._received_bytes = 0

    def send(self, number: int, header: bytes, parts: list[memoryview], urgent: bool) -> None:
        """`parts` must not change until the other end has them."""
        if self._closed:
            return
        size = sum(map(len, parts))

        def frames() -> Iterator[tuple[Tag, list[memoryview]]]:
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
        heard = self.link.received_bytes > self._received_bytes
        self._received_bytes = self.link.received_bytes
        if heard and self._in_message:
            self._moved()
        return heard

    def acknowledge(self) -> None:
        """Tell the other end that its bytes arrive, if they do."""
        if self.look() and self.link.idle:
            self.link.send(Tag(Kind.MOVING if self._got_message else Kind.PONG), [], self._sent)
            self._got_message = False

    def close(self) -> None:
        self._closed = True
        self.link.close()
        self._urgent.clear()
        self._bulk.clear()
        self._coming.clear()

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
        if header.size or kind > Kind.MOVING:
            raise BadFrame(f"it sent a frame of kind {kind} with {header.size} bytes")
        self.moves += kind == Kind.MOVING
        return [], lambda: None

    def _room_for_header(
        self, number: int, header_bytes: int, payload_bytes: int, urgent: bool
    ) -> tuple[list[memoryview], Callback]:
        if len(self._coming) > 1 or number in self._coming:
            raise BadFrame("it began a message before it had ended the last")
        if payload_bytes > MAX_PAYLOAD_BYTES:
            raise BadFrame(f"a payload of {payload_bytes} bytes is more than this host's memory")
        payload = np.empty(payload_bytes, np.uint8).data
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
        for queue in (self._urgent, self._bulk):
            while queue:
                if frame := next(queue[0], None):
                    return frame
                queue.popleft()
        return None
