import numpy as np
import pytest

from samebits.errors import NonFinite
from samebits.inference.sampling import Sampling, _least_in_nucleus, choose

CHANCES = np.array([0.15, 0.5, 0.05, 0.3])
LOGITS = np.log(CHANCES).astype(np.float32)


@pytest.mark.parametrize(
    ("sampling", "weights"),
    [
        (Sampling(1.0), CHANCES),
        (Sampling(0.5), CHANCES**2),
        (Sampling(1.0, top_k=3), CHANCES * [1, 1, 0, 1]),
        (Sampling(1.0, top_p=0.7), CHANCES * [0, 1, 0, 1]),
        (Sampling(1.0, top_k=2, top_p=0.6), CHANCES * [0, 1, 0, 0]),
        (Sampling(0.0), CHANCES * [0, 1, 0, 0]),
        (Sampling(1e-44), CHANCES * [0, 1, 0, 0]),
    ],
)
def test_tokens_are_drawn_with_the_right_chances(sampling, weights):
    counts = np.bincount([choose(LOGITS, sampling, "s", at) for at in range(3000)], minlength=4)
    assert counts / 3000 == pytest.approx(weights / weights.sum(), abs=0.025)
    assert ((counts > 0) == (weights > 0)).all()


def test_draws_are_the_same_on_every_machine():
    logits = (np.arange(1000) * 37 % 101 / 16).astype(np.float32)
    drawn = [choose(logits, Sampling(0.8, 300, 0.9, 7), "s", at) for at in range(8)]
    assert drawn == [30, 756, 229, 786, 636, 491, 270, 925]


def test_logits_that_are_not_finite_are_reported():
    with pytest.raises(NonFinite, match="new token 3"):
        choose(np.array([0, np.nan, 1], np.float32), Sampling(), "s", 2)


@pytest.mark.parametrize("top_p", [1e-30, 0.1, 0.5, 0.95, 1 - 2**-53])
@pytest.mark.parametrize("spread", [0, 0.1, 2, 20])
@pytest.mark.parametrize("vocab", [1, 2, 5000])
def test_the_nucleus_ends_where_it_does_if_all_weights_are_sorted(top_p, spread, vocab):
    logits = np.random.default_rng(0).normal(0, spread, vocab)
    weights = (np.exp(logits - logits.max()) * 2**32).astype(np.int64)
    falling = np.sort(weights)[::-1]
    reached = falling.cumsum() >= top_p * int(weights.sum())
    assert _least_in_nucleus(weights, top_p) == falling[reached][0]
