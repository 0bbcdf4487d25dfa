"""Which checkpoints a restored log keeps, once it has been brought forward or has revived one."""

import errno
import shutil

import pytest

import samebits
from samebits.store import open_store
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log.entries import Rewound, Saved
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from samebits.trust.faults import Fault, Suspect
from samebits.trust.unproven import open_voids
from tests.store.checkpoints.test_sweep import cut_log
from tests.store.restores.test_restores import (  # noqa: F401
    SAVING,
    backup_at,
    job,
    kept,
    prepare,
    recovered,
    replace_folder,
    run,
    spoil,
    state_of,
    train,
)
from tests.store.writer import spied

# ruff: noqa: F811

BAD_HOSTS = (Suspect("bad-1", "bad", confirmed=True),)


@pytest.fixture
def restored(job, run, tmp_path):
    """Its log ends at step 1, and its checkpoints are of steps 3, 6, 9 and 10."""
    keys = SAVING | {"checkpoint.keep_every": 3}
    samebits.train_reference(job, run, until=1, overrides=keys)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.train_reference(job, run, until=10, overrides=keys)
    samebits.prune(run, [1])
    replace_folder(backup, run, "log")
    samebits.recover(run)
    return run


def test_those_of_keep_every_are_taken_up_too(restored, prepare):
    prepare(restored)
    assert kept(restored) == [3, 6, 9, 10, 12] and samebits.verify(restored).ok
    assert samebits.rewind(restored, 8) == 6


def test_the_one_before_stands_in_if_it_is_damaged_later(prepare, train, job, run, tmp_path):
    backup = backup_at(job, run, 2, tmp_path / "backup", until=10)
    replace_folder(backup, run, "log")
    samebits.recover(run)
    prepare(run, 10)
    spoil(run, 10)
    train(run)
    assert state_of(run).current.checkpoint.step == 8 and samebits.verify(run).ok


def test_a_pinned_checkpoint_that_the_log_never_named_stays(prepare, train, run):
    prepare(run, 5)
    log = RunLog.open(run)
    cut_log(log.store, next(r.index for r in log.history() if r.entry == Saved(log.state.latest)))
    shutil.rmtree(run / state_of(run).latest.folder)
    samebits.recover(run)
    train(run)
    assert kept(run) == [5, 10, 12]


@pytest.mark.parametrize(("until", "saved"), [(7, 7), (3, 6)])
def test_an_earlier_until_calls_no_missing_checkpoint_saved(prepare, train, run, until, saved):
    prepare(run, 8)
    shutil.rmtree(run / state_of(run).latest.folder)
    assert train(run, until).saved == saved


def test_a_run_superseded_from_a_later_checkpoint_ends(job, prepare, train, run, tmp_path):
    prepare(run, 1)
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    replace_folder(backup, run, "log")
    samebits.recover(run)
    samebits.fork(run, job, tmp_path / "fork", supersede=True)
    assert train(run).reason == "finished"


@pytest.mark.parametrize("by", ["a wrong result", "a user"])
def test_a_log_from_before_a_void_goes_back_too(prepare, job, run, tmp_path, by):
    for until in 4, 7:
        prepare(run, until)
    backup, log = shutil.copytree(run, tmp_path / "backup"), RunLog.open(run)
    later = tuple((c.step, c.generation) for c in log.state.checkpoints if c.step > 5)
    fault = Fault(2, 6, (), "It was wrong.", 5, 7, later, 2, set_aside=later)
    assert log.append(Rewound(5, fault=fault if by == "a wrong result" else None, settles=True))
    replace_folder(backup, run, "log")
    recovered(run, prepare, "older backup")
    prepare(run, 9)
    assert state_of(run).current.checkpoint.step == 4
    prepare(run)
    assert state_of(run).current.checkpoint.step == 9 and samebits.verify(run).ok


