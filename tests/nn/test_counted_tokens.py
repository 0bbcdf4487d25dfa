"""Equal losses give equal balancing, however they are written."""

from functools import partial
from itertools import product

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.reference.trainer import Reference
from tests.training.harness import layout_of, reference, sharded

ROWS, LENGTH, VOCAB, EXPERTS = 4, 6, 9, 4
ROUTER = "router.scores.weight"
PLACES = np.arange(LENGTH)
ALL = np.ones((ROWS, LENGTH), bool)
LAST = np.array([[4], [1], [2], [3]])
REAL = PLACES <= LAST
RANDOM = np.random.default_rng(0)
DATA = dict(zip(("inputs", "targets"), RANDOM.integers(0, VOCAB, (2, ROWS, LENGTH)), strict=True))
DATA |= {"real": REAL, "ones": REAL * 1, "weight": REAL * 0.5, "last": LAST}
DATA["sales"] = ALL * PLACES * 1500.0
DATA["labels"] = np.roll(np.where(REAL, DATA["targets"], -100), 1, 1)


def each(z, b):
    return nn.cross_entropy(z, b["targets"]).values


def picked(z, b):
    return -z.log_softmax(-1).gather(-1, b["targets"].unsqueeze(-1)).squeeze(-1)


def at_the_last(z, b):
    return nn.take_along_dim(z, b["last"].unsqueeze(-1), 1).squeeze(1)


def weighted(z, b):
    return nn.loss.WeightedLoss(each(z, b) * b["weight"], None, b["weight"], 0.0, False)


# Each with the tokens that it reads, and whether each of those weighs the same, or else each row.
LOSSES = {
    "plain": (lambda z, b: each(z, b).mean(), ALL, True),
    "by rows": (lambda z, b: each(z, b).mean(1).mean(), ALL, False),
    "with a term": (lambda z, b: each(z, b).mean() + 0.1 * z.square().mean(), ALL, False),
    "squares": (lambda z, b: nn.mse_loss(z, nn.one_hot(b["targets"], VOCAB)), ALL, True),
    "masked": (lambda z, b: nn.cross_entropy(z, b["targets"], b["real"]), REAL, True),
    "masked squares": (lambda z, b: nn.Loss(z.square(), b["real"].unsqueeze(-1)), REAL, True),
    "transposed": (lambda z, b: nn.Loss(z.mT.square(), b["real"].unsqueeze(1)), REAL, True),
    "flat": (lambda z, b: nn.Loss(each(z, b).flatten(), b["real"].flatten()), REAL, True),
    "weighted": (weighted, REAL, True),
    "shifted labels": (
        lambda z, b: nn.cross_entropy(z[:, :-1], b["labels"][:, 1:], ignore_index=-100),
        REAL,
        True,
    ),
    "sliced": (lambda z, b: each(z, b)[:, 1::2].mean(), ALL & (PLACES % 2 == 1), True),
    "joined": (
        lambda z, b: nn.Loss(nn.cat(each(z, b).split(4, 1), 1), b["real"]),
        REAL,
        True,
    ),
    "times integers": (lambda z, b: (picked(z, b) * b["ones"]).mean(), REAL, False),
    "filled": (lambda z, b: each(z, b).masked_fill(~b["real"], 0).mean(), REAL, False),
    "times a ratio": (
        lambda z, b: (each(z, b) * (b["real"] * each(z, b).detach().exp())).mean(),
        REAL,
        False,
    ),
    "preference": (lambda z, b: nn.logsigmoid((each(z, b) * b["real"]).sum(1)).mean(), REAL, False),
    "pooled": (lambda z, b: nn.cross_entropy(z.mean(1), b["targets"][:, 0]), ALL, False),
    "first token": (lambda z, b: nn.cross_entropy(z[:, 0], b["targets"][:, 0]), ALL, False),
    "last token": (lambda z, b: nn.cross_entropy(at_the_last(z, b), b["last"][:, 0]), REAL, False),
    "a mask of results": (lambda z, b: nn.Loss(each(z, b), each(z, b) > 0), ALL, True),
    "results and a mask": (
        lambda z, b: nn.Loss(each(z, b), (each(z, b) > 0) & b["real"]),
        REAL,
        True,
    ),
    "filled by results too": (
        lambda z, b: each(z, b).masked_fill((each(z, b) < 0) | ~b["real"], 0).mean(),
        REAL,
        False,
    ),
}
# Each gives weights that are 0 in the padding, from scores and the mask.
WEIGHTS = {
    "a mask": lambda s, m: m.float(),
    "shares": lambda s, m: m / m.sum(1, keepdim=True),
    "gates": lambda s, m: s.sigmoid() * m,
    "a filled softmax": lambda s, m: s.masked_fill(~m, -np.inf).softmax(1),
    "a lowered softmax": lambda s, m: (s + (1 - m.float()) * -1e4).softmax(1),
    "a cooled softmax": lambda s, m: ((s - 1e9 * ~m) / 2).unsqueeze(2).softmax(1).squeeze(2),
    "powers": lambda s, m: (0.5 * nn.where(m, s, -1e9)).exp(),
}
POOLS = {
    "a sum": lambda w, z: (w.unsqueeze(-1) * z).sum(1),
    "an expanded sum": lambda w, z: (w.unsqueeze(-1).expand_as(z) * z).sum(1),
    "a left product": lambda w, z: (w.unsqueeze(1) @ z).squeeze(1),
    "a right product": lambda w, z: (z.mT @ w.unsqueeze(-1)).squeeze(-1),
}


def pooled(weights, pool, z, b):
    return nn.cross_entropy(pool(weights(z.mean(-1), b["real"]), z), b["targets"][:, 0])


