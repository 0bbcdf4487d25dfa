"""A frame's payload is its pieces' codes, whatever the first one led its gatherer to expect."""

from types import SimpleNamespace

import numpy as np
import pytest

from samebits.fleet import coding
from samebits.fleet.compute.frames import MOST_UNUSED, PartialFrame
from samebits.fleet.compute.orders import Piece
from samebits.fleet.messages import TryId
from samebits.system.ring import Ring


@pytest.mark.parametrize("reaches", [(9, 9, 9), (1, 99, 9999), (9999, 1, 1), (0, 9, 0), (0, 0)])
def test_pieces_of_any_sizes_give_their_codes_in_little_more_room(reaches):
    """A piece with no reach has no code."""
    random, ring, codes = np.random.default_rng(0), Ring(1 << 16), []
    gathered = PartialFrame(SimpleNamespace(shape=(4 * len(reaches), 999), number=0))
    for at, reach in enumerate(reaches):
        sums = random.integers(0, reach + 1, (4, 999), np.int32)
        part, code = coding.encode(sums, 4 * at) if reach else (None, b"")
        ring.write(code)
        codes.append(code)
        gathered.add(Piece(0, 0, 4, 0, part, coding.checksum(code)), ring)
    frame, payload = gathered.finish(TryId(1, b""), ())
    assert payload == b"".join(codes)
    assert frame.checksum == coding.checksum(payload)
    assert len(gathered._room) <= len(payload) * (1 + MOST_UNUSED)
