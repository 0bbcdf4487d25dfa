"""Random models that mix split, whole and shared tensors: no layout or fusion may move a bit."""

import copy
import random

import numpy as np
import pytest

from samebits import nn
from samebits.runtime.passes import NONE
from tests.nn import harness

LENGTH, WIDTH, VOCAB = 3, 24, 11

STEPS = [
    *[lambda block, x, y: x + y] * 4,
    *[lambda block, x, y: block.column(x), lambda block, x, y: block.row(x)] * 2,
    lambda block, x, y: block.plain(x),
    lambda block, x, y: block.norm(x),
    lambda block, x, y: block.layer_norm(x) + y,
    lambda block, x, y: x + block.row(nn.swiglu(block.column(x), block.other(x))),
    lambda block, x, y: (x * y).tanh(),
    lambda block, x, y: x * block.gain - y / 2,
    lambda block, x, y: x * block.split_gain.exp(),
    lambda block, x, y: x + block.table,
    lambda block, x, y: x + block.row(block.table),
    lambda block, x, y: x + block.positions(nn.positions(y)),
    lambda block, x, y: x - y.mean(-1, keepdim=True),
    lambda block, x, y: x.softmax(-1) + y.amax(1, keepdim=True),
    lambda block, x, y: nn.relu(x),
    lambda block, x, y: nn.gather(x),
    lambda block, x, y: nn.dropout(x, 0.2),
    lambda block, x, y: nn.where(x > y, x, y.detach()),
    lambda block, x, y: nn.cat([x[:, 1:], y[:, :1]], 1),
    lambda block, x, y: nn.cat([x[..., 5:], y[..., :5]], 2),
    lambda block, x, y: (x @ y.transpose(1, 2)).softmax(-1) @ y,
    lambda block, x, y: block.column(x.reshape(-1, WIDTH)).reshape(x.shape),
    lambda block, x, y: nn.attention(x, y, x, 12, dropout=0.1, rotary=[1.0]),
    lambda block, x, y: nn.attention(x, block.keys(y), block.keys(x), 12, rotary=[0.5]),
]


class Block(nn.Module):
    def __init__(self):
        self.column, self.other = (
            nn.ColumnLinear(WIDTH, WIDTH),
            nn.ColumnLinear(WIDTH, WIDTH, False),
        )
        self.row, self.plain = nn.RowLinear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)
        self.keys = nn.Linear(WIDTH, 12)
        self.norm, self.layer_norm = nn.RMSNorm(WIDTH), nn.LayerNorm(WIDTH)
        self.gain, self.split_gain = nn.Parameter(WIDTH, 1.0), nn.Parameter(WIDTH, split=True)
        self.table, self.positions = nn.Parameter((LENGTH, WIDTH)), nn.Embedding(LENGTH, WIDTH)

    def forward(self, tensors, rng):
        for _ in range(rng.randint(2, 6)):
            x, y = rng.sample([tensors[-1], rng.choice(tensors)], 2)
            tensors.append(rng.choice(STEPS)(self, x, y))


class Random(nn.Module):
    def __init__(self, seed):
        rng = self.rng = random.Random(seed)
        self.embed = nn.Embedding(VOCAB, WIDTH, split=rng.random() < 0.7)
        self.blocks = [Block() for _ in range(3)]
        self.head = rng.choice(
            [
                nn.ColumnLinear(WIDTH, VOCAB, padded=True),
                nn.Linear(WIDTH, VOCAB),
                nn.RowLinear(WIDTH, VOCAB),
            ]
        )
        for parameter in self.parameters():
            parameter.requires_grad = rng.random() < 0.9

    def forward(self, batch):
        tensors, rng = [self.embed(batch["inputs"])], copy.copy(self.rng)
        for block in self.blocks:
            block(tensors, rng)
        logits = self.head(tensors[-1] + rng.choice(tensors))
        mask = rng.choice([batch["mask"], None])
        loss = nn.cross_entropy(logits, batch["targets"], mask)
        return rng.choice([loss, loss, loss + nn.Loss(logits.amax(-1), mask)])


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(80))
def test_every_layout_equals_the_plainest_lowering(seed):
    rng = random.Random(seed)
    leaf_rows, precision = rng.choice([1, 2]), rng.choice(["fp32", "bf16"])
    batch = harness.token_batch(8 * leaf_rows, LENGTH, VOCAB, seed)
    graph = harness.trace(Random(seed), batch, leaf_rows=leaf_rows, precision=precision, max_tp=4)
    weights = harness.random_weights(graph, scale=0.1)
    results = [
        harness.run(graph, weights, batch, tp, rng.choice([1, 4, 8]), rng.random() < 0.5)
        for tp in graph.degrees
    ]
    plain = harness.run(graph, weights, batch, passes=NONE)
    assert np.isfinite(plain.loss)
    assert [result.bits() for result in results] == [plain.bits()] * len(results)


@pytest.mark.parametrize(
    "mix",
    [
        lambda model, x, gates: gates + model.plain(x),
        lambda model, x, gates: gates + model.row(x),
        # In these it is the gradient of the sum that is one whole column.
        lambda model, x, gates: model.widen(gates.sum(-1, keepdim=True)) * gates.tanh(),
        lambda model, x, gates: gates.tanh() * model.widen(gates.sum(-1, keepdim=True)),
        lambda model, x, gates: (gates + gates.sum(-1, keepdim=True)).tanh(),
    ],
)
def test_a_whole_column_added_to_slices_of_one_column(mix):
    class Gated(nn.Module):
        def __init__(self):
            self.embed, self.head = nn.Embedding(VOCAB, WIDTH), nn.RowLinear(4, VOCAB)
            self.gates, self.widen = nn.ColumnLinear(WIDTH, 4), nn.Linear(1, 4)
            self.plain, self.row = nn.Linear(WIDTH, 1), nn.RowLinear(WIDTH, 1)

        def forward(self, batch):
            x = self.embed(batch["inputs"])
            return nn.cross_entropy(self.head(mix(self, x, self.gates(x))), batch["targets"])

    batch = harness.token_batch(8, LENGTH, VOCAB)
    graph = harness.trace(Gated(), batch, max_tp=4)
    weights = harness.random_weights(graph)
    assert harness.run(graph, weights, batch, 4).bits() == harness.run(graph, weights, batch).bits()
