"""Losses, frozen parameters, dropout, and what a program promises the rank that runs it."""

import numpy as np
import pytest

from samebits import nn
from samebits.calls.group import Alone
from samebits.errors import Refused
from samebits.graph.nodes import ParameterInfo
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime.passes import chunk_loss, divide
from samebits.runtime.program import Forward, Program, activation_bytes
from samebits.tensor_parallel import barriers, grid, linear
from tests.nn import harness, peer
from tests.nn.peer import torch

F = torch.nn.functional
RNG = np.random.default_rng(0)
ROWS = {
    "x": RNG.standard_normal((24, 5), np.float32),
    "y": RNG.standard_normal((24, 3), np.float32),
    "label": RNG.integers(0, 3, 24, np.int32),
    "known": RNG.random(24) < 0.6,
}


class MLP(nn.Module):
    def __init__(self, loss):
        self.loss = loss
        self.net = nn.Sequential(
            nn.Linear(5, 7), nn.Tanh(), nn.ColumnLinear(7, 12), nn.GELU(), nn.RowLinear(12, 3)
        )

    def forward(self, batch):
        return self.loss(self.net(batch["x"]), batch, self.net[0].weight)


def in_torch(loss):
    def mean_loss(w, batch):
        x = F.linear(batch["x"], w["net.0.weight"], w["net.0.bias"]).tanh()
        x = F.gelu(F.linear(x, w["net.2.weight"], w["net.2.bias"]))
        return loss(x @ w["net.4.weight"] + w["net.4.bias"], batch, w["net.0.weight"])

    return mean_loss


def with_z_loss(out, batch, _):
    entropy = nn.cross_entropy(out, batch["label"], batch["known"])
    return entropy + 0.1 * nn.Loss(out.logsumexp(-1) ** 2, batch["known"])


LOSSES = {
    "cross-entropy": (
        lambda out, b, _: nn.cross_entropy(out, b["label"]),
        lambda out, b, _: F.cross_entropy(out, b["label"]),
    ),
    "targets outside the mask may be anything": (
        lambda out, b, _: nn.cross_entropy(out, nn.where(b["known"], b["label"], -100), b["known"]),
        lambda out, b, _: F.cross_entropy(out, torch.where(b["known"], b["label"], -100)),
    ),
    "mean-squared": (
        lambda out, b, _: nn.mse_loss(out, b["y"]),
        lambda out, b, _: F.mse_loss(out, b["y"]),
    ),
    "unknown targets may be NaN": (
        lambda out, b, _: nn.mse_loss(
            out, nn.where(b["known"][:, None], b["y"], np.nan), b["known"][:, None]
        ),
        lambda out, b, _: F.mse_loss(out[b["known"]], b["y"][b["known"]]),
    ),
    "two losses and a penalty": (
        lambda out, b, w: (w * w).sum() * 0.1 + nn.cross_entropy(out, b["label"]) - out.mean() / 2,
        lambda out, b, w: (w * w).sum() * 0.1 + F.cross_entropy(out, b["label"]) - out.mean() / 2,
    ),
    "logits with two readers": (
        with_z_loss,
        lambda out, b, _: (
            F.cross_entropy(out, b["label"], reduction="none") + 0.1 * out.logsumexp(-1) ** 2
        )[b["known"]].mean(),
    ),
}


@pytest.mark.slow
@pytest.mark.parametrize("leaf_rows", [1, 6])
@pytest.mark.parametrize("name", LOSSES)
def test_losses(name, leaf_rows):
    ours, theirs = LOSSES[name]
    peer.check(
        harness.trace(MLP(ours), ROWS, leaf_rows=leaf_rows, max_tp=4), ROWS, in_torch(theirs)
    )


@pytest.mark.slow
def test_frozen_parameters_have_no_uses_and_pass_gradients_on():
    ours, theirs = LOSSES["cross-entropy"]
    model = MLP(ours)
    model.net[2].requires_grad_(False)
    model.net[4].bias.requires_grad = False
    graph = harness.trace(model, ROWS, leaf_rows=6)
    assert [use.parameter for use in graph.uses] == ["net.4.weight", "net.0.bias", "net.0.weight"]
    peer.check(graph, ROWS, in_torch(theirs))


def test_a_parameter_that_no_gradient_reaches_is_not_trained():
    graph = harness.trace(MLP(lambda out, _, w: (out.detach() * w.sum()).mean()), ROWS)
    assert [info.name for info in graph.parameters if info.trainable] == ["net.0.weight"]


