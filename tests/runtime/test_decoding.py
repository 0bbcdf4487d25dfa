import numpy as np
import pytest

from samebits import nn
from samebits.calls.caches import CachePool
from samebits.calls.group import Alone
from samebits.config import Train
from samebits.errors import Refused
from samebits.graph.nodes import Field
from samebits.graph.ops.base import WithoutProducts
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime import decoding
from samebits.runtime.decoding import position_limit
from tests.nn import harness
from tests.runtime.slots import Slots

VOCAB, LENGTH = 37, 90


class Own(nn.Module):
    """Shifts its own targets, flattens its logits, and has a norm on each query head."""

    def __init__(self, mix=lambda x: x):
        self.embed, self.mix = nn.Embedding(VOCAB, 12), mix
        self.q, self.kv = nn.ColumnLinear(12, 24), nn.ColumnLinear(12, 12)
        self.head_norm, self.out = nn.RMSNorm(4), nn.RowLinear(24, 12)
        self.table = nn.Parameter((12, VOCAB), nn.normal(1))

    def forward(self, batch):
        x = self.embed(batch["inputs"][:, :-1])
        x = self.mix(x + nn.positions(x).unsqueeze(-1).sin())
        q = self.head_norm(self.q(x).reshape(*x.shape[:2], 6, 4)).flatten(2)
        logits = (x + self.out(nn.attention(q, self.kv(x), self.kv(x), 6))) @ self.table
        return nn.cross_entropy(logits.reshape(-1, VOCAB), batch["inputs"][:, 1:].reshape(-1))


MODELS = {
    "llama": lambda: Llama(LlamaConfig(12, 2, 6, 24, VOCAB, kv_heads=3, head_dim=4, dropout=0.5)),
    "gpt2": lambda: GPT2(GPT2Config(12, 2, 6, VOCAB, LENGTH, attention_dropout=0.5)),
    "own": Own,
}


@pytest.mark.parametrize("tp", [1, 2, 6])
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize("name", MODELS)
def test_decoded_logits_equal_the_training_forward_pass(name, precision, tp):
    batch = harness.token_batch(3, LENGTH + (name == "own"), VOCAB)
    graph = harness.trace(MODELS[name](), batch, precision=precision)
    weights, tokens = harness.random_weights(graph), batch["inputs"]
    copies = harness.working_copies(graph, weights)
    expected = harness.predict(graph, copies, batch).reshape(3, LENGTH, VOCAB)

    def decode(group):
        decoder = Slots(graph, group, copies, 3, LENGTH)
        decoder.extend([tokens[1, :40], [], [5]])
        decoder.reset(0)
        decoder.reset(2)
        for counts in [(70, 1, 5), (1, 1, 0), (19, 0, 1), (0, 30, 2), (0, 58, 1)]:
            starts = list(decoder.lengths)
            new = [tokens[i, starts[i] :][:count] for i, count in enumerate(counts)]
            logits = decoder.extend(new)
            for i in np.flatnonzero(counts):
                assert logits[i].tobytes() == expected[i, starts[i] + counts[i] - 1].tobytes()
        assert decoder.lengths == [LENGTH, LENGTH, 9]
        with pytest.raises(Refused, match="91 tokens don't fit"):
            decoder.extend([[1], [], []])

    harness.on_members(tp, decode)
    if tp > 1:
        harness.on_members(tp, decode, harness.ThreadGroup)


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_prompts_of_any_lengths_share_pieces_and_none_is_padded_to_another(monkeypatch, precision):
    lengths = [3, 700, 1, 0, 330, 2]  # The long ones span pieces, and one fills its slot.
    batch = harness.token_batch(len(lengths), 700, VOCAB)
    graph = harness.trace(MODELS["llama"](), batch, precision=precision)
    copies = harness.working_copies(graph, harness.random_weights(graph))
    expected = harness.predict(graph, copies, batch)
    computed, write = [], CachePool.write

    def counted(pool, name, new):
        computed.append(new.shape[0] * new.shape[1])
        write(pool, name, new)

    monkeypatch.setattr(CachePool, "write", counted)
    decoder = Slots(graph, Alone(), copies, len(lengths), 700)
    logits = decoder.extend([row[:n] for row, n in zip(batch["inputs"], lengths, strict=True)])
    for i in np.flatnonzero(lengths):
        assert logits[i].tobytes() == expected[i, lengths[i] - 1].tobytes()
    assert sum(lengths) <= sum(computed) / 4 < sum(lengths) + 64  # keys and values of two layers


@pytest.mark.parametrize(
    "mix",
    [
        lambda x: x - x.mean(1, keepdim=True),
        lambda x: x + np.ones((12, 12)),
        lambda x: x.transpose(1, 2),
        lambda x: x @ x,
        lambda x: np.ones((12, 12)) @ x,
        lambda x: nn.attention(x, x, x, 2, causal=False),
    ],
)
def test_a_model_that_looks_across_positions_is_refused(mix):
    graph = harness.trace(Own(mix), harness.token_batch(2, 13, VOCAB))
    with pytest.raises(Refused, match="looks across positions"):
        Slots(graph, Alone(), harness.random_weights(graph), 1, 8)


def test_only_learned_positions_limit_the_length():
    batch = harness.token_batch(1, 4, VOCAB)
    llama, gpt2 = (harness.trace(MODELS[name](), batch) for name in ("llama", "gpt2"))
    assert (position_limit(llama), position_limit(gpt2)) == (None, LENGTH)
    with pytest.raises(Refused, match="has 90 positions"):
        Slots(gpt2, Alone(), harness.random_weights(gpt2), 1, LENGTH + 1)
    decoder = Slots(llama, Alone(), harness.random_weights(llama), 1, 200)
    assert np.isfinite(decoder.extend([[3] * 200])).all()


def test_an_operation_that_does_not_say_that_it_is_local_is_refused(monkeypatch):
    class RunningSum(WithoutProducts):
        def infer(self, node, types):
            return types[0]

    class Model(nn.Module):
        def __init__(self):
            self.embed = nn.Embedding(5, 5, split=False)

        def forward(self, batch):
            return nn.cross_entropy(self.embed(batch["ids"]).softmax(-1), batch["ids"])

    graph = nn.trace(Model(), {"ids": Field((4,), "int32")}, Train(steps=1, batch=2))
    assert decoding.vocabulary(graph) == 5
    monkeypatch.setattr(decoding, "OPS", {**decoding.OPS, "softmax": RunningSum()})
    with pytest.raises(Refused, match="softmax in it looks across positions"):
        decoding.vocabulary(graph)
