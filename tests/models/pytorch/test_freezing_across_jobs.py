"""What is frozen depends on the flags as they were last set, whatever job or release came first."""

import numpy as np
import pytest

import samebits
from samebits import Job, LoRA, Train
from samebits.nn.mending import unmended
from samebits.spec import Spec
from samebits.store import RunLog
from tests.models.pytorch.modules import VOCAB, small, torch

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 7))
DATA = {"inputs": IDS[:, :-1], "targets": IDS[:, 1:]}


def trainable(graph):
    return [each.name for each in graph.parameters if each.trainable]


class Regression(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.mlp, self.head = torch.nn.Linear(4, 4), torch.nn.Linear(4, 4)

    def forward(self, x):
        return torch.nn.functional.mse_loss(self.head(self.mlp(x).tanh()), x)


def regression(frozen=()):
    torch.manual_seed(0)
    model, weights = samebits.from_torch(Regression())
    for name, parameter in model.named_parameters():
        parameter.requires_grad = name not in frozen
    return Job(model, {"x": np.ones((8, 4), np.float32)}, Train(2, 4), weights=weights)


@pytest.mark.filterwarnings("ignore:The fork traces")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The old trace ignores freezing.")
def test_a_fork_of_an_earlier_releases_import_keeps_new_freezing_or_is_refused(tmp_path):
    with unmended():
        parent = regression()
    samebits.train_reference(parent, tmp_path / "run", until=1)
    try:
        samebits.fork(tmp_path / "run", regression(frozen=["mlp.weight"]), tmp_path / "fork")
    except samebits.Refused:
        return
    graph = Spec.decode(RunLog.open(tmp_path / "fork").spec()).graph
    assert "mlp.weight" not in trainable(graph)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only an import thaws what is new.")
def test_a_frozen_built_in_model_with_lora_trains_its_added_tokens(tmp_path):
    small("llama").save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base", vocab=VOCAB + 4)
    job = Job(model.requires_grad_(False), DATA, Train(2, 4), weights=weights, lora=LoRA())
    samebits.train_reference(job, tmp_path / "run")
    first, last = (samebits.state_dict(tmp_path / "run", step)["lm_head.weight"] for step in (0, 2))
    assert first[VOCAB:].tobytes() != last[VOCAB:].tobytes()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LoRA thaws it for good.")
def test_a_frozen_new_head_stays_frozen_after_a_job_with_lora(tmp_path):
    small("llama").save_pretrained(tmp_path)
    model, weights = samebits.pretrained(tmp_path, num_labels=2)
    data = {"input_ids": IDS, "labels": IDS[:, 0] % 2}
    for name, parameter in model.named_parameters():
        parameter.requires_grad = "mlp" in name
    Job(model, data, Train(2, 4), weights=weights, lora=LoRA())
    assert "score.weight" not in trainable(Job(model, data, Train(2, 4), weights=weights).graph)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The model's flags override it.")
def test_freezing_the_module_counts_after_a_job_that_thawed_the_model():
    module = small("llama").requires_grad_(False)
    model, weights = samebits.from_torch(module)
    module.requires_grad_(True)
    Job(model.requires_grad_(True), DATA, Train(2, 4), weights=weights)
    module.model.layers.requires_grad_(False)
    later = Job(model, DATA, Train(2, 4), weights=weights)
    assert not [name for name in trainable(later.graph) if "layers" in name]
