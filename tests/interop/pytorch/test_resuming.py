"""After an upgrade, a module with another graph is refused, and its stored job resumes."""

import sys
from functools import partialmethod

import numpy as np
import pytest

import samebits
from samebits.errors import Refused
from samebits.interop.pytorch import splits
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.published import WithLoss
from tests.interop.pytorch.test_check import F, Net, job_of
from tests.interop.pytorch.test_runs import digests
from tests.job.test_upgraded_script import as_its_own
from tests.jobs import without


def module(rate=0.1, activation=torch.sin, after=lambda h: h, loss=F.mse_loss):
    return Net(lambda m, h: after(F.dropout(activation(h), rate, m.training)), loss)


def upgrade(monkeypatch, library=torch):
    """PyTorch's linear layer is then captured as other operations."""

    def forward(self, x):
        return F.linear(x.neg().neg(), self.weight, self.bias)

    monkeypatch.setattr(torch.nn.Linear, "forward", as_its_own(torch.nn.modules.linear, forward))
    monkeypatch.setattr(library, "__version__", "99.0")


def with_a_term(out, y):
    return F.mse_loss(out, y) + 1e-7 * out.square().mean()


EDITS = {
    "the loss": {"loss": F.l1_loss},
    "an activation": {"activation": torch.cos},
    "a dropout's rate": {"rate": 0.1001},
    "a dropout's place": {"activation": lambda h: h, "after": torch.sin},
    "a clamp that no row reaches": {"after": lambda h: h.clamp(-9, 9)},
    "a tiny term": {"loss": with_a_term},
    "a gradient alone": {"after": lambda h: h.detach()},
}


@pytest.fixture(params=[torch, samebits], ids=["torch", "samebits"])
def upgraded_run(request, tmp_path, monkeypatch):
    samebits.train_reference(job_of(module(), steps=2), tmp_path / "whole")
    samebits.train_reference(job_of(module(), steps=2), tmp_path / "run", until=1)
    upgrade(monkeypatch, request.param)
    return tmp_path / "run"


def test_the_stored_job_keeps_the_runs_bits(upgraded_run):
    job = job_of(module(), steps=2)
    goes_on_only_as_stored(job, upgraded_run)
    assert digests(upgraded_run) == digests(upgraded_run.with_name("whole"))
    assert samebits.replay(upgraded_run, data=job.data, ranks=1).equal == 2


def goes_on_only_as_stored(job, run):
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job, run)
    assert samebits.train_reference(samebits.stored_job(run, job.data), run).step == 2


def test_a_librarys_variable_is_not_taken_for_an_upgrade(tmp_path, monkeypatch):
    """No row has the label that the loss now ignores, so only the graph shows the change."""
    ids = np.random.default_rng(0).integers(3, VOCAB, (8, 6))

    def job():
        data = {"inputs": ids, "targets": ids}
        return job_of(WithLoss(small("llama")), data, steps=2)

    samebits.train_reference(job(), tmp_path, until=1)
    defaults = tuple(0 if x == -100 else x for x in F.cross_entropy.__defaults__)
    monkeypatch.setattr(F.cross_entropy, "__defaults__", defaults)
    monkeypatch.setattr(samebits, "__version__", "99.0")
    goes_on_only_as_stored(job(), tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("edit", EDITS)
def test_an_upgrade_excuses_no_edit(upgraded_run, edit):
    job = job_of(module(**EDITS[edit]), steps=2)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job, upgraded_run)
    assert samebits.replay(upgraded_run, job=job, ranks=1).difference.kind == "model code"


def test_nor_another_type_that_the_module_holds(tmp_path, monkeypatch):
    def job(dtype):
        return job_of(module(after=lambda h: h * (h > 9).to(dtype).add(1).to(dtype)), steps=2)

    samebits.train_reference(job(torch.float32), tmp_path, until=1)
    upgrade(monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(torch.bool), tmp_path)
    goes_on_only_as_stored(job(torch.float32), tmp_path)


def clamping(self, x, limit):
    return x.clamp(-limit, limit)


@pytest.mark.parametrize(
    "patch",
    [
        lambda limit: partialmethod(clamping, limit=limit),
        lambda limit: torch.enable_grad()(lambda self, x: clamping(self, x, limit)),
        lambda limit: staticmethod(lambda x: clamping(None, x, limit)),
    ],
)
def test_nor_another_setting_of_a_wrapped_patch(tmp_path, monkeypatch, patch):
    def job(limit):
        monkeypatch.setattr(torch.nn.Tanh, "forward", patch(limit))
        return job_of(module(activation=torch.nn.Tanh()), steps=2)

    samebits.train_reference(job(9), tmp_path, until=1)
    upgrade(monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(8), tmp_path)


