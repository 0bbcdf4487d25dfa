"""A stored run with a machine in doubt keeps that machine from training alone."""

import shutil

import pytest

import samebits
from tests.audit.runs import command
from tests.frozen import disputed, undecided
from tests.frozen.doubted import STORED
from tests.frozen.later_runs import steps_of


@pytest.mark.slow
def test_it_resumes_on_that_machine_only_after_a_readmit(tmp_path, monkeypatch):
    run, job = shutil.copytree(STORED, tmp_path / "run"), disputed.STORED / "job.toml"
    assert samebits.verify(run).ok and samebits.status(run).doubted == ("b",)
    assert f"samebits readmit {run} b" in command("status", run).stdout
    monkeypatch.setenv("NODE_NAME", "b")
    with pytest.raises(samebits.Diverged, match=r"b may not train alone.*readmit RUN b"):
        samebits.train_reference(job, run)
    samebits.readmit(run, ["b"])
    samebits.train_reference(job, run)
    assert steps_of(run) == (undecided.STORED / "steps.txt").read_text()
    assert samebits.verify(run).unproven
    monkeypatch.setenv("NODE_NAME", "c")
    samebits.train_reference(job, run)
    assert samebits.verify(run).ok
