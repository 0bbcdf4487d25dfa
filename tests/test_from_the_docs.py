"""A program written from the manual alone gives samebits' bits."""

import ast
import runpy
import subprocess
import sys
from itertools import product
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits.arithmetic import kernels

PROGRAM = Path(__file__).parents[1] / "examples" / "from_the_docs.py"
TIED = PROGRAM.with_suffix(".toml").read_text()
# Each half of the vocabulary has two blocks. The dropout's factor and the attention's scale would
# both be other numbers if they were worked out in float32.
UNTIED = """
data = { kind = "zipf", seq = 5 }
train = { steps = 20, batch = 6, leaf_rows = 2, seed = 9, max_tp = 3, precision = "fp32" }
optimizer = { beta2 = 0.999, clip = 0 }
schedule = { kind = "linear" }

[model]
kind = "llama"
dim = 24
layers = 1
heads = 4
ffn = 20
vocab = 1401
dropout = 0.15
init_std = 0.7
rope_theta = 123456.789
"""
# In int8 its slices are too short to be quantized, or ragged, or of several blocks.
WIDE = UNTIED.replace("seq = 5", "seq = 17").replace("dim = 24", "dim = 32").replace("1401", "601")
LONG = UNTIED.replace("seq = 5", "seq = 135").replace("1401", "61")
LONG = LONG.replace("batch = 6", "batch = 2").replace("heads = 4", "heads = 1")
MOST = LONG.replace("ffn = 20", "ffn = 40").replace("clip", 'kind = "muon", clip')
INTEGER = UNTIED.replace("seed = 9", 'seed = 9, gradients = "integer"')
LATE = TIED.replace("[train]", '[train]\ngradients = "integer"\ndelay = 1')
LATE = LATE.replace("[optimizer]", '[optimizer]\nkind = "muon"')
# An expert gets about 30 routes in a leaf, so in int8 only some weights' gradients are quantized.
EXPERTS = (
    WIDE.replace("seq = 17", "seq = 20").replace("batch = 6", "batch = 4").replace("601", "61")
)
EXPERTS += "experts = { count = 4, choices = 3, ffn = 34, shared_ffn = 6, balancing_loss = 0.1 }"
BIASED = (
    LATE + "[model.experts]\ncount = 6\nchoices = 2\nffn = 5\nnormalize = false\nbias_rate = 0.01"
)
NAMES = {EXPERTS: "experts", BIASED: "biased"}
NAMES |= {TIED: "tied", UNTIED: "untied", WIDE: "wide", INTEGER: "integer", LATE: "late"}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("text", "precision"),
    [
        *product([TIED, UNTIED, INTEGER, LATE], ["fp32", "bf16"]),
        *product([TIED, WIDE, EXPERTS], ["int8", "int8-full"]),
        pytest.param(LONG, "int8-full", id="two bands"),
        pytest.param(MOST, "int8-max", id="two bands and Muon"),
        (EXPERTS, "fp32"),
        (BIASED, "bf16"),
    ],
    ids=lambda x: NAMES.get(x, x),
)
def test_every_step_has_the_same_bits(tmp_path, text, precision):
    config = tmp_path / "job.toml"
    assert text.count('"fp32"') == 1
    config.write_text(text.replace('"fp32"', f'"{precision}"'))
    printed = subprocess.check_output([sys.executable, "-W", "error", PROGRAM, config], text=True)
    theirs = [
        (int(step), float(np.float32(loss)), float(np.float32(norm)), digest)
        for step, loss, norm, digest in map(str.split, printed.splitlines())
    ]

    samebits.train_reference(config, tmp_path / "run")
    records = samebits.committed_steps(tmp_path / "run")
    assert theirs == [(r.step, r.loss, r.grad_norm, r.digest) for r in records]
    assert len(theirs) == 20


@pytest.fixture
def program(monkeypatch):
    monkeypatch.setattr(sys, "argv", [PROGRAM.name, str(PROGRAM.with_suffix(".toml"))])
    return runpy.run_path(str(PROGRAM))


DOCUMENTS = slice(0, 2), slice(2, 150)
POSITIONS = np.int32([[0, 1, *range(148)]])


def test_the_causal_convolution_has_the_kernels_bits(program):
    rng = np.random.default_rng(0)
    x, dy, y, dx = rng.standard_normal((4, 1, 150, 19), np.float32)
    taps, dtaps = rng.standard_normal((2, 4, 19), np.float32)
    kernels.causal_conv(y, x, taps, POSITIONS)
    kernels.causal_conv_backward(dx, dtaps[None], dy, x, taps, POSITIONS)
    dw = np.zeros((19, 4), np.float32)
    for own in DOCUMENTS:
        result, backward = program["causal_conv"](x[0, own], taps.T)
        assert result.tobytes() == y[0, own].tobytes()
        assert backward(dy[0, own], dw).tobytes() == dx[0, own].tobytes()
    assert dw.T.tobytes() == dtaps.tobytes()


def test_the_delta_rule_has_the_kernels_bits(program):
    rng = np.random.default_rng(0)
    q, k, dq, dk = rng.standard_normal((4, 1, 150, 1, 19), np.float32) / 5
    v, dy, y, errors, dv = rng.standard_normal((5, 1, 150, 1, 2 * 21), np.float32)
    g, beta, dg, dbeta = rng.random((4, 1, 150, 1, 2), np.float32)
    kernels.delta_rule(y, q, k, v, -g, beta, POSITIONS, errors)
    kernels.delta_rule_backward(dq, dk, dv, dg, dbeta, dy, q, k, errors, -g, beta, POSITIONS)
    shared = np.zeros((2, 150, 19), np.float32)
    for own, head in product(DOCUMENTS, range(2)):
        values, gates = np.s_[0, own, 0, 21 * head : 21 * head + 21], np.s_[0, own, 0, head]
        inputs = q[0, own, 0], k[0, own, 0], v[values], -g[gates], beta[gates]
        result, backward = program["delta_rule"](*inputs)
        theirs = result, *backward(dy[values], *shared[:, own])
        ours = y[values], dv[values], dg[gates], dbeta[gates]
        assert [x.tobytes() for x in theirs] == [x.tobytes() for x in ours]
    assert shared.tobytes() == dq.tobytes() + dk.tobytes()


def test_it_imports_nothing_of_ours():
    imported = set()
    for node in ast.walk(ast.parse(PROGRAM.read_text())):
        if isinstance(node, ast.Import):
            imported |= {alias.name for alias in node.names}
        elif isinstance(node, ast.ImportFrom):
            imported.add(node.module)
    assert imported == {"blake3", "math", "numpy", "pathlib", "struct", "sys", "tomllib", "types"}
