"""Instruction sets may write different codes for the same sums, so a check goes by their values."""

import numpy as np
import pytest

from samebits.training.spot_checks.pieces import Redo
from samebits.zero.integer import operations
from tests.training.spot_checks.test_pieces import redone, taken  # noqa: F401
from tests.zero.frames import frame_of


def test_large_sums_agree_everywhere(taken):  # noqa: F811
    rows = np.random.default_rng(0).integers(1, 1000, (64, 256))
    rows = rows * 2**28 // rows.sum(1, keepdims=True)
    rows[:, 0] += 2**28 - rows.sum(1)  # Rounding then decides a group's count of low bits.
    frame_of([rows.astype(np.int32)])
    assert {redo.hash for _, redo in redone(taken)} == {taken[0].result.hash}


@pytest.mark.parametrize(("place", "longer"), [(0, 0), (40, 0), (None, 1), (None, -1)])
def test_a_wrong_code_differs(place, longer, taken, monkeypatch):  # noqa: F811
    frame_of([np.arange(1000, dtype=np.int32)])
    sound = operations.OPERATIONS[operations.ENCODE]

    def run(room, count, values):
        sound.run(room, count, values)
        count += longer
        if place is not None:
            room[place] ^= 64

    monkeypatch.setitem(operations.OPERATIONS, operations.ENCODE, sound._replace(run=run))
    assert Redo(taken[0]).hash != taken[0].result.hash
