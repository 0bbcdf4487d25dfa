"""`train.gradients = "bf16"` rounds every node of the batch's tree, wherever that node is added."""

from functools import cache

import numpy as np
import pytest

from samebits import nn
from samebits.arithmetic import kernels, oracle, tree
from samebits.arithmetic.floats import BF16, to_bf16, widened
from samebits.arithmetic.precision import Format
from samebits.reference.trainer import Reference
from tests.training.harness import job_of, layout_of, llama, reference, sharded

LAYOUTS = [
    layout_of([1], micro_batch=2),
    layout_of([5], micro_batch=1),
    layout_of([4], tp=2, micro_batch=3),
    layout_of([2, 1, 3], micro_batch=2),
    layout_of([3, 1, 2], tp=2, recompute=True),
]


class Penalized(nn.Module):
    """Unsplit layers, a parameter in a product, and a penalty: each sums its leaves its own way."""

    def __init__(self):
        self.first, self.mix = nn.Linear(5, 8), nn.Parameter((8, 8), nn.normal(0.3))
        self.up, self.down = nn.ColumnLinear(8, 16), nn.RowLinear(16, 5)

    def forward(self, batch):
        y = self.down(nn.relu(self.up(self.first(batch["x"]) @ self.mix)))
        return (y - batch["x"]).square().mean() + 0.1 * self.mix.square().sum()


@cache
def job_and_run(name):
    if name == "llama":
        job = job_of(*llama(qkv_bias=True), precision="bf16", gradients="bf16")
    else:
        x = np.random.default_rng(0).standard_normal((50, 3, 5), np.float32)
        job = job_of(Penalized(), {"x": x}, gradients="bf16")
    return job, reference(job, 4)


@pytest.mark.slow
@pytest.mark.parametrize("layout", LAYOUTS, ids=lambda layout: f"{layout.ranks} TP {layout.tp}")
@pytest.mark.parametrize("name", ["llama", "penalized"])
def test_every_layout_equals_the_reference(name, layout):
    job, expected = job_and_run(name)
    assert sharded(job, layout, range(1, 5)) == expected


@pytest.mark.parametrize("name", ["llama", "penalized"])
def test_the_plain_interpreter_agrees(name):
    job, expected = job_and_run(name)
    plain = Reference(job, plain=True)
    assert [plain.step().digest for _ in range(4)] == [step[3] for step in expected.steps]


def test_gradients_are_bfloat16_and_near_the_float32_ones():
    exact, rounded = (
        Reference(job_of(*llama(tied=False), gradients=name)).gradients(1)[2]
        for name in ("fp32", "bf16")
    )
    for name, value in rounded.items():
        assert value.tobytes() == widened(to_bf16(value)).tobytes()
        assert 0 < np.linalg.norm(value - exact[name]) < 0.01 * np.linalg.norm(exact[name])


@pytest.mark.parametrize("module", [kernels, oracle])
@pytest.mark.parametrize("dtype", [BF16, np.float32])
@pytest.mark.parametrize("leaves", [1, 2, 7])
def test_a_product_rounds_each_leaf_and_each_sum(module, dtype, leaves):
    random = np.random.default_rng(leaves)
    a, b = (random.standard_normal(s, np.float32) for s in ((19, 3 * leaves), (3 * leaves, 37)))
    earlier = to_bf16(random.standard_normal((19, 37), np.float32))
    values = {}
    for leaf in range(leaves):
        product, depth = np.empty((19, 37), np.float32), slice(3 * leaf, 3 * leaf + 3)
        oracle.matmul(product, a[:, depth], b[depth])
        values[tree.Span(leaf, leaf + 1)] = to_bf16(product)

    def add(x, y):
        return to_bf16(widened(x) + widened(y))

    root = tree.fold(tree.Span(0, leaves), values, add)
    out = earlier.copy() if dtype == BF16 else widened(earlier)
    module.matmul(out, a, b, leaves, [out], sums=Format.BF16)
    assert widened(out).tobytes() == widened(add(root, earlier)).tobytes()
    module.matmul(out, a, b, leaves, sums=Format.BF16)
    assert widened(out).tobytes() == widened(root).tobytes()
