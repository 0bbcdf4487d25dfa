"""A state that has left the run, by a fork or a rewind, still answers for a wrong result in it."""

import shutil

import pytest
from msgspec.structs import replace

import samebits
from samebits.store.log.run_log import RunLog
from tests.trust.test_voids import go_on, job, log, recheck, void  # noqa: F401


@pytest.fixture
def run(log):  # noqa: F811
    """Host b was last cleared at step 5, of 12."""
    return log.store.url


@pytest.fixture
def fork(job, tmp_path):  # noqa: F811
    def make(parent, step, name="fork"):
        samebits.fork(parent, job, tmp_path / name, step=step)
        return tmp_path / name

    return make


def test_a_fork_of_voided_steps_is_unproven_until_they_are_redone_alike(run, fork):
    steps, sound, spoiled = samebits.committed_steps(run), fork(run, 4, "sound"), fork(run, 8)
    second = fork(spoiled, 8, "second")
    void(RunLog.open(run), 11, "b")
    assert "nothing has checked step 3" in samebits.verify(sound).unproven[0]
    for each in spoiled, second:
        (problem,) = samebits.verify(each).unproven
        assert "step 8" in problem and "Blame b" in problem
    recheck(RunLog.open(run), "ac")
    go_on(RunLog.open(run), "ac", steps[4:8])
    assert samebits.verify(spoiled).ok and samebits.verify(sound).ok


def test_verify_fails_a_fork_whose_origin_was_redone_otherwise(run, fork):
    steps, spoiled = samebits.committed_steps(run), fork(run, 8)
    void(RunLog.open(run), 11, "b")
    recheck(RunLog.open(run), "ac")
    go_on(RunLog.open(run), "ac", [*steps[4:7], replace(steps[7], digest="0" * 64)])
    assert not samebits.verify(spoiled).ok


def test_a_plain_rewind_or_a_lost_parent_is_nothing_against_a_fork(run, fork):
    forked = fork(run, 8)
    samebits.rewind(run, 4)
    assert samebits.verify(forked).ok
    shutil.rmtree(run)
    assert samebits.verify(forked).ok


def test_no_step_selects_a_rewound_checkpoint_of_a_host_that_was_then_found_wrong(run, fork):
    steps = samebits.committed_steps(run)
    samebits.rewind(run, 6)
    go_on(RunLog.open(run), "abc", steps[6:7])
    void(RunLog.open(run), 7, "b")
    with pytest.raises(samebits.Refused, match="step"):
        fork(run, 10)


def test_a_fault_that_began_after_a_rewind_is_nothing_against_what_it_left(run, fork):
    steps = samebits.committed_steps(run)
    samebits.rewind(run, 6)
    go_on(RunLog.open(run), "abc", steps[6:9], cleared=8)
    void(RunLog.open(run), 9, "b")
    assert samebits.verify(fork(run, 10)).ok
