"""Integer sums that cross a link come back exactly, in about their entropy."""

import numpy as np
import pytest

from samebits.arithmetic._native import add_integers, pack_integers
from samebits.zero.integer.coding import Decoder, Encoder


def round_trip(arrays, encoder=None):
    """The size of the frame, which must add these values to any sums."""
    frame = b"".join((encoder or Encoder()).encode(arrays))
    values = np.concatenate([array.ravel() for array in arrays])
    before = np.random.default_rng(1).integers(-(2**31), 2**31, len(values), np.int32)
    sums = before.copy()
    Decoder().add(sums, memoryview(frame))
    assert sums.tobytes() == (before + values).tobytes()
    return len(frame)


@pytest.mark.parametrize("reach", [0, 1, 127, 128, 129, 5000, 2**31 - 1])
def test_arrays_of_any_length_come_back(reach):
    random, encoder = np.random.default_rng(reach), Encoder()
    shapes = 1, 2, 63, 70_001, 0, 64, 65, (3, 43)
    arrays = [random.integers(-reach - 1, reach, shape, np.int32, True) for shape in shapes]
    for array in arrays:
        round_trip([array], encoder)
    round_trip(arrays, encoder)


@pytest.mark.parametrize(
    "value", [-(2**31), -257, -256, -129, -128, -127, 127, 128, 256, 2**31 - 1]
)
def test_one_value_at_an_edge_comes_back_from_any_place(value):
    for place in range(70):
        values = np.zeros(70, np.int32)
        values[place] = value
        round_trip([values])


def test_small_sums_take_about_their_entropy():
    values = np.rint(np.random.default_rng(0).normal(0, 8, 1 << 18)).astype(np.int32)  # 5.05 bits
    assert 8 * round_trip([values]) / values.size < 5.2


@pytest.mark.parametrize("size", [9, 11])
def test_a_frame_for_other_sums_is_refused(size):
    frame = b"".join(Encoder().encode([np.arange(10, dtype=np.int32)]))
    with pytest.raises(ValueError):
        Decoder().add(np.zeros(size, np.int32), memoryview(frame))


def test_streams_that_do_not_fit_are_refused():
    sums = np.zeros(3, np.int32)
    for codes, escapes in [(b"\0\0", 0), (b"\x80\0\0", 0), (b"\x80\0\0", 5), (b"\x80\0\0", 8)]:
        with pytest.raises(ValueError, match="don't fit"):
            add_integers(sums, codes, bytes(escapes))
    with pytest.raises(ValueError, match="don't fit"):
        pack_integers(sums, bytearray(3), bytearray(11))
