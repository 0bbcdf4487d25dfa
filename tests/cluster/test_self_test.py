"""A lone host that fails its self-test casts doubt on the steps that its machine last took."""

import os
import shutil
import subprocess
import sys
from functools import partial

import pytest

import samebits
from samebits.arithmetic import selftest
from samebits.reference.trainer import Reference
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from samebits.trust.faults import Gap
from tests import jobs
from tests.cluster.test_reference_search import DELAYED

FAILING = """
import sys
from samebits.arithmetic import selftest
from samebits.cli import main

selftest.KNOWN["rows"] = ""
main(sys.argv[1:])
"""


@pytest.mark.slow
def test_they_are_kept_but_no_later_sweep_can_clear_them(tmp_path):
    samebits.train(jobs.small_job(), tmp_path, ranks=1, until=2)
    # With no threads, the ranks are forks, and inherit the wrong answer.
    env = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-c", FAILING, "train", "--run", tmp_path, "--ranks", "1"]
    done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
    assert done.returncode == samebits.Diverged.exit_code and "self-test" in done.stderr
    assert RunLog.open(tmp_path).state.saved == 2
    mend(tmp_path)
    samebits.train(None, tmp_path, ranks=1, until=3)
    assert RunLog.open(tmp_path).state.checks.gaps == (Gap(1, 2),)


def mend(run):
    samebits.readmit(run, machine.name())


def fail_in_the_reference(job, run):
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(selftest.KNOWN, "rows", "")
        with pytest.raises(samebits.Diverged, match="self-test got wrong bits"):
            samebits.train_reference(job, run)


def stop_in_the_recheck(job, run):
    def on_event(event):
        if "to recheck" in str(event):
            raise TimeoutError

    with pytest.raises(TimeoutError):
        samebits.train_reference(job, run, on_event=on_event)


trainers = pytest.mark.parametrize(
    "train", [samebits.train_reference, partial(samebits.train, ranks=2)], ids=["one", "ranks"]
)


def train_wrongly(job, run, until):
    """From step 2 on."""

    def gradients(self, step):
        loss, count, found = real(self, step)
        return loss, count, {name: -each if step > 1 else each for name, each in found.items()}

    real = Reference.gradients
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Reference, "gradients", gradients)
        samebits.train_reference(job, run, until=until)


@pytest.mark.parametrize("case", ["amended isa", "older log"])
def test_nothing_hides_the_steps_to_recheck(case, tmp_path):
    job, run = jobs.small_job(), tmp_path / "run"
    samebits.train_reference(job, run, until=1)
    if case == "amended isa":
        samebits.amend(run, {"layout.isa": "numpy"})
    shutil.copytree(run / "log", tmp_path / "log")
    train_wrongly(job, run, until=3)
    if case == "older log":
        shutil.rmtree(run / RunLog.open(run).checkpoint(1).folder)
        shutil.rmtree(run / "log")
        shutil.copytree(tmp_path / "log", run / "log")
        samebits.recover(run)
    fail_in_the_reference(job, run)
    mend(run)
    with pytest.raises(samebits.Diverged, match=r"Step [23] was redone"):
        samebits.train_reference(job, run)


@pytest.mark.slow
@trainers
def test_nothing_builds_on_the_wrong_steps_of_a_reference_that_failed(train, tmp_path, monkeypatch):
    job = jobs.small_job()
    train_wrongly(job, tmp_path, until=3)
    fail_in_the_reference(job, tmp_path)
    mend(tmp_path)
    for reason in "Step 2 was redone", "It takes another machine":
        with pytest.raises(samebits.Diverged, match=reason):
            train(job, tmp_path)
    monkeypatch.setenv("NODE_NAME", "another")
    events = []  # Its redo confirms the first, which had no machine in common with it.
    assert train(job, tmp_path, on_event=events.append).reason == "finished"
    assert "Steps 2 to 3 are voided" in str(events) and samebits.replay(tmp_path).ok


@pytest.mark.slow
@trainers
@pytest.mark.parametrize("spec", [{}, DELAYED], ids=["plain", "delayed"])
def test_a_bad_install_costs_the_reference_no_checkpoint(train, spec, tmp_path, monkeypatch):
    job, events = jobs.small_job(**spec), []
    samebits.train_reference(job, tmp_path, until=1)
    samebits.amend(tmp_path, {"optimizer.lr": 0.0123})
    samebits.train_reference(job, tmp_path, until=3)
    samebits.amend(tmp_path, {"optimizer.lr": 0.0234})
    kept = RunLog.open(tmp_path).state.latest
    fail_in_the_reference(job, tmp_path)
    mend(tmp_path)
    assert train(job, tmp_path, on_event=events.append).reason == "finished"
    assert "to recheck steps 2 to 3" in str(events)
    assert kept in RunLog.open(tmp_path).state.checkpoints
    assert samebits.verify(tmp_path).unproven
    monkeypatch.setenv("NODE_NAME", "another")
    assert train(job, tmp_path).reason == "finished"
    assert samebits.verify(tmp_path).ok and samebits.replay(tmp_path).ok


def test_passing_the_next_test_does_not_let_a_machine_prove_its_own_steps(tmp_path):
    job = jobs.small_job()
    train_wrongly(job, tmp_path, until=3)
    fail_in_the_reference(job, tmp_path)
    with pytest.raises(samebits.Diverged, match=r"It takes another machine.*samebits readmit"):
        train_wrongly(job, tmp_path, until=3)
    assert samebits.verify(tmp_path).unproven


def test_a_failure_before_the_run_has_begun_writes_nothing(tmp_path):
    fail_in_the_reference(jobs.small_job(), tmp_path / "run")
    assert not (tmp_path / "run").exists()


@pytest.mark.slow
def test_the_reference_keeps_the_progress_of_a_recheck_when_it_is_stopped(tmp_path):
    job, events = jobs.small_job(), []
    samebits.train_reference(job, tmp_path, until=3)
    fail_in_the_reference(job, tmp_path)
    mend(tmp_path)
    stop_in_the_recheck(job, tmp_path)
    assert samebits.train(job, tmp_path, ranks=2, on_event=events.append).reason == "finished"
    assert "to recheck steps 2 to 3" in str(events)
    assert not list(tmp_path.glob("checkpoints/step-000000001-*"))