@pytest.mark.slow
def test_elementwise_work_on_padded_logits_never_sees_the_padding():
    class Capped(nn.Module):
        def __init__(self):
            self.up, self.head = nn.ColumnLinear(5, 4), nn.ColumnLinear(4, 3, padded=True)

        def forward(self, batch):
            return nn.cross_entropy(1 / self.head(self.up(batch["x"])).square(), batch["label"])

    def mean_loss(w, batch):
        x = F.linear(batch["x"], w["up.weight"], w["up.bias"])
        x = F.linear(x, w["head.weight"], w["head.bias"])
        return F.cross_entropy(1 / x.square(), batch["label"])

    peer.check(harness.trace(Capped(), ROWS), ROWS, mean_loss, tolerance=1e-2)


class Dropping(nn.Module):
    def __init__(self):
        self.first, self.second = (nn.Parameter(600, 1.0, split=split) for split in (True, False))

    def forward(self, batch):
        x = nn.dropout(batch["x"] * self.first, 0.25)
        return (x + nn.dropout(batch["x"] * self.second, 0.25)).mean()


def test_dropout_keeps_the_mean_and_is_off_outside_training():
    batch = {"x": np.ones((40, 600), np.float32)}
    graph = harness.trace(Dropping(), batch, max_tp=4)
    weights = harness.random_weights(graph, scale=0)
    result = harness.run(graph, weights, batch)
    first, second = (np.rint(result.gradients[name] * 0.75) for name in ("first", "second"))
    assert first.mean() == pytest.approx(30, abs=0.5)
    assert first.std() == pytest.approx(np.sqrt(40 * 0.25 * 0.75), rel=0.15)
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.2
    assert harness.run(graph, weights, batch, tp=3, micro=3).bits() == result.bits()
    losses, mask = Forward(graph, [graph.loss, graph.mask], 40, Alone(), weights).run(batch)
    assert (losses.sum(), mask.sum()) == (2 * 40 * 600, 40 * 600)


def test_dropout_in_unsplit_attention_is_equal_under_tp():
    class Attending(nn.Module):
        def __init__(self):
            self.down = nn.RowLinear(4, 6)

        def forward(self, batch):
            x = self.down(batch["x"])
            return nn.attention(x, x, x, 2, dropout=0.5).reshape(-1, 3).square().mean()

    batch = {"x": np.random.default_rng(0).standard_normal((16, 5, 4), np.float32)}
    graph = harness.trace(Attending(), batch, leaf_rows=2)
    weights = harness.random_weights(graph)
    assert (
        harness.run(graph, weights, batch, 4, 4).bits() == harness.run(graph, weights, batch).bits()
    )


MODELS = {
    "llama": lambda: Llama(LlamaConfig(16, 3, 4, 32, 37, kv_heads=2, tied=True)),
    "gpt2": lambda: GPT2(GPT2Config(16, 3, 4, 37, 32)),
}
TOKENS = harness.token_batch(4, 32, 37)


@pytest.mark.slow
@pytest.mark.parametrize("recompute", [False, True])
@pytest.mark.parametrize("way", ["partial sums", "rows", "blocks"])
@pytest.mark.parametrize("name", MODELS)
def test_every_way_to_share_a_product_gives_the_same_bits(name, way, recompute, monkeypatch):
    monkeypatch.setattr(linear, "_PARTIAL_SUM_BYTES", 0 if way == "partial sums" else 10**6)
    monkeypatch.setattr(divide, "TILE_COLUMNS", 3)
    monkeypatch.setattr(grid, "TILE_COLUMNS", 3)
    monkeypatch.setattr(grid, "_COLUMN_CUT_LINES", 10**6 if way == "rows" else -(10**6))
    graph = harness.trace(MODELS[name](), TOKENS, precision="bf16")
    weights = harness.random_weights(graph)
    shared = harness.run(graph, weights, TOKENS, 4, 3, recompute)
    assert shared.bits() == harness.run(graph, weights, TOKENS).bits()


def test_the_harness_finds_a_missing_wait(monkeypatch):
    monkeypatch.setattr(barriers.Touch, "clashes", lambda this, other: other.part is not None)
    graph = harness.trace(MODELS["llama"](), TOKENS)
    with pytest.raises(AssertionError):
        harness.run(graph, harness.random_weights(graph), TOKENS, 4)


def test_a_group_holds_what_its_members_have_in_common_once():
    graph = harness.trace(Llama(LlamaConfig(64, 6, 8, 192, 37)), TOKENS)
    own, shared = activation_bytes(graph, 1, 8)
    assert 8 * own + shared < 0.7 * 8 * activation_bytes(graph, 1, 8, shares=False).own


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize("tp", [1, 4])
def test_logits_in_pieces_equal_whole_ones(tp, precision, monkeypatch):
    def outcome():
        graph = harness.trace(Llama(LlamaConfig(8, 1, 4, 8, 1001)), TOKENS, precision=precision)
        result = harness.run(graph, harness.random_weights(graph), TOKENS, tp)
        return result.bits(), sum(activation_bytes(graph, 4, tp))

    monkeypatch.setattr(chunk_loss, "_CHUNK_ROWS", 23)
    monkeypatch.setattr(chunk_loss, "_CHUNK_LOGITS", 0)
    bits, size = outcome()
    monkeypatch.setattr(chunk_loss, "_product_of", lambda *_: None)
    whole_bits, whole_size = outcome()
    assert bits == whole_bits
    assert precision == "fp32" or size < 0.7 * whole_size


