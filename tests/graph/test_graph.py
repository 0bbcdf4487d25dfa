"""A graph is plain data, and one read from a store is not trusted."""

import pickle
import random

import msgspec
import numpy as np
import pytest

from samebits import nn
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.ops import OPS
from samebits.graph.ops.base import Op
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime.ops import LOWERINGS
from tests.nn import harness

BATCH = harness.token_batch(2, 4, 5)


class Assorted(nn.Module):
    def __init__(self):
        self.embed, self.up = nn.Embedding(5, 4), nn.ColumnLinear(4, 4)
        self.gain = nn.Parameter(4, 1.0)

    def forward(self, batch):
        x = self.up(self.embed(batch["inputs"])) * self.gain
        x = nn.cat([x[:, 1:], x.amax(1, keepdim=True)], 1) @ x.transpose(1, 2).softmax(-1)
        return (x.reshape(2, -1).sin().clamp(-0.5) / x.sum((1, 2))[:, None].exp()).mean()


MODELS = {
    "llama": lambda: Llama(LlamaConfig(4, 1, 2, 4, 5, kv_heads=1, dropout=0.1, tied=True)),
    "gpt2": lambda: GPT2(GPT2Config(4, 1, 2, 5, 4, attention_dropout=0.1)),
    "assorted": Assorted,
}


@pytest.mark.parametrize("name", MODELS)
def test_a_stored_graph_runs_without_its_model(name):
    graph = harness.trace(MODELS[name](), BATCH)
    weights = harness.random_weights(graph)
    expected = harness.run(graph, weights, BATCH).bits()
    stored = msgspec.json.decode(msgspec.json.encode(graph), type=Graph)
    for copy in (stored, pickle.loads(pickle.dumps(graph))):
        assert copy == graph
        assert harness.run(copy, weights, BATCH).bits() == expected


def places(value):
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(len(value)):
            yield value, key
            yield from places(value[key])


def damage(tree, rng):
    parent, key = rng.choice(list(places(tree)))
    old = parent[key]
    if isinstance(old, bool):
        parent[key] = not old
    elif isinstance(old, int):
        parent[key] = rng.choice([old - 1, old + 1, old - 2, 0, -1, 2 * old, 2**70])
    elif isinstance(old, float):
        parent[key] = rng.choice([-old, 1.0, 0.0])
    elif isinstance(old, str):
        parent[key] = rng.choice([*OPS, "parameter", "input", "constant", "int32", "bool", ""])
    elif isinstance(old, list):
        parent[key] = rng.choice([old[1:], old[:-1], old[::-1], old + old[-1:]])
    else:
        del parent[key]


@pytest.mark.slow
@pytest.mark.parametrize("name", MODELS)
def test_a_damaged_graph_is_refused_or_runs(name):
    encoded, rng = msgspec.json.encode(harness.trace(MODELS[name](), BATCH)), random.Random(0)
    refused = ran = 0
    for _ in range(800):
        tree = msgspec.json.decode(encoded)
        damage(tree, rng)
        try:
            graph = msgspec.json.decode(msgspec.json.encode(tree), type=Graph)
            with np.errstate(all="ignore"):
                harness.run(graph, harness.random_weights(graph), BATCH, graph.degrees[-1])
            ran += 1
        except (msgspec.ValidationError, Refused):
            refused += 1
    assert refused > 400 and ran > 30


def test_every_operation_has_a_lowering():
    assert set(LOWERINGS) == set(OPS)


def test_an_operation_must_state_its_cost():
    class Unpriced(Op):
        def infer(self, node, types):
            return types[0]

    with pytest.raises(TypeError, match="flops"):
        Unpriced()
