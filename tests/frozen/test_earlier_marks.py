"""A stored run whose reference followed spot-checked hosts opens whole, and resumes to its bits."""

import shutil

import samebits
from samebits.store.log.run_log import RunLog
from tests.frozen.earlier_marks import STORED
from tests.frozen.later_runs import steps_of


def test_the_hosts_still_answer_for_their_last_steps_and_it_resumes(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    assert samebits.verify(run).ok
    samebits.train_reference(STORED / "job.toml", run)
    assert steps_of(run) == (STORED / "steps.txt").read_text()
    assert RunLog.open(run).state.checks.marks() == {"a": 4, "b": 4}
