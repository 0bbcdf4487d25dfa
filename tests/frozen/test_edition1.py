"""Runs of release 0.1.0 go on with the same script. If a test here fails, fix the code.

A change to what a function traces to needs a new edition: see samebits/nn/editions.py.
"""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

import samebits
from samebits.cluster.events import Notice
from tests.frozen.edition1 import CHANGED, DATA, REFUSED, job_of, steps_of

STORED = Path(__file__).parent / "first_release"
LINES = (STORED / "traces.txt").read_text() + (STORED / "refused.txt").read_text()
TRACES = [line.split(" ", 1) for line in LINES.splitlines()]
SAME = CHANGED.format(2.0)  # Its shapes no longer fit, as var's second argument has changed.
MENDED = SAME.replace("True", "keepdim=True")  # This one traces, but to other nodes than it did.
TRAINERS = {
    "train": lambda job, run, **options: samebits.train(job, run, ranks=2, hosts=2, **options),
    "join": lambda job, run, **options: samebits.join(job, run, ranks=1, **options),
    "reference": samebits.train_reference,
}


@pytest.fixture
def run(tmp_path):
    return shutil.copytree(STORED / "run", tmp_path / "run")


@pytest.mark.parametrize(("hash", "expression"), TRACES, ids=[each for _, each in TRACES])
def test_the_first_edition_traces_as_the_first_release_did(hash, expression):
    job = job_of(expression)
    assert bool(job.outdated) == (expression in REFUSED)
    assert replace(job.seal(), graph=job._graphs[1]).hash[:16] == hash


@pytest.mark.parametrize("train", TRAINERS.values(), ids=TRAINERS)
@pytest.mark.parametrize(("name", "batch"), [("run", 4), ("fork", 3)])
@pytest.mark.parametrize("code", [SAME, MENDED])
def test_a_stored_run_keeps_its_bits(tmp_path, train, name, batch, code):
    run, job, events = shutil.copytree(STORED / name, tmp_path / name), job_of(code, batch), []
    train(job, run, on_event=events.append)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    assert any(isinstance(each, Notice) and "stored graph" in each.text for each in events)
    assert samebits.replay(run, job=job, ranks=1).ok and samebits.verify(run).ok


def test_a_new_run_and_a_fork_take_the_fixes(run, tmp_path):
    samebits.train_reference(job_of(SAME), run)
    job = job_of(MENDED)
    samebits.train_reference(job, tmp_path / "new")
    (change,) = samebits.fork(run, job, tmp_path / "fork", step=3)[1]
    assert "traced operations" in change
    samebits.train_reference(job, tmp_path / "fork")
    assert len({steps_of(tmp_path / name)[-64:] for name in ("run", "new", "fork")}) == 3


@pytest.mark.parametrize("train", TRAINERS.values(), ids=TRAINERS)
@pytest.mark.parametrize("edited", [CHANGED.format(2.000001), SAME.replace("softplus", "silu")])
def test_a_model_that_was_edited_is_refused(run, train, edited):
    with pytest.raises(samebits.Refused, match="traced operations"):
        train(job_of(edited), run)
    assert samebits.replay(run, job=job_of(edited), ranks=1).difference.kind == "model code"


def test_code_that_only_an_earlier_edition_traces_begins_nothing_new(run, tmp_path):
    job, new = job_of(SAME, batch=3), tmp_path / "new"
    samebits.train_reference(job_of(MENDED, batch=3), tmp_path / "later", until=1)
    for use in (
        lambda: samebits.train(job, new, ranks=1),
        lambda: samebits.train(job, tmp_path / "later", ranks=1),
        lambda: samebits.fork(run, job, new),
        lambda: samebits.plan(job),
    ):
        with pytest.raises(samebits.Refused, match="don't broadcast"):
            use()
    assert not (new / "log").exists()


def test_an_edit_that_only_the_first_edition_would_miss_is_refused(tmp_path):
    """var's second argument was keepdim, so these two were once the same model."""
    samebits.train_reference(job_of("x.var(-1)"), tmp_path, until=1)
    with pytest.raises(samebits.Refused, match="traced operations"):
        samebits.train_reference(job_of("x.var(-1, False)"), tmp_path)


@pytest.mark.parametrize("name", ["run", "fork"])
def test_a_stored_run_resumes_without_its_code(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / name)
    samebits.train(samebits.stored_job(run, DATA, held_out=DATA), run, ranks=2)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    assert samebits.committed_steps(run)[-1].eval_loss is not None
    with pytest.raises(samebits.Refused, match="data is not the run's"):
        samebits.stored_job(run, DATA | {"x": DATA["x"] + 1})
    with pytest.raises(samebits.Refused, match="pass it as `data`"):
        samebits.stored_job(run)
