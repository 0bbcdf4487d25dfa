"""After an upgrade that traces a model differently, a script's run goes on by `stored_job`."""

import os
import sys
from functools import partial
from pathlib import Path
from types import FunctionType, ModuleType, SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
from samebits.data import Zipf
from samebits.models.llama import Llama, LlamaConfig
from samebits.nn.purity import Watch
from tests import jobs, needs

DATA = {"x": np.linspace(-1, 1, 32, dtype=np.float32).reshape(8, 4)}
SETTINGS = SimpleNamespace(limit=9.0)


def as_its_own(module, function):
    """A function that looks as if a later release of `module` had it."""
    return FunctionType(function.__code__.replace(co_filename=module.__file__), vars(module))


def upgrade(monkeypatch, version="99.0"):
    """This release computes a linear layer by other operations, which round otherwise."""

    def forward(self, x):
        return functional.linear(x, self.weight, self.bias) * 1.1 / 1.1  # noqa: F821

    monkeypatch.setattr(nn.Linear, "forward", as_its_own(nn.modules, forward))
    monkeypatch.setattr(samebits, "__version__", version)


def mending_upgrade(monkeypatch):
    """This release multiplies what a linear layer gives by 1.5, where the earlier one was wrong."""

    def forward(self, x):
        return functional.linear(x, self.weight, self.bias) * 1.5  # noqa: F821

    upgrade(monkeypatch)
    monkeypatch.setattr(nn.Linear, "forward", as_its_own(nn.modules, forward))


def digests(run):
    return [step.digest for step in samebits.committed_steps(run)]


class Model(nn.Module):
    factor = 1.0

    def __init__(self, after, rate, table):
        self.layer, self.dropout = nn.Linear(4, 4), nn.Dropout(rate)
        self.after, self.table = after, table

    def forward(self, batch):
        h = self.after(self.dropout(self.layer(batch["x"]))) * self.factor + self.table
        return nn.mse_loss(h.clamp(-SETTINGS.limit, SETTINGS.limit), batch["x"])


def scaled(factor):
    return lambda h: h * factor


def job_of(after=None, rate=0.1, table=0.0, frozen=False):
    model = Model(after or scaled(2.0), rate, np.full(4, table, np.float32))
    model.layer.bias.requires_grad = not frozen
    return Job(model, DATA, Train(2, 4))


@pytest.fixture
def run(tmp_path):
    samebits.train_reference(job_of(), tmp_path / "whole")
    samebits.train_reference(job_of(), tmp_path / "run", until=1)
    return tmp_path / "run"


@pytest.mark.parametrize("train", [samebits.train_reference, partial(samebits.train, ranks=1)])
def test_the_script_is_refused_and_the_stored_job_goes_on(run, monkeypatch, train):
    before = job_of().graph
    upgrade(monkeypatch)
    assert job_of().graph != before
    with pytest.raises(Refused, match="stored_job"):
        train(job_of(), run)
    train(samebits.stored_job(run, DATA), run)
    assert digests(run) == digests(run.with_name("whole"))
    assert samebits.replay(run, data=DATA, plain=True).equal == 2


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_in_any_precision_and_with_adapters(tmp_path, monkeypatch, precision):
    def job():
        model, train = Llama(LlamaConfig(16, 1, 2, 16, 11)), Train(2, 4, precision=precision)
        return Job(model, Zipf(seq=5, vocab=11), train, lora=samebits.LoRA(dropout=0.1))

    def forward(self, ids):
        return nn.Embedding.forward(self, ids) * 1.1 / 1.1

    samebits.train_reference(begun := job(), tmp_path, until=1)
    llama = samebits.models.llama
    monkeypatch.setattr(llama.TokenEmbedding, "forward", as_its_own(llama, forward))
    monkeypatch.setattr(samebits, "__version__", "99.0")
    assert job().graph != begun.graph
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(), tmp_path)
    assert samebits.train_reference(samebits.stored_job(tmp_path, begun.data), tmp_path).step == 2


def test_also_if_the_upgrade_changes_what_the_script_computes(run, monkeypatch):
    mending_upgrade(monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job_of(), run)
    samebits.train_reference(samebits.stored_job(run, DATA), run)
    assert digests(run) == digests(run.with_name("whole"))


def test_a_fork_gets_the_new_graph_and_then_trains(run, monkeypatch):
    mending_upgrade(monkeypatch)
    samebits.fork(run, job_of(), fork := run.with_name("fork"))
    samebits.train_reference(job_of(), fork)
    assert digests(fork)[-1] != digests(run.with_name("whole"))[-1]


def test_a_config_goes_on_even_after_a_fix(tmp_path, monkeypatch):
    keys = jobs.SMALLER | {"train.steps": 2}
    train = partial(samebits.train_reference, jobs.TINY, overrides=keys)
    train(tmp_path / "whole")
    train(tmp_path / "run", until=1)

    def forward(self, ids):
        return nn.Embedding.forward(self, ids) * 1.5

    llama, events = samebits.models.llama, []
    monkeypatch.setattr(llama.TokenEmbedding, "forward", as_its_own(llama, forward))
    monkeypatch.setattr(samebits, "__version__", "99.0")
    with pytest.raises(Refused, match="stored_job"):
        train(tmp_path / "run", overrides=keys | {"model.norm_eps": 1e-7})
    train(tmp_path / "run", on_event=events.append)
    assert "stored graph" in events[0].text
    assert digests(tmp_path / "run") == digests(tmp_path / "whole")


