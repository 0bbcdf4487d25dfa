"""The fast kernels give the oracle's bits on every instruction set and thread count."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samebits.arithmetic import floats, kernels, oracle
from samebits.arithmetic.precision import Format
from tests.arithmetic.cases import CASES, F32, Draw, bits, run
from tests.arithmetic.machine import INSTRUCTION_SETS


def check(name, seed, threads=(1,), **options):
    expected = run(oracle, name, seed, **options)
    for isa in kernels.instruction_sets():
        for count in threads:
            kernels.configure(isa, count)
            same = run(kernels, name, seed, **options) == expected
            assert same, f"{name} differs with seed {seed} on {isa} with {count} threads"


@pytest.mark.slow
@pytest.mark.parametrize("name", CASES)
def test_equals_the_oracle(name):
    for seed in range(40 if "attention" in name else 100):
        check(name, seed)


@pytest.mark.parametrize("name", CASES)
def test_threads_change_no_bit(name):
    largest = 150 if "attention" in name else 500
    for seed in range(8):
        kernels.configure()
        expected = run(kernels, name, seed, largest=largest)
        for isa, threads in zip(kernels.instruction_sets()[:3], (7, 2, 4), strict=False):
            kernels.configure(isa, threads)
            same = run(kernels, name, seed, largest=largest) == expected
            assert same, f"seed {seed} on {isa} with {threads} threads"


@pytest.mark.slow
@pytest.mark.parametrize("operands", Format)
@pytest.mark.parametrize(
    ("m", "n", "leaves", "depths"),
    [
        (19, 35, 1, [4099]),  # a chain that resumes in later chunks
        (3, 40, 3, [701, 300]),  # few rows
        (18, 33, 300, [1, 2]),  # more slices than a chunk holds
        (1100, 40, 2, [3]),
        (2, 2100, 3, [70]),
        (5, 7, 2, [0]),
        (17, 35, 3, [701, 300]),  # chunks of one leaf or two
        (17, 35, 2, [4900, 300]),  # chunks that end inside a leaf
        (17, 35, 11, [1300]),  # sums that wait through several chunks
        (17, 1030, 3, [684]),  # more columns than keep their stacks
    ],
)
def test_products_that_cross_block_limits(m, n, leaves, depths, operands):
    def case(d):
        a, b = [d.matrix(m, leaves * k) for k in depths], [d.matrix(leaves * k, n) for k in depths]
        return d.f32(m, n), a, b, leaves, [d.array(m, n)], operands

    check("matmul", 0, (1, 3), case=case)


@pytest.mark.parametrize("operands", Format)
@pytest.mark.parametrize(("m", "n", "k"), [(1100, 1100, 2200), (1300, 900, 300), (700, 90, 900)])
def test_large_products_equal_the_oracle_at_sampled_outputs(m, n, k, operands):
    d = Draw(k)
    a, b = d.matrix(m, k), d.matrix(k, n)
    rows, columns = (np.r_[d.indices(0, size, 24), size - 1] for size in (m, n))
    expected = np.empty((25, 25), F32)
    oracle.matmul(expected, a[rows], b[:, columns], 4, operands=operands)
    for isa in set(kernels.instruction_sets()) - {"plain"}:
        kernels.configure(isa)
        out = np.full((m, n), np.nan, F32)
        kernels.matmul(out, a, b, 4, operands=operands)
        assert bits(out[rows][:, columns]) == bits(expected)
        assert np.isfinite(out).all()


@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
def test_every_bfloat16_boundary_rounds_like_the_oracle(isa):
    kernels.configure(isa)
    high = np.arange(1 << 16, dtype=np.uint32)[:, None] << 16
    x = (high | np.uint32([0, 1, 0x7FFF, 0x8000, 0x8001, 0xFFFF])).view(F32)
    with np.errstate(all="ignore"):
        assert bits(kernels.to_bf16(x)) == bits(floats.to_bf16(x))
        assert (np.isnan(kernels.widened(kernels.to_bf16(x))) == np.isnan(x)).all()


@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
@pytest.mark.parametrize("operands", Format)
def test_decoding_with_a_cache_equals_training(isa, operands):
    kernels.configure(isa)
    d = Draw(1)
    q, k, v = d.f32(2, 75, 4, 24), d.f32(2, 75, 2, 24), d.f32(2, 75, 2, 24)
    whole, step = np.empty(q.shape, F32), np.empty((2, 1, 4, 24), F32)
    kernels.attention(whole, q, k, v, 0.2, group=2, operands=operands)
    for offsets in np.int32([(t, 74 - t) for t in range(75)]):
        later = np.arange(75)[:, None, None] > offsets[:, None, None, None]
        cache = [np.where(later, F32(np.nan), x) for x in (k, v)]
        kernels.attention(
            step, q[[0, 1], offsets, None], *cache, 0.2, 2, 0, operands, True, offsets
        )
        assert step.tobytes() == whole[[0, 1], offsets].tobytes()


@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("which", range(3))
def test_attention_passes_on_non_finite_values(isa, value, which):
    kernels.configure(isa)
    inputs = np.abs(np.random.default_rng(0).standard_normal((3, 2, 40, 1, 8), F32))
    inputs[which, 0, 21, 0, 5] = value
    for operands in Format:
        out, dq, dk, dv = np.empty((4, 2, 40, 1, 8), F32)
        kernels.attention(out, *inputs, 0.3, operands=operands)
        kernels.attention_backward(dq, dk, dv, np.ones_like(out), *inputs, 0.3, operands=operands)
        assert not np.isfinite(out[0, 21]).all()
        assert not np.isfinite(dq[0, 21]).all()
        assert np.isfinite([out[1], dq[1], dk[1], dv[1]]).all()


def test_two_callers_can_share_the_threads():
    expected = [run(kernels, "matmul", seed, largest=400) for seed in range(24)]
    kernels.configure(threads=3)
    with ThreadPoolExecutor(3) as pool:
        results = pool.map(lambda seed: run(kernels, "matmul", seed, largest=400), range(24))
        assert [a == b for a, b in zip(results, expected, strict=True)] == [True] * 24


def test_a_bound_call_reads_its_arrays_each_time_and_keeps_them_alive():
    out, x = np.empty(5, F32), np.zeros(5, F32)
    call = kernels.add.bind(out, [x, np.full(5, 2, F32)])
    for value in (1, 7):
        x[:] = value
        call()
        assert (out == value + 2).all()


@pytest.mark.parametrize("operands", Format)
def test_a_decoding_step_with_many_heads_for_each_key(operands):
    def case(d):
        q, k, v = d.array(2, 1, 75, 16), d.array(2, 300, 3, 16), d.array(2, 300, 3, 16)
        return d.f32(*q.shape), q, k, v, 0.25, 37, 5, operands, True, np.int32([299, 4])

    check("attention", 0, (1, 4), case=case)


@pytest.mark.parametrize("seed", range(24))
def test_a_decoding_step_equals_the_oracle_and_reads_only_its_span(seed):
    random, d = np.random.default_rng(seed), Draw(seed)
    group, keys = [1, 2, 3, 5, 8, 19][seed % 6], int(random.integers(4, 300))
    wide, deep = random.choice([1, 7, 32, 64, 81], 2)
    q, k, v = d.f32(4, 1, 2 * group, deep), d.f32(4, keys, 3, deep), d.f32(4, keys, 3, wide)
    offsets = np.int32([keys - 1, *random.integers(0, keys, 3)])
    starts = [-3, offsets[1] + 1, *random.integers(0, offsets[2:] + 1)]  # The second is empty.
    spans = np.int32([starts, offsets + 1])[:, :, None]
    outside = (np.arange(keys) < spans[0]) | (np.arange(keys) >= spans[1])
    k[outside] = v[outside] = np.nan
    (k, v)[seed % 2][3, offsets[3], 0, 0] = np.inf
    if seed % 8 == 7:
        k, v = kernels.to_bf16(k), kernels.to_bf16(v)
    options = 0.3, group, seed % group, Format.BF16 if seed >= 7 else Format.FP32, True, offsets
    more = {"spans": spans, "sinks": d.f32(4, 1, 2 * group) if seed % 5 < 2 else None}
    expected, found = np.empty((2, 4, 1, 2 * group, wide), F32)
    oracle.attention(expected, q, k, v, *options, **more)
    for isa in INSTRUCTION_SETS:
        kernels.configure(isa, 1 + seed % 5)
        kernels.attention(found, q, k, v, *options, **more)
        assert bits(found) == bits(expected)
