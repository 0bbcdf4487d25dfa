"""`status`, `log --follow`, `diff`, `rows` and `verify` give one account of a run's history."""

import time
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import nn
from samebits.audit import step_history as history
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.audit.runs import command, lead, make_run

pytestmark = pytest.mark.filterwarnings("ignore:The learning rate jumps")


@pytest.fixture
def line(tmp_path):
    return make_run(tmp_path), tmp_path / "job.toml"


class Waits(Exception):
    pass


def condition(run, monkeypatch):
    """That of `status`, with which `--check` and `log --follow` must agree."""

    def sleep(_):
        raise Waits

    found = samebits.status(run)
    with monkeypatch.context() as patch:
        patch.setattr(history.time, "sleep", sleep)
        try:
            ended = not list(history.follow(RunLog.open(run)))
        except Waits:
            ended = False
    assert ended == found.healthy == (found.condition == "finished")
    return found.condition


def test_a_lengthened_run_is_no_longer_finished(line, monkeypatch):
    run, config = line
    samebits.train_reference(config, run)
    assert condition(run, monkeypatch) == "finished"
    samebits.amend(run, ["train.steps=30"])
    assert condition(run, monkeypatch) == "stopped"


@pytest.mark.parametrize("how", ["killed", "rewound", "superseded"])
def test_a_run_is_finished_once_its_last_step_is_saved(line, tmp_path, monkeypatch, how):
    run, config = line
    if how == "superseded":
        samebits.fork(run, config, tmp_path / "fork", step=8, supersede=True)
    else:
        samebits.train_reference(config, run)
    if how == "killed":
        (run / entry_name(RunLog.open(run).state.entries - 1)).unlink()
    if how == "rewound":
        samebits.rewind(run, 20)
    assert condition(run, monkeypatch) == "finished"


def test_a_host_that_no_longer_gets_rows_is_slow(run):
    log = RunLog.open(run)
    last, hosts = log.steps()[-1], tuple(Host(name, 1) for name in ("ada", "bo", "spare"))
    log.append(Generation(2, "ada", hosts, log.checkpoint(12), {}, ""))
    rows = {step: (3, 3, 0) if step == 13 else (6, 0, 0) for step in range(13, 80)}
    steps = (replace(last, step=n, compute=(1.0, 0.1, 0.1), rows=rows[n]) for n in rows)
    log.append(Steps(2, tuple(steps)))
    assert [speed.name for speed in samebits.status(run).speeds if speed.slow] == ["bo"]
    assert "slow: it no longer gets any rows" in command("status", run).stdout


def test_diff_compares_a_forks_origin(line, tmp_path):
    run, config = line
    samebits.train_reference(config, tmp_path / "other", until=12, overrides=["optimizer.lr=0.1"])
    for parent in ("run", "other"):
        samebits.fork(tmp_path / parent, config, fork := tmp_path / f"of-{parent}")
        found = samebits.diff(run, fork)
        assert (found.equal, bool(found.tensors)) == (parent == "run", parent == "other")


def test_diff_passes_runs_that_state_the_same_place_from_other_steps(line, tmp_path):
    (run, config), fork = line, tmp_path / "fork"
    samebits.fork(run, config, fork, overrides=["train.batch=4"])
    samebits.train_reference(config, fork, overrides=["train.batch=4"])
    samebits.amend(run, ["train.batch=4"])
    samebits.amend(run, ["checkpoint.seconds=120"], step=16)
    samebits.train_reference(config, run)
    assert samebits.diff(run, fork).equal and samebits.diff(fork, run).equal


def small_job(activation, steps):
    class Model(nn.Module):
        def __init__(self):
            self.up, self.down = nn.ColumnLinear(4, 8), nn.RowLinear(8, 1)

        def forward(self, batch):
            return nn.mse_loss(self.down(activation(self.up(batch["x"]))), batch["y"])

    x = np.arange(64).reshape(16, 4) / 64
    return samebits.Job(Model(), {"x": x, "y": x[:, :1]}, samebits.Train(steps, 4))


def test_a_changed_model_is_named_beside_a_changed_length(tmp_path):
    samebits.train_reference(small_job(nn.tanh, 2), tmp_path / "run")
    _, changes = samebits.fork(tmp_path / "run", small_job(nn.gelu, 4), tmp_path / "fork")
    assert len(changes) == 2 and "traced operations" in changes[1]