def test_a_checkpoint_that_a_wrong_result_voided_is_no_spare(prepare, train, run, tmp_path):
    prepare(run, 5)
    log = RunLog.open(run)
    slot = next(r.index for r in log.history() if r.entry == Saved(log.state.latest))
    fault = Fault(1, 5, BAD_HOSTS, "It was wrong.", 4, 5, ((5, 1),), 1, set_aside=((5, 1),))
    assert log.append(Rewound(4, fault=fault, settles=True))
    cut_log(log.store, slot)
    shutil.rmtree(run / state_of(run).latest.folder)
    with pytest.raises(samebits.Damaged, match="No whole checkpoint"):
        recovered(run, train, "lacks a void")


@pytest.mark.slow
@pytest.mark.parametrize("computers", [{"plain": True}, {"ranks": 2, "hosts": 2}])
def test_a_replay_passes_an_amendment_with_no_record_and_no_checkpoint(
    job, prepare, run, tmp_path, computers
):
    prepare(run, 1)
    samebits.amend(run, {"optimizer.lr": 0.01}, step=7)
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    shutil.rmtree(next(run.glob("checkpoints/step-000000006-*")))
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup)
    found = samebits.replay(backup, job=job, **computers)
    assert found.ok and [(each.first, each.last) for each in found.steps] == [(1, 4), (11, 12)]
    with pytest.raises(samebits.Refused, match="step 6 was lost"):
        samebits.replay(backup, 1, 6, job=job, plain=True)


def test_no_reader_takes_a_checkpoint_whose_void_the_log_lacks(prepare, job, run, tmp_path):
    prepare(run, 5)
    log = RunLog.open(run)
    fault = Fault(1, 5, (), "It was wrong.", 4, 5, ((5, 1),), 1, set_aside=((5, 1),))
    assert log.append(Rewound(4, fault=fault, settles=True))
    cut_log(log.store, log.state.entries - 1)
    assert "It was wrong." in samebits.verify(run).problems[0]
    with pytest.raises(samebits.Damaged, match="It was wrong"):
        samebits.export(run, tmp_path / "export")
    with pytest.raises(samebits.Damaged, match="It was wrong"):
        samebits.fork(run, job, tmp_path / "fork")
    samebits.recover(run)
    prepare(run, 4)
    with pytest.raises(samebits.Refused, match="no checkpoint of step 5"):
        samebits.fork(run, job, tmp_path / "fork", step=5)
    assert samebits.verify(run).ok


@pytest.mark.parametrize(("step", "number"), [(2, errno.EACCES), (2, None), (4, errno.EIO)])
def test_a_folder_that_cannot_be_read_stops_no_look_for_marks(prepare, job, run, step, number):
    def around(method, name, call):
        if method != "list" and name.startswith(f"checkpoints/step-{step:09d}-"):
            raise OSError(number, "It can't be read")
        return call()

    prepare(run, 4)
    assert require_consistent(spied(open_store(run), around, patience=0)) is None


def void_after_step_4(run, hosts=(), sets_aside=True):
    log = RunLog.open(run)
    later = tuple((c.step, c.generation) for c in log.state.checkpoints if c.step > 4)
    number, last = log.state.generation, log.state.step
    aside = later if sets_aside else ()
    fault = Fault(number, 5, hosts, "It was wrong.", 4, last, later, number, set_aside=aside)
    assert log.append(Rewound(4, fault=fault, settles=True))
    collect_garbage(log.store, log.state)
    return log


@pytest.mark.parametrize("earlier_one_is_left", [True, False])
def test_what_was_saved_after_a_heeded_void_is_taken_up(
    prepare, train, run, tmp_path, earlier_one_is_left
):
    for until in 4, 5:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    void_after_step_4(run)
    prepare(run, 10)
    if not earlier_one_is_left:
        samebits.prune(run, [4])
    replace_folder(backup, run, "log")
    samebits.recover(run)
    train(run)
    assert state_of(run).current.checkpoint.step == 10


def test_a_void_that_an_older_log_heeds_can_start_a_search(prepare, job, run):
    prepare(run, 5)
    log = void_after_step_4(run, BAD_HOSTS)
    cut_log(log.store, log.state.entries - 1)
    samebits.recover(run)
    assert open_voids(state_of(run)) and state_of(run).checks.suspects == BAD_HOSTS


