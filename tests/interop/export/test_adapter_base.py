"""An exported adapter gives the run's results on the base that it names, or it names none."""

import json
from contextlib import nullcontext

import numpy as np
import pytest
from blake3 import blake3

import samebits
from samebits import Job, LoRA, Optimizer, Refused, Train
from samebits.data import Zipf
from tests import needs
from tests.frozen.starting_weights import STORED

TOKENS = Zipf(seq=5, vocab=11)


def job_of(base, steps=2, **keys):
    model, weights = samebits.pretrained(STORED / base, **keys)
    return Job(model, TOKENS, Train(steps, 2), weights=weights, lora=LoRA(rank=2))


def base_and_notes(run, out):
    notes = samebits.export(run, out, adapter=True).notes
    assert samebits.verify_export(out).ok
    keys = json.loads((out / "adapter_config.json").read_text())
    return keys["base_model_name_or_path"], " ".join(notes)


@pytest.mark.parametrize("parent", ["base", "other"])
def test_a_fork_names_a_base_only_if_it_has_that_ones_weights(tmp_path, parent):
    samebits.train_reference(job_of(parent), tmp_path / "parent")
    samebits.fork(tmp_path / "parent", job_of("base", 3), tmp_path / "fork")
    base, notes = base_and_notes(tmp_path / "fork", tmp_path / "out")
    assert base == (str(STORED / "base") if parent == "base" else None)
    assert ("is not that of" in notes) == (parent == "other")


@pytest.mark.parametrize(
    ("keys", "named"),
    [({"rope_theta": 1e6}, False), ({"rope_theta": 1e4}, True), ({"dropout": 0.1}, True)],
)
def test_a_base_with_other_settings_is_not_named(tmp_path, keys, named):
    samebits.train_reference(job_of("base", **keys), tmp_path / "run")
    base, notes = base_and_notes(tmp_path / "run", tmp_path / "out")
    assert (base is not None, "rope_theta = 1000000.0" in notes) == (named, not named)


def test_nor_is_one_whose_layers_were_changed(tmp_path):
    model, weights = samebits.pretrained(STORED / "base")
    model.blocks.append(model.blocks[0])
    job = Job(model, TOKENS, Train(1, 2), weights=weights, lora=LoRA(rank=2))
    samebits.train_reference(job, tmp_path / "run")
    assert base_and_notes(tmp_path / "run", tmp_path / "out")[0] is None


def test_an_adapter_with_the_tensors_of_release_0_2_0_is_not_called_damaged(tmp_path):
    safetensors, out = needs.module("safetensors.numpy"), tmp_path / "out"
    samebits.train_reference(job_of("base"), tmp_path / "run")
    file = samebits.export(tmp_path / "run", out, adapter=True).files[0]
    safetensors.save_file(safetensors.load_file(file) | {"layer.weight": np.ones(2)}, file)
    keys = json.loads((out / "samebits.json").read_text())
    del keys["edition"]
    keys["files"][file.name] = blake3(file.read_bytes()).hexdigest()
    (out / "samebits.json").write_text(json.dumps(keys))
    checked = samebits.verify_export(out)
    assert not checked.ok and not checked.problems and "Export it again" in checked.unchecked


