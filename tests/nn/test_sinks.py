"""Attention with a sink for each head."""

import pytest

from samebits import Refused, nn
from samebits.calls.group import Alone
from tests.nn import harness
from tests.runtime.slots import Slots

VOCAB, HEADS = 20, 4


class WithSinks(nn.Module):
    def __init__(self, sinks=HEADS):
        self.embed, self.sinks = nn.Embedding(VOCAB, 16), nn.Parameter(sinks, nn.uniform(3))
        self.query = nn.ColumnLinear(16, HEADS * 8)
        self.key, self.value = nn.ColumnLinear(16, 16), nn.ColumnLinear(16, 16)
        self.out, self.head = nn.RowLinear(HEADS * 8, 16), nn.ColumnLinear(16, VOCAB)

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        sight = {"window": 50, "documents": batch.get("documents"), "sinks": self.sinks}
        q, k, v, rotary = self.query(x), self.key(x), self.value(x), nn.rotary_frequencies(8)
        mixed = nn.attention(q, k, v, HEADS, rotary=rotary, dropout=0.1, **sight)
        return nn.cross_entropy(self.head(x + self.out(mixed)), batch["targets"])


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_every_layout_and_decoding_give_the_same_bits(precision):
    batch = harness.token_batch(2, 70, VOCAB)
    graph = harness.trace(WithSinks(), batch, precision=precision)
    weights = harness.random_weights(graph)
    alone = harness.run(graph, weights, batch)
    assert alone.gradients["sinks"].all()
    assert harness.run(graph, weights, batch, HEADS, 1, recompute=True).bits() == alone.bits()
    copies = harness.working_copies(graph, weights)
    expected = harness.predict(graph, copies, batch)
    decoder = Slots(graph, Alone(), copies, 2, 70)
    for start, stop in [(0, 69), (69, 70)]:
        logits = decoder.extend(batch["inputs"][:, start:stop])
        assert logits.tobytes() == expected[:, stop - 1].tobytes()


def test_sinks_of_another_shape_are_refused():
    with pytest.raises(Refused, match=r"need the shape \[heads\], here \(4,\), not \(2,\)"):
        harness.trace(WithSinks(2), harness.token_batch(2, 5, VOCAB))
