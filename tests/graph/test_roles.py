"""Weight decay, Muon, LoRA and int8 reach the parameters that the manual names."""

import numpy as np
import pytest

import samebits
from samebits import Job, LoRA, Optimizer, Train, nn
from samebits.arithmetic.precision import Format
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from samebits.models.lora import adapted
from samebits.optim.optimizer import is_muon, weight_decay
from tests import needs
from tests.nn import harness
from tests.reference import plain

TOKENS, TRAIN = harness.token_batch(4, 8, 48), Train(1, 4)


class TiedHead(nn.Module):
    def __init__(self):
        self.embed, self.up, self.down = nn.Embedding(48, 8), nn.Linear(8, 8), nn.Linear(8, 8)

    def logits(self, x):
        return x @ self.embed.weight.T

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        return nn.cross_entropy(self.logits(x + self.down(nn.gelu(self.up(x)))), batch["targets"])


class CosineRouter(TiedHead):
    def __init__(self):
        super().__init__()
        self.scores, self.experts = nn.Linear(8, 4), nn.Experts(8, 8, 4)

    def logits(self, x):
        weights, chosen = nn.topk((self.scores(x) / x.norm(dim=-1, keepdim=True)).sigmoid(), 2)
        return nn.linear(x + self.experts(x, chosen, weights), self.embed.weight)


@pytest.mark.parametrize("kind", [TiedHead, CosineRouter])
def test_muon_and_lora_take_every_hidden_layer(kind):
    hidden = {"up.weight", "down.weight"}
    hidden |= {"experts.gate_up", "experts.down"} if kind is CosineRouter else set()
    spec = Job(kind(), TOKENS, TRAIN, Optimizer("muon")).spec
    assert {info.name for info in spec.graph.parameters if is_muon(spec, info)} == hidden
    assert set(adapted(Job(kind(), TOKENS, TRAIN, lora=LoRA()).graph)) == hidden


class Stacked(TiedHead):
    def __init__(self):
        super().__init__()
        self.up_bias, self.head_norm = nn.Parameter((2, 4)), nn.Parameter((2, 4), 1.0)
        self.places, self.norm = nn.Parameter((8, 8)), nn.Linear(8, 8)

    def logits(self, x):
        x = x * self.head_norm.flatten() + self.up_bias.flatten() + self.places
        return super().logits(self.norm(x))


def test_biases_and_gains_with_two_axes_get_no_decay():
    spec = Job(Stacked(), TOKENS, TRAIN).spec
    decayed = {info.name for info in spec.graph.parameters if weight_decay(spec, info)}
    assert decayed == {"embed.weight", "up.weight", "down.weight", "norm.weight", "places"}


def trained(model, weights=None, **lora):
    graph = Job(model, TOKENS, TRAIN, weights=weights, lora=LoRA(**lora)).graph
    full = [x.name for x in graph.parameters if x.trainable and "lora_" not in x.name]
    return {name.split("mlp.")[-1] for name in (*adapted(graph), *full) if "mlp." in name}


def sparse_llama():
    experts = ExpertsConfig(4, 2, 8, dense_layers=(0,), bias_rate=0.01)
    return Llama(LlamaConfig(16, 2, 2, 16, 48, experts=experts))


MLP = {"gate.weight", "up.weight", "down.weight", "experts.gate_up", "experts.down"}
ROUTER = {"router.scores.weight", "router.bias"}


@pytest.mark.parametrize(
    ("lora", "expected"),
    [
        ({"layers": ("gate", "up", "down")}, MLP),
        ({"layers": ("gate_proj", "up_proj", "down_proj")}, MLP),
        ({"layers": ("query",), "train": ("gate", "up", "down")}, MLP),
        ({"layers": ("q_proj", "gate")}, ROUTER),
        ({"layers": ("query",), "train": ("router",)}, ROUTER),
        ({"layers": ("query",), "train": ("scores",)}, ROUTER),
        ({"layers": ("query",)}, set()),
    ],
)
def test_patterns_of_lora_mean_the_experts_or_the_router(lora, expected):
    assert trained(sparse_llama(), **lora) == expected


