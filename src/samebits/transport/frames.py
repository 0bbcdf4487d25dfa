"""What goes on the wire: a proof of who speaks, then encrypted frames. There is no I/O here.

A connection opens with three messages of fixed size. The side that listens says nothing until the
first has proved the secret. The other two prove that each end has the private half of its key:

    dialer    its number, its public key, a nonce, MAC("dial", those three)
    listener  its public key, a nonce, MAC("answer", first message, those two)
    dialer    MAC("confirm", first message, second message)

The first MAC is under the secret. All else is under a key made of the secret and of what the two
key pairs share, so whoever has only the secret can't pass for either end.

The first two messages also give a key for each direction. A frame is a record with its header, and
then its payload in records of `RECORD_BYTES`. Each is encrypted with AES-256-GCM, and its nonce is
its place in the connection. So nobody else can read a frame, change it, repeat it, leave it out or
take it from another connection. See journal/encryption.md.
"""

import hmac
import itertools
import os
import struct
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import NamedTuple, TypeVar

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import ciphers
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.ciphers.algorithms import AES
from cryptography.hazmat.primitives.ciphers.modes import GCM

from samebits.transport.key_pairs import KEY_BYTES, KeyPair

Result = TypeVar("Result")
# Yields the buffer that the next bytes must fill, and is resumed once it is full.
Reader = Generator[memoryview, None, Result]

VERSION = b"samebits wire 1"
RECORD_BYTES = 512 << 10  # which stay in a core's cache between the cipher and the socket
RECORDS_A_KEY = 1 << 16  # 32 GiB at most, a tenth of what TLS 1.3 allows AES-GCM
_SEAL = 16
_FIELDS = struct.Struct("<4Q")
_NONCE = 16
_MAC = 32
_CLAIM = struct.Struct(f"<Q{KEY_BYTES}s{_NONCE}s")
HEADER_BYTES = _FIELDS.size + _SEAL


class BadFrame(Exception):
    """The bytes that came are not what a peer would send."""


class Tag(NamedTuple):
    generation: int = 0
    step: int = 0
    operation: int = 0


class Header(NamedTuple):
    tag: Tag
    size: int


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


class Cipher:
    """Encrypts or decrypts the frames that go one way on a connection, in their order.

    A record in one buffer takes one call. One in several takes a stream, which costs 5 us more and
    saves a copy. Both give the same bytes.
    """

    def __init__(self, key: bytes) -> None:
        self._turns = _turns(key)

    def encrypt(self, tag: Tag, parts: list[memoryview]) -> Iterator[list[memoryview]]:
        """What to send, a record at a time. The header goes with the first."""
        ready = [self.encrypt_record([memoryview(_FIELDS.pack(*tag, sum(map(len, parts))))])]
        for piece in cut(parts, RECORD_BYTES):
            yield [*ready, self.encrypt_record(piece)]
            ready = []
        if ready:
            yield ready

    def encrypt_record(self, piece: list[memoryview]) -> memoryview:
        key, aead, nonce = next(self._turns)
        record = rest = _room(sum(map(len, piece)))
        if len(piece) == 1:
            aead.encrypt_into(nonce, piece[0], None, record)
            return record
        stream = ciphers.Cipher(key, GCM(nonce)).encryptor()
        for part in piece:
            rest = rest[stream.update_into(part, rest) :]
        stream.finalize()
        rest[:] = stream.tag
        return record

    def decrypt_header(self, record: bytes | memoryview, limit: int) -> Header:
        """A header is checked by itself, so that a false size or tag is never acted on."""
        _, aead, nonce = next(self._turns)
        try:
            generation, step, operation, size = _FIELDS.unpack(aead.decrypt(nonce, record, None))
        except InvalidTag:
            raise BadFrame("a frame's header failed its checksum") from None
        if size > limit:
            raise BadFrame(f"a frame of {size} bytes is over the limit of {limit}")
        return Header(Tag(generation, step, operation), size)

    def decrypt_payload(self, header: Header, parts: list[memoryview]) -> Reader[None]:
        """If it fails, `parts` may hold anything."""
        room = _room(min(header.size, RECORD_BYTES))
        for piece in cut(parts, RECORD_BYTES):
            record = room[: sum(map(len, piece)) + _SEAL]
            yield record
            try:
                self._decrypt_record(record, piece)
            except InvalidTag:
                raise BadFrame(f"a frame of step {header.tag.step} failed its checksum") from None

    def _decrypt_record(self, record: memoryview, piece: list[memoryview]) -> None:
        key, aead, nonce = next(self._turns)
        if len(piece) == 1:
            aead.decrypt_into(nonce, record, None, piece[0])
            return
        stream = ciphers.Cipher(key, GCM(nonce, bytes(record[-_SEAL:]))).decryptor()
        for part in piece:
            record = record[stream.update_into(record[: len(part)], part) :]
        stream.finalize()


def _turns(secret: bytes) -> Iterator[tuple[AES, AESGCM, bytes]]:
    """The key, in both forms, and the nonce of each record."""
    for number in itertools.count():
        raw = _mac(secret, b"records", number.to_bytes(8, "little"))
        key, aead = AES(raw), AESGCM(raw)
        for place in range(RECORDS_A_KEY):
            yield key, aead, place.to_bytes(12, "little")


def _room(size: int) -> memoryview:
    """For a record of that many bytes. It is not zeroed, as a `bytearray` would be."""
    return np.empty(size + _SEAL, np.uint8).data


def cut(parts: Iterable[memoryview], size: int) -> Iterator[list[memoryview]]:
    """The same bytes in pieces of `size`, but for the last."""
    piece: list[memoryview] = []
    room = size
    for part in parts:
        start = 0
        while len(part) - start >= room:
            yield [*piece, part[start : start + room]]
            start += room
            piece = []
            room = size
        if start < len(part):
            piece.append(part[start:])
            room -= len(part) - start
    if piece:
        yield piece


def read(count: int) -> Reader[bytes]:
    buffer = bytearray(count)
    yield memoryview(buffer)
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
