"""What goes on the wire: the proof of the secret, then authenticated frames. There is no I/O here.

A connection opens with three messages of fixed size. The side that listens says nothing until the
first has proved the secret, and the third shows that the first was no recording:

    dialer    its number, a nonce, MAC("dial", number, nonce)
    listener  a nonce, MAC("answer", first message, nonce)
    dialer    MAC("confirm", first message, second message)

Those two messages also give a key for each direction. A frame's header has its payload's hash, and
ends with a MAC of itself and of its place in the connection. So without the secret no frame can be
changed, repeated, left out or taken from another connection.
"""

import hmac
import itertools
import os
import struct
from collections.abc import Callable, Generator, Sequence
from typing import NamedTuple, TypeVar

from blake3 import blake3

Result = TypeVar("Result")
# Yields the buffers that the next bytes must fill, and is resumed once they are full.
Reader = Generator[list[memoryview], None, Result]

VERSION = b"samebits wire 1"
_DIGEST = 16
_FIELDS = struct.Struct(f"<4Q{_DIGEST}s")
_NUMBER = struct.Struct("<Q")
_NONCE = 16
_MAC = 32
HEADER_BYTES = _FIELDS.size + _DIGEST


class BadFrame(Exception):
    """The bytes that came are not what a peer would send."""


class Tag(NamedTuple):
    generation: int = 0
    step: int = 0
    operation: int = 0


class Header(NamedTuple):
    tag: Tag
    size: int
    checksum: bytes


class Keys(NamedTuple):
    """Those of one end of a connection. A private socket needs no secret ones."""

    sending: bytes = bytes(_MAC)
    receiving: bytes = bytes(_MAC)


def checksum(parts: Sequence[memoryview]) -> bytes:
    state = blake3()
    for part in parts:
        state.update(part)
    return state.digest(_DIGEST)


def unsigned_header(tag: Tag, parts: list[memoryview]) -> memoryview:
    header = bytearray(HEADER_BYTES)
    _FIELDS.pack_into(header, 0, *tag, sum(map(len, parts)), checksum(parts))
    return memoryview(header)


class Signer:
    """Signs or checks the headers that go one way on a connection, in their order."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._places = itertools.count()

    def sign(self, header: memoryview) -> None:
        header[_FIELDS.size :] = self._next_mac(bytes(header[: _FIELDS.size]))

    def check(self, raw: bytes | bytearray, limit: int) -> Header:
        """A header is checked by itself, so that a false size or tag is never acted on."""
        fields = bytes(raw[: _FIELDS.size])
        if not hmac.compare_digest(raw[_FIELDS.size :], self._next_mac(fields)):
            raise BadFrame("a frame's header failed its checksum")
        generation, step, operation, size, expected = _FIELDS.unpack(fields)
        if size > limit:
            raise BadFrame(f"a frame of {size} bytes is over the limit of {limit}")
        return Header(Tag(generation, step, operation), size, expected)

    def _next_mac(self, fields: bytes) -> bytes:
        return blake3(_NUMBER.pack(next(self._places)) + fields, key=self._key).digest(_DIGEST)


def read(count: int) -> Reader[bytes]:
    buffer = bytearray(count)
    yield [memoryview(buffer)]
    return bytes(buffer)


def derive_key(secret: bytes, purpose: str) -> bytes:
    """A key that opens only connections made for `purpose`."""
    return _mac(secret, VERSION, purpose.encode())


def greet(key: bytes, number: int, write: Callable[[bytes], object]) -> Reader[Keys]:
    """The dialer's side of the proof."""
    claim = _NUMBER.pack(number) + os.urandom(_NONCE)
    first = claim + _mac(key, b"dial", claim)
    write(first)
    second = yield from read(_NONCE + _MAC)
    _check(second[_NONCE:], _mac(key, b"answer", first, second[:_NONCE]))
    write(_mac(key, b"confirm", first, second))
    return _dialers_keys(key, first, second)


def answer(key: bytes, write: Callable[[bytes], object]) -> Reader[tuple[int, Keys]]:
    """The listener's side of the proof. Gives the dialer's number."""
    first = yield from read(_NUMBER.size + _NONCE + _MAC)
    _check(first[-_MAC:], _mac(key, b"dial", first[:-_MAC]))
    nonce = os.urandom(_NONCE)
    second = nonce + _mac(key, b"answer", first, nonce)
    write(second)
    _check((yield from read(_MAC)), _mac(key, b"confirm", first, second))
    theirs = _dialers_keys(key, first, second)
    return int(_NUMBER.unpack_from(first)[0]), Keys(theirs.receiving, theirs.sending)


def _dialers_keys(key: bytes, first: bytes, second: bytes) -> Keys:
    return Keys(_mac(key, b"to listener", first, second), _mac(key, b"to dialer", first, second))


def _mac(key: bytes, *parts: bytes) -> bytes:
    return hmac.digest(key, b"".join(parts), "sha256")


def _check(given: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(given, expected):
        raise BadFrame("it did not prove the run's secret")
