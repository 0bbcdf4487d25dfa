import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from samebits.errors import Refused
from samebits.graph.nodes import Use
from samebits.models.llama import Llama, LlamaConfig, RopeScaling
from tests.models.torch_llama import torch_loss
from tests.nn import harness, peer

CONFIGS = {
    "vocabulary of 257": LlamaConfig(32, 2, 8, 48, 257),
    "vocabulary of 50,257": LlamaConfig(8, 1, 4, 16, 50257, tied=True),
    "leaves of only padding": LlamaConfig(16, 1, 8, 16, 9),
    "grain of 12": LlamaConfig(20, 2, 12, 36, 50, kv_heads=3, head_dim=4, tied=True, qkv_bias=True),
    "one key head": LlamaConfig(64, 1, 8, 24, 31, kv_heads=1),
    "rotary scaling": LlamaConfig(32, 1, 2, 8, 19, rope_scaling=RopeScaling(8, 1, 4, 64)),
}


@pytest.mark.slow
@pytest.mark.parametrize(("precision", "tolerance"), [("fp32", 3e-5), ("bf16", 0.1)])
@pytest.mark.parametrize("name", CONFIGS)
def test_agrees_with_pytorch_and_is_equal_at_every_degree(name, precision, tolerance):
    config = CONFIGS[name]
    batch = harness.token_batch(5, 11, config.vocab)
    batch["mask"][2] = False
    batch["mask"][3, 2:] = False
    graph = harness.trace(Llama(config), batch, precision=precision)
    weights = harness.random_weights(graph, scale=0.15)
    result = peer.check(graph, batch, torch_loss(config), tolerance, weights)
    assert result.count == batch["mask"].sum()
    assert graph.degrees[-1] == config.heads


@st.composite
def cases(draw):
    heads = draw(st.sampled_from([1, 2, 3, 4, 6, 8, 10, 12]))
    config = LlamaConfig(
        dim=draw(st.integers(1, 40)),
        layers=draw(st.integers(1, 2)),
        heads=heads,
        kv_heads=draw(st.sampled_from([n for n in range(1, heads + 1) if heads % n == 0])),
        head_dim=draw(st.sampled_from([2, 6, 12, 20])),
        ffn=heads * draw(st.integers(1, 7)),
        vocab=draw(st.integers(2, 70)),
        tied=draw(st.booleans()),
        qkv_bias=draw(st.booleans()),
        dropout=draw(st.sampled_from([0.0, 0.3])),
    )
    leaves, leaf_rows = draw(st.integers(1, 12)), draw(st.integers(1, 2))
    batch = harness.token_batch(leaves * leaf_rows, draw(st.integers(1, 19)), config.vocab)
    precision = draw(st.sampled_from(["fp32", "bf16"]))
    graph = harness.trace(Llama(config), batch, precision=precision, leaf_rows=leaf_rows)
    tp = draw(st.sampled_from(graph.degrees[::-1]))
    return graph, batch, tp, draw(st.sampled_from([None, 1, 2, 3, 4, 6])), draw(st.booleans())


@pytest.mark.slow
@settings(max_examples=120)
@given(cases())
def test_the_layout_changes_no_bit(case):
    graph, batch, *layout = case
    weights = harness.random_weights(graph)
    expected = harness.run(graph, weights, batch)
    assert np.isfinite(expected.loss)
    assert harness.run(graph, weights, batch, *layout).bits() == expected.bits()


def test_adding_in_rank_order_is_caught():
    class RankOrder(harness.ThreadGroup):
        def total(self, root, parts):
            return sum(parts[span] for span in sorted(parts))

    batch = harness.token_batch(2, 8, 257)
    graph = harness.trace(Llama(CONFIGS["vocabulary of 257"]), batch)
    weights = harness.random_weights(graph)
    right, wrong = (
        harness.run(graph, weights, batch, tp=8, group_type=kind)
        for kind in (harness.ThreadGroup, RankOrder)
    )
    assert wrong.loss == pytest.approx(right.loss, rel=1e-5)
    assert wrong.bits() != right.bits()


def test_tied_weights_are_one_parameter_with_two_uses():
    graph = harness.trace(Llama(CONFIGS["grain of 12"]), harness.token_batch(1, 4, 50))
    embed = graph.parameters[0]
    assert (graph.grain, embed.name, embed.shape, embed.rows) == (12, "embed.weight", (60, 20), 50)
    assert "head.weight" not in [info.name for info in graph.parameters]
    assert (graph.uses[0], graph.uses[-1]) == (Use(embed.name, False), Use(embed.name, True))


def test_a_degree_that_does_not_divide_names_the_layer():
    graph = harness.trace(Llama(LlamaConfig(96, 1, 48, 688, 9)), harness.token_batch(1, 4, 9))
    with pytest.raises(Refused) as refusal:
        graph.check_degree(3)
    assert str(refusal.value) == (
        "blocks.0.mlp.gate has 688 outputs, which 3 ranks can't split evenly. "
        "Degrees that work: 1, 2, 4, 8, 16."
    )
    graph = harness.trace(Llama(LlamaConfig(24, 1, 6, 48, 9)), harness.token_batch(1, 4, 9))
    with pytest.raises(Refused, match=r"blocks\.0\.attention has 6 query heads, which 4 ranks"):
        graph.check_degree(4)


@pytest.mark.parametrize(
    ("config", "message"),
    [
        (LlamaConfig(10, 1, 4, 8, 9), "not a multiple of model.heads"),
        (LlamaConfig(8, 1, 4, 8, 9, kv_heads=3), "not a multiple of model.kv_heads"),
        (LlamaConfig(12, 1, 4, 8, 9), "even head size"),
        (LlamaConfig(8, 1, 4, 8, 9, rope_scaling=RopeScaling(8, 4, 4, 8)), "high_freq_factor"),
    ],
)
def test_sizes_that_make_no_model_are_refused(config, message):
    with pytest.raises(Refused, match=message):
        harness.trace(Llama(config), harness.token_batch(1, 4, 9))
