"""Attention kernels whose queries see only some of the keys."""

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.arithmetic.machine import ORACLE
from samebits.arithmetic.precision import Format

B, T, H = 3, 150, 2


@pytest.fixture(autouse=True)
def _fastest_again():
    yield
    kernels.configure()


def both_passes(q, k, v, dout, **options):
    results = np.full((4, *q.shape), np.nan, np.float32)
    kernels.attention(results[0], q, k, v, 0.2, H, **options)
    kernels.attention_backward(*results[1:], dout, q, k, v, 0.2, H, **options)
    return results


def inputs(rng, width, length=T):
    q, dout = rng.standard_normal((2, B, length, H, width), np.float32)
    k, v = rng.standard_normal((2, B, length, 1, width), np.float32)
    return q, k, v, dout


def sight(kind, rng):
    at = np.tile(np.arange(T, dtype=np.int32), (B, 1))
    match kind:
        case "documents":
            start = at // (size := np.int32([[1], [37], [64]])) * size
            return {"spans": np.stack([start, start + size])}
        case "windows":
            return {"spans": np.stack([at - (size := np.int32([[0], [9], [70]])), at + size + 1])}
        case "padding":
            return {"visible": np.int32([at[0] < 41, at[0] >= 77, at[0] < 0])}
    spans = np.sort(rng.integers(-20, T + 20, (2, B, T), np.int32), 0)
    spans[:, 0, 32:64] = [[T], [3]]  # whole blocks of queries that see nothing
    spans[0, 1, :70] = 60
    return {"spans": spans, "visible": np.int32(rng.random((B, T)) < [[0.1], [0.6], [0.97]])}


@pytest.mark.parametrize("causal", [True, False])
@pytest.mark.parametrize(("operands", "width"), [(Format.FP32, 10), (Format.BF16, 42)])
@pytest.mark.parametrize("kind", ["documents", "windows", "padding", "anything"])
def test_every_instruction_set_gives_the_oracles_bits(kind, operands, width, causal):
    rng = np.random.default_rng(0)
    arrays, options = inputs(rng, width), sight(kind, rng) | {"operands": operands}
    if kind in ("windows", "anything"):
        options |= {"dropout": 0.2, "seeds": rng.integers(0, 2**32, (B, H), np.uint32)}
    kernels.configure(ORACLE)
    expected = both_passes(*arrays, causal=causal, **options)
    assert np.isfinite(expected).all()
    for name in kernels.instruction_sets():
        for threads in (1, 3):
            kernels.configure(name, threads)
            found = both_passes(*arrays, causal=causal, **options)
            assert found.tobytes() == expected.tobytes(), name


@pytest.mark.parametrize("causal", [True, False])
@pytest.mark.parametrize("operands", [Format.FP32, Format.BF16])
def test_a_packed_document_gets_the_bits_that_it_gets_alone(operands, causal):
    arrays, edges = inputs(np.random.default_rng(1), 80, 400), [0, 1, 34, 301, 400]
    spans = np.repeat([edges[:-1], edges[1:]], np.diff(edges), 1).astype(np.int32)
    options = {"operands": operands, "causal": causal}
    packed = both_passes(*arrays, spans=np.stack([spans] * B, 1), **options)
    for own in map(slice, edges, edges[1:]):
        alone = both_passes(*(x[:, own] for x in arrays), **options)
        assert packed[:, :, own].tobytes() == alone.tobytes()
