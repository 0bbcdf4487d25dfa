"""The order of a loss's terms doesn't decide which logits an export is said to have."""

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.models.llama import Llama, LlamaConfig

TOKENS = samebits.data.Zipf(seq=6, vocab=32)


def llama():
    return Llama(LlamaConfig(dim=16, layers=1, heads=2, ffn=32, vocab=32))


class Corrected(nn.Module):
    """The Llama's own logits have only a small auxiliary term, which comes first."""

    def __init__(self, mark=lambda logits: logits):
        self.llama, self.correction, self.mark = llama(), nn.Linear(32, 32), mark

    def forward(self, batch):
        logits = self.mark(self.llama.logits(batch["inputs"]))
        auxiliary = nn.cross_entropy(logits, batch["targets"])
        corrected = self.correction(nn.gather(logits))
        return 0.1 * auxiliary + nn.cross_entropy(corrected, batch["targets"])


class Pair(nn.Module):
    def __init__(self):
        self.first, self.second = llama(), llama()

    def forward(self, batch):
        return self.first(batch) + self.second(batch)


def trained(model, folder):
    samebits.train_reference(samebits.Job(model, TOKENS, samebits.Train(1, 4)), folder / "run")
    return folder / "run"


def test_a_llama_whose_logits_are_one_of_several_needs_its_class_named(tmp_path):
    run, out = trained(Corrected(), tmp_path), tmp_path / "out"
    with pytest.raises(samebits.Refused, match=r"marks no output.*--as-class"):
        samebits.export(run, out)
    samebits.export(run, out, as_class="transformers.LlamaForCausalLM")
    assert (out / "config.json").exists() and samebits.verify_export(out).ok


def test_a_mark_settles_it(tmp_path):
    samebits.export(trained(Corrected(nn.output), tmp_path), tmp_path / "out")
    assert (tmp_path / "out/config.json").exists()


def test_of_two_llamas_that_train_neither_is_picked(tmp_path):
    samebits.export(trained(Pair(), tmp_path), tmp_path / "out")
    assert not (tmp_path / "out/config.json").exists()


class WrittenOut(nn.Module):
    def __init__(self, logs, mark=lambda logits: logits):
        self.llama, self.logs, self.mark = llama(), logs, mark

    def forward(self, batch):
        logits, targets = self.mark(self.llama.logits(batch["inputs"])), batch["targets"]
        main = -self.logs(3 * nn.gather(logits).tanh()).gather(-1, targets.unsqueeze(-1))
        return (0.1 * nn.cross_entropy(logits, targets).values + main.squeeze(-1)).mean()


@pytest.mark.parametrize(
    "logs",
    [
        lambda x: x.log_softmax(-1),
        lambda x: x.softmax(-1).log(),
        lambda x: x - x.exp().sum(-1, keepdim=True).log(),
    ],
)
def test_a_written_out_softmax_counts_like_a_cross_entropy(tmp_path, logs):
    with pytest.raises(samebits.Refused, match=r"marks no output.*--as-class"):
        samebits.export(trained(WrittenOut(logs), tmp_path), tmp_path / "out")
    samebits.export(trained(WrittenOut(logs, nn.output), tmp_path / "marked"), tmp_path / "out")
    assert (tmp_path / "out/config.json").exists()


class Fitted(nn.Module):
    def __init__(self, term):
        self.llama, self.term = llama(), term

    def forward(self, batch):
        logits, targets = self.llama.logits(batch["inputs"]), batch["targets"]
        main = self.term(nn.gather(logits), targets.unsqueeze(-1)).mean(-1)
        return (0.1 * nn.cross_entropy(logits, targets).values + main).mean()


@pytest.mark.parametrize(
    "term",
    [
        lambda x, y: (x.tanh() - (y == np.arange(32)).float()).square(),
        lambda x, y: nn.softplus(x.sin()) - x.sin().gather(-1, y),
        lambda x, y: (x * x.mean(-1, keepdim=True) - (y == np.arange(32)).float()).square(),
        lambda x, y: (x.tanh().sum(-1, keepdim=True) - y.float()).square(),
        lambda x, y: nn.softplus(x.tanh()) - x.tanh() * (y > 0),
        lambda x, y: -(0.5 * x.softmax(-1) + 0.5 / 32).gather(-1, y).log(),
    ],
)
def test_so_do_changed_logits_that_are_fitted_to_the_data_without_one(tmp_path, term):
    with pytest.raises(samebits.Refused, match=r"marks no output.*--as-class"):
        samebits.export(trained(Fitted(term), tmp_path), tmp_path / "out")


@pytest.mark.parametrize(
    "term",
    [lambda x, y: (x - (y == np.arange(32)).float()).square(), lambda x, y: x.square()],
)
def test_but_not_unchanged_ones_or_a_penalty(tmp_path, term):
    samebits.export(trained(Fitted(term), tmp_path), tmp_path / "out")
    assert (tmp_path / "out/config.json").exists()


class Masked(nn.Module):
    def __init__(self, term):
        self.llama, self.term = llama(), term

    def forward(self, batch):
        logits, targets = self.llama.logits(batch["inputs"]), batch["targets"]
        term = self.term(nn.gather(logits)).square().mean(-1) * (targets != 0)
        return (nn.cross_entropy(logits, targets).values * (targets != 0) + term).mean()


def test_a_penalty_may_have_the_cross_entropys_mask(tmp_path):
    samebits.export(trained(Masked(nn.tanh), tmp_path), tmp_path / "out")
    assert (tmp_path / "out/config.json").exists()


def test_but_no_weights_of_its_own(tmp_path):
    with pytest.raises(samebits.Refused, match=r"also trains term.weight.*--as-class"):
        samebits.export(trained(Masked(nn.Linear(32, 4)), tmp_path), tmp_path / "out")


class FewerClasses(nn.Module):
    def __init__(self):
        self.llama = llama()

    def forward(self, batch):
        logits = nn.gather(self.llama.logits(batch["inputs"]))[..., 2:]
        return nn.cross_entropy(logits, batch["targets"].clamp(0, 20))


def test_a_model_with_fewer_classes_is_no_llama(tmp_path):
    samebits.export(trained(FewerClasses(), tmp_path), tmp_path / "out")
    assert not (tmp_path / "out/config.json").exists()
