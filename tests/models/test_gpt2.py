import pytest

from samebits.errors import Refused
from samebits.models.gpt2 import GPT2, GPT2Config
from tests.nn import harness, peer
from tests.nn.peer import torch

F = torch.nn.functional


def torch_loss(config):
    def mean_loss(w, batch):
        def norm(x, name):
            return F.layer_norm(x, (config.dim,), w[f"{name}.weight"], w[f"{name}.bias"])

        def linear(x, name, stored_by_inputs=False):
            weight = w[f"{name}.weight"]
            return F.linear(x, weight.T if stored_by_inputs else weight, w.get(f"{name}.bias"))

        x = w["embed.weight"][batch["inputs"]] + w["positions.weight"][: batch["inputs"].shape[1]]
        for block in (f"blocks.{i}" for i in range(config.layers)):
            h = norm(x, f"{block}.attention_norm")
            q, k, v = (
                linear(h, f"{block}.attention.{n}").unflatten(2, (config.heads, -1)).transpose(1, 2)
                for n in ("query", "key", "value")
            )
            h = F.scaled_dot_product_attention(q, k, v, is_causal=True).transpose(1, 2).flatten(2)
            x = x + linear(h, f"{block}.attention.out", True)
            h = F.gelu(linear(norm(x, f"{block}.mlp_norm"), f"{block}.mlp.up"), approximate="tanh")
            x = x + linear(h, f"{block}.mlp.down", True)
        logits = linear(norm(x, "norm"), "embed" if config.tied else "head")
        return F.cross_entropy(logits[batch["mask"]], batch["targets"][batch["mask"]])

    return mean_loss


@pytest.mark.slow
@pytest.mark.parametrize(("precision", "tolerance"), [("fp32", 3e-5), ("bf16", 0.1)])
@pytest.mark.parametrize("tied", [True, False])
def test_agrees_with_pytorch_and_is_equal_at_every_degree(tied, precision, tolerance):
    config = GPT2Config(dim=36, layers=2, heads=12, vocab=257, positions=13, tied=tied)
    batch = harness.token_batch(4, 11, config.vocab)
    graph = harness.trace(GPT2(config), batch, precision=precision)
    weights = harness.random_weights(graph, scale=0.15)
    peer.check(graph, batch, torch_loss(config), tolerance, weights)


@pytest.mark.slow
@pytest.mark.parametrize("rates", [{"dropout": 0.2}, {"attention_dropout": 0.2}])
def test_dropout_depends_on_the_step_and_not_on_the_layout(rates):
    batch = harness.token_batch(12, 9, 50)
    graph = harness.trace(GPT2(GPT2Config(24, 2, 12, 50, 9, **rates)), batch)
    weights = harness.random_weights(graph)
    expected = harness.run(graph, weights, batch)
    assert harness.run(graph, weights, batch, step=2).loss != expected.loss
    for layout in [(2, 6, False), (3, 1, True), (4, 12, True), (12, 5, False)]:
        assert harness.run(graph, weights, batch, *layout).bits() == expected.bits()


def test_sequences_longer_than_the_positions_are_refused():
    with pytest.raises(Refused, match=r"sequences of 9 tokens, but model\.positions is 8"):
        harness.trace(GPT2(GPT2Config(8, 1, 2, 50, 8)), harness.token_batch(1, 9, 50))
