"""`recover --step` takes back all that a rewind gave up, and nothing of another trial."""

import shutil

import pytest

import samebits
from samebits.audit.step_history import follow
from samebits.results.record import StepRecord
from samebits.store.log.entries import Retired
from samebits.store.log.run_log import RunLog
from tests.jobs import small_job
from tests.store.restores.test_random_restores import digests
from tests.store.restores.test_restores import (  # noqa: F401
    SAVING,
    job,
    kept,
    prepare,
    recovered,
    replace_folder,
    run,
    state_of,
)
from tests.store.writer import flip

# ruff: noqa: F811


def test_the_run_gets_its_checkpoints_and_records_back(job, run):
    samebits.train_reference(job, run, until=10, overrides=SAVING | {"checkpoint.keep_every": 3})
    before = kept(run), digests(run)
    for step in 7, 3:
        samebits.rewind(run, step)
    samebits.recover(run, 10)
    assert (kept(run), digests(run)) == before and samebits.verify(run).ok
    assert [each.step for each in samebits.committed_steps(run, last=2)] == [9, 10]


def test_it_keeps_the_pins_and_amendments_that_came_since(prepare, run):
    prepare(run, 6)
    samebits.rewind(run, 2)
    prepare(run, 3)
    samebits.amend(run, {"optimizer.lr": 0.01}, step=9)
    samebits.recover(run, 6)
    prepare(run)
    assert kept(run) == [3, 6, 8, 10, 12]


def test_it_keeps_no_step_of_another_trial(prepare, run):
    prepare(run, 2)
    trials = []
    for rate, until in (0.002, 3), (0.05, 3), (0.01, 7), (0.05, 5):
        samebits.rewind(run, 2)
        samebits.amend(run, {"optimizer.lr": rate})
        prepare(run, until)
        trials.append(digests(run))
    samebits.recover(run, 7)
    assert digests(run) == trials[2] and kept(run) == [2, 6, 7]


@pytest.mark.parametrize("tool", ["backup", "a copy that deletes nothing"])
def test_a_backup_that_saw_the_rewind_follows(prepare, run, tmp_path, tool):
    def back_up():
        if tool == "backup":
            samebits.backup(run, copy)
        else:
            shutil.copytree(run, copy, dirs_exist_ok=True)

    copy = tmp_path / "copy"
    prepare(run, 6)
    back_up()
    samebits.rewind(run, 4)
    back_up()
    samebits.recover(run, 6)
    back_up()
    prepare(copy, 7)
    assert state_of(copy).current.checkpoint.step == 6
    assert not list(copy.glob("checkpoints/*/voided"))


def test_a_voided_checkpoint_gets_no_other_of_its_name_marked(prepare, run, tmp_path):
    prepare(run, 3)
    samebits.backup(run, copy := tmp_path / "copy")
    prepare(run, 4)
    samebits.amend(copy, {"optimizer.lr": 0.01, "checkpoint.keep_every": 4})
    prepare(copy, 6)
    shutil.copytree(copy / "checkpoints", run / "checkpoints", dirs_exist_ok=True)
    samebits.recover(run)
    prepare(run, 7)
    assert 4 in kept(run) and samebits.verify(run).ok


def test_a_restored_log_doesnt_bring_back_what_a_recovery_gave_up(prepare, run, tmp_path):
    for until in 4, 6:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 7)
    samebits.recover(run, 4)
    replace_folder(backup, run, "log")
    assert recovered(run, prepare, "lacks a rewind").step == 4


@pytest.mark.parametrize("until", [6, 7])
def test_nor_an_amendment_that_it_dropped(prepare, run, tmp_path, until):
    prepare(run, 6)
    samebits.rewind(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.5})
    backup = shutil.copytree(run, tmp_path / "backup", ignore=shutil.ignore_patterns("voided"))
    assert RunLog.open(run).append(Retired(()))
    samebits.recover(run, 6)
    prepare(run, until)
    shutil.rmtree(run / "log")
    shutil.copytree(backup, run, dirs_exist_ok=True)  # with the amendment's intent
    assert recovered(run, prepare, "amendment").step == until and not state_of(run).amendments


def test_a_recovery_that_was_undone_marks_nothing_again(prepare, run):
    prepare(run, 6)
    for step in 4, 6:
        samebits.recover(run, step)
    prepare(run, 6)
    assert not list(run.glob("checkpoints/*/voided"))
    shutil.rmtree(run / "log")
    assert samebits.recover(run).step == 6


def test_a_flipped_bit_in_a_mark_bars_no_undoing(prepare, run):
    prepare(run, 4)
    samebits.rewind(run, 2)
    (mark,) = run.glob("checkpoints/*/voided")
    flip(mark, 90)
    assert samebits.recover(run, 4).step == 4 and not mark.exists()


def test_a_follower_of_the_log_is_shown_the_steps_that_come_back(tmp_path):
    job, run = small_job(train__steps=6), tmp_path / "run"
    samebits.train_reference(job, run, until=4)
    followed = follow(log := RunLog.open(run))
    samebits.rewind(run, 1)
    samebits.recover(run, 4)
    samebits.train_reference(job, run)
    assert [each for each in followed if isinstance(each, StepRecord)] == log.steps()[1:]


def test_an_undo_after_the_same_steps_were_redone_keeps_what_was_pinned(tmp_path):
    job, run = small_job(train__steps=99), tmp_path / "run"

    def train_until(step):
        often = {"checkpoint.every": 2, "checkpoint.keep": 2}
        samebits.train_reference(job, run, until=step, overrides=often)

    for step in 2, 3, 5:
        train_until(step)
    samebits.rewind(run, 2)
    train_until(8)
    samebits.recover(run, 5)
    train_until(12)
    assert samebits.verify(run).checkpoints == (2, 3, 5, 10, 12)
