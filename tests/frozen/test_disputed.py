"""A stored run whose disputed step has agreed in a recheck, and a fork from before that."""

import shutil

import samebits
from samebits.store.log.run_log import RunLog
from tests.frozen import undecided
from tests.frozen.disputed import STORED
from tests.frozen.later_runs import steps_of


def test_it_is_proven_and_resumes_with_no_second_recheck(tmp_path):
    run, events = shutil.copytree(STORED / "run", tmp_path / "run"), []
    assert RunLog.open(run).state.rechecks.dispute.step == 5 and samebits.verify(run).ok
    samebits.train_reference(STORED / "job.toml", run, on_event=events.append)
    assert "recheck" not in str(events)
    assert steps_of(run) == (undecided.STORED / "steps.txt").read_text()


def test_its_fork_says_that_a_folder_was_named():
    assert RunLog.open(STORED / "fork").state.start.parent.by_folder
