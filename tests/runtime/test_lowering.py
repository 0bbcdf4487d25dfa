"""Gradients that are taken in a cheaper way than they are defined, with the same bits."""

import hashlib
from itertools import product

import numpy as np
import pytest

from samebits import nn
from samebits.calls.builder import call
from samebits.runtime.passes import penalties
from samebits.runtime.program import activation_bytes
from tests.nn import harness


class Recurrent(nn.Module):
    def __init__(self, width=8):
        self.first, self.again = nn.ColumnLinear(6, width), nn.Linear(width, width)

    def forward(self, batch):
        inputs = nn.gather(self.first(batch["x"]))
        state = inputs[:, 0].tanh() + inputs.mean(1)
        for at in range(1, inputs.shape[1]):
            state = (inputs[:, at] + self.again(state)).tanh()
            if at == 2:  # overlapping slices, and a reader of all of it, between the others
                state = state + inputs[:, ::2].sum(1) * inputs.sum(1)
        return state.square().mean()


class Penalized(nn.Module):
    def __init__(self, penalty, width=8):
        self.up, self.down = nn.ColumnLinear(6, width), nn.RowLinear(width, width)
        self.head, self.penalty = nn.ColumnLinear(width, 5, padded=True), penalty

    def forward(self, batch):
        logits = self.head(self.down(self.up(batch["x"]).relu()))
        loss = nn.cross_entropy(logits, batch["y"], batch["mask"])
        return loss + 0.01 * sum(map(self.penalty, self.parameters())) if self.penalty else loss


class Multiplied(nn.Module):
    def __init__(self, product, width=8):
        self.first, self.layer, self.product = (
            nn.ColumnLinear(6, width),
            nn.Linear(width, width),
            product,
        )

    def forward(self, batch):
        x = nn.gather(self.first(batch["x"]))
        return self.product(x, self.layer.weight).tanh().square().mean()


def shared_square(p):
    square = p * p
    return (square * square.sum()).sum() + square.mean()


MODELS = {
    "recurrent": Recurrent,
    "squares": lambda: Penalized(lambda p: (p * p).sum()),
    "absolute": lambda: Penalized(lambda p: p.abs().mean()),
    "norm": lambda: Penalized(lambda p: ((p - 0.5).square().sum() + 1).sqrt()),
    "scaled": lambda: Penalized(lambda p: (p.tanh() / (1 + p.square().sum()))[1:].sum()),
    "shared": lambda: Penalized(shared_square),
    "transposed": lambda: Multiplied(lambda x, w: x[:, 0] @ w.T),
    "plain": lambda: Multiplied(lambda x, w: x[:, 0] @ w),
    "rows": lambda: Multiplied(lambda x, w: x @ w.T),
    "doubled": lambda: Multiplied(lambda x, w: x[:, 0] @ (2 * w).T),
}


def data(rows, length=5):
    rng = np.random.default_rng(0)
    x, y = rng.normal(size=(rows, length, 6)), rng.integers(0, 5, (rows, length))
    mask = rng.random((rows, length)) < 0.9
    return {"x": x.astype(np.float32), "y": y.astype(np.int32), "mask": mask}


# From release b7f91ac, which made every leaf's gradient and every slice's zeros in full.
DIGESTS = {
    "recurrent": "631009c35065b6ec",
    "squares": "cca3fa0299f0de4d",
    "absolute": "847394c3d3865573",
    "norm": "4867fe933a08731a",
    "scaled": "bbcd920d031c07d8",
    "shared": "2fbecc56d21ae285",
    "transposed": "128b40590e97cb39",
    "plain": "8949397d9759a34f",
    "rows": "10ec7ed95e16d3cd",
    "doubled": "7e1195d24117c0e2",
}


@pytest.mark.slow
@pytest.mark.parametrize("layout", [(1, None, False), (2, None, True), (4, 3, False)])
@pytest.mark.parametrize("name", MODELS)
def test_the_bits_are_those_of_the_plain_way(name, layout):
    digest, batch = hashlib.sha256(), data(14)
    for precision, leaf_rows in product(["fp32", "bf16"], [1, 2]):
        graph = harness.trace(MODELS[name](), batch, precision=precision, leaf_rows=leaf_rows)
        loss, _, gradients = harness.run(
            graph, harness.random_weights(graph), batch, *layout
        ).bits()
        digest.update(b"".join([loss, *gradients.values()]))
    assert digest.hexdigest()[:16] == DIGESTS[name]


def memory(model, rows, length=1):
    return activation_bytes(harness.trace(model, data(rows, length)), rows, 1).own


@pytest.mark.slow
def test_a_loop_over_positions_takes_memory_in_proportion_to_the_length():
    assert memory(Recurrent(64), 8, 256) < 4.5 * memory(Recurrent(64), 8, 64)


@pytest.mark.parametrize(
    "model",
    [Penalized(lambda p: (p**2).sum(), 256), Multiplied(lambda x, w: x[:, 0] @ w.T, 256)],
    ids=["penalty", "product"],
)
def test_a_row_takes_no_copy_of_the_weights(model):
    assert (memory(model, 64) - memory(model, 32)) / 32 < 4 * 256 * 256 / 10


def test_leaves_with_the_usual_gradient_for_a_penalty_share_one_pass():
    seeds, passes = np.ones((1000, 1), np.float32), []
    seeds[[3, 500]] = 2
    out, seed = np.zeros((2, 1), np.float32)
    penalties.tree_of_leaves(out, seeds, seed, [call(lambda: passes.append(seed[0]))], seed)
    assert (out[0], passes) == (1002, [1, 2, 2])
