"""Metrics in whole runs: through resumes, rewinds and forks, and out to each reader."""

import json
import subprocess
import sys
from functools import partial

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import samebits
from samebits import job as jobs
from samebits.cli import log
from samebits.errors import Refused
from samebits.results import metrics
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.frozen.jobs import Reporting
from tests.jobs import ROOT
from tests.results.test_metrics import DATA, Model
from tests.training.harness import tokens

SETTINGS = {"eval.every": 2, "eval.norms_every": 3, "checkpoint.every": 2}
CONFIG = """
model = {kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 32, vocab = 256}
data = {files = "train.npy", seq = 8}
train = {steps = 2, batch = 4}
held_out.web.files = "web.npy"
held_out.prose = {kind = "text", files = "prose.txt"}
"""


def job(model=None, data=DATA, batch=8):
    sets = {"web": tokens(9, data["mask"].shape[1], 33, 1), "same": data}
    train, schedule = samebits.Train(steps=6, batch=batch), samebits.Schedule(warmup=2)
    optimizer = samebits.Optimizer(lr=0.01)
    return samebits.Job(
        model or Model(), data, train, optimizer, schedule, held_out=data, held_out_sets=sets
    )


def logged(run):
    steps = RunLog.open(run).steps()
    return [replace(record, seconds=0, compute=(), rows=(), times=None) for record in steps]


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    run = tmp_path_factory.mktemp("whole")
    samebits.train_reference(job(), run, overrides=SETTINGS)
    return run


def test_each_number_is_logged_when_it_is_due(whole):
    steps = logged(whole)
    assert [r.tokens_seen for r in steps] == [32, 64, 96, 128, 160, 192]
    assert [r.lr for r in steps[:2]] == [0.005, 0.01]
    for name, due in {
        "train/accuracy": [1, 2, 3, 4, 5, 6],
        "eval/accuracy": [2, 4, 6],
        "eval/web/loss": [2, 4, 6],
        "weight_norm/blocks.1": [3, 6],
    }.items():
        assert [r.step for r in steps if name in r.scalars()] == due
    last = steps[-1]
    assert last.eval_loss == last.metrics["eval/same/loss"] != last.metrics["eval/web/loss"]


@pytest.mark.parametrize("train", [samebits.train_reference, partial(samebits.train, ranks=2)])
def test_a_held_out_loss_that_is_not_finite_is_none_and_stops_nothing(train, tmp_path):
    good = {"x": np.ones((8, 7)), "label": np.zeros(8, int)}
    bad = good | {"x": np.where(np.eye(8, 7), np.nan, 1)}
    sets = {"held_out": bad, "held_out_sets": {"bad": bad, "good": good}}
    train(
        samebits.Job(Reporting(), good, samebits.Train(3, 4), **sets), tmp_path, overrides=SETTINGS
    )
    _, scored, last = logged(tmp_path)
    assert (scored.eval_loss, scored.metrics["eval/bad/loss"], last.step) == (None, None, 3)
    finite = scored.scalars()
    assert finite["eval/good/loss"] > 0 and not finite.keys() & {"eval/loss", "eval/bad/loss"}


@pytest.mark.slow
def test_a_run_that_is_resumed_at_another_size_and_rewound_logs_the_same(whole, tmp_path):
    heard = {}
    options = {"overrides": SETTINGS, "on_step": lambda r: heard.update({r.step: r.metrics})}
    samebits.train(job(), tmp_path, ranks=2, tp=2, until=4, **options)
    samebits.rewind(tmp_path, 3)
    samebits.train(job(), tmp_path, ranks=3, tp=1, **options)
    assert logged(tmp_path) == logged(whole)
    assert heard == {r.step: r.metrics for r in logged(whole)}


@pytest.mark.slow
def test_they_need_no_code_to_resume_and_a_replay_checks_them(whole, tmp_path, monkeypatch):
    samebits.train_reference(job(), tmp_path, until=2, overrides=SETTINGS)
    stored = samebits.stored_job(tmp_path, DATA, held_out=DATA, held_out_sets=job().held_out_sets)
    samebits.train_reference(stored, tmp_path, overrides=SETTINGS)
    assert logged(tmp_path) == logged(whole)
    assert samebits.replay(tmp_path, data=DATA, plain=True).ok
    monkeypatch.setattr(metrics, "if_finite", lambda _: 0.25)
    assert not samebits.replay(tmp_path, data=DATA, plain=True).ok


