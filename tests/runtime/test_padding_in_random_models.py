"""Whatever a model does with its rows, leaving out padding changes no bit.

Each seed draws a model, a loss, a batch and a layout. For a longer search, call `check` on more.
"""

import random

import numpy as np
import pytest

from samebits import nn
from samebits.arithmetic.precision import PRECISIONS
from samebits.graph.padding import skippable
from samebits.nn.loss import WeightedLoss
from tests.nn import harness
from tests.runtime.test_padding import VOCAB, assert_same_bits, chats, extent_of

DIM = 16


def by_head(x):
    return x.reshape(*x.shape[:2], 4, 4)


def attention_with_options(m, b, x, y, z):
    options = {
        "rotary": nn.rotary_frequencies(8),
        "dropout": 0.3,
        "documents": b["documents"],
        "mask": m.draw.choice([b["real"], ~b["mask"], x[..., 0] > 0]),
        "window": 21,
        "sinks": m.sinks,
    }
    return nn.attention(x, y, z, 2, **{k: v for k, v in options.items() if m.draw.random() < 0.4})


def routed(m, x, y, counted):
    chosen, weights, _ = m.router(x, counted)
    return m.experts(y, chosen, weights)


def recurrent(m, b, x, y, z):
    documents = m.draw.choice([None, b["documents"]])
    keys = nn.silu(m.conv(m.first(y), documents))
    gates = -m.sinks.exp() * nn.softplus(x[..., :2]), y[..., :2].sigmoid()
    return m.row(nn.gated_delta_rule(m.second(x), keys, z, *gates, documents=documents))


def with_a_metric(x, mask):
    nn.metric("seen", x.sum(-1), mask)
    return x


def prefix_attention(m, b, x, y, z):
    """The prompt's tokens see each other both ways."""
    both_ways = nn.attention(x, y, z, 2, causal=False, mask=b["prompt"])
    return nn.where(b["prompt"].unsqueeze(-1), both_ways, nn.attention(x, y, z, 2))


def prefix_attention_by_hand(m, b, x, y, z):
    at = nn.positions(x)
    seen = (at.unsqueeze(1) <= at.unsqueeze(2)) | b["prompt"].unsqueeze(1)
    return (x @ y.transpose(1, 2)).masked_fill(~seen, -1e9).softmax(-1) @ z


def flipped(x):
    backwards = np.arange(x.shape[1], dtype=np.int32)[::-1]
    return nn.take_along_dim(x, backwards.reshape(1, -1, *[1] * (x.ndim - 2)), 1)


