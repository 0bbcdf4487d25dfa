"""A stored run whose job ended because a step had two results."""

import shutil

from msgspec.structs import replace

import samebits
from samebits.store import RunLog
from samebits.store.authors import authors_of
from samebits.store.spans import between
from samebits.store.unproven import disputed_step, unproven_gaps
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


def test_the_loss_of_its_ending_proves_nothing(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    max(run.glob("log/*/*.json")).write_bytes(b"x")
    samebits.recover(run)
    assert between(unproven_gaps(RunLog.open(run).state), 5, 5) and samebits.verify(run).unproven
    samebits.train_reference(STORED / "job.toml", run)
    assert steps_of(run) == (STORED / "steps.txt").read_text() and samebits.verify(run).ok


def test_an_older_ending_names_the_step_only_in_its_text_and_no_author():
    state = RunLog.open(STORED / "run").state
    ended = replace(state.ended, differed=0, cause="Step 9 was redone with digest 1, but not 2.")
    state = replace(state, ended=ended, position=4)
    assert disputed_step(state) == 9 and authors_of(state, 9) == {""} and state.checks.machines
    assert {*state.checks.machines} < {gap.machine for gap in between(unproven_gaps(state), 9, 9)}
