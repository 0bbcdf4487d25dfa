"""Runs of earlier releases go on from their stored graphs. If a test here fails, fix the code.

second_release_traces.txt has the hash that release 0.2.0 gave each expression's spec. A change to
one makes the users of such code resume from the run alone, so it belongs in the changelog.
"""

import shutil
from pathlib import Path

import pytest

import samebits
from samebits.compat.old_graphs import by_the_first_rules
from tests.frozen.edition1 import CHANGED, DATA, REFUSED, job_of, steps_of

STORED = Path(__file__).parent / "first_release"
LINES = (STORED.parent / "second_release_traces.txt").read_text()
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


@pytest.mark.slow
@pytest.mark.parametrize(("hash", "expression"), TRACES, ids=[each for _, each in TRACES])
def test_code_traces_as_in_the_second_release(hash, expression):
    assert by_the_first_rules(job_of(expression)).spec.hash[:16] == hash


@pytest.mark.parametrize("expression", [*REFUSED, SAME])
def test_code_that_only_the_first_release_took_is_refused(expression):
    with pytest.raises(samebits.Refused):
        job_of(expression)


@pytest.mark.slow
@pytest.mark.parametrize("train", TRAINERS.values(), ids=TRAINERS)
@pytest.mark.parametrize(("name", "batch"), [("run", 4), ("fork", 3)])
def test_a_run_that_traces_differently_now_goes_on_as_it_is_told(tmp_path, train, name, batch):
    run = shutil.copytree(STORED / name, tmp_path / name)
    with pytest.raises(samebits.Refused, match=r"traced operations.*samebits\.stored_job"):
        train(job_of(MENDED, batch), run)
    assert samebits.replay(run, job=job_of(MENDED, batch), ranks=1).difference.kind == "model code"
    train(samebits.stored_job(run, DATA, held_out=DATA), run)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    assert samebits.committed_steps(run)[-1].eval_loss is not None
    assert samebits.replay(run, data=DATA, ranks=1).ok
    assert samebits.verify(run, parents=[STORED / "run"] if name == "fork" else []).ok


def test_a_new_run_and_a_fork_take_the_fixes(run, tmp_path):
    samebits.train_reference(samebits.stored_job(run, DATA), run)
    job = job_of(MENDED)
    samebits.train_reference(job, tmp_path / "new")
    (change,) = samebits.fork(run, job, tmp_path / "fork", step=3)[1]
    assert "traced operations" in change
    samebits.train_reference(job, tmp_path / "fork")
    assert len({steps_of(tmp_path / name)[-64:] for name in ("run", "new", "fork")}) == 3


def test_a_stored_job_needs_the_data_of_its_run(run):
    with pytest.raises(samebits.Refused, match="data is not the run's"):
        samebits.stored_job(run, DATA | {"x": DATA["x"] + 1})
    with pytest.raises(samebits.Refused, match="pass it as `data`"):
        samebits.stored_job(run)