# Each takes the model, the batch and three earlier tensors of [batch, length, DIM].
BY_TOKEN = [
    lambda m, b, x, y, z: x + y - z,
    lambda m, b, x, y, z: nn.logsigmoid(x) * y.tanh().exp(),
    lambda m, b, x, y, z: (x * y).tanh(),
    lambda m, b, x, y, z: nn.where(x > 0, y, z),
    lambda m, b, x, y, z: nn.where(b["real"].unsqueeze(-1), x, x * y),
    lambda m, b, x, y, z: nn.swiglu(x, y),
    lambda m, b, x, y, z: nn.dropout(x, 0.2) - y,
    lambda m, b, x, y, z: nn.dropout(by_head(x).transpose(2, 3), 0.5).flatten(2),
    lambda m, b, x, y, z: x * nn.dropout(y.sum(-1), 0.5).unsqueeze(-1),
    lambda m, b, x, y, z: m.row(nn.dropout(m.first(x), 0.3)),
    lambda m, b, x, y, z: nn.cat([x, y, y], 2)[..., 4:36:2],
    lambda m, b, x, y, z: x.softmax(-1) * y.amax(-1, keepdim=True),
    lambda m, b, x, y, z: nn.take_along_dim(x, nn.topk(y, DIM)[1], -1),
    lambda m, b, x, y, z: m.row(nn.attention(m.first(x), m.second(y), m.second(z), 2)),
    lambda m, b, x, y, z: m.row(nn.gelu(m.first(x)) * m.second(y) * m.scalar),
    lambda m, b, x, y, z: m.norm(x) + m.plain(y),
    lambda m, b, x, y, z: x * m.scalar + y * m.by_feature,
    lambda m, b, x, y, z: (x + m.by_position) * m.by_position[:, :1],
    lambda m, b, x, y, z: x * m.project(b["features"].mean(1, keepdim=True)),
    lambda m, b, x, y, z: x * nn.positions(y, b["documents"]).unsqueeze(-1) / 50,
    lambda m, b, x, y, z: x + m.embed(flipped(b["inputs"])),
    lambda m, b, x, y, z: x.detach() * y + nn.zeros_like(z),
    lambda m, b, x, y, z: with_a_metric(x, b[m.draw.choice(["mask", "real", "prompt"])]),
    lambda m, b, x, y, z: routed(m, x, y, b["mask"]),
    lambda m, b, x, y, z: routed(m, x, y, b["real"]),
    attention_with_options,
    attention_with_options,
    recurrent,
    recurrent,
]
OVER_THE_ROW = [
    lambda m, b, x, y, z: flipped(x),
    lambda m, b, x, y, z: flipped(nn.attention(flipped(x), y, z, 2)),
    lambda m, b, x, y, z: nn.cumsum(x, 1) / 50,
    lambda m, b, x, y, z: x * nn.cumsum(flipped(y > 0), 1) / 50,
    lambda m, b, x, y, z: x - y.mean(1, keepdim=True),
    lambda m, b, x, y, z: x - y.amax(1, keepdim=True),
    lambda m, b, x, y, z: x * nn.where(b["real"], y[..., 0], 0.0).sum(1).reshape(-1, 1, 1),
    lambda m, b, x, y, z: x.softmax(1) + y[..., 0].softmax(-1).unsqueeze(-1),
    lambda m, b, x, y, z: x * nn.rms_norm(y[..., 0]).unsqueeze(-1),
    lambda m, b, x, y, z: nn.cat([x[:, 3:], x[:, :3]], 1),
    lambda m, b, x, y, z: x.transpose(1, 2).reshape(*x.shape),
    lambda m, b, x, y, z: nn.topk(x, x.shape[1], 1)[0],
    lambda m, b, x, y, z: routed(m, x, y, None),
    lambda m, b, x, y, z: with_a_metric(x, y[..., 0] > 0),
    prefix_attention,
    prefix_attention_by_hand,
]


def likelihood(b, logits):
    return nn.cross_entropy(logits, b["targets"], b["mask"])


def preference(m, b, logits, x):
    chosen = likelihood(b, logits).values.sum(-1)
    rejected = nn.cross_entropy(logits, b["inputs"], b["real"]).values.sum(-1)
    return (-nn.logsigmoid(0.01 * (rejected - chosen))).mean()


def weighted(m, b, logits, x):
    weights = b["features"][..., 0].abs() * b["mask"]
    return WeightedLoss(likelihood(b, logits).values * weights, b["mask"], weights, 0.0, False)


LOSSES = [
    lambda m, b, logits, x: likelihood(b, logits),
    lambda m, b, logits, x: likelihood(b, (logits * m.scalar).tanh() * 5),
    lambda m, b, logits, x: likelihood(b, logits * m.by_position[:, :1]),
    lambda m, b, logits, x: likelihood(b, logits + m.bigrams(b["inputs"])),
    lambda m, b, logits, x: likelihood(b, nn.dropout(logits, 0.1)),
    lambda m, b, logits, x: likelihood(b, logits) + nn.Loss((x * x).mean(-1), b["mask"]),
    lambda m, b, logits, x: nn.Loss(likelihood(b, logits).values * x[..., 0], b["real"]),
    lambda m, b, logits, x: nn.mse_loss(logits.mean(-1), b["features"][..., 1], b["mask"]),
    weighted,
    preference,
]


class Layer(nn.Module):
    """Adds three tensors to a list. Recomputation cuts a model between such layers."""

    def forward(self, model, batch, tensors):
        tensors, draw = list(tensors), model.draw
        for _ in range(3):
            operation = draw.choice(OVER_THE_ROW if draw.random() < 0.1 else BY_TOKEN)
            tensors.append(operation(model, batch, *draw.choices(tensors, k=3)))
        return [*tensors, nn.layer_norm(sum(tensors[-4:]))]


