"""Packed rows, padding masks and windows, from `nn.attention` down."""

import numpy as np
import pytest

from samebits import nn
from samebits.errors import Refused
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.nn import harness
from tests.runtime.slots import Slots

VOCAB, LENGTH, EDGES = 37, 70, [0, 1, 44, 70]
DOCUMENTS = np.repeat(np.int32([5, 2, 5]), np.diff(EDGES))  # a number may come again


class Masked(nn.Module):
    def __init__(self, **options):
        self.embed, self.options = nn.Embedding(VOCAB, 12), options
        self.q, self.kv = nn.ColumnLinear(12, 24), nn.ColumnLinear(12, 12)
        self.out = nn.RowLinear(24, VOCAB)

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        given = {"documents": batch["documents"], "mask": batch["real"]} | self.options
        q, kv, rotary = self.q(x), self.kv(x), nn.rotary_frequencies(4)
        y = nn.attention(q, kv, kv, 6, rotary=rotary, **given)
        return nn.cross_entropy(self.out(y), batch["targets"])


MODELS = {
    "llama": lambda: Llama(LlamaConfig(12, 2, 6, 24, VOCAB, kv_heads=3, head_dim=4)),
    "gpt2": lambda: GPT2(GPT2Config(12, 2, 6, VOCAB, LENGTH)),
    "window": lambda: Masked(window=7),
}


def packed_batch():
    more = {"documents": np.stack([DOCUMENTS, DOCUMENTS[::-1]]), "real": np.ones((2, LENGTH), "i4")}
    return harness.token_batch(2, LENGTH, VOCAB) | more


@pytest.mark.parametrize("tp", [1, 2])
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize("name", MODELS)
def test_a_packed_document_has_the_logits_that_decoding_gives_it_alone(name, precision, tp):
    batch = packed_batch()
    graph = harness.trace(MODELS[name](), batch, precision=precision)
    copies = harness.working_copies(graph, harness.random_weights(graph))
    expected = harness.predict(graph, copies, batch)[0]
    tokens = [batch["inputs"][0, own] for own in map(slice, EDGES, EDGES[1:])]

    def decode(group):
        decoder = Slots(graph, group, copies, 3, LENGTH)
        decoder.extend([[], tokens[1][:20], tokens[2][:-1]])
        return decoder.extend([tokens[0], tokens[1][20:], tokens[2][-1:]])

    for found in harness.on_members(tp, decode):
        assert found.tobytes() == expected[np.subtract(EDGES[1:], 1)].tobytes()


class Direct(nn.Module):
    def __init__(self, **options):
        self.qkv, self.options = nn.Parameter((3, LENGTH, 8), nn.normal(1)), options

    def forward(self, batch):
        q, k, v = (batch["x"] + self.qkv[i] for i in range(3))
        y = nn.attention(
            q, k, v, 2, documents=batch["documents"], mask=batch["real"], **self.options
        )
        return nn.mse_loss(y, batch["x"])


@pytest.mark.parametrize("window", [None, 1, 11])
@pytest.mark.parametrize("causal", [True, False])
def test_the_loss_and_gradient_are_those_of_a_pytorch_mask(causal, window):
    torch, rng = needs.module("torch"), np.random.default_rng(2)
    batch = {
        "x": rng.standard_normal((2, LENGTH, 8), np.float32),
        "documents": np.stack([DOCUMENTS.cumsum() // 90, DOCUMENTS * 0]).astype(np.int32),
        "real": np.stack([rng.random(LENGTH) < 0.7, np.arange(LENGTH) > 34]),
    }
    graph = harness.trace(Direct(causal=causal, window=window), batch)
    weights = harness.random_weights(graph)
    loss, *_, gradients = harness.run(graph, weights, batch)

    qkv = torch.tensor(weights["qkv"], requires_grad=True)
    x, documents, real = map(torch.from_numpy, batch.values())
    behind = torch.arange(LENGTH)[:, None] - torch.arange(LENGTH)
    seen = (documents[:, :, None] == documents[:, None]) & real[:, None]
    seen &= (behind.abs() < (window or LENGTH)) & ((behind >= 0) | (not causal))
    q, k, v = ((x + each).unflatten(-1, (2, 4)).transpose(1, 2) for each in qkv)
    y = torch.nn.functional.scaled_dot_product_attention(q, k, v, seen[:, None])
    theirs = (y.transpose(1, 2).flatten(2) - x).square().sum()
    theirs.backward()
    assert loss == pytest.approx(theirs.item(), rel=1e-5)
    np.testing.assert_allclose(gradients["qkv"], qkv.grad, atol=1e-4)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"window": 0}, "must be a count of positions or None, not 0"),
        ({"window": 2.5}, "not 2.5"),
        (
            {"documents": np.zeros((2, LENGTH), np.float32)},
            "an integer for each token, not float32",
        ),
        ({"mask": np.ones((LENGTH, LENGTH), bool)}, r"here \(2, 70\), not \(70, 70\)"),
    ],
)
def test_what_attention_cannot_take_is_refused(options, message):
    with pytest.raises(Refused, match=message):
        harness.trace(Masked(**options), packed_batch())
