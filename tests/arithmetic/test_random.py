import math

import numpy as np
import pytest

from samebits.arithmetic import random


@pytest.mark.parametrize("draw", [random.words, random.uniform, random.normal])
def test_a_slice_equals_that_part_of_the_whole(draw):
    whole = draw(3, "w", 1, 0, 40_000)
    for start, count in [(0, 0), (1, 1), (7, 2), (8, 9), (16_383, 16_390), (39_999, 1)]:
        assert draw(3, "w", 1, start, count).tobytes() == whole[start : start + count].tobytes()
    assert (draw(3, "w", 1, 2**40 - 3, 9)[3:] == draw(3, "w", 1, 2**40, 6)).all()


def test_seed_name_and_step_each_give_another_stream():
    keys = [(1, "a", 2), (2, "a", 2), (1, "b", 2), (1, "a", 1), (12, "a", 0), (1, "a", 20)]
    assert len({random.words(*key, 0, 4).tobytes() for key in keys}) == len(keys)


@pytest.mark.parametrize(
    ("draw", "cdf"),
    [(random.uniform, lambda x: x), (random.normal, lambda x: math.erfc(-x / math.sqrt(2)) / 2)],
)
def test_distributions(draw, cdf):
    x = draw(0, "x", 0, 0, 200_000)
    shares = np.array([cdf(value) for value in np.sort(x).tolist()])
    assert np.abs(shares - np.arange(x.size) / x.size).max() < 1.95 / math.sqrt(x.size)
    assert abs(np.corrcoef(x[0::2], x[1::2])[0, 1]) < 0.01


@pytest.mark.parametrize("n", [1, 2, 3, 5, 16, 17, 1000, 4097])
def test_permute_is_a_permutation_however_it_is_asked(n):
    order = random.permute(1, "order", 0, n, np.arange(n))
    assert sorted(order) == list(range(n))
    assert random.permute(1, "order", 0, n, [n - 1]) == order[-1]


def test_permute_shuffles_evenly():
    places = np.array([random.permute(0, "order", epoch, 6, range(6)) for epoch in range(1200)])
    counts = (places[..., None] == np.arange(6)).sum(0)
    assert np.abs(counts - 200).max() < 50
    far = random.permute(0, "order", 0, 10**15, range(2000)) / 1e15
    assert abs(far.mean() - 0.5) < 0.03
    assert abs(np.corrcoef(far[:-1], far[1:])[0, 1]) < 0.08


def test_permute_refuses_an_index_out_of_range():
    with pytest.raises(ValueError, match=r"range\(5\)"):
        random.permute(0, "order", 0, 5, [5])
