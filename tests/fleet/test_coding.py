import numpy as np
import pytest
from msgspec.structs import replace

from samebits.fleet import coding


def drawn(shape, seed=0):
    return np.random.default_rng(seed).integers(-300, 300, shape, dtype=np.int32)


@pytest.mark.parametrize("shape", [(7,), (7, 5), (7, 3, 100), (7, 200_000)])
def test_parts_in_any_order_add_up_to_their_rows(shape):
    sums, total = drawn(shape), drawn(shape, 1)
    expected = total + sums
    parts, codes = zip(coding.encode(sums[3:], 13), coding.encode(sums[:3], 10), strict=True)
    coding.add(total, 10, parts, b"".join(codes))
    assert np.array_equal(total, expected)


def test_a_sparse_part_costs_only_its_rows():
    rows, sums = np.array([11, 12, 19, 700]), drawn((4, 512))
    part, code = coding.encode_touched(sums, rows)
    total, expected = np.ones((2, 1000, 512), np.int32)
    expected[rows - 10] += sums
    coding.add(total, 10, [part], code)
    assert np.array_equal(total, expected)
    assert len(code) == len(coding.encode(sums, 0)[1])


@pytest.mark.parametrize(
    "wrong", [{"start": 9}, {"start": 12}, {"stop": 18}, {"size": 1}, {"touched": b"ab"}]
)
def test_a_frame_whose_last_part_does_not_fit_adds_nothing(wrong):
    sums, total = drawn((7, 5)), np.zeros((7, 5), np.int32)
    (first, one), (last, other) = coding.encode(sums[:3], 10), coding.encode(sums[3:], 13)
    with pytest.raises(ValueError, match="part"):
        coding.add(total, 10, [first, replace(last, **wrong)], one + other)
    assert not total.any()