def test_a_fork_can_add_metrics_and_keeps_the_digests(whole, tmp_path):
    samebits.train_reference(job(Model(lambda *_: None)), tmp_path / "silent", until=2)
    samebits.fork(tmp_path / "silent", job(), tmp_path / "fork")
    samebits.train_reference(job(), tmp_path / "fork", overrides=SETTINGS)
    assert logged(tmp_path / "fork") == logged(whole)[2:]


def test_a_fork_with_other_rows_goes_on_from_its_parents_tokens(tmp_path):
    longer = job(data=tokens(40, 10, 33), batch=4)
    samebits.train_reference(job(), tmp_path / "parent", until=2)
    samebits.fork(tmp_path / "parent", longer, tmp_path / "fork")
    samebits.train_reference(longer, tmp_path / "fork", until=4)
    assert [r.tokens_seen for r in logged(tmp_path / "fork")] == [104, 144]


def test_the_log_command_and_the_report_show_them(whole, tmp_path):
    lines = CliRunner().invoke(log.command, [str(whole), "--json"]).output.splitlines()
    assert [json.loads(line)["metrics"] for line in lines] == [r.metrics for r in logged(whole)]
    assert "eval/web/accuracy 0." in CliRunner().invoke(log.command, [str(whole)]).output
    samebits.report(whole, tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    for words in (
        "Learning rate",
        "accuracy, by step",
        "<title>web</title>",
        "<title>blocks.2</title>",
    ):
        assert words in page


@pytest.fixture
def config(tmp_path):
    for name, seed in ("train", 0), ("web", 1):
        np.save(tmp_path / name, np.random.default_rng(seed).integers(0, 256, 200, np.uint16))
    (tmp_path / "prose.txt").write_text("The same bits in any layout. " * 5)
    (tmp_path / "job.toml").write_text(CONFIG)
    return tmp_path / "job.toml"


def test_a_configs_sets_can_be_added_at_a_restart(config, tmp_path):
    samebits.train_reference(config, tmp_path / "run", until=1)
    samebits.train_reference(
        config, tmp_path / "run", overrides={"held_out.again.files": "web.npy"}
    )
    found = logged(tmp_path / "run")[-1].metrics
    assert list(found) == ["eval/again/loss", "eval/prose/loss", "eval/web/loss"]
    assert found["eval/again/loss"] == found["eval/web/loss"] != found["eval/prose/loss"]


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"held_out.web.files": "train.npy"}, "In held_out.web: .* among the training files"),
        ({"held_out.web.files": "absent.npy"}, "In held_out.web: .*absent.npy"),
        ({"held_out.web.seq": 4}, "held-out set web has the fields"),
        ({"held_out.files": "web.npy"}, "must be a table"),
        ({"held_out.9.files": "web.npy"}, "start with a letter"),
    ],
)
def test_bad_sets_are_refused(config, change, message):
    with pytest.raises(Refused, match=message):
        jobs.load(config, change)


@pytest.mark.slow
def test_the_mlflow_example_stores_what_the_log_has(tmp_path, monkeypatch):
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    mlflow = needs.module("mlflow")
    command = [sys.executable, ROOT / "examples" / "track_with_mlflow.py", "run", "mlflow.db"]
    subprocess.run(command, cwd=tmp_path, check=True)
    monkeypatch.chdir(tmp_path)
    client = mlflow.MlflowClient(f"sqlite:///{tmp_path / 'mlflow.db'}")
    (run,), steps = client.search_runs(["0"]), logged(tmp_path / "run")
    for name in "train/accuracy", "train/lr", "eval/noisy/accuracy", "grad_norm/up":
        stored = {x.step: x.value for x in client.get_metric_history(run.info.run_id, name)}
        assert stored == {r.step: r.scalars()[name] for r in steps if name in r.scalars()} != {}
    assert steps[-1].metrics["eval/clean/accuracy"] > 0.9
