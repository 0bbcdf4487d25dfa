"""Rounding a leaf into integer sums gives the oracle's integers on every instruction set."""

import numpy as np
import pytest

from samebits.arithmetic import kernels, oracle
from samebits.arithmetic.machine import ORACLE
from tests.arithmetic.cases import AWKWARD, F32, NON_FINITE, Draw
from tests.arithmetic.machine import INSTRUCTION_SETS

SATURATED, NOT_FINITE, LARGEST = 1, 2, 0x7F800000
EVERYWHERE = (*INSTRUCTION_SETS, ORACLE)


def seeded(module, seed, largest=70):
    """All the bytes of one call's arrays, and of the memory round them."""
    d = Draw(seed, largest, NON_FINITE if seed % 3 == 0 else AWKWARD)
    rows, columns = d.size(), d.size()
    sums = d.indices(-(2**31), 2**31, rows + 1, columns + 3)
    flags, x = d.indices(0, 2, 2 * rows), d.f32(rows, columns)
    quanta, offset = (
        np.exp2(d.rng.uniform(-22, 2, rows)).astype(F32),
        F32([d.rng.uniform(-1, 1) / 2]),
    )
    if d.flag():  # ties
        with np.errstate(all="ignore"):
            x[...], quanta[:], offset[:] = np.rint(8 * x), 2, d.choice(0, 0.5, -0.5)
    cap = d.choice(1, 7, 2**15, 2**23 - 1, 2**24)
    module.add_rounded(sums[:rows, :columns], flags[::2], x, quanta, offset, cap, d.flag())
    return sums.tobytes() + flags.tobytes()


@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
def test_equals_the_oracle(isa):
    kernels.configure(isa)
    for seed in range(200):
        assert seeded(kernels, seed) == seeded(oracle, seed), seed
    kernels.configure(isa, 3)
    for seed in range(8):
        assert seeded(kernels, seed, 500) == seeded(oracle, seed, 500), seed


def rounded(values, cap, offset=0.0, quantum=1.0):
    """Each value's integer and flags, from the last place of a row that ends inside a vector."""
    x = np.zeros((len(values), 19), F32)
    x[:, -1] = values
    sums, flags = np.full(x.shape, 99, np.int32), np.zeros(len(x), np.int32)
    kernels.add_rounded(sums, flags, x, np.full(len(x), quantum, F32), F32([offset]), cap, True)
    assert not sums[:, :-1].any()
    assert (flags & LARGEST != 0).tolist() == [bool(each) for each in values]
    return sums[:, -1].tolist(), (flags & ~LARGEST).tolist()


@pytest.mark.parametrize("isa", EVERYWHERE)
def test_ties_go_to_the_even_integer(isa):
    kernels.configure(isa)
    assert rounded([0.5, 1.5, 2.5, -0.5, -1.5, -2.5], 9)[0] == [0, 2, 2, 0, -2, -2]
    assert rounded([1, 2, -1, -2], 9, offset=0.5)[0] == [2, 2, 0, -2]
    assert rounded([2**23 - 0.5, 2**23 - 1.5], 2**24)[0] == [2**23, 2**23 - 2]


@pytest.mark.parametrize("isa", EVERYWHERE)
def test_only_a_term_beyond_the_cap_is_held_and_flagged(isa):
    kernels.configure(isa)
    over = np.nextafter(F32(7), F32(8))
    found = rounded([7, -7, over, -over, 3e38, -3e38], 7)
    assert found == ([7, -7, 7, -7, 7, -7], [0, 0, *[SATURATED] * 4])
    assert rounded([3e38], 7, quantum=0.01) == ([7], [SATURATED])  # finite, but its term is not


@pytest.mark.parametrize("isa", EVERYWHERE)
def test_values_that_are_not_finite_are_flagged_and_give_fixed_integers(isa):
    kernels.configure(isa)
    nans = np.uint32([0x7FC00000, 0xFFC00000, 0x7F800001, 0xFFFFFFFF]).view(F32)
    found = rounded(np.concatenate([F32([np.inf, -np.inf]), nans]), 7)
    assert found == ([7, *[-7] * 5], [SATURATED | NOT_FINITE] * 6)


@pytest.mark.parametrize("isa", EVERYWHERE)
def test_a_value_that_is_rounded_away_is_told_from_zero(isa):
    kernels.configure(isa)
    assert rounded([0.0, -0.0, 1e-45, -1e-9], 7, offset=0.3) == ([0] * 4, [0] * 4)


@pytest.mark.parametrize("isa", EVERYWHERE)
def test_the_flags_keep_the_largest_value_rounded_up(isa):
    kernels.configure(isa)
    sums, flags, quanta = np.zeros((4, 1), np.int32), np.zeros(4, np.int32), np.ones(4, F32)
    for values in [1e-45, -4, 5, 0], [0, 1, -9, 0]:
        kernels.add_rounded(sums, flags, F32(values)[:, None], quanta, F32([0]), 99, False)
    assert flags.view(F32).tolist() == [2.0**-126, 4, 16, 0]
