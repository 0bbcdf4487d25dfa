"""What goes on the wire: a proof of who speaks, then authenticated frames. There is no I/O here.

A connection opens with three messages of fixed size. The side that listens says nothing until the
first has proved the secret. The other two prove that each end has the private half of its key:

    dialer    its number, its public key, a nonce, MAC("dial", those three)
    listener  its public key, a nonce, MAC("answer", first message, those two)
    dialer    MAC("confirm", first message, second message)

The first MAC is under the secret. All else is under a key made of the secret and of what the two
key pairs share, so whoever has only the secret can't pass for either end.

The first two messages also give a key for each direction. A frame's header has its payload's hash,
and ends with a MAC of itself and of its place in the connection. So nobody else can change a
frame, repeat it, leave it out or take it from another connection.
"""

import hmac
import itertools
import os
import struct
from collections.abc import Callable, Generator, Sequence
from typing import NamedTuple, TypeVar

from blake3 import blake3

from samebits.transport.key_pairs import KEY_BYTES, KeyPair

Result = TypeVar("Result")
# Yields the buffers that the next bytes must fill, and is resumed once they are full.
Reader = Generator[list[memoryview], None, Result]

VERSION = b"samebits wire 1"
_DIGEST = 16
_FIELDS = struct.Struct(f"<4Q{_DIGEST}s")
_NUMBER = struct.Struct("<Q")
_NONCE = 16
_MAC = 32
_CLAIM = struct.Struct(f"<Q{KEY_BYTES}s{_NONCE}s")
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
    """The keys of one end of a connection. A private socket needs no secret ones."""

    sending: bytes = bytes(_MAC)
    receiving: bytes = bytes(_MAC)


class Credentials(NamedTuple):
    """What one end proves. It `accepts` the other end by its number and its public key."""

    key: bytes  # from `derive_key`
    pair: KeyPair
    accepts: Callable[[int, bytes], bool] = lambda number, public: True


class Proved(NamedTuple):
    """The other end of a connection, and this end's keys."""

    number: int
    public: bytes
    keys: Keys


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


def greet(
    ours: Credentials, number: int, peer: int, write: Callable[[bytes], object]
) -> Reader[Proved]:
    """The proof of the dialer `number`, to the listener `peer`."""
    claim = _CLAIM.pack(number, ours.pair.public, os.urandom(_NONCE))
    first = claim + _mac(ours.key, b"dial", claim)
    write(first)
    second = yield from read(KEY_BYTES + _NONCE + _MAC)
    public = second[:KEY_BYTES]
    key = _key_with(ours, peer, public)
    _check(second[-_MAC:], _mac(key, b"answer", first, second[:-_MAC]))
    write(_mac(key, b"confirm", first, second))
    return Proved(peer, public, _dialers_keys(key, first, second))


def answer(ours: Credentials, write: Callable[[bytes], object]) -> Reader[Proved]:
    """The listener's side of the proof."""
    first = yield from read(_CLAIM.size + _MAC)
    _check(first[-_MAC:], _mac(ours.key, b"dial", first[:-_MAC]))
    number, public, _ = _CLAIM.unpack_from(first)
    key = _key_with(ours, number, public)
    claim = ours.pair.public + os.urandom(_NONCE)
    second = claim + _mac(key, b"answer", first, claim)
    write(second)
    _check((yield from read(_MAC)), _mac(key, b"confirm", first, second))
    theirs = _dialers_keys(key, first, second)
    return Proved(number, public, Keys(theirs.receiving, theirs.sending))


def _key_with(ours: Credentials, number: int, public: bytes) -> bytes:
    if not ours.accepts(number, public):
        raise BadFrame("it has another key than that host")
    try:
        return _mac(ours.key, b"pairs", ours.pair.shared_with(public))
    except ValueError:
        raise BadFrame("its public key is not valid") from None


def _dialers_keys(key: bytes, first: bytes, second: bytes) -> Keys:
    return Keys(_mac(key, b"to listener", first, second), _mac(key, b"to dialer", first, second))


def _mac(key: bytes, *parts: bytes) -> bytes:
    return hmac.digest(key, b"".join(parts), "sha256")


def _check(given: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(given, expected):
        raise BadFrame("it did not prove the run's secret")
