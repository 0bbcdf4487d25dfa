"""A stored run whose job ended because a step had two results."""

import shutil

import samebits
from tests.frozen.later_runs import steps_of
from tests.frozen.undecided import STORED


def test_no_step_is_cleared_and_it_resumes(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    assert samebits.verify(run).unproven and not samebits.verify(run).problems
    assert samebits.status(run).unchecked == ((1, 9),)
    samebits.train_reference(STORED / "job.toml", run)
    assert steps_of(run) == (STORED / "steps.txt").read_text()
    assert samebits.verify(run).ok


def test_a_rewind_keeps_its_dispute(tmp_path):
    samebits.rewind(run := shutil.copytree(STORED / "run", tmp_path / "run"), 8)
    assert samebits.verify(run).unproven
