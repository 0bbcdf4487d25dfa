"""A stored folder's file `voided` keeps its meaning. If this fails, fix the code."""

import shutil

import samebits
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.voided_marks import STORED


def resumed_from(run):
    samebits.recover(run)
    samebits.train_reference(STORED / "job.toml", run)
    return RunLog.open(run).state.current.checkpoint.step


def test_its_older_log_goes_on_from_the_checkpoint_before_the_marked_one(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    assert resumed_from(run) == 5
    assert steps_of(run) == (STORED / "steps.txt").read_text()
    assert samebits.verify(run).ok and samebits.replay(run, plain=True).ok


def test_nothing_but_the_mark_says_so(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run", ignore=shutil.ignore_patterns("voided"))
    assert resumed_from(run) == 8
