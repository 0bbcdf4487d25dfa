"""What is frozen depends on the flags as they were last set, whatever job or release came first."""

import copy

import numpy as np
import pytest

import samebits
from samebits import Job, LoRA, Train, nn
from tests import needs
from tests.interop.pytorch.modules import VOCAB, small, torch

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


def test_a_frozen_built_in_model_with_lora_trains_its_added_tokens(tmp_path):
    small("llama").save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base", vocab=VOCAB + 4)
    job = Job(model.requires_grad_(False), DATA, Train(2, 4), weights=weights, lora=LoRA())
    samebits.train_reference(job, tmp_path / "run")
    first, last = (samebits.state_dict(tmp_path / "run", step)["lm_head.weight"] for step in (0, 2))
    assert first[VOCAB:].tobytes() != last[VOCAB:].tobytes()


def test_a_frozen_new_head_stays_frozen_after_a_job_with_lora(tmp_path):
    small("llama").save_pretrained(tmp_path)
    model, weights = samebits.pretrained(tmp_path, num_labels=2)
    data = {"input_ids": IDS, "labels": IDS[:, 0] % 2}
    for name, parameter in model.module.named_parameters():
        parameter.requires_grad = "mlp" in name
    Job(model, data, Train(2, 4), weights=weights, lora=LoRA())
    assert "score.weight" not in trainable(Job(model, data, Train(2, 4), weights=weights).graph)


def test_freezing_the_module_counts_after_a_job_that_thawed_the_model():
    module = small("llama").requires_grad_(False)
    model, weights = samebits.from_torch(module)
    module.requires_grad_(True)
    Job(model, DATA, Train(2, 4), weights=weights)
    module.model.layers.requires_grad_(False)
    later = Job(model, DATA, Train(2, 4), weights=weights)
    assert not [name for name in trainable(later.graph) if "layers" in name]


def test_the_import_shows_the_modules_flags():
    model, weights = samebits.from_torch(module := Regression())
    parameters, data = dict(model.named_parameters()), {"x": np.ones((8, 4), np.float32)}
    module.requires_grad_(False)
    assert not any(each.requires_grad for each in model.parameters())
    for count, name in enumerate(["head.bias", "mlp.bias"], 1):  # the second after a job
        module.get_parameter(name).requires_grad = True
        assert parameters[name].requires_grad and dict(model.named_parameters())[name].requires_grad
        assert len(trainable(Job(model, data, Train(2, 4), weights=weights).graph)) == count


def test_freezing_only_the_added_tokens_counts_with_lora(tmp_path):
    small("llama").save_pretrained(tmp_path)
    model, weights = samebits.pretrained(tmp_path, vocab=VOCAB + 4)
    model.embed.requires_grad_(False)
    names = trainable(Job(model, DATA, Train(2, 4), weights=weights, lora=LoRA()).graph)
    assert [name for name in names if "lora" not in name] == ["head.weight"]


def test_a_teachers_added_tokens_stay_frozen_with_lora(tmp_path):
    class Pair(nn.Module):
        def __init__(self, student, teacher):
            self.student, self.teacher = student, teacher

        def forward(self, batch):
            return nn.mse_loss(*(x.logits(batch["inputs"]) for x in (self.student, self.teacher)))

    small("llama").save_pretrained(tmp_path)
    loaded = [samebits.pretrained(tmp_path, vocab=VOCAB + 4) for _ in range(2)]
    model, lora = Pair(loaded[0][0], loaded[1][0]), LoRA(layers=("student.*.query",))
    job = Job(model.requires_grad_(False), DATA, Train(2, 4), weights=loaded[0][1], lora=lora)
    whole = {name for name in trainable(job.graph) if "lora" not in name}
    assert whole == {"student.embed.weight", "student.head.weight"}


class Smoothed(torch.nn.Module):
    def __init__(self, inner):
        super().__init__()
        self.inner = inner

    def forward(self, input_ids, labels):
        logits = self.inner(input_ids).logits
        return torch.nn.functional.cross_entropy(logits, labels, label_smoothing=0.1)


@pytest.mark.parametrize("wrap", [lambda module: module, Smoothed, copy.deepcopy])
@pytest.mark.parametrize("saved", ["MaskedLM", "SequenceClassification"])
def test_lora_trains_the_head_that_transformers_drew_for_a_module(tmp_path, saved, wrap):
    small("bert", saved).save_pretrained(tmp_path)
    kind = needs.module("transformers").AutoModelForSequenceClassification
    model, weights = samebits.from_torch(wrap(kind.from_pretrained(tmp_path)))
    data = {"input_ids": IDS, "labels": IDS[:, 0] % 2}
    names = trainable(Job(model, data, Train(2, 4), weights=weights, lora=LoRA()).graph)
    whole = {name.removeprefix("inner.").rpartition(".")[0] for name in names if "lora" not in name}
    assert whole == ({"classifier", "bert.pooler.dense"} if saved == "MaskedLM" else set())


def test_thawing_new_tokens_is_an_edit_to_a_run_that_froze_them(tmp_path):
    small("llama").save_pretrained(tmp_path / "base")

    def job(trains):
        model, weights = samebits.pretrained(tmp_path / "base", vocab=VOCAB + 4)
        model.embed.weight.requires_grad = model.head.weight.requires_grad = trains
        return Job(model, DATA, Train(2, 4), weights=weights, lora=LoRA())

    samebits.train_reference(job(False), tmp_path / "run", until=1)
    with pytest.raises(samebits.Refused, match="another graph"):
        samebits.train_reference(job(True), tmp_path / "run")
    with pytest.raises(samebits.Refused, match="frozen in one model only"):
        samebits.fork(tmp_path / "run", job(True), tmp_path / "fork")


def test_freezing_the_module_counts_after_its_tensors_were_replaced():
    model, weights = samebits.from_torch(module := Regression())
    module.load_state_dict(module.state_dict(), assign=True)
    module.mlp.requires_grad_(False)
    job = Job(model, {"x": np.ones((8, 4), np.float32)}, Train(2, 4), weights=weights)
    assert sorted(trainable(job.graph)) == ["head.bias", "head.weight"]


def test_only_the_module_freezes_and_thaws_a_layer():
    model, weights = samebits.from_torch(module := Regression())
    data = {"x": np.ones((8, 4), np.float32)}
    for _ in ("before a job", "after one"):
        with pytest.raises(
            samebits.Refused, match=r"model\.module\.get_parameter\('mlp\.weight'\)"
        ):
            dict(model.named_parameters())["mlp.weight"].requires_grad = False
        with pytest.raises(samebits.Refused, match=r"model\.module\.requires_grad_\(False\)"):
            model.requires_grad_(False)
        model.module.mlp.requires_grad_(False)
        assert "mlp.weight" not in trainable(Job(model, data, Train(2, 4), weights=weights).graph)
        module.requires_grad_(True)
        assert "mlp.weight" in trainable(Job(model, data, Train(2, 4), weights=weights).graph)


def test_a_published_modules_weights_are_not_changed_unnoticed(tmp_path):
    small("llama").save_pretrained(tmp_path)
    model, weights = samebits.pretrained(tmp_path, num_labels=2)
    model.module.score.weight.data.zero_()
    with pytest.raises(samebits.Refused, match=r"score\.weight has changed"):
        Job(model, {"input_ids": IDS, "labels": IDS[:, 0] % 2}, Train(2, 4), weights=weights)
