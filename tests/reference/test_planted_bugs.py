"""A bug in the lowering agrees with itself in every layout. Only the plain interpreter sees it."""

import pytest
from msgspec.structs import replace

import samebits
from samebits import Job, Train, nn
from samebits.arithmetic.tree import Span
from samebits.data import Zipf
from samebits.reference.trainer import Reference
from samebits.runtime import lowering
from tests.nn import harness


class Model(nn.Module):
    def __init__(self):
        self.embed, self.norm = nn.Embedding(11, 8), nn.LayerNorm(8)
        self.query, self.key, self.value = (nn.ColumnLinear(8, 8) for _ in range(3))
        self.out, self.head = nn.RowLinear(8, 8), nn.Linear(8, 11)

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        h = self.norm(x)
        y = self.out(nn.attention(self.query(h), self.key(h), self.value(h), 2))
        x = x + nn.dropout(y, 0.2) * x.tanh()
        return nn.cross_entropy(self.head(x), batch["targets"])


def job():
    return Job(Model(), Zipf(seq=6, vocab=11), Train(steps=3, batch=4, seed=7))


def in_lowering(op, change):
    def plant(monkeypatch):
        table = lowering.LOWERINGS
        monkeypatch.setattr(lowering, "LOWERINGS", {**table, op: change(table[op])})

    return plant


def with_gradients(op, change):
    def wrap(lower):
        def wrong(b, site):
            value, backward = lower(b, site)
            return value, lambda dy: change(dy, *backward(dy))

        return wrong

    return in_lowering(op, wrap)


def with_settings(op, **wrong):
    return in_lowering(
        op, lambda lower: lambda b, site: lower(b, site._replace(node=replace(site.node, **wrong)))
    )


def readers_in_forward_order(monkeypatch):
    """The right gradient, but for rounding, so no comparison with a tolerance sees it."""
    add = lowering.Lowering._sum
    monkeypatch.setattr(lowering.Lowering, "_sum", lambda self, i, terms: add(self, i, terms[::-1]))


BUGS = {
    "key and value gradients swapped": with_gradients("attention", lambda _, q, k, v: [q, v, k]),
    "gain and bias gradients swapped": with_gradients("norm", lambda _, x, g, b: [x, b, g]),
    "factors' gradients swapped": with_gradients("multiply", lambda _, a, b: [b, a]),
    "no dropout in backward": with_gradients("dropout", lambda dy, _: [dy]),
    "attention sees later keys": with_settings("attention", ints=(2, 0)),
    "another dropout stream": with_settings("dropout", name="dropout.1"),
    "another eps": with_settings("norm", floats=(1e-6,)),
    "gradients added in another order": readers_in_forward_order,
}


def test_without_a_bug_the_plain_replay_agrees(tmp_path):
    samebits.train_reference(job(), tmp_path)
    assert samebits.replay(tmp_path, job=job(), plain=True).equal == 3


@pytest.mark.parametrize("bug", BUGS)
def test_only_the_plain_replay_finds_a_planted_bug(bug, monkeypatch, tmp_path):
    BUGS[bug](monkeypatch)
    reference = Reference(job())
    weights = {name: state[0] for name, state in reference.arrays.items()}
    batch = reference.job.batch(1, Span(0, 4))
    split = harness.run(reference.graph, weights, batch, tp=2, micro=2)  # its seed is the job's
    assert split.bits() == harness.Result(*reference.gradients(1)).bits()
    samebits.train_reference(job(), tmp_path)
    found = samebits.replay(tmp_path, job=job(), plain=True).difference
    assert (found.kind, found.step) == ("state", 1)
