"""What `int8-full` adds to `int8`: output layers with exact peaks, and activations in bfloat16."""

import random

import numpy as np
import pytest

from samebits import nn
from samebits.arithmetic.precision import Format
from samebits.graph.graph import Graph
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime.passes import Passes
from samebits.runtime.program import activation_bytes
from tests.nn import harness
from tests.nn.test_experts import Routed, data
from tests.nn.test_random_models import LENGTH, VOCAB, Random
from tests.reference import plain

CLASSES = 150


class Ends(nn.Module):
    """`end` makes the logits from some of these layers."""

    def __init__(self, end):
        self.embed, self.end = nn.Embedding(CLASSES, 40), end
        self.up, self.down = nn.ColumnLinear(40, 128), nn.RowLinear(128, 40)
        self.first, self.second = (nn.ColumnLinear(40, 152, bias=False) for _ in range(2))
        self.biased, self.whole = nn.ColumnLinear(40, 152, bias=True), nn.Linear(40, 152)

    def forward(self, batch):
        x = self.down(nn.gelu(self.up(self.embed(batch["inputs"]))))
        return nn.cross_entropy(self.end(self, x), batch["targets"], batch["mask"])


ENDS = {
    "biased": lambda m, x: m.biased(x),
    "not split": lambda m, x: m.whole(x),
    "capped": lambda m, x: nn.tanh(m.first(x) / 5) * 5,
    "two with one gradient": lambda m, x: m.first(x) + m.second(x),
    "split and not": lambda m, x: m.first(x) + m.whole(x),
    "of two inputs": lambda m, x: m.first(x) + m.second(x * x),
}


@pytest.mark.parametrize("end", ENDS)
def test_any_output_layers_have_the_plain_interpreters_bits(end):
    batch = harness.token_batch(3, 40, CLASSES)
    graph = harness.trace(Ends(ENDS[end]), batch, precision="int8-full", max_tp=4)
    weights = harness.random_weights(graph, scale=0.2)
    expected = plain.run(graph, weights, batch).bits()
    for tp, micro in (1, 1), (2, 3), (4, 2):
        assert harness.run(graph, weights, batch, tp, micro).bits() == expected
    assert harness.run(graph, weights, batch, 2, passes=Passes(downcast=False)).bits() == expected


@pytest.mark.parametrize("seed", range(20))
def test_random_models_have_them_too(seed):
    rng = random.Random(seed)
    batch = harness.token_batch(rng.randint(1, 7), LENGTH, VOCAB, seed)
    graph = harness.trace(Random(seed), batch, precision="int8-full", max_tp=4)
    weights = harness.random_weights(graph, scale=0.1)
    found = harness.run(graph, weights, batch, rng.choice(graph.degrees), recompute=rng.random())
    assert found.bits() == plain.run(graph, weights, batch).bits()


class Weighted(nn.Module):
    """The gradient of its output layer's result is the batch's `dy`."""

    def __init__(self):
        self.embed, self.out = nn.Embedding(32, 32), nn.ColumnLinear(32, 256, bias=False)

    def forward(self, batch):
        return (self.out(self.embed(batch["inputs"])) * batch["dy"]).sum(-1).mean()


def weighted(dy, precision="int8-full"):
    batch = {"inputs": np.arange(32, dtype=np.int32)[None], "dy": np.float32(dy)[None]}
    graph = harness.trace(Weighted(), batch, precision=precision, max_tp=4)
    return graph, harness.random_weights(graph), batch


def test_of_equal_peaks_on_several_ranks_the_first_is_taken():
    case = weighted(np.random.default_rng(0).integers(-40, 41, (32, 256)))
    for tp in 1, 2, 4:
        assert harness.run(*case, tp).bits() == plain.run(*case).bits()


@pytest.mark.parametrize("bad", [np.nan, -np.inf])
def test_a_peak_that_is_not_finite_reaches_only_its_own_token(bad):
    dy = np.ones((32, 256))
    dy[5, 200] = bad
    is_finite = np.isfinite(harness.run(*weighted(dy), 2).gradients["embed.weight"])
    assert not is_finite[5].any() and is_finite.sum() == 31 * 32


def test_exact_peaks_remove_most_of_the_error_in_the_inputs_gradient(monkeypatch):
    dy = np.random.default_rng(0).dirichlet(np.ones(256), 32) - np.eye(32, 256)

    def error():
        runs = (harness.run(*weighted(dy, precision)) for precision in ("int8-full", "bf16"))
        ours, theirs = (run.gradients["embed.weight"] for run in runs)
        return np.linalg.norm(ours - theirs)

    with_peaks = error()
    monkeypatch.setattr(Graph, "has_exact_peaks", lambda *_: False)
    assert 0 < with_peaks < error() / 5


def test_routers_stay_in_bfloat16():
    graph = harness.trace(Routed(), data(), precision="int8-full")
    assert {graph.layer_format(index) for index in graph.routers} == {Format.BF16}


def mebibytes(precision, tp, layers=1, vocab=1000, slots=1):
    model = Llama(LlamaConfig(2560, layers, 32, 7168, vocab, kv_heads=8))
    graph = harness.trace(model, harness.token_batch(1, 2048, vocab), precision=precision)
    own, shared = activation_bytes(graph, 1, tp, slots=slots)
    return (own * tp + shared) / 2**20


@pytest.mark.parametrize("tp", [1, 8])
@pytest.mark.parametrize(("precision", "expected"), [("int8", 177), ("int8-full", 101)])
def test_what_a_layer_of_the_2b_model_keeps(precision, expected, tp):
    def slot(layers):
        return mebibytes(precision, tp, layers, slots=3) - mebibytes(precision, tp, layers, slots=2)

    assert round(slot(2) - slot(1)) == expected


@pytest.mark.parametrize("tp", [1, 8])
def test_the_logits_gradient_is_not_copied(tp):
    assert mebibytes("int8-full", tp, vocab=150_000) < mebibytes("int8", tp, vocab=150_000)
