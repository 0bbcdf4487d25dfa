"""What goes on the wire: the proof of the secret, then checksummed frames. There is no I/O here.

A connection opens with three messages of fixed size. The side that listens says nothing until the
first has proved the secret, and the third shows that the first was no recording:

    dialer    its number, a nonce, MAC("dial", number, nonce)
    listener  a nonce, MAC("answer", first message, nonce)
    dialer    MAC("confirm", first message, second message)
"""

import hmac
import os
import struct
from collections.abc import Callable, Generator, Sequence
from typing import NamedTuple, TypeVar

from xxhash import xxh3_64, xxh3_64_intdigest

Result = TypeVar("Result")
# Yields the buffers that the next bytes must fill, and is resumed once they are full.
Reader = Generator[list[memoryview], None, Result]

VERSION = b"samebits wire 1"
_FIELDS = struct.Struct("<5Q")
_NUMBER = struct.Struct("<Q")
_NONCE = 16
_MAC = 32
HEADER_BYTES = _FIELDS.size + _NUMBER.size


class BadFrame(Exception):
    """The bytes that came are not what a peer would send."""


class Tag(NamedTuple):
    generation: int = 0
    step: int = 0
    operation: int = 0


class Header(NamedTuple):
    tag: Tag
    size: int
    checksum: int


def checksum(parts: Sequence[memoryview]) -> int:
    if len(parts) < 2:
        return xxh3_64_intdigest(parts[0] if parts else b"")
    state = xxh3_64()
    for part in parts:
        state.update(part)
    return state.intdigest()


def pack_header(tag: Tag, parts: list[memoryview]) -> bytes:
    fields = _FIELDS.pack(*tag, sum(map(len, parts)), checksum(parts))
    return fields + _NUMBER.pack(xxh3_64_intdigest(fields))


def unpack_header(raw: bytes | bytearray, limit: int) -> Header:
    """A header has a checksum of its own, so that a damaged size or tag is never acted on."""
    fields = raw[: _FIELDS.size]
    if raw[_FIELDS.size :] != _NUMBER.pack(xxh3_64_intdigest(fields)):
        raise BadFrame("a frame's header failed its checksum")
    generation, step, operation, size, expected = _FIELDS.unpack(fields)
    if size > limit:
        raise BadFrame(f"a frame of {size} bytes is over the limit of {limit}")
    return Header(Tag(generation, step, operation), size, expected)


def read(count: int) -> Reader[bytes]:
    buffer = bytearray(count)
    yield [memoryview(buffer)]
    return bytes(buffer)


def derive_key(secret: bytes, purpose: str) -> bytes:
    """A key that opens only connections made for `purpose`."""
    return _mac(secret, VERSION, purpose.encode())


def greet(key: bytes, number: int, write: Callable[[bytes], object]) -> Reader[None]:
    """The dialer's side of the proof."""
    claim = _NUMBER.pack(number) + os.urandom(_NONCE)
    first = claim + _mac(key, b"dial", claim)
    write(first)
    second = yield from read(_NONCE + _MAC)
    _check(second[_NONCE:], _mac(key, b"answer", first, second[:_NONCE]))
    write(_mac(key, b"confirm", first, second))


def answer(key: bytes, write: Callable[[bytes], object]) -> Reader[int]:
    """The listener's side of the proof. Gives the dialer's number."""
    first = yield from read(_NUMBER.size + _NONCE + _MAC)
    _check(first[-_MAC:], _mac(key, b"dial", first[:-_MAC]))
    nonce = os.urandom(_NONCE)
    second = nonce + _mac(key, b"answer", first, nonce)
    write(second)
    _check((yield from read(_MAC)), _mac(key, b"confirm", first, second))
    return int(_NUMBER.unpack_from(first)[0])


def _mac(key: bytes, *parts: bytes) -> bytes:
    return hmac.digest(key, b"".join(parts), "sha256")


def _check(given: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(given, expected):
        raise BadFrame("it did not prove the run's secret")