def test_recomputation_keeps_little_more_than_one_block():
    graph = harness.trace(Llama(LlamaConfig(64, 12, 4, 192, 37)), TOKENS)
    assert sum(activation_bytes(graph, 4, 1, True)) < sum(activation_bytes(graph, 4, 1, False)) / 4


@pytest.mark.parametrize("recompute", [False, True])
@pytest.mark.parametrize("name", MODELS)
def test_no_weight_is_read_before_it_is_announced(name, recompute):
    graph = harness.trace(MODELS[name](), TOKENS)
    weights = harness.random_weights(graph)
    late = {name: np.full_like(weight, np.nan) for name, weight in weights.items()}
    announced = []

    def arrive(name):
        late[name][...] = weights[name]
        announced.append(name)

    program = Program(graph, 4, Alone(), late, recompute=recompute)
    loss, _ = program.run(TOKENS, 1, 0, harness.GradientAccumulator(graph), arrive)
    assert loss.tobytes() == harness.run(graph, weights, TOKENS).loss.tobytes()
    assert announced == [info.name for info in graph.parameters]


@pytest.mark.parametrize("tp", [1, 2])
def test_an_accumulator_can_have_earlier_subtrees_added_in_place(tp):
    class Adding(harness.GradientAccumulator):
        def dense(self, use, writer):
            writer(self.gradients[use], [self.gradients[use]])()

    ours, _ = LOSSES["two losses and a penalty"]
    graph = harness.trace(MLP(ours), ROWS, leaf_rows=6)
    weights = harness.random_weights(graph)

    def member(group):
        copies = harness.working_copies(graph, weights)
        whole, first, second = (
            kind(graph, tp)
            for kind in (harness.GradientAccumulator, harness.GradientAccumulator, Adding)
        )
        Program(graph, 24, group, copies).run(ROWS, 1, 0, whole)
        half, second.gradients = Program(graph, 12, group, copies), first.gradients
        for start, accumulator in ((0, first), (12, second)):
            half.run(
                {name: x[start : start + 12] for name, x in ROWS.items()}, 1, start, accumulator
            )
        assert [x.tobytes() for x in second.gradients] == [x.tobytes() for x in whole.gradients]

    harness.on_members(tp, member)


@pytest.mark.parametrize("tp", [1, 4])
@pytest.mark.parametrize(
    ("field", "value", "message"),
    [
        ("inputs", 37, r"ids for embed\.weight must be from 0 to 36, but the batch has 37"),
        ("inputs", -1, "but the batch has -1"),
        ("targets", 38, "targets of cross_entropy must be from 0 to 36, but the batch has 38"),
    ],
)
def test_a_token_outside_the_vocabulary_is_refused(field, value, message, tp):
    graph = harness.trace(MODELS["llama"](), TOKENS)
    batch = {name: x.copy() for name, x in TOKENS.items()}
    batch[field][0, 0] = value
    with pytest.raises(Refused, match=message):
        harness.run(graph, harness.random_weights(graph), batch, tp)


def test_a_batch_of_another_type_is_refused():
    graph = harness.trace(MODELS["llama"](), TOKENS)
    batch = TOKENS | {"inputs": TOKENS["inputs"].astype(np.int64)}
    with pytest.raises(Refused, match=r"needs inputs as int32 of shape \(4, 32\), but got int64"):
        harness.run(graph, harness.random_weights(graph), batch)


@pytest.mark.parametrize(
    ("init", "std"),
    [(nn.normal(0.5), 0.5), (nn.uniform(3), np.sqrt(3)), (nn.Init("constant", 2), 0)],
)
def test_initial_weights_are_the_same_in_any_pieces(init, std):
    info = ParameterInfo("w", (304, 33), 301, True, False, True, init, True)
    whole = nn.initial_rows(info, 5, 0, 304)
    pieces = [
        nn.initial_rows(info, 5, *rows) for rows in [(0, 1), (1, 300), (300, 302), (302, 304)]
    ]
    assert np.concatenate(pieces).tobytes() == whole.tobytes()
    assert whole[301:].tobytes() == bytes(3 * 33 * 4)
    assert whole[:301].std() == pytest.approx(std, rel=0.03)
    assert whole[:301].mean() == pytest.approx(0 if std else 2, abs=0.05)
    assert (nn.initial_rows(info, 6, 0, 304) != whole).any() == bool(std)
