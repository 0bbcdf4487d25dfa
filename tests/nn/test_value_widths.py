"""Attention whose values are narrower or wider than its keys, as in latent attention."""

import numpy as np
import pytest

from samebits import nn
from samebits.errors import Refused
from tests.nn import harness
from tests.reference import plain
from tests.runtime.slots import Slots

VOCAB, LENGTH, DIM, HEADS, KEY_DIM = 29, 45, 12, 6, 20


class Latent(nn.Module):
    def __init__(self, kv_heads, value_dim, **options):
        self.embed, self.options = nn.Embedding(VOCAB, DIM), options
        widths = HEADS * KEY_DIM, kv_heads * KEY_DIM, kv_heads * value_dim
        self.q, self.k, self.v = (nn.ColumnLinear(DIM, n, False) for n in widths)
        self.out = nn.RowLinear(HEADS * value_dim, VOCAB, False)

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        mixed = nn.attention(self.q(x), self.k(x), self.v(x), HEADS, **self.options)
        return nn.cross_entropy(self.out(mixed), batch["targets"])


@pytest.mark.parametrize(("kv_heads", "value_dim"), [(6, 7), (3, 8), (3, 50)])
def test_losses_and_gradients_are_pytorchs_in_every_layout(kv_heads, value_dim):
    from tests.nn import peer

    functional = peer.torch.nn.functional

    def mean_loss(p, batch):
        x = p["embed.weight"][batch["inputs"]]
        q, k, v = (
            (x @ p[f"{name}.weight"].T).unflatten(2, (count, -1)).transpose(1, 2)
            for name, count in zip("qkv", (HEADS, kv_heads, kv_heads), strict=True)
        )
        mixed = functional.scaled_dot_product_attention(q, k, v, is_causal=True, enable_gqa=True)
        logits = mixed.transpose(1, 2).flatten(2) @ p["out.weight"]
        return functional.cross_entropy(logits.flatten(0, 1), batch["targets"].flatten())

    batch = harness.token_batch(2, LENGTH, VOCAB)
    graph = harness.trace(Latent(kv_heads, value_dim), batch)
    assert graph.degrees == (1, 2, 3, 6)
    peer.check(graph, batch, mean_loss)


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_ranks_and_decoding_give_the_plain_interpreters_bits(precision):
    batch = harness.token_batch(2, LENGTH, VOCAB)
    model = Latent(3, 8, rotary=nn.rotary_frequencies(KEY_DIM), dropout=0.3)
    graph = harness.trace(model, batch, precision=precision)
    weights = harness.random_weights(graph)
    assert (
        harness.run(graph, weights, batch, 2, 1).bits() == plain.run(graph, weights, batch).bits()
    )
    copies = harness.working_copies(graph, weights)
    expected = harness.predict(graph, copies, batch)

    def decode(group):
        decoder = Slots(graph, group, copies, 2, LENGTH)
        for start, stop in ((0, 40), (40, 41), (41, LENGTH)):
            logits = decoder.extend(batch["inputs"][:, start:stop])
            assert logits.tobytes() == expected[:, stop - 1].tobytes()

    harness.on_members(2, decode)
    assert graph.cached == 3 * (KEY_DIM + 8)


def test_values_that_are_not_whole_heads_are_refused():
    model = Latent(3, 8)
    model.v = nn.ColumnLinear(DIM, 20)
    with pytest.raises(Refused, match="20 value columns are not 3 equal heads"):
        harness.trace(model, {"inputs": np.int32([[1, 2]]), "targets": np.int32([[2, 3]])})