def unreached(x):
    return torch.sin(x).clamp(-9, 9)


@pytest.mark.parametrize("place", ["a class", "a registry"])
def test_nor_a_patch_that_the_model_does_not_hold(tmp_path, monkeypatch, place):
    """A flag turns it on, so the script's text is the same."""

    def job():
        return job_of(module(activation=lambda h: F.SINES["plain"](h.sin())), steps=2)

    monkeypatch.setattr(F, "SINES", {"plain": torch.sin}, raising=False)
    samebits.train_reference(job(), tmp_path, until=1)
    upgrade(monkeypatch)
    with monkeypatch.context() as patch:
        if place == "a class":
            patch.setattr(torch.Tensor, "sin", unreached)
        else:
            patch.setitem(F.SINES, "plain", unreached)
        with pytest.raises(Refused, match="stored_job"):
            samebits.train_reference(job(), tmp_path)
    goes_on_only_as_stored(job(), tmp_path)


class Unsplit:
    choose = staticmethod(splits.choose)

    def __call__(self, calls, wishes):
        return self.choose(calls, {"*": "whole"})


def test_parameters_that_an_upgrade_would_store_otherwise_stay_as_they_are(tmp_path, monkeypatch):
    samebits.train_reference(begun := job_of(module(), steps=2), tmp_path / "whole")
    samebits.train_reference(begun, tmp_path / "run", until=1)
    monkeypatch.setattr(splits, "choose", Unsplit())
    monkeypatch.setattr(samebits, "__version__", "99.0")
    assert job_of(module(), steps=2).spec.weights != begun.spec.weights
    other = module()
    other.up.bias.data += 1
    with pytest.raises(Refused, match="starting weights"):
        samebits.train_reference(job_of(other, steps=2), tmp_path / "run")
    goes_on_only_as_stored(job_of(module(), steps=2), tmp_path / "run")
    assert digests(tmp_path / "run") == digests(tmp_path / "whole")


@pytest.mark.slow
def test_a_model_of_transformers_is_refused_with_any_config(tmp_path, monkeypatch):
    ids = np.random.default_rng(0).integers(3, VOCAB, (8, 6))

    def job(window):
        module = small("mistral", sliding_window=window, num_key_value_heads=2)
        return job_of(module, {"input_ids": ids, "labels": ids}, steps=2)

    samebits.train_reference(begun := job(8), tmp_path, until=1)
    upgrade(monkeypatch, sys.modules["transformers"])
    assert job(8).graph != begun.graph
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(9), tmp_path)
    goes_on_only_as_stored(job(8), tmp_path)


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (
            lambda y: torch.tensor([1.0, 2.0])[(y > 9).long()],
            lambda y: torch.tensor([1.0, 50.0])[(y > 9).long()],
        ),
        (lambda y: y != 0, lambda y: y != 1),
        (lambda y: y < 9, lambda y: (y < 9) * (y != 1)),
        (lambda y: torch.where(y < 9, y, 0), lambda y: torch.where(y < 9, y, 1)),
    ],
)
def test_an_edit_for_rows_that_never_come_is_refused(tmp_path, monkeypatch, before, after):
    def job(factor):
        return job_of(Net(loss=lambda x, y: (x.square() * factor(y)).mean()), steps=2)

    samebits.train_reference(job(before), tmp_path, until=1)
    upgrade(monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(after), tmp_path)


@pytest.mark.parametrize("recorded", [True, False])
def test_an_edit_that_changes_no_number_and_none_of_the_first_rows_is_refused(tmp_path, recorded):
    data = {"x": np.ones((4000, 6)), "y": np.ones((4000, 4))}
    data["y"][-1] = 2

    def job(target):
        return job_of(Net(loss=lambda x, y: F.mse_loss(x, target(y))), data, steps=2)

    first = job(lambda y: y * y)
    first.sources.captured_with["torch"] = "1.0"
    if not recorded:  # as in a run of release 0.3.0
        first.sources = without(first.sources, "own_lines")
    samebits.train_reference(first, tmp_path, until=1)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(lambda y: y), tmp_path)
