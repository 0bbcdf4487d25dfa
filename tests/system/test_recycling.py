import numpy as np
import pytest

from samebits.system import recycling
from samebits.system.recycling import LEAST_BYTES

SIZE = 4 * LEAST_BYTES


@pytest.fixture(autouse=True)
def room_for_two():
    recycling.keep(2 * SIZE)
    yield
    recycling.keep(0)


def kept():
    return [room.size for room in recycling._Freed.rooms]


@pytest.mark.parametrize("nbytes", [0, 1, LEAST_BYTES, SIZE - 5, 3 * SIZE])
def test_an_array_has_its_size_and_keeps_what_is_written(nbytes):
    for value in 1, 2:
        array = recycling.empty(nbytes)
        array.fill(value)
        assert len(array) == nbytes and (array == value).all()


def test_freed_pages_serve_a_similar_size():
    address = recycling.empty(SIZE).ctypes.data
    assert recycling.empty(SIZE // 4).ctypes.data != address
    assert recycling.empty(SIZE - 1000).ctypes.data == address


def test_an_array_takes_the_smallest_freed_room_that_holds_it():
    arrays = [recycling.empty(size) for size in (SIZE // 4, SIZE // 2, SIZE)]
    addresses = [each.ctypes.data for each in arrays]
    while arrays:
        del arrays[0]
    arrays = [recycling.empty(SIZE // 3) for _ in range(3)]
    assert [each.ctypes.data for each in arrays[:2]] == addresses[1:]
    assert arrays[2].ctypes.data not in addresses


@pytest.mark.parametrize("view", [lambda x: x[1:3].T, lambda x: x.data[1:3]])
def test_pages_that_a_view_still_has_serve_nobody_else(view):
    array = recycling.array((1024, SIZE // 4096), np.float32)
    array.fill(1)
    held = view(array)
    del array
    recycling.empty(SIZE).fill(0)
    assert (np.asarray(held) == 1).all()


def test_the_oldest_go_when_the_limit_is_passed():
    arrays = [recycling.empty(size) for size in (SIZE, SIZE, SIZE // 2)]
    while arrays:
        del arrays[0]
    assert kept() == [SIZE, SIZE // 2]
    recycling.keep(0)
    assert not kept()
