"""Routed experts in one pass: against the plain interpreter, in every layout, and PyTorch."""

from dataclasses import fields, replace

import numpy as np
import pytest

from samebits import nn
from samebits.arithmetic import grouped, kernels
from samebits.arithmetic.precision import Format
from samebits.errors import Refused
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from samebits.runtime.passes import ALL
from tests import needs
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.nn import harness
from tests.reference import plain
from tests.runtime.slots import Slots

DIM, HIDDEN, EXPERTS, CHOICES = 40, 36, 12, 3


class Routed(nn.Module):
    """The batch may say which experts to take, in place of the router."""

    def __init__(self):
        self.first, self.last = nn.Linear(DIM, DIM), nn.Linear(DIM, 5)
        self.router, self.experts = (
            nn.Router(DIM, EXPERTS, CHOICES),
            nn.Experts(DIM, HIDDEN, EXPERTS),
        )
        self.shared = nn.Sequential(nn.ColumnLinear(DIM, 48), nn.silu, nn.RowLinear(48, DIM))

    def forward(self, batch):
        x = self.first(batch["x"])
        chosen, weights, _ = self.router(x)
        y = self.experts(x, batch.get("chosen", chosen), weights)
        return nn.mse_loss(self.last(x + y + self.shared(x)), batch["y"])


def data(rows=6, length=70, routing="router"):
    rng = np.random.default_rng(1)
    batch = {
        "x": rng.standard_normal((rows, length, DIM), np.float32),
        "y": rng.standard_normal((rows, length, 5), np.float32),
    }
    shape = rows, length, CHOICES
    if routing == "same":
        batch["chosen"] = np.broadcast_to(np.array([2, 0, 1], np.int32), shape).copy()
    elif routing == "repeated":  # Expert 0 gets more routes than there are tokens, and some none.
        batch["chosen"] = (rng.random(shape) ** 6 * (EXPERTS - 2)).astype(np.int32)
    return batch


@pytest.mark.slow
@pytest.mark.parametrize("routing", ["router", "same", "repeated"])
@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
def test_every_layout_has_the_plain_interpreters_bits(precision, routing, monkeypatch):
    monkeypatch.setattr(grouped, "MOST_ROWS", 50)
    batch = data(routing=routing)
    graph = harness.trace(Routed(), batch, precision=precision)
    weights = harness.random_weights(graph, scale=0.1)
    expected = plain.run(graph, weights, batch).bits()
    assert graph.degrees == (1, 2, 3, 4, 6, 12)
    for tp, micro in [(1, 6), (1, 1), (2, 3), (3, 6), (4, 2)]:
        assert harness.run(graph, weights, batch, tp, micro).bits() == expected, (tp, micro)


@pytest.mark.parametrize("off", [each.name for each in fields(ALL)])
def test_no_pass_changes_a_bit(off):
    batch = data(rows=4, length=20)
    graph = harness.trace(Routed(), batch, precision="int8", leaf_rows=2)
    weights = harness.random_weights(graph, scale=0.1)
    found = harness.run(graph, weights, batch, tp=2, passes=replace(ALL, **{off: False}))
    assert found.bits() == plain.run(graph, weights, batch).bits()


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
def test_every_instruction_set_has_the_same_bits(precision):
    batch = data(rows=2, length=50, routing="repeated")
    graph = harness.trace(Routed(), batch, precision=precision)
    weights, found = harness.random_weights(graph, scale=0.1), []
    try:
        for name in [*INSTRUCTION_SETS, "numpy"]:
            kernels.configure(name)
            found.append(harness.run(graph, weights, batch).bits())
    finally:
        kernels.configure()
    assert all(each == found[0] for each in found)


@pytest.mark.parametrize("routing", ["router", "repeated"])
def test_values_and_gradients_match_pytorch(routing):
    torch = needs.module("torch")
    batch = data(routing=routing)
    graph = harness.trace(Routed(), batch)
    weights = harness.random_weights(graph, scale=0.1)
    ours = harness.run(graph, weights, batch, tp=2)

    w = {k: torch.tensor(v, dtype=torch.float64, requires_grad=True) for k, v in weights.items()}
    x = torch.tensor(batch["x"]).double() @ w["first.weight"].T + w["first.bias"]
    scores, chosen = (x @ w["router.scores.weight"].T).softmax(-1).topk(CHOICES)
    chosen = torch.tensor(batch["chosen"]).long() if "chosen" in batch else chosen
    gate_up = w["experts.gate_up"].view(EXPERTS, -1, DIM)[chosen]
    gate, up = torch.einsum("btd,btkfd->btkf", x, gate_up).chunk(2, -1)
    down = w["experts.down"].view(EXPERTS, DIM, -1)[chosen]
    each = torch.einsum("btkf,btkdf->btkd", torch.nn.functional.silu(gate) * up, down)
    y = (each * (scores / scores.sum(-1, keepdim=True))[..., None]).sum(2)
    shared = torch.nn.functional.silu(x @ w["shared.0.weight"].T + w["shared.0.bias"])
    shared = shared @ w["shared.2.weight"] + w["shared.2.bias"]
    out = (x + y + shared) @ w["last.weight"].T + w["last.bias"]
    loss = (out - torch.tensor(batch["y"])).square().sum()
    loss.backward()

    np.testing.assert_allclose(ours.loss, loss.item(), rtol=1e-5)
    for name, parameter in w.items():
        theirs = parameter.grad.numpy()
        np.testing.assert_allclose(ours.gradients[name], theirs, atol=1e-5 * np.abs(theirs).max())