@pytest.mark.slow
def test_every_committed_step_of_a_superseded_run_can_be_looked_at(line, tmp_path):
    run, config = line
    before = samebits.rows(run, 10)
    samebits.fork(run, config, tmp_path / "fork", step=8, supersede=True)
    assert samebits.rows(run, 10) == before
    assert samebits.inspect(run, 10, ranks=1).logged


def test_steps_that_were_lost_and_redone_count_and_can_be_voided(line):
    run, config = line
    samebits.prune(run, [8])
    samebits.rewind(run, 11)
    for each in list(RunLog.open(run).history()):
        if isinstance(each.entry, Steps) and 5 <= each.entry.records[0].step <= 8:
            (run / entry_name(each.index)).write_text("")
    samebits.skip_damaged(run)
    samebits.train_reference(config, run, until=14)
    assert [record.step for record in samebits.committed_steps(run)] == list(range(1, 15))
    samebits.rewind(run, 6)
    samebits.amend(run, ["train.skip=[7]"])
    samebits.train_reference(config, run, until=14)
    assert samebits.verify(run).ok


def test_an_export_whose_checkpoint_goes_while_it_is_checked_is_unchecked(line, monkeypatch):
    run, _ = line
    samebits.export(run, out := run.parent / "out", step=8)
    real = samebits.interop.export.provenance.CheckpointReader

    def overtaken(*arguments):
        if 8 in samebits.status(run).checkpoints:
            samebits.prune(run, [8])
        return real(*arguments)

    monkeypatch.setattr("samebits.interop.export.provenance.CheckpointReader", overtaken)
    found = samebits.verify_export(out)
    assert not found.problems and "no checkpoint of step 8" in found.unchecked


@pytest.mark.slow
def test_inspect_gives_the_gradient_of_a_weighted_mean(tmp_path):
    torch = needs.module("torch")

    class Weighted(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(4, 4)

        def forward(self, x, label, weight):
            losses = torch.nn.functional.cross_entropy(self.layer(x), label, reduction="none")
            return (losses * weight).sum() / weight.sum()

    x = np.random.default_rng(0).random((8, 4), np.float32)
    data = {"x": x, "label": x.argmax(1), "weight": 10 + 20 * x[:, 0]}
    model, weights = samebits.from_torch(module := Weighted())
    job = samebits.Job(model, data, samebits.Train(1, 8), weights=weights)
    samebits.train_reference(job, tmp_path / "run")
    module(**{name: torch.from_numpy(values) for name, values in data.items()}).backward()
    seen = samebits.inspect(tmp_path / "run", 1, ranks=1, data=data).gradient("layer.weight")
    assert seen == pytest.approx(module.layer.weight.grad.numpy(), abs=1e-5)


def test_a_fork_never_turns_a_square_weight(tmp_path):
    def job(kind):
        class Model(nn.Module):
            def __init__(self):
                self.up, self.down = nn.ColumnLinear(16, 16), kind(16, 16, bias=False)

            def forward(self, batch):
                hidden = self.up(batch["x"])
                hidden = hidden if kind is nn.RowLinear else nn.gather(hidden)
                return nn.mse_loss(nn.gather(self.down(hidden)), batch["x"])

        return samebits.Job(Model(), {"x": np.eye(16)}, samebits.Train(4, 4))

    samebits.train_reference(job(nn.RowLinear), tmp_path / "run", until=2)
    with pytest.raises(samebits.Refused, match=r"down\.weight is split by its inputs"):
        samebits.fork(tmp_path / "run", job(nn.ColumnLinear), tmp_path / "fork")


def test_a_superseded_job_is_not_finished_while_it_still_trains(line, tmp_path, monkeypatch):
    run, config = line
    log = RunLog.open(run)
    log.append(Generation(2, "ada", (Host("ada", 1),), log.checkpoint(12), {}, ""))
    log.append(Steps(2, (replace(log.steps()[-1], step=13),)))
    samebits.fork(run, config, tmp_path / "fork", supersede=True)
    later = time.time() + 3600
    lead(log, "training", seconds=1800.0)
    assert samebits.status(run).condition == "training"
    with monkeypatch.context() as patch, pytest.raises(Waits):
        patch.setattr(history.time, "sleep", Mock(side_effect=Waits))
        list(history.follow(RunLog.open(run)))
    monkeypatch.setattr(time, "time", lambda: later)  # It was killed.
    assert condition(run, monkeypatch) == "finished"