EDITS = {
    "a function": lambda patch: job_of(after=lambda h: h.tanh()),
    "a closure": lambda patch: job_of(after=scaled(2.000001)),
    "a layer's setting": lambda patch: job_of(rate=0.1001),
    "an array": lambda patch: job_of(table=1e-9),
    "a frozen parameter": lambda patch: job_of(frozen=True),
    "a global": lambda patch: patch.setattr(SETTINGS, "limit", 8.0) or job_of(),
    "a class attribute": lambda patch: patch.setattr(Model, "factor", 1.1) or job_of(),
    "a patched class": lambda patch: (
        patch.setattr(nn.Dropout, "forward", lambda _, x: x) or job_of()
    ),
    "a patched function": lambda patch: (
        patch.setattr(nn, "mse_loss", lambda x, y: (x - y).abs().mean()) or job_of()
    ),
}


@pytest.mark.parametrize("edit", EDITS)
def test_an_upgrade_excuses_no_edit(run, monkeypatch, edit):
    upgrade(monkeypatch)
    job = EDITS[edit](monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job, run)
    assert samebits.replay(run, job=job, plain=True).difference.kind == "model code"


@pytest.mark.parametrize("name", ["mse_loss", "binary_cross_entropy_with_logits"])
def test_nor_a_librarys_global_that_the_script_sets(tmp_path, monkeypatch, name):
    def job(loss):
        monkeypatch.setattr(nn, "chosen_loss", getattr(nn, loss), raising=False)
        return Job(WithAChosenLoss(), DATA, Train(2, 4))

    samebits.train_reference(job("mse_loss"), tmp_path, until=1)
    upgrade(monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(name), tmp_path)


class WithAChosenLoss(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(4, 4)

    def forward(self, batch):
        return nn.chosen_loss(self.layer(batch["x"]), batch["x"])


@pytest.mark.slow
@pytest.mark.parametrize("edit", ["none", "no_grad", "loss", "hook"])
def test_nor_one_in_transformers_or_pytorch(tmp_path, monkeypatch, request, edit):
    torch, transformers = needs.module("torch"), needs.module("transformers")
    from tests.interop.pytorch.modules import VOCAB, small

    def job():
        model, weights = samebits.from_torch(small("llama", attention_dropout=0.1))
        ids = np.random.default_rng(0).integers(3, VOCAB, (8, 6))
        return Job(model, {"input_ids": ids, "labels": ids}, Train(2, 4), weights=weights)

    def forward(self, x):
        return self.down_proj(self.act_fn(self.gate_proj(x)) * 1.1 * self.up_proj(x) / 1.1)

    samebits.train_reference(begun := job(), tmp_path, until=1)
    llama, losses = transformers.models.llama.modeling_llama, transformers.loss.loss_utils
    later = as_its_own(llama, forward)
    monkeypatch.setattr(samebits, "__version__", "99.0")
    monkeypatch.setattr(
        llama.LlamaMLP, "forward", torch.no_grad()(later) if edit == "no_grad" else later
    )
    if edit == "loss":
        monkeypatch.setitem(losses.LOSS_MAPPING, "ForCausalLM", losses.ForMaskedLMLoss)
    if edit == "hook":
        hook = torch.nn.modules.module.register_module_forward_hook(
            lambda module, _, y: y * 1.1 if type(module) is llama.LlamaMLP else y
        )
        request.addfinalizer(hook.remove)
    again = job()
    assert again.graph != begun.graph
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(again, tmp_path)


def test_nothing_excuses_another_graph_without_an_upgrade(run, monkeypatch):
    upgrade(monkeypatch, samebits.__version__)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job_of(), run)


def imports_its_setting(h):
    from os import getenv

    return h * float(getenv("SCALE"))


@pytest.mark.parametrize(
    "after",
    [
        lambda h: h * float(os.environ["SCALE"]),
        lambda h: h * float(Path("scale").read_text()),
        lambda h: h * float(np.loadtxt("scale")),
        imports_its_setting,
        lambda h, find=os.getenv: h * float(find("SCALE")),
    ],
)
def test_nor_for_a_forward_that_reads_its_surroundings(tmp_path, monkeypatch, after):
    monkeypatch.chdir(tmp_path)

    def job(scale):
        monkeypatch.setenv("SCALE", scale)
        Path("scale").write_text(scale)
        with patch.object(Watch, "_require_no_outside_reads"):  # so that only the graphs tell
            return job_of(after)

    samebits.train_reference(job("2"), "run", until=1)
    upgrade(monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job("3"), "run")
    monkeypatch.undo()
    monkeypatch.chdir(tmp_path)
    assert samebits.train_reference(job("2"), "run").step == 2


class Forgetful(dict):
    def __getstate__(self):
        return None

    def __call__(self, h):
        return h * self.scale


@pytest.mark.parametrize("holder", ["an object that pickles less", "kernels", "trace"])
def test_nor_for_a_setting_that_is_easy_to_miss(tmp_path, monkeypatch, holder):
    """The user's own module may have the name of a library."""

    def job(scale):
        if holder.startswith("an object"):
            (after := Forgetful(kind="scaled")).scale = scale
            return job_of(after)
        module = ModuleType(holder)
        module.__file__, module.scale = str(tmp_path / f"{holder}.py"), scale
        exec("def after(h): return h * scale", vars(module))
        with monkeypatch.context() as patch:
            patch.setitem(sys.modules, holder, module)
            return job_of(module.after)

    samebits.train_reference(job(2), tmp_path / "run", until=1)
    upgrade(monkeypatch)
    with pytest.raises(Refused, match="stored_job"):
        samebits.train_reference(job(3), tmp_path / "run")