def test_a_tie_goes_to_the_lower_expert_and_the_others_get_no_gradient():
    batch = data(rows=2)
    graph = harness.trace(Routed(), batch)
    weights = harness.random_weights(graph)
    weights["router.scores.weight"][...] = 0
    gradients = harness.run(graph, weights, batch).gradients
    for name in ("experts.gate_up", "experts.down"):
        assert gradients[name].reshape(EXPERTS, -1).any(1).tolist() == [True] * 3 + [False] * 9


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_a_tokens_result_depends_on_no_other_token(precision):
    batch, other = data(rows=1, length=200), data(rows=1, length=200)
    other["x"][:, 1:] = other["x"][:, :1]
    graph = harness.trace(Routed(), batch, precision=precision)
    copies = harness.working_copies(graph, harness.random_weights(graph))
    first, second = (harness.predict(graph, copies, each).copy() for each in (batch, other))
    assert (second == first[:, :1]).all()


def test_the_router_stays_out_of_int8_and_muon_and_its_siblings_do_not():
    graph = harness.trace(Routed(), data(), precision="int8")
    formats = {
        graph.nodes[node.inputs[1]].name: graph.layer_format(index)
        for index, node in enumerate(graph.nodes)
        if node.op.endswith("linear")
    }
    outside = {"router.scores.weight", "last.weight"}
    assert {name for name, format in formats.items() if format is not Format.INT8} == outside
    assert graph.hidden_matrices == formats.keys() - outside


def test_a_split_router_stays_out_of_int8_with_the_same_bits_in_every_layout():
    model, batch = Routed(), data(rows=2)
    model.router.scores = nn.ColumnLinear(DIM, EXPERTS, bias=False)
    graph = harness.trace(model, batch, precision="int8")
    assert [graph.layer_format(index) for index in graph.routers] == [Format.BF16]
    weights = harness.random_weights(graph, scale=0.1)
    assert harness.run(graph, weights, batch, 2).bits() == plain.run(graph, weights, batch).bits()


def test_only_the_chosen_experts_count_as_arithmetic():
    graph = harness.trace(Routed(), data())
    dense = DIM * DIM + DIM * 5 + DIM * EXPERTS + 2 * DIM * 48
    assert graph.flops == 6 * 70 * (dense + CHOICES * 3 * DIM * HIDDEN)


def test_a_degree_must_divide_the_experts():
    with pytest.raises(Refused, match="experts has 12 experts, which 8 ranks can't split"):
        harness.trace(Routed(), data()).check_degree(8)


@pytest.mark.parametrize("bad", [-1, EXPERTS])
@pytest.mark.parametrize("run", [harness.run, plain.run])
def test_an_expert_that_does_not_exist_is_refused(run, bad):
    batch = data(rows=1, routing="same")
    batch["chosen"][0, 3, 1] = bad
    graph = harness.trace(Routed(), batch)
    with pytest.raises(Refused, match=f"from 0 to 11, but the batch (has|gives it) {bad}"):
        run(graph, harness.random_weights(graph), batch)


@pytest.mark.parametrize(
    ("weight", "experts", "part", "message"),
    [
        (nn.Parameter((24, DIM)), 12, np.s_[:], "with split=True"),
        (nn.Parameter((25, DIM), split=True), 12, np.s_[:], "25 rows of weight are not 12 equal"),
        (nn.Parameter((24, DIM), split=True), 12, np.s_[:, :9], r"not \(6, 9, 40\)"),
    ],
)
def test_shapes_that_do_not_fit_are_refused(weight, experts, part, message):
    class Model(nn.Module):
        def __init__(self):
            self.weight = weight

        def forward(self, batch):
            return nn.expert_linear(batch["x"][part], weight, batch["chosen"], experts).mean()

    with pytest.raises(Refused, match=message):
        harness.trace(Model(), data(routing="same"))


@pytest.mark.parametrize(("precision", "tp"), [("fp32", 1), ("bf16", 2), ("int8", 1), ("int8", 4)])
def test_decoded_logits_equal_the_training_forward_pass(precision, tp):
    batch = harness.token_batch(2, 60, 37)
    model = Llama(LlamaConfig(32, 2, 4, 32, 37, experts=ExpertsConfig(8, 2, 40, shared_ffn=32)))
    graph = harness.trace(model, batch, precision=precision)
    copies = harness.working_copies(graph, harness.random_weights(graph, scale=0.1))
    expected, tokens = harness.predict(graph, copies, batch), batch["inputs"]

    def decode(group):
        decoder = Slots(graph, group, copies, 2, 60)
        found = [decoder.extend(tokens[:, :50]).copy()]
        return found + [decoder.extend(tokens[:, at : at + 1]).copy() for at in range(50, 60)]

    split_between_hosts = harness.on_members(tp, decode, harness.ThreadGroup)
    for found in (*harness.on_members(tp, decode), *split_between_hosts):
        assert np.stack(found, 1).tobytes() == expected[:, 49:].tobytes()
