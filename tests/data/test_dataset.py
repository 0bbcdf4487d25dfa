import tracemalloc

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.arithmetic import random
from samebits.arithmetic.tree import Span
from samebits.data import Arrays, hold_out, sample_order
from samebits.errors import Refused
from tests.data.writers import everything


@given(rows=st.integers(1, 70), batch=st.integers(1, 40), cut=st.integers(1, 40))
def test_each_epoch_has_every_row_once_however_a_batch_is_cut(rows, batch, cut):
    data = Arrays(x=np.arange(rows))
    spans = [Span(lo, min(lo + cut, batch)) for lo in range(0, batch, cut)]
    steps = range(1, 3 * rows // batch + 2)
    places = [Span(*((s - 1) * batch + edge for edge in x)) for s in steps for x in spans]
    seen = np.concatenate(
        [data.read(sample_order(len(data), 5, positions))["x"] for positions in places]
    )
    assert seen.tolist() == sample_order(rows, 5, Span(0, len(seen))).tolist()
    for epoch in range(3):
        assert sorted(seen[epoch * rows : (epoch + 1) * rows]) == list(range(rows))


def test_the_order_changes_with_seed_and_epoch_and_is_well_mixed():
    first, second = np.split(sample_order(10_000, 0, Span(0, 20_000)), 2)
    other = sample_order(10_000, 1, Span(0, 10_000))
    for a, b in [(first, np.arange(10_000)), (first, second), (first, other)]:
        assert abs(np.corrcoef(a, b)[0, 1]) < 0.04
    assert abs(np.corrcoef(first[1:], first[:-1])[0, 1]) < 0.04


@given(rows=st.integers(50, 9000), first=st.integers(0, 30_000), count=st.integers(1, 5000))
def test_the_order_is_the_documented_one(rows, first, count):
    order = sample_order(rows, 3, Span(first, first + count))
    for index in (0, count // 2, count - 1):
        epoch, place = divmod(first + index, rows)
        assert order[index] == random.permute(3, "data", epoch, rows, [place])[0]


def test_shuffling_a_trillion_rows_takes_little_memory():
    tracemalloc.start()
    order = sample_order(10**12, 0, Span(10**12 - 4, 10**12 + 4))
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(set(order)) == 8 and order.max() < 10**12
    assert peak < 1 << 20


def test_held_out_rows_are_never_trained_on():
    train, held_out = hold_out({"x": np.arange(10)}, 3)
    assert set(train.read(sample_order(len(train), 0, Span(0, 50)))["x"]) == set(range(7))
    assert everything(held_out)["x"].tolist() == [7, 8, 9]
    assert train.seal() != hold_out({"x": np.arange(10)}, 4)[0].seal()
    with pytest.raises(Refused, match="hold out 10 rows of 10"):
        hold_out({"x": np.arange(10)}, 10)