class Drawn(nn.Module):
    def __init__(self, seed, length):
        self.seed, draw = seed, random.Random(seed)
        self.embed, self.bigrams = nn.Embedding(VOCAB, DIM), nn.Embedding(VOCAB, VOCAB + 1)
        self.project, self.plain = nn.Linear(8, DIM), nn.Linear(DIM, DIM)
        self.first, self.second = nn.ColumnLinear(DIM, DIM), nn.ColumnLinear(DIM, DIM)
        self.row, self.norm = nn.RowLinear(DIM, DIM), nn.LayerNorm(DIM)
        self.conv = nn.CausalConv(DIM, 4)
        self.scalar, self.sinks = nn.Parameter((1,)), nn.Parameter((2,))
        self.by_feature, self.by_position = nn.Parameter((DIM,)), nn.Parameter((length, DIM))
        balancing = draw.choice([{"balancing_loss": 0.1}, {"bias_rate": 0.1, "normalize": False}])
        self.router, self.experts = nn.Router(DIM, 4, 2, **balancing), nn.Experts(DIM, 8, 4)
        self.layers = nn.ModuleList([Layer(), Layer()])
        self.head = draw.choice([nn.Linear, nn.ColumnLinear])(DIM, VOCAB + 1)

    def forward(self, batch):
        model = _WithDraws(self)
        tensors = [self.project(batch["features"]), self.embed(batch["inputs"])]
        for layer in self.layers:
            tensors = layer(model, batch, tensors)
        logits = self.head(tensors[-1] + tensors[0])
        return model.draw.choice(LOSSES)(model, batch, logits, tensors[-1])


class _WithDraws:
    """A model, and random numbers that start afresh in each trace."""

    def __init__(self, model):
        self._model, self.draw = model, random.Random(model.seed)

    def __getattr__(self, name):
        return getattr(self._model, name)


def drawn_batch(draw, length):
    ends = draw.choice([[60, 55], [1, 16], [length // 2, 0], [length, length - 9], [17, 64, 3, 64]])
    batch, at = chats(length, ends, draw.choice([0, 0.6, 0.9])), np.arange(length, dtype=np.int32)
    real = at < np.array(ends)[:, None] + draw.choice([0, 20])
    return batch | {
        "real": real,
        "prompt": real & (at < 30),
        "documents": np.tile(at // 37, (len(ends), 1)),
        "features": np.random.default_rng(0).standard_normal((len(ends), length, 8), np.float32),
    }


def check(seed):
    """Whether this seed's model leaves tokens out. If it does, its bits are compared."""
    draw = random.Random(-seed)
    length, leaf_rows = draw.choice([(150, 1), (150, 1), (256, 2)])
    batch, precision = drawn_batch(draw, length), draw.choice(list(PRECISIONS))
    graph = harness.trace(
        Drawn(seed + 0.5, length), batch, precision=precision, leaf_rows=leaf_rows
    )
    if not skippable(graph) or not extent_of(graph, batch):
        return False
    tp = draw.choice(graph.degrees[:2])
    assert_same_bits(graph, batch, tp, recompute=draw.choice([0, 0.25, 0.5, 1]))
    return True


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 48, 12))
def test_random_models_keep_their_bits(first):
    assert sum(check(seed) for seed in range(first, first + 12)) >= 3


def check_at_the_limit(seed):
    """The same for rows of nothing but padding, with the largest weights that are allowed."""
    draw, random_numbers = random.Random(-seed), np.random.default_rng(seed)
    batch = drawn_batch(draw, 150)
    graph = harness.trace(Drawn(seed + 0.5, 150), batch, precision=draw.choice(list(PRECISIONS)))
    if not (found := skippable(graph)):
        return False
    values = np.float32(draw.choice([[1], [-1], [1, -1], [0], [1, 0, 0, 0]])) * found.weight_limit
    weights = {info.name: random_numbers.choice(values, info.shape) for info in graph.parameters}
    batch["features"] = random_numbers.choice(values, batch["features"].shape)
    batch["mask"][...] = batch["real"][...] = False
    assert_same_bits(graph, batch, weights=weights)
    return True


@pytest.mark.slow
def test_weights_at_the_limit_leave_the_padding_finite():
    assert sum(check_at_the_limit(seed) for seed in range(30)) >= 10
