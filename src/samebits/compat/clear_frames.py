"""Reads the frames of releases up to 0.6.0, which were signed but not encrypted. None is sent.

A header had three numbers, the payload's size and its hash, and then a MAC of those and its place.
"""

import hmac
import itertools
import struct
from collections.abc import Callable

from blake3 import blake3

from samebits.transport import frames
from samebits.transport.frames import BadFrame, Keys, Reader

_FIELDS = struct.Struct("<24xQ16s")
_DIGEST = 16
_MOST_BYTES = 16 << 10  # A greeting is far smaller.


def read(deliver: Callable[[bytes], None], keys: Keys, begun: bytes) -> Reader[None]:
    """Delivers each payload, for as long as the link lasts. `begun` is the bytes read so far."""
    for place in itertools.count():
        header = begun + (yield from frames.read(_FIELDS.size + _DIGEST - len(begun)))
        begun = b""
        mac = blake3(place.to_bytes(8, "little") + header[:-_DIGEST], key=keys.receiving)
        if not hmac.compare_digest(header[-_DIGEST:], mac.digest(_DIGEST)):
            raise BadFrame("a frame's header failed its checksum")
        size, digest = _FIELDS.unpack_from(header)
        if not 0 < size <= _MOST_BYTES:
            raise BadFrame(f"an older release sent a frame of {size} bytes")
        payload = yield from frames.read(size)
        if blake3(payload).digest(_DIGEST) != digest:
            raise BadFrame("an older release's frame failed its checksum")
        deliver(payload)
