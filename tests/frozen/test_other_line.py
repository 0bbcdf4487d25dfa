"""A stored note's `common` keeps its meaning. If this fails, fix the code."""

import shutil

import samebits
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.other_line import CONFIG, STORED


def test_it_goes_on_from_its_own_last_checkpoint(tmp_path):
    run = shutil.copytree(STORED, tmp_path / "run")
    assert list(run.glob("checkpoints/.voids/*"))
    assert samebits.recover(run, 8).step == 8
    samebits.train_reference(CONFIG, run)
    assert RunLog.open(run).state.current.checkpoint.step == 8
    assert steps_of(run) == CONFIG.with_name("steps.txt").read_text()
