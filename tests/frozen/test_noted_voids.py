"""A stored note of a void keeps its meaning. If this fails, fix the code."""

import shutil

import samebits
from samebits.store.log.entries import Rewound
from samebits.store.log.held_out import held_out_in
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.noted_voids import STORED


def test_the_second_void_is_repeated_and_the_first_not_again(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    (problem,) = samebits.verify(run).problems
    assert "Host b-0 is wrong." in problem
    samebits.recover(run)
    samebits.train_reference(STORED / "job.toml", run)
    state = RunLog.open(run).state
    assert [host.hostname for host in state.checks.suspects] == ["a", "b"]
    assert state.current.checkpoint.step == 1 and samebits.verify(run).ok
    assert steps_of(run) == (STORED / "steps.txt").read_text()


def test_lapsed_checks_and_the_repeated_void_leave_steps_uncleared():
    log = RunLog.open(STORED / "run")
    void = next(record for record in log.history() if isinstance(record.entry, Rewound))
    assert RunLog(log.store, void.index).state.checks.unchecked(0, 6) == ((1, 3),)
    assert void.state.checks.unchecked(0, 6) == ((1, 6),)


def test_the_set_that_a_restart_brought_is_known():
    log = RunLog.open(STORED / "run")
    brought = held_out_in(log.store, log.state.current)
    assert list(brought.sets) == ["more"] and brought.tables["more"]["kind"] == "zipf"
