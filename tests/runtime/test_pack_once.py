"""Operands that are packed once give the bits of those that each product packs for itself."""

from dataclasses import replace

import numpy as np
import pytest

from samebits.arithmetic import kernels, panels
from samebits.arithmetic.precision import Format
from samebits.calls.group import GroupRank
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime import program
from samebits.runtime.passes import ALL, divide, pack_once, scheduling
from tests.arithmetic.cases import Draw
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.nn import harness

# Neither the 231 tokens nor the 200 features are whole rows of panels.
MODEL = Llama(LlamaConfig(200, 1, 6, 420, 101, kv_heads=2, head_dim=36))
TOKENS = harness.token_batch(3, 77, 101)


@pytest.fixture(params=INSTRUCTION_SETS)
def isa(request):
    kernels.configure(request.param)
    yield request.param
    kernels.configure()


def packed(lines, right, leaves, operands):
    shape = panels.shape(len(lines[0]), [x.shape[1] for x in lines], leaves, operands)
    out = np.full(shape, np.nan, np.float32)
    kernels.pack(out, lines, right, leaves, operands)
    return out


@pytest.mark.parametrize("operands", Format)
@pytest.mark.parametrize(
    ("m", "n", "leaves", "depths"),
    [(1, 70, 1, [300]), (131, 99, 3, [41, 7]), (70, 35, 2, [2500]), (300, 1100, 1, [33])],
)
def test_products_of_panels(m, n, leaves, depths, operands, isa):
    d = Draw(m)
    a, b = [d.matrix(m, leaves * k) for k in depths], [d.matrix(leaves * k, n) for k in depths]
    expected, out = np.empty((2, m, n), np.float32)
    kernels.matmul(expected, a, b, leaves, operands=operands)
    kernels.configure(isa, 3)
    both = {"right_panels": packed([x.T for x in b], True, leaves, operands)}
    both["left_panels"] = packed(a, False, leaves, operands)
    for given in [both, *({key: x} for key, x in both.items())]:
        out[:] = np.nan
        kernels.matmul(out, a, b, leaves, operands=operands, **given)
        assert out.tobytes() == expected.tobytes()


def test_panels_that_are_too_small_are_not_touched():
    x, out = np.ones((40, 64), np.float32), np.empty((40, 40), np.float32)
    whole = packed([x], True, 1, Format.INT8)
    for small in (whole[:1], whole[:, :-128], whole[:, 1:]):
        with pytest.raises(MemoryError):
            kernels.pack(small, [x], True, 1, Format.INT8)
        with pytest.raises(MemoryError):
            kernels.matmul(out, x, x.T, operands=Format.INT8, right_panels=small)


@pytest.mark.parametrize("precision", ["bf16", "int8"])
@pytest.mark.parametrize("isa", INSTRUCTION_SETS[:-1:3], indirect=True)
def test_ranks_that_divide_the_packing_change_no_bit(precision, isa, monkeypatch):
    monkeypatch.setattr(pack_once, "_LEAST_VALUES", 0)
    monkeypatch.setattr(pack_once, "_BLOCK_LINES", 32)
    monkeypatch.setattr(divide, "_WHOLE_ROWS", 100)  # which two ranks have, and three haven't
    graph = harness.trace(MODEL, TOKENS, precision=precision, max_tp=3)
    weights = harness.random_weights(graph)
    expected = harness.run(graph, weights, TOKENS, passes=replace(ALL, pack_once=False)).bits()
    for tp in (1, 2, 3):
        assert harness.run(graph, weights, TOKENS, tp).bits() == expected
    b = program._for_training(graph, 3, GroupRank(3, 0, True), False).b
    packs = [each for each in scheduling.schedule(b).calls if each.function is kernels.pack]
    assert any(each.args[0].buffer.shared for each in packs)
