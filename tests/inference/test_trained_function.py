"""`predict` and `generate` run the function that was trained, or refuse."""

import numpy as np
import pytest

import samebits
from samebits import Job, Train, nn
from samebits.errors import Refused
from tests.interop.pytorch import modules
from tests.interop.pytorch.modules import VOCAB, torch
from tests.interop.pytorch.test_check import F, Net, Windowed, points, trained

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 6))


@pytest.mark.slow
@pytest.mark.parametrize(("x", "y"), [((6,), (8,)), ((3, 6), (8, 4))])
def test_predict_gives_the_log_probabilities_that_enter_the_loss(tmp_path, x, y):
    data = points(x=x) | {"y": np.ones(y, int)}
    module = trained(Net(loss=lambda x, y: F.nll_loss(x.log_softmax(1), y)), data, tmp_path)
    wanted = module.output(torch.tensor(data["x"])).log_softmax(1).detach().numpy()
    np.testing.assert_allclose(samebits.predict(tmp_path, data, ranks=1), wanted, atol=1e-5)


@pytest.mark.slow
def test_a_language_model_with_nll_loss_still_generates(tmp_path):
    class Model(Windowed):
        def forward(self, inputs, targets):
            return F.nll_loss(self.head(self.embed(inputs)).mT.log_softmax(1), targets)

    trained(Model(), {"inputs": IDS, "targets": IDS}, tmp_path)
    assert len(samebits.generate(tmp_path, [[5]], max_tokens=3, ranks=1)[0].tokens) == 3


@pytest.mark.slow
def test_a_frozen_module_predicts_its_own_side_of_the_loss(tmp_path):
    module = Net(loss=lambda x, y: F.mse_loss(y, x)).requires_grad_(False)
    model, weights = samebits.from_torch(module)
    job = Job(model, points(), Train(1, 8), weights=weights, lora=samebits.LoRA(2))
    samebits.train_reference(job, tmp_path)
    wanted = module.output(torch.tensor(points()["x"])).numpy()
    found = samebits.predict(tmp_path, points(), step=0, ranks=1)
    np.testing.assert_allclose(found, wanted, atol=1e-5)


def test_a_metrics_loss_is_not_what_a_model_predicts():
    class Refiner(nn.Module):
        def __init__(self):
            self.first, self.second = nn.Linear(6, 4), nn.Linear(4, 4)

        def forward(self, batch):
            guess = self.first(batch["x"])
            nn.metric("first", nn.mse_loss(guess, batch["y"]))
            return nn.mse_loss(self.second(guess), batch["y"])

    graph = Job(Refiner(), points(), Train(1, 8)).graph
    assert graph.nodes[graph.output].layer == "second"


def with_own_layer():
    class Scaled(torch.nn.Module):
        def forward(self, x):
            return x * min(1, 10 / x.shape[1])

    module = modules.small("llama")
    module.model.norm = Scaled()
    return module


@pytest.mark.slow
@pytest.mark.parametrize(
    "make",
    [lambda: modules.small("moshi", sliding_window=8, head_dim=8, ffn_dim=64), with_own_layer],
    ids=["another family", "an own layer"],
)
def test_a_model_that_may_differ_in_longer_rows_stops_at_its_own(tmp_path, make):
    trained(make(), {"input_ids": IDS, "labels": IDS}, tmp_path)
    with pytest.raises(Refused, match="limit of 6 positions"):
        samebits.generate(tmp_path, [[5] * 12], max_tokens=1, ranks=1)


class Hiding(nn.Module):
    def __init__(self, packing):
        self.embed, self.head, self.packing = nn.Embedding(VOCAB, 8), nn.Linear(8, VOCAB), packing

    def forward(self, batch):
        h = self.embed(batch["inputs"])
        h = nn.attention(h, h, h, 2, **self.packing(batch["inputs"], batch["padding"]))
        return nn.cross_entropy(self.head(h), batch["targets"])


def hiding_run(packing, run):
    data = {"inputs": IDS, "targets": IDS, "padding": IDS > 40}
    samebits.train_reference(Job(Hiding(packing), data, Train(1, 8)), run)


@pytest.mark.slow
@pytest.mark.parametrize(
    "packing",
    [
        lambda ids, padding: {"mask": ids != 0},
        lambda ids, padding: {"mask": (ids != 0) & ~padding},
        lambda ids, padding: {"documents": nn.cumsum(ids == 0, 1)},
    ],
)
def test_a_prompt_with_a_token_that_the_model_masks_is_refused(tmp_path, packing):
    hiding_run(packing, tmp_path)
    samebits.generate(tmp_path, [[5] * 20], max_tokens=1, ranks=1)
    for place in (2, 5, 6, 19):
        prompt = [0 if at == place else 5 for at in range(20)]
        with pytest.raises(Refused, match="Prompt 2 has a token that the model hides"):
            samebits.generate(tmp_path, [[5], prompt], max_tokens=1, ranks=1)


@pytest.mark.slow
def test_so_is_a_completion_that_went_on_after_one(tmp_path):
    hiding_run(lambda ids, padding: {"mask": ids == 0}, tmp_path)
    options = {"stop": [], "temperature": 100.0, "ranks": 1}
    samebits.generate(tmp_path, [[0]], max_tokens=1, **options)
    with pytest.raises(Refused, match="The completion of prompt 1"):
        samebits.generate(tmp_path, [[0]], max_tokens=9, **options)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["gpt_neox", "nemotron", "persimmon", "phi", "stablelm"])
def test_a_family_that_turns_whole_heads_generates_past_its_rows(tmp_path, kind):
    share = {"rotary_pct" if kind == "gpt_neox" else "partial_rotary_factor": 1.0}
    module = modules.small(kind, num_key_value_heads=4, **share)
    module = trained(module, {"input_ids": IDS, "labels": IDS}, tmp_path)
    (ours,) = samebits.generate(tmp_path, [[5]], max_tokens=14, stop=[], logits=True, ranks=1)
    theirs = module(input_ids=torch.tensor([[5, *ours.tokens]])).logits[0, :-1]
    np.testing.assert_allclose(ours.logits, theirs.detach(), atol=1e-4)
