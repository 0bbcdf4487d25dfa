"""Integer sums that cross a link come back exactly, in about their entropy."""

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.arithmetic._native import add_integers, encode_integers, weigh_rows
from samebits.zero.integer.coding import Encoder, add
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.zero.frames import frame_of


@pytest.fixture(autouse=True, params=INSTRUCTION_SETS)
def writer(request):
    """Each instruction set writes in turn, and the fastest reads, as unlike hosts would."""
    kernels.configure(request.param)
    yield
    kernels.configure()


def round_trip(arrays, encoder=None):
    """The size of the frame, which must add these values to any sums."""
    frame = frame_of(arrays, encoder)
    random, writer = np.random.default_rng(1), kernels.instruction_set()
    before = [random.integers(-(2**31), 2**31, array.shape, np.int32) for array in arrays]
    for reader in (None, writer):
        kernels.configure(reader)
        sums = [each.copy() for each in before]
        add(sums, memoryview(frame))
        for found, old, array in zip(sums, before, arrays, strict=True):
            assert found.tobytes() == (old + array).tobytes()
    return len(frame)


@pytest.mark.parametrize("reach", [0, 1, 127, 128, 129, 5000, 2**31 - 1])
def test_arrays_of_any_length_come_back(reach):
    random, encoder = np.random.default_rng(reach), Encoder()
    shapes = 1, 2, 255, 70_001, 0, 256, 257, (3, 43)
    arrays = [random.integers(-reach - 1, reach, shape, np.int32, True) for shape in shapes]
    for array in arrays:
        round_trip([array], encoder)
    round_trip(arrays, encoder)


@pytest.mark.parametrize(
    "value", [-(2**31), -257, -256, -129, -128, -127, 127, 128, 256, 2**31 - 1]
)
def test_one_value_at_an_edge_comes_back_from_any_place(value):
    for place in range(0, 300, 7):
        values = np.zeros(300, np.int32)
        values[place] = value
        round_trip([values])


@pytest.mark.parametrize("usual", [0, 1, 2, 4, 8, 16])
def test_a_value_at_the_edge_of_a_byte_comes_back_among_others(usual):
    """The usual value sets the number of low bits, and so of levels."""
    edges = np.int32([*range(-140, -120), *range(120, 140)])
    values = np.full((len(edges), 256), usual, np.int32)
    values[:, 77] = edges
    round_trip([values])


@pytest.mark.parametrize("shape", [(0, 5), (3, 0), (1, 1), (7, 15), (3, 16), (5, 2561)])
def test_rows_are_weighed_as_numpy_weighs_them(shape):
    random, sums = np.random.default_rng(0), np.ones(shape[0], np.uint32)
    values, weights = (random.integers(0, 2**32, x, np.uint32) for x in (shape, shape[1]))
    weigh_rows(values, weights, sums)
    assert sums.tobytes() == (values @ weights).tobytes()
    with pytest.raises(ValueError, match="don't fit"):
        weigh_rows(np.zeros(values.size + 1, np.uint32), weights, sums)


def test_every_instruction_set_writes_the_same_bytes():
    """Spot checks compare them between hosts."""
    random = np.random.default_rng(0)
    scales = np.repeat(2.0 ** random.uniform(-2, 24, 400), 256)[:-77]
    values = np.rint(random.standard_t(3, len(scales)).clip(-99, 99) * scales).astype(np.int32)
    ours = frame_of([values])
    kernels.configure("plain")
    assert frame_of([values]) == ours


def test_small_sums_take_about_their_entropy():
    values = np.rint(np.random.default_rng(0).normal(0, 8, 1 << 18)).astype(np.int32)  # 5.05 bits
    assert 8 * round_trip([values]) / values.size < 5.25


def test_an_array_of_several_runs_comes_back():
    round_trip([np.arange(-(1 << 20), 5, dtype=np.int32)])


@pytest.mark.parametrize("size", [0, 500, 1100])
def test_a_frame_for_other_sums_is_refused(size):
    frame = frame_of([np.arange(1000, dtype=np.int32)])
    with pytest.raises(ValueError):
        add([np.zeros(size, np.int32)], memoryview(frame))


def test_bytes_that_do_not_fit_are_refused():
    sums = np.zeros(3, np.int32)
    for frame in [
        b"",
        bytes(48),
        b"\x20" + bytes(2000),
        b"\x1f" + bytes(99),
        b"\0" + b"\xff" * 999,
    ]:
        with pytest.raises(ValueError, match="don't fit"):
            add_integers(sums, frame)
    with pytest.raises(ValueError, match="don't fit"):
        encode_integers(sums, bytearray(1000))