def lowered(z, b):
    return z[..., 0] + ~b["real"] * -1e4


def with_the_largest_error(z, b):
    errors = z[..., 0] - b["weight"] * 4e3
    nn.metric("largest", errors.amax(1))
    return errors.abs().mean()


def linex(errors):
    return (errors.exp() - errors).mean()


def largest(lowering, z):
    return (z + lowering.unsqueeze(-1)).amax(1)


LOSSES["the largest"] = partial(pooled, lambda s, m: ~m * -1e9, largest), REAL, False
LOSSES["a span"] = lambda z, b: nn.cross_entropy(lowered(z, b), b["last"][:, 0]), REAL, False
LOSSES["a span by its logarithm"] = (
    lambda z, b: (lowered(z, b).log_softmax(1) * nn.one_hot(b["last"][:, 0], LENGTH)).sum(1).mean(),
    REAL,
    False,
)
LOSSES["the top"] = lambda z, b: nn.topk(lowered(z, b), 1)[0].square().mean(), REAL, False
LOSSES["a large reference"] = (
    lambda z, b: (each(z, b).mean(1) - 2000.0 * b["last"][:, 0]).sigmoid().mean(),
    ALL,
    False,
)
LOSSES["large targets"] = lambda z, b: nn.mse_loss(z[..., 0], b["weight"] * 4e3) / 1e3, ALL, True
LOSSES["a metric of large targets"] = with_the_largest_error, ALL, True
LOSSES["a soft limit"] = lambda z, b: nn.softplus(b["weight"] * 4e3 - z[..., 0]).mean(), ALL, True
LOSSES["a power of uneven targets"] = lambda z, b: linex(z[..., 0] - b["sales"]), ALL, True
WEIGHTS["a raised softmax"] = lambda s, m: (s + (m * 1e4 + PLACES / 4)).softmax(1)
WEIGHTS["two masks"] = lambda s, m: (s + (~m * -1e4 + (PLACES == 5) * -1e4)).softmax(1)
LOSSES["open gates"] = lambda z, b: (z[..., 0] + ~b["real"] * 1e4).sigmoid().mean(), ALL, True
for (first, weights), (second, pool) in product(WEIGHTS.items(), POOLS.items()):
    LOSSES[f"{second} by {first}"] = partial(pooled, weights, pool), REAL, False


class Sparse(nn.Module):
    def __init__(self, loss, coefficient, own_weights=False, hides=False):
        self.embed, self.head = nn.Embedding(VOCAB, 8), nn.ColumnLinear(8, VOCAB, padded=True)
        self.router = nn.Router(8, EXPERTS, 2, balancing_loss=coefficient, bias_rate=0.01)
        self.experts = nn.Experts(8, 8, EXPERTS)
        self.loss, self.own_weights, self.hides = loss, own_weights, hides

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        if self.hides:
            x = x + 0 * nn.attention(x, x, x, 2, causal=False, mask=batch["real"])
        chosen, weights, probabilities = self.router(x)
        if self.own_weights:
            weights = nn.take_along_dim(probabilities, chosen, -1)
        return self.loss(self.head(x + self.experts(x, chosen, weights)), batch)


def job(*arguments, **options):
    optimizer = samebits.Optimizer("sgd", lr=1.0, momentum=0.0, clip=0)
    train, schedule = samebits.Train(2, ROWS), samebits.Schedule("constant")
    return samebits.Job(Sparse(*arguments, **options), DATA, train, optimizer, schedule)


def assert_balances(loss, counted, by_token, **options):
    on, off = (Reference(job(loss, coefficient, **options)) for coefficient in (1.0, 0.0))
    x = np.float64(on.arrays["embed.weight"][0][DATA["inputs"]])
    p = np.exp(x @ on.arrays[ROUTER][0].T)
    p /= p.sum(-1, keepdims=True)
    counts = ((p >= np.sort(p)[..., -2:-1]) * counted[..., None]).sum(1, keepdims=True)
    shares = counted / (counted.sum() if by_token else ROWS * counted.sum(1, keepdims=True))
    dp = counts / counts.mean(-1, keepdims=True) * shares[..., None]
    wanted = np.einsum("rte,rtd->ed", p * (dp - (dp * p).sum(-1, keepdims=True)), x)
    on.step(), off.step()
    np.testing.assert_allclose(off.arrays[ROUTER][0] - on.arrays[ROUTER][0], wanted, atol=1e-5)
    moved = np.sign(counts.sum(0).mean() - counts.sum(0)) * np.float32(0.01)
    assert (on.arrays["router.bias"][0] == moved).all()


@pytest.mark.slow
@pytest.mark.parametrize("name", LOSSES)
def test_balancing_is_the_mean_over_the_tokens_that_the_loss_reads(name):
    assert_balances(*LOSSES[name])


@pytest.mark.parametrize("name", ["plain", "masked", "preference"])
def test_it_acts_on_a_model_that_computes_its_own_weights(name):
    assert_balances(*LOSSES[name], own_weights=True)


@pytest.mark.parametrize("name", ["pooled", "first token"])
def test_a_pooled_row_counts_the_tokens_that_attention_sees(name):
    assert_balances(LOSSES[name][0], REAL, False, hides=True)


@pytest.mark.parametrize(
    "name", ["shifted labels", "a mask of results", "a left product by a lowered softmax"]
)
def test_ranks_and_the_plain_interpreter_have_the_references_bits(name):
    own = job(LOSSES[name][0], 0.1, own_weights=True)
    expected = reference(own, 2)
    assert sharded(own, layout_of([4], 2, recompute=True), range(1, 3)) == expected
    assert Reference(own, plain=True).step().digest == expected.steps[0][-1]
