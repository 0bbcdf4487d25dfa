"""Each speed trick can be turned off, changes no bit, and gains what it is there for."""

from dataclasses import fields, replace
from typing import get_args

import pytest

from samebits import config, nn
from samebits.arithmetic import kernels
from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.calls.group import Alone, GroupRank
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime import program
from samebits.runtime.passes import ALL, NONE, Passes, chunk_loss, scheduling
from samebits.tensor_parallel import barriers
from tests.nn import harness

NAMES = [each.name for each in fields(Passes)]
TOKENS = harness.token_batch(4, 32, 37)


class Penalized(Llama):
    def forward(self, batch):
        logits = self.logits(batch["inputs"])
        penalty = (self.extra.weight**2).sum()
        return nn.Loss(logits.amax(-1) + penalty, batch["mask"])


def penalized():
    model = Penalized(LlamaConfig(16, 1, 4, 32, 37))
    model.extra = nn.Linear(128, 128)
    return model


MODELS = {
    "llama": lambda: Llama(LlamaConfig(64, 2, 4, 32, 37, kv_heads=2, tied=True)),
    "gpt2": lambda: GPT2(GPT2Config(16, 2, 4, 37, 32)),
    "penalized": penalized,
}


@pytest.mark.slow
@pytest.mark.parametrize("tp", [1, 4])
@pytest.mark.parametrize("precision", PRECISIONS)
@pytest.mark.parametrize("model", MODELS)
def test_no_pass_moves_a_bit_alone_or_by_its_absence(model, precision, tp):
    graph = harness.trace(MODELS[model](), TOKENS, precision=precision)
    weights = harness.random_weights(graph)
    plain = harness.run(graph, weights, TOKENS, passes=NONE).bits()
    alone = [replace(NONE, **{name: True}) for name in NAMES]
    absent = [replace(ALL, **{name: False}) for name in NAMES]
    for passes in [ALL, NONE, *alone, *absent]:
        assert harness.run(graph, weights, TOKENS, tp, passes=passes).bits() == plain, passes


def memory(schedule):
    return schedule.arena.scratch_bytes + schedule.shared.scratch_bytes


def calls(schedule):
    return len(schedule.calls)


def sums_by_every_rank(schedule):
    return sum(each.args[0].size for each in schedule.calls if each.function is kernels.add)


def products_that_pack(schedule):
    products = [each for each in schedule.calls if each.function is kernels.matmul]
    return sum(len({"left_panels", "right_panels"} - set(each.options)) for each in products)


def idle_barriers(schedule):
    """Those with no weight gradient between a rank's arrival and its wait."""
    idle, busy = 0, False
    for each in schedule.calls:
        idle += each.function is barriers.wait and not busy
        busy = each.weight_gradient or (busy and each.function is not barriers.arrive)
    return idle


SAVES = {
    "chunk_loss": (lambda: Llama(LlamaConfig(8, 1, 4, 8, 1001)), 1, memory),
    "penalties": (penalized, 1, memory),
    "pool_operands": (MODELS["llama"], 4, sums_by_every_rank),
    "recompute": (MODELS["gpt2"], 1, memory),
    "dead_calls": (MODELS["llama"], 1, calls),
    "pack_once": (lambda: Llama(LlamaConfig(512, 1, 4, 32, 1001)), 1, products_that_pack),
    "defer": (MODELS["gpt2"], 4, idle_barriers),
    "fuse": (MODELS["llama"], 1, calls),
    "downcast": (MODELS["llama"], 1, memory),
    "divide": (MODELS["gpt2"], 4, sums_by_every_rank),
    "allocate": (MODELS["llama"], 1, memory),
}


@pytest.mark.parametrize("name", NAMES)
def test_each_pass_saves_something(name, monkeypatch):
    monkeypatch.setattr(chunk_loss, "_CHUNK_ROWS", 16)
    monkeypatch.setattr(chunk_loss, "_CHUNK_LOGITS", 0)
    model, tp, cost = SAVES[name]
    graph = harness.trace(model(), TOKENS, precision="bf16")
    on, off = (
        scheduling.schedule(program._for_training(graph, 4, GroupRank(tp, 0, True), 0, passes).b)
        for passes in (ALL, replace(ALL, **{name: False}))
    )
    assert cost(on) < cost(off)


@pytest.mark.parametrize("precision", PRECISIONS)
def test_a_held_out_pass_fits_in_the_training_arena_and_keeps_its_bits(precision):
    batch = harness.token_batch(1, 1100, 8192)
    graph = harness.trace(Llama(LlamaConfig(128, 1, 4, 32, 8192)), batch, precision=precision)
    weights = harness.working_copies(graph, harness.random_weights(graph))
    (logits,) = (node.inputs[0] for node in graph.nodes if node.op == "cross_entropy")
    in_chunks = program.Forward(graph, [graph.loss], 1, Alone(), weights)
    whole = program.Forward(graph, [graph.loss, logits], 1, Alone(), weights)
    assert in_chunks.run(batch)[0].tobytes() == whole.run(batch)[0].tobytes()
    assert in_chunks._bound.arena_bytes <= program.activation_bytes(graph, 1, 1).own
    assert in_chunks._bound.arena_bytes < whole._bound.arena_bytes / 2


def test_a_group_keeps_no_norms_result_for_backward():
    def shared_bytes(layers):
        model = Llama(LlamaConfig(256, layers, 4, 32, 37))
        graph = harness.trace(model, TOKENS, precision="bf16")
        return program.activation_bytes(graph, 4, 4).shared

    residual = TOKENS["inputs"].size * 256 * 4
    assert (shared_bytes(12) - shared_bytes(2)) / 10 < 2.2 * residual  # with both norms, 3


def test_every_precision_that_a_config_may_name_has_a_value():
    assert set(get_args(config.Train.__annotations__["precision"])) == set(PRECISIONS)


@pytest.mark.parametrize("part", ["linear", "attention", "weights"])
def test_a_mixed_precision_is_just_another_value(part, monkeypatch):
    def outcome(tp, passes):
        graph = harness.trace(MODELS["llama"](), TOKENS, precision="bf16")
        return harness.run(graph, harness.random_weights(graph), TOKENS, tp, passes=passes).bits()

    unmixed = outcome(1, ALL)
    monkeypatch.setitem(PRECISIONS, "bf16", replace(PRECISIONS["bf16"], **{part: Format.FP32}))
    assert outcome(4, ALL) == outcome(1, ALL) == outcome(1, NONE) != unmixed


@pytest.mark.parametrize("precision", PRECISIONS)
def test_an_activations_backward_call_also_recomputes_its_result(precision):
    graph = harness.trace(MODELS["llama"](), TOKENS, precision=precision)
    lowered = program._for_training(graph, 4, GroupRank.of(Alone()), recompute=0)
    functions = [each.function for each in scheduling.schedule(lowered.b).calls]
    assert functions.count(kernels.activation) == functions.count(kernels.activation_backward) == 2