@pytest.mark.slow
def test_a_new_layer_that_was_adapted_is_held_whole(tmp_path):
    torch, transformers, peft = map(needs.module, ("torch", "transformers", "peft"))
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
    config = transformers.RobertaConfig(vocab_size=16, num_attention_heads=2, **sizes)
    config.initializer_range = 0.2
    transformers.RobertaForMaskedLM(config).save_pretrained(tmp_path / "base")
    ids = np.random.default_rng(0).integers(3, 9, (8, 4))
    data = {"input_ids": ids, "attention_mask": np.ones_like(ids), "labels": ids[:, 0] % 2}
    model, weights = samebits.pretrained(tmp_path / "base", num_labels=2)
    lora = LoRA(layers=("query", "dense"))
    job = Job(model, data, Train(3, 4), Optimizer(lr=0.02), weights=weights, lora=lora)
    samebits.train_reference(job, tmp_path / "run")
    assert base_and_notes(tmp_path / "run", tmp_path / "out")[0]
    # A run that goes on from that adapter has the layer from there, and must hold it too.
    job = Job(model, data, Train(3, 4), Optimizer(lr=0.02), weights=tmp_path / "out", lora=lora)
    samebits.train_reference(job, tmp_path / "second")
    assert base_and_notes(tmp_path / "second", tmp_path / "again")[0]
    for run, out in (("run", "out"), ("second", "again")):
        base = transformers.AutoModelForSequenceClassification.from_pretrained(tmp_path / "base")
        theirs = peft.PeftModel.from_pretrained(base, tmp_path / out)(torch.tensor(ids)).logits
        ours = samebits.predict(tmp_path / run, data, ranks=1)
        np.testing.assert_allclose(ours, theirs.detach(), atol=1e-4)


def test_an_adapter_that_peft_would_ignore_is_refused(tmp_path):
    torch = needs.module("torch")

    class Attending(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.attention = torch.nn.MultiheadAttention(8, 2, batch_first=True)
            self.head = torch.nn.Linear(8, 8)

        def forward(self, x):
            found = self.head(self.attention(x, x, x, need_weights=False)[0])
            return torch.nn.functional.mse_loss(found, x)

    model, weights = samebits.from_torch(Attending())
    data = {"x": np.random.default_rng(0).normal(size=(4, 3, 8))}
    job = Job(model, data, Train(1, 2), weights=weights, lora=LoRA(rank=2))
    samebits.train_reference(job, tmp_path / "run")
    with pytest.raises(Refused, match="where PEFT would ignore that"):
        samebits.export(tmp_path / "run", tmp_path / "out", adapter=True)


@pytest.mark.slow
@pytest.mark.parametrize(("published", "named"), [(2, False), (1, True), (None, True)])
def test_a_classifier_names_no_base_with_another_padding_token(tmp_path, published, named):
    needs.module("torch")
    from tests.interop.pytorch.modules import small

    module = small("llama")
    module.config.pad_token_id = published
    module.save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base", num_labels=2, pad_token_id=1)
    data = {"input_ids": np.full((2, 4), 5), "labels": np.arange(2)}
    job = Job(model, data, Train(1, 2), weights=weights, lora=LoRA(rank=2))
    samebits.train_reference(job, tmp_path / "run")
    base, notes = base_and_notes(tmp_path / "run", tmp_path / "out")
    assert (base is not None, "pad_token_id = 1" in notes) == (named, not named)


@pytest.mark.parametrize("scaled", [True, False])
def test_an_adapter_inside_a_layer_that_does_more_than_its_product_is_refused(tmp_path, scaled):
    needs.module("torch")
    from tests.interop.pytorch.test_check import Net, points

    layer = (module := Net()).up
    layer.forward = lambda x: (x / 4 if scaled else x) @ layer.weight.T + layer.bias
    model, weights = samebits.from_torch(module)
    job = Job(model, points(), Train(1, 8), weights=weights, lora=LoRA(rank=2))
    samebits.train_reference(job, tmp_path / "run")
    with pytest.raises(Refused, match="up does more") if scaled else nullcontext():
        samebits.export(tmp_path / "run", tmp_path / "out", adapter=True)


def test_a_layer_that_trained_in_full_comes_with_its_buffers(tmp_path):
    torch, peft = needs.module("torch"), needs.module("peft")
    from tests.interop.pytorch.test_check import Net, points

    module = Net(lambda module, h: module.norm(h))
    module.norm = torch.nn.BatchNorm1d(8).eval()
    model, weights = samebits.from_torch(module)
    job = Job(model, points(), Train(1, 8), weights=weights, lora=LoRA(2, train=("norm",)))
    samebits.train_reference(job, tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out", adapter=True)
    peft.PeftModel.from_pretrained(module, tmp_path / "out")
    assert samebits.verify_export(tmp_path / "out").ok
