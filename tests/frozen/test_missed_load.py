"""A stored run keeps the load that missed its digest, until another load contradicts it."""

import shutil

import samebits
from samebits.cluster.protocol.new_evidence import after_a_load
from samebits.store.log.run_log import RunLog
from tests.frozen import wrong_answer
from tests.frozen.later_runs import steps_of
from tests.frozen.missed_load import CONFIG, MISS, STORED
from tests.frozen.test_later_runs import assert_holds_every_key


def test_it_opens_whole_and_resumes(tmp_path):
    assert_holds_every_key(run := shutil.copytree(STORED, tmp_path / "run"))
    samebits.train_reference(CONFIG, run)
    assert steps_of(run) == (wrong_answer.STORED / "steps.txt").read_text()
    assert samebits.verify(run).ok


def test_a_load_that_passes_puts_the_machines_of_both_in_doubt():
    state = RunLog.open(STORED).state
    assert state.rechecks.missed_loads == (MISS,)
    assert after_a_load(state, None, [MISS.place]).disputed.doubted == ("a", "b")
