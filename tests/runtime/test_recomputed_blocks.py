"""Each level of recomputation keeps the bits, frees memory, and repeats only what it should."""

from functools import cache

import pytest

from samebits.arithmetic import kernels
from samebits.calls.group import GroupRank
from samebits.graph.cuts import Cuts, whole
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from samebits.runtime import program
from samebits.runtime.passes import scheduling
from samebits.runtime.recomputed_blocks import Level, computed_twice
from tests.nn import harness
from tests.nn.hybrid import VOCAB, Hybrid, packed_batch
from tests.reference import plain
from tests.runtime.test_segments import LEAVES, in_segments
from tests.tensor_parallel.test_barriers import model_of, races

BATCH = packed_batch(LEAVES, 64)
RUNGS = [*(rung / 8 for rung in range(1, 8)), 2]  # for two blocks
MODELS = {
    "llama": lambda: Llama(LlamaConfig(64, 2, 4, 128, VOCAB, kv_heads=2)),
    "gpt2": lambda: GPT2(GPT2Config(16, 2, 4, VOCAB, 64)),
    "hybrid": Hybrid,
    "experts": lambda: Llama(
        LlamaConfig(32, 2, 4, 32, VOCAB, qk_norm=True, dropout=0.1, experts=ExpertsConfig(8, 2, 16))
    ),
}


@cache
def graph_of(name, precision="int8"):
    return harness.trace(MODELS[name](), BATCH, precision=precision, max_tp=4)


@pytest.mark.slow
@pytest.mark.parametrize(("precision", "tp"), [("fp32", 2), ("bf16", 1), ("int8", 4)])
@pytest.mark.parametrize("name", MODELS)
def test_every_rung_has_the_plain_interpreters_bits(name, precision, tp):
    graph = graph_of(name, precision)
    weights = harness.random_weights(graph, scale=0.1)
    expected = plain.run(graph, weights, BATCH).bits()
    for recompute in RUNGS:
        assert harness.run(graph, weights, BATCH, tp, None, recompute).bits() == expected, recompute


@pytest.mark.slow
@pytest.mark.parametrize("name", MODELS)
def test_every_rung_keeps_the_bits_in_slots(name):
    graph = graph_of(name)
    weights, cut = harness.random_weights(graph, scale=0.1), list(Cuts(graph).legal)[-1:]
    expected = in_segments(graph, weights, BATCH, [], 2)
    for recompute in RUNGS:
        assert in_segments(graph, weights, BATCH, cut, 2, recompute) == expected, recompute


@pytest.mark.parametrize("recompute", RUNGS)
def test_no_rung_has_a_race(recompute):
    assert races(model_of(1), 4, recompute) == 0


def test_blocks_that_run_forward_twice_keep_no_inputs():
    model = Llama(LlamaConfig(64, 16, 4, 128, VOCAB))
    graph = harness.trace(model, harness.token_batch(1, 512, VOCAB), precision="bf16")
    once, twice = (program.activation_bytes(graph, 1, 1, x).own for x in (1, 1.5))
    assert once - twice >= 6 * 512 * 64 * 4


def slot_bytes(name, level):
    share = level / max(Level)
    two, three = (program.activation_bytes(graph_of(name), 1, 1, share, slots=n) for n in (2, 3))
    return three.own - two.own


def test_each_level_keeps_less():
    sizes = [slot_bytes("experts", level) for level in Level]
    assert sizes == sorted(set(sizes), reverse=True)
    assert slot_bytes("hybrid", Level.CHEAP_VALUES) < slot_bytes("hybrid", Level.NOTHING)


@pytest.mark.parametrize(
    ("level", "products", "attention"),
    list(zip(Level, [0, 0, 6, 12, 12], [0, 0, 0, 0, 2], strict=True)),
)
def test_the_planner_counts_the_calls_that_are_repeated(level, products, attention):
    graph, recompute = graph_of("llama"), level / max(Level)

    def calls(kernel, recompute):
        lowered = program._for_training(graph, 1, GroupRank(1, 0, True), recompute)
        return sum(each.function is kernel for each in scheduling.schedule(lowered.b).calls)

    assert calls(kernels.matmul, recompute) - calls(kernels.matmul, 0) == products
    assert calls(kernels.attention, recompute) - calls(kernels.attention, 0) == attention
    ops = [graph.nodes[index].op for index in computed_twice(graph, whole(graph), recompute)]
    assert ops.count("linear") + ops.count("row_linear") == products
    assert ops.count("attention") == attention