@pytest.mark.parametrize("sets_aside", [True, False])
def test_a_backup_that_is_copied_over_the_run_heeds_it_once(
    prepare, job, run, tmp_path, sets_aside
):
    prepare(run, 4)
    backup = backup_at(job, run, 6, tmp_path / "backup", until=12)
    void_after_step_4(run, sets_aside=sets_aside)
    shutil.rmtree(run / "log")
    shutil.copytree(backup, run, dirs_exist_ok=True)
    with pytest.raises(samebits.Damaged, match="It was wrong"):
        samebits.export(run, tmp_path / "export")
    samebits.recover(run)
    for until, start in (7, 4), (8, 7):
        prepare(run, until)
        assert state_of(run).current.checkpoint.step == start
    assert samebits.verify(run).ok and list(run.glob("checkpoints/step-000000006-gen-000002/*"))


def test_a_copy_that_was_trained_apart_keeps_its_steps(prepare, run, tmp_path):
    prepare(run, 4)
    copy = shutil.copytree(run, tmp_path / "copy")
    for each in run, copy:
        prepare(each, 7)
    void_after_step_4(run, sets_aside=False)
    shutil.rmtree(run / "log")
    shutil.copytree(copy, run, dirs_exist_ok=True)
    recovered(run, prepare, "lacks a void")
    prepare(run)
    assert state_of(run).current.checkpoint.step == 7


@pytest.mark.parametrize(("until", "start"), [(4, 4), (9, 9)])
def test_a_log_from_long_before_a_void_goes_forward_round_it(
    prepare, train, run, tmp_path, until, start
):
    prepare(run, 1)
    backup = shutil.copytree(run, tmp_path / "backup")
    for step in 4, 10:
        prepare(run, step)
    samebits.prune(run, [1])
    wrong = shutil.copytree(run / "checkpoints", tmp_path / "wrong")
    void_after_step_4(run, BAD_HOSTS, sets_aside=False)
    prepare(run, until)
    replace_folder(backup, run, "log")
    shutil.copytree(wrong, run / "checkpoints", dirs_exist_ok=True)
    samebits.recover(run)
    train(run)
    state = state_of(run)
    assert state.current.checkpoint.step == start and state.checks.suspects == BAD_HOSTS
    assert samebits.verify(run).ok


@pytest.mark.slow
def test_an_early_until_names_the_retired_checkpoint_that_is_whole(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 2, tmp_path / "backup", until=10)
    replace_folder(backup, run, "checkpoints")
    with pytest.raises(samebits.Damaged, match="--until 3 or later") as refusal:
        samebits.train(job, run, ranks=1, until=2)
    assert "rewind" not in str(refusal.value)
    assert samebits.train(job, run, ranks=1, until=3).saved == 3


def test_a_sample_that_ends_in_a_gap_of_the_log_goes_on_to_a_digest(job, prepare, run, tmp_path):
    prepare(run, 1)
    samebits.amend(run, {"optimizer.lr": 0.01}, step=7)
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    shutil.rmtree(next(run.glob("checkpoints/step-000000006-*")))
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup)
    found = samebits.replay(backup, sample=1, seed="h", plain=True)  # It draws the end at step 6.
    assert found.ok and found.sample == 2


def test_a_rotten_block_in_an_older_logs_checkpoint_lets_it_go_forward(prepare, run, tmp_path):
    prepare(run, 1)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 10)
    replace_folder(backup, run, "log")
    spoil(run, 1)
    with pytest.raises(samebits.Damaged, match="samebits recover"):
        prepare(run)
    samebits.recover(run)
    prepare(run)
    assert state_of(run).current.checkpoint.step == 10


def restore_step_1_beside_linked_checkpoints(prepare, run, tmp_path):
    (tmp_path / "disk").mkdir()
    run.mkdir()
    (run / "checkpoints").symlink_to(tmp_path / "disk")
    prepare(run, 1)
    backup = shutil.copytree(run, tmp_path / "backup", symlinks=True)
    prepare(run, 10)
    shutil.rmtree(run)
    backup.rename(run)


def test_a_recovery_holds_though_it_marks_no_linked_checkpoint(prepare, run, tmp_path):
    restore_step_1_beside_linked_checkpoints(prepare, run, tmp_path)
    samebits.recover(run, 0)
    prepare(run, 2)
    assert state_of(run).step == 2
