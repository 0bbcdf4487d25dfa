"""The keys that tell of lost rows and of a broken chain keep their meaning."""

import shutil

import samebits
from samebits.store.checkpoints.retention import to_retire
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.lost_files import STORED, train
from tests.frozen.test_later_runs import assert_holds_every_key


def test_it_opens_whole_and_keeps_a_checkpoint_beside_the_broken_base():
    assert_holds_every_key(STORED)
    found = samebits.verify(STORED)
    assert found.ok and found.checkpoints == (1, 2, 3)
    assert "rows of step 2 were lost" in str(found.notes)
    assert not to_retire(RunLog.open(STORED).state)


def test_it_resumes_to_the_same_bits(tmp_path):
    train(run := shutil.copytree(STORED, tmp_path / "run"), 4)
    assert steps_of(run) == STORED.with_suffix(".txt").read_text()
    assert samebits.verify(run).checkpoints == (2, 3, 4)
