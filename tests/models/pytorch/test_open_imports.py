"""Open faults of imports, their exports, and balancing."""

import numpy as np
import pytest

import samebits
from samebits import nn
from tests import needs

torch, transformers = needs.module("torch"), needs.module("transformers")
FAULTS = samebits.Refused, AssertionError
pytestmark = pytest.mark.xfail(strict=True, raises=FAULTS, reason="a known issue")


def olmo(**keys):
    torch.manual_seed(0)
    sizes = {"vocab_size": 50, "hidden_size": 32, "intermediate_size": 16, "eos_token_id": 1}
    sizes |= {"num_hidden_layers": 1, "num_attention_heads": 4, "initializer_range": 0.2}
    return transformers.Olmo2ForCausalLM(transformers.Olmo2Config(**sizes, **keys))


def test_an_export_keeps_a_yarn_factor_that_follows_from_the_context_length(tmp_path):
    rope = {"rope_type": "yarn", "factor": None, "original_max_position_embeddings": 4}
    module = olmo(max_position_embeddings=8, rope_parameters=rope | {"rope_theta": 1e4})
    model, weights = samebits.from_torch(module)
    ids = np.random.default_rng(0).integers(3, 40, (4, 13))
    data = {"inputs": ids[:, :-1], "targets": ids[:, 1:]}
    job = samebits.Job(model, data, samebits.Train(steps=1, batch=4), weights=weights)
    samebits.train_reference(job, tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out")


def test_a_tie_that_an_earlier_run_ignored_is_refused_only_for_a_new_run(tmp_path):
    olmo().save_pretrained(tmp_path)
    samebits.pretrained(tmp_path, tie_word_embeddings=True)


class WithPositions(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.lm = olmo()

    def forward(self, inputs, targets):
        positions = ((inputs != 1).long().cumsum(1) - 1).clamp(min=0)
        logits = self.lm(inputs, attention_mask=inputs != 1, position_ids=positions).logits
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())


def test_a_wrapper_that_makes_positions_from_its_padding_is_exported(tmp_path):
    model, weights = samebits.from_torch(WithPositions())
    ids = np.random.default_rng(0).integers(3, 40, (4, 13))
    data = {"inputs": ids[:, :-1], "targets": ids[:, 1:]}
    job = samebits.Job(model, data, samebits.Train(steps=1, batch=4), weights=weights)
    samebits.train_reference(job, tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out")


LOSSES = {
    "product": lambda h, m: nn.Loss((m.float().unsqueeze(1) @ h) ** 2),
    "softmax": lambda h, m: nn.Loss(
        (nn.where(m, h[..., 0], -1e9).softmax(-1).unsqueeze(-1) * h).sum(1) ** 2
    ),
    "confident": lambda h, m: nn.Loss(h[..., 0] ** 2, (h[..., 1] > 0) & m),
}


class Routed(nn.Module):
    def __init__(self, loss):
        self.loss, self.embed, self.experts = loss, nn.Embedding(16, 16), nn.Experts(16, 64, 4)
        self.router = nn.Router(16, 4, 2, balancing_loss=0.1, bias_rate=0.01)

    def forward(self, batch):
        routing = self.router(x := self.embed(batch["inputs"]))
        return self.loss(x + self.experts(x, routing.chosen, routing.weights), batch["mask"])


def router_after_a_step(loss, pad, run):
    draws = np.random.default_rng(0)
    mask = np.arange(6) < draws.integers(2, 6, (8, 1))
    data = {"inputs": np.where(mask, draws.integers(2, 16, (8, 6)), pad), "mask": mask}
    sgd = samebits.Optimizer(kind="sgd", lr=1.0, clip=0.0), samebits.Schedule(kind="constant")
    job = samebits.Job(Routed(loss), data, samebits.Train(steps=1, batch=8), *sgd)
    samebits.train_reference(job, run)
    return samebits.state_dict(run)["router.scores.weight"]


@pytest.mark.parametrize("name", LOSSES)
def test_padding_is_no_load_however_the_loss_hides_it(name, tmp_path):
    first, second = (router_after_a_step(LOSSES[name], x, tmp_path / str(x)) for x in (0, 1))
    np.testing.assert_allclose(first, second, atol=1e-6)


def test_rope_parameters_without_a_base_keep_the_published_one(tmp_path):
    olmo(rope_parameters={"rope_type": "default", "rope_theta": 5e5}).save_pretrained(tmp_path)
    model, _ = samebits.pretrained(tmp_path, rope_parameters={"rope_type": "linear", "factor": 3.0})
    assert model.module.config.rope_parameters["rope_theta"] == 5e5
