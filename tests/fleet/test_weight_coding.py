"""Weights travel whole or as differences, which can be undone, and no bit is lost."""

import numpy as np
import pytest

from samebits.fleet import weight_coding
from samebits.fleet.weight_coding import Rows


def drawn(seed, dtype, has_quanta):
    random = np.random.default_rng(seed)
    weights = random.integers(0, 2**16, (37, 50), np.uint16).view(dtype)
    return Rows(weights, random.random(37, np.float32) if has_quanta else None)


@pytest.mark.parametrize("has_quanta", [True, False])
@pytest.mark.parametrize("dtype", [np.uint16, np.float32])
def test_a_copy_follows_a_difference_and_goes_back(dtype, has_quanta):
    old, new, copy = (drawn(seed, dtype, has_quanta) for seed in range(3))
    new.weights.view(np.uint16)[:20] = old.weights.view(np.uint16)[:20] + 3
    weight_coding.read_whole(copy, b"".join(weight_coding.whole(old)))
    assert copy.hash() == old.hash() != new.hash()
    payload = b"".join(weight_coding.difference(old, new))
    other = drawn(3, dtype, has_quanta)
    assert weight_coding.apply(other, payload, copy) == other.hash() == new.hash()
    assert weight_coding.apply(copy, payload) == copy.hash() == new.hash()
    weight_coding.undo(copy, payload)
    assert copy.hash() == old.hash()


@pytest.mark.parametrize("read", [weight_coding.read_whole, weight_coding.apply])
@pytest.mark.parametrize("size", [0, 1, 200, 5000])
def test_a_payload_that_does_not_fit_is_refused(read, size):
    with pytest.raises(ValueError):
        read(drawn(0, np.uint16, True), bytes(size))
