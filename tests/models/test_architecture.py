"""A model that computes a Llama's logits exports as a Llama, whatever its loss."""

import pytest

import samebits
from samebits import nn
from samebits.data import Zipf
from tests import needs
from tests.inference.runs import training_logits
from tests.models.folders import loaded, saved


def z_loss(logits, batch):
    return nn.cross_entropy(logits, batch["targets"]) + 0.01 * (logits.logsumexp(-1) ** 2).mean()


def subclass(base, loss=z_loss):
    class Changed(type(base)):
        def forward(self, batch):
            return loss(self.logits(batch["inputs"]), batch)

    return Changed(base.config)


def patched(base):
    base.forward = lambda batch: z_loss(base.logits(batch["inputs"]), batch)
    return base


class Wrapper(nn.Module):
    def __init__(self, base):
        self.base, self.extra = base, nn.Parameter(1, 0.5)

    def forward(self, batch):
        return self.base(batch) * self.extra


def capped(base):
    return subclass(base, lambda logits, batch: z_loss(nn.tanh(logits), batch))


def rewired(base):
    base.blocks.reverse()
    return patched(base)


def exported(folder, family, change, **keys):
    base, weights = samebits.pretrained(saved(folder / "base", family))
    recipe = samebits.Train(2, 2), samebits.Optimizer(lr=0.01)
    job = samebits.Job(change(base), Zipf(seq=8, vocab=409), *recipe, weights=weights, **keys)
    samebits.train_reference(job, folder / "run")
    return samebits.export(folder / "run", folder / "out")


@pytest.mark.parametrize(
    ("family", "change", "lora"),
    [
        ("qwen3", subclass, None),
        ("gpt2", subclass, None),
        ("llama3", patched, None),
        ("qwen2", Wrapper, None),
        ("qwen2", Wrapper, samebits.LoRA()),
    ],
)
def test_another_loss_keeps_the_export(tmp_path, family, change, lora):
    done = exported(tmp_path, family, change, lora=lora)
    network, tokens = loaded(tmp_path / "out"), [4, 300, 7]
    logits = network(needs.module("torch").tensor([tokens])).logits[0].detach().numpy()
    assert logits == pytest.approx(training_logits(tmp_path / "run", tokens), abs=1e-4)
    assert any("extra" in note for note in done.notes) == (change is Wrapper)
    assert samebits.state_dict(tmp_path / "run").keys() - {"extra"} <= network.state_dict().keys()


@pytest.mark.parametrize("change", [capped, rewired])
def test_other_logits_are_not_passed_off_as_a_llama(tmp_path, change):
    exported(tmp_path, "llama3", change)
    assert not (tmp_path / "out/config.json").exists()
