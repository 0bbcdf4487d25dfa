import mmap

import numpy as np
import pytest

from samebits.fleet.host import coded_sums
from samebits.fleet.host.coded_sums import CodedSums
from samebits.fleet.host.memory import CODED_TOTALS, LEFT_BY_REBUILDS, PLAIN_TOTAL, Memory
from samebits.fleet.host.memory import LEAST_FILE_BYTES as UNIT
from samebits.system import machine
from tests.reference.short_memory import needs_a_disk


def is_a_file(array):
    return isinstance(array.base, mmap.mmap)


@needs_a_disk
def test_states_past_the_budget_are_files_and_memory_is_used_again():
    memory = Memory(budget=5 * UNIT)
    arrays = [memory.empty(2 * UNIT) for _ in range(3)]
    assert [*map(is_a_file, arrays)] == [False, False, True] and memory.on_disk == 2 * UNIT
    view = arrays.pop(0)[:10]
    assert is_a_file(memory.empty(2 * UNIT))
    del view
    assert not is_a_file(memory.empty(2 * UNIT))
    arrays.clear()
    assert memory.on_disk == 0


@needs_a_disk
def test_states_leave_room_for_totals_which_are_never_files():
    memory = Memory(budget=(2 * PLAIN_TOTAL + CODED_TOTALS) * UNIT)
    memory.owns = UNIT
    assert is_a_file(memory.empty(UNIT))
    assert not is_a_file(plain := memory.sums((UNIT,))) and not plain.any()
    memory.owns += 1
    assert isinstance(memory.sums((UNIT,)), CodedSums)


@needs_a_disk
def test_a_rebuild_borrows_only_memory_that_leaves_enough(monkeypatch):
    memory = Memory(budget=0)
    for available, in_files in (LEFT_BY_REBUILDS + 2 * UNIT, 0), (LEFT_BY_REBUILDS, UNIT):
        monkeypatch.setattr(machine, "available_memory", lambda left=available: left)
        array = memory.for_rebuilding(UNIT)
        assert (array.nbytes, memory.on_disk) == (UNIT, in_files)


@pytest.mark.parametrize("shape", [(1000,), (41, 30), (7, 3, 200)])
def test_coded_sums_are_like_an_array(shape, monkeypatch):
    monkeypatch.setattr(coded_sums, "RUN_VALUES", 300)
    random, coded, plain = np.random.default_rng(0), CodedSums(shape), np.zeros(shape, np.int32)
    for bits in random.integers(1, 32, 100).tolist():
        written, read = (slice(*sorted(random.integers(0, shape[0] + 1, 2))) for _ in range(2))
        values = random.integers(-(2**bits), 2**bits, plain[written].shape, np.int32)
        coded[written] = plain[written] = values
        assert np.array_equal(coded[read], plain[read])
    assert np.array_equal(coded[:], plain)