def test_patterns_of_lora_reach_an_imports_experts_and_its_routers_bias():
    needs.module("transformers")
    from tests.interop.pytorch.test_experts import sparse

    imported = samebits.from_torch(sparse("deepseek_v3"), bias_rate=0.01)
    found = trained(*imported, layers=("gate_proj", "up_proj"), train=("gate",))
    assert found >= {"experts.gate_up_proj", "gate.weight", "gate.e_score_correction_bias"}
    assert "experts.down_proj" not in found


class Padded(nn.Module):
    def __init__(self, normed):
        self.first, self.second = nn.Linear(64, 64), nn.ColumnLinear(64, 64)
        self.head, self.normed = nn.Linear(64, 1), normed

    def forward(self, batch):
        x = self.first(batch["x"])
        x = self.second(nn.layer_norm(x) if self.normed else x) * 0.2
        x = nn.attention(x, x, x, 2, causal=False, mask=batch["mask"])
        return nn.mse_loss(self.head(x)[..., 0], batch["y"], batch["mask"])


@pytest.mark.parametrize("precision", ["int8", "int8-full"])
@pytest.mark.parametrize("normed", [False, True])
def test_huge_padding_reaches_no_gradient_in_int8(normed, precision):
    x = np.random.default_rng(0).normal(size=(2, 128, 64)).astype(np.float32)
    mask = np.arange(128) < np.array([[50], [110]])
    batch = {"x": np.where(mask[..., None], x, -999), "y": x[..., 0] + 1, "mask": mask}
    exact, graph = (harness.trace(Padded(normed), batch, precision=p) for p in ("fp32", precision))
    wanted = harness.run(exact, harness.random_weights(exact), batch)
    found = harness.run(graph, harness.random_weights(graph), batch, 2)
    assert found.bits() == plain.run(graph, harness.random_weights(graph), batch).bits()
    for name, gradient in wanted.gradients.items():
        assert np.linalg.norm(found.gradients[name] - gradient) < 0.1 * np.linalg.norm(gradient)
    second = next(i for i, x in enumerate(graph.nodes) if (x.op, x.layer) == ("linear", "second"))
    assert (graph.layer_format(second) is Format.INT8) == normed


class Fused(TiedHead):
    def __init__(self, interleaved):
        super().__init__()
        self.gate_up, self.interleaved = nn.Parameter((2 * 80, 8), split=True), interleaved
        self.head = nn.Linear(40, 48)

    def forward(self, batch):
        x, chosen = self.embed(batch["inputs"]).detach(), (batch["inputs"] > 20).unsqueeze(-1) * 1
        if self.interleaved:
            y = nn.expert_linear(x, self.gate_up, chosen, 2, summed=True, interleaved=2)
            gate, up = y[..., ::2], y[..., 1::2]
        else:
            y = nn.expert_linear(x, self.gate_up, chosen, 2, summed=True, parts=2)
            gate, up = y.chunk(2, -1)
        return nn.cross_entropy(self.head(nn.swiglu(gate, up)), batch["targets"], batch["mask"])


@pytest.mark.slow
def test_muon_takes_interleaved_layers_apart_as_it_does_consecutive_ones(tmp_path):
    def in_turns(weight):
        return weight.reshape(2, 2, 40, 8).swapaxes(1, 2).reshape(-1, 8)

    random, found = np.random.default_rng(0), []
    used = (x for x in Fused(False).named_parameters() if not x[0].startswith(("up", "down")))
    apart = {name: np.float32(random.normal(size=x.shape)) for name, x in used}
    for number, weights in enumerate([apart, apart | {"gate_up": in_turns(apart["gate_up"])}]):
        job = Job(Fused(number), TOKENS, Train(2, 4), Optimizer("muon"), weights=weights)
        samebits.train(job, run := tmp_path / str(number), ranks=2)
        assert samebits.replay(run, job=job, plain=True).ok
        found.append(samebits.state_dict(run)["gate_up"])
    assert in_turns(found[0]).tobytes() == found[1].tobytes()


def test_gpt_oss_has_interleaved_experts_whose_biases_get_no_decay():
    needs.module("transformers")
    from tests.interop.pytorch.test_experts import sparse

    model, weights = samebits.from_torch(sparse("gpt_oss"))
    spec = Job(model, TOKENS, TRAIN, weights=weights).spec
    assert {each.interleaved for each in spec.graph.expert_weights.values()} == {1, 2}
    assert not any(weight_decay(spec, x) for x in spec.graph.parameters if x.name.endswith("bias"))
