"""A restored run has all that its backup has, and neither command destroys what the other needs."""

import shutil
from itertools import islice
from pathlib import Path

import pytest

import samebits
from samebits.errors import Damaged, Refused
from samebits.history import restore as module
from samebits.store import open_store
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.step_search import step_record
from samebits.store.restores.backup_marks import BACKUP_MARK
from tests import feeds
from tests.frozen import format4
from tests.history.test_backup import cut_off_at
from tests.history.test_restore import Killed, backup  # noqa: F401
from tests.jobs import small_job
from tests.store.checkpoints.test_sweep import steps_in
from tests.store.restores.test_restores import (  # noqa: F401
    SAVING,
    job,
    kept,
    prepare,
    run,
    spoil,
    state_of,
)
from tests.store.writer import Writer, flip, load

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def logged(run):
    return {record.step: record.digest for record in RunLog.open(run).steps()}


def while_it_copies(monkeypatch, action):
    def copy_files(*arguments):
        monkeypatch.setattr(module, "copy_files_named_by_hash", original)
        action()
        original(*arguments)

    original = module.copy_files_named_by_hash
    monkeypatch.setattr(module, "copy_files_named_by_hash", copy_files)


def die():
    raise Killed


@pytest.mark.parametrize("place", ["its run", "a new one", "its run, from a read-only backup"])
def test_a_backup_spares_what_a_restore_is_reading(local, backup, tmp_path, monkeypatch, place):
    def back_up():
        if "read-only" in place:  # The restore could have written nothing there.
            next(backup.glob("log/restoring-*")).unlink()
        samebits.backup(local.url, backup)

    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    writer.save(3, 4)
    target = open_store(tmp_path / "new") if place == "a new one" else local
    while_it_copies(monkeypatch, back_up)
    assert samebits.restore(backup, target.url).step == 2
    load(target, RunLog(target).state.latest)
    Writer(local).save(5, 6)
    samebits.backup(local.url, backup)
    assert 1 not in steps_in(open_store(backup)) and not [*tmp_path.glob("*/log/restoring-*")]


@pytest.mark.parametrize("has_gone_on", [False, True])
def test_and_what_one_that_was_cut_off_had_been_reading(local, backup, monkeypatch, has_gone_on):
    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    writer.save(3, 4)
    while_it_copies(monkeypatch, die)
    with pytest.raises(Killed):
        samebits.restore(backup, local.url)
    if has_gone_on:
        Writer(local).save(5)
    with pytest.warns(UserWarning, match="a restore that has not ended"):
        samebits.backup(local.url, backup)
    if has_gone_on:
        with pytest.raises(Refused, match=r"step 2 was cut off.* to step 5"):
            samebits.restore(backup, local.url)
    assert samebits.restore(backup, local.url, 2 if has_gone_on else None).step == 2
    load(local, RunLog(local).state.latest)


def test_one_that_never_stopped_the_job_is_not_taken_up_unasked(local, backup, monkeypatch):
    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(module, "holding_the_lease", lambda _: die())
        samebits.restore(backup, local.url)
    writer.save(3, 4)
    samebits.backup(local.url, backup)
    with pytest.raises(Refused, match="was cut off"):
        samebits.restore(backup, local.url)
    assert samebits.restore(backup, local.url, 4).step == 4
    assert not [*backup.glob("log/restoring-*")]


@pytest.mark.parametrize("has_a_mark", [True, False])
def test_swapped_arguments_change_nothing(prepare, run, backup, has_a_mark):
    prepare(run, 2)
    samebits.backup(run, backup)
    prepare(run, 6)
    if has_a_mark:
        shutil.rmtree(run / "cluster")
    else:
        (backup / BACKUP_MARK).unlink()
    files = {*run.rglob("*"), *backup.rglob("*")}
    with pytest.raises(Refused, match="is a backup"):
        samebits.restore(run, backup)
    assert {*run.rglob("*"), *backup.rglob("*")} == files
    assert samebits.restore(backup, run).step == 2


def test_a_backup_that_is_trained_is_a_run(prepare, run, backup, tmp_path):
    prepare(run, 2)
    samebits.backup(run, backup)
    prepare(backup, 4)
    samebits.backup(backup, tmp_path / "second")
    shutil.rmtree(backup / "log/000000")
    assert samebits.restore(tmp_path / "second", backup).step == 4


def test_after_a_rewind_it_has_the_backups_steps_and_amendment(prepare, run, backup):
    prepare(run, 1)
    samebits.amend(run, {"optimizer.lr": 1e-4}, step=11)
    samebits.rewind(run, 1)
    with pytest.raises(Killed):  # so that no pin keeps the backup's last checkpoint
        prepare(run, on_step=lambda record: record.step == 4 and die())
    samebits.amend(run, {"optimizer.lr": 2e-4}, step=12)
    samebits.backup(run, backup)
    prepare(run, 10)
    assert state_of(backup).latest not in state_of(run).with_files
    samebits.rewind(run, 1)
    samebits.amend(run, {"train.batch": 4}, withdraw=True)
    samebits.restore(backup, run)
    assert logged(run) == logged(backup)
    assert state_of(run).amendments == state_of(backup).amendments


@pytest.mark.parametrize("way", ["restore", "recover"])
def test_records_that_fit_in_no_one_entry_all_come_back(prepare, run, backup, monkeypatch, way):
    monkeypatch.setattr("samebits.history.adoption._MOST_RECORD_BYTES", 700)
    prepare(run, 9)
    samebits.backup(run, backup)
    samebits.rewind(run, 1)
    samebits.restore(backup, run) if way == "restore" else samebits.recover(run, 9)
    log = RunLog.open(run)
    assert (
        sum(bool(getattr(each.entry, "records", ())) for each in islice(log.newest_first(), 3)) > 2
    )
    assert logged(run) == logged(backup) and list(log.steps_after(0)) == list(range(1, 10))
    assert all(step_record(log, step).step == step for step in range(1, 10))
    prepare(run)
    assert samebits.verify(run).ok and samebits.replay(run, job=small_job(), plain=True).ok


def test_it_can_go_on_from_a_checkpoint_that_the_run_had_set_aside(prepare, run, backup):
    prepare(run, 4)
    samebits.backup(run, backup)
    spoil(run, 4)
    assert samebits.recover(run).step == 2 and samebits.backup(run, backup).ok
    assert samebits.restore(backup, run, 4).step == 4 and samebits.verify(run).ok


def test_it_tells_of_an_amendment_that_has_replaced_the_backups(prepare, run, backup):
    prepare(run, 2)
    samebits.amend(run, {"optimizer.lr": 1e-4}, step=8)
    samebits.backup(run, backup)
    samebits.amend(run, {"train.batch": 4}, step=8, withdraw=True)
    *_, withdrawn, later = samebits.restore(backup, run).changes
    assert withdrawn.startswith("Withdrawn") and "optimizer.lr" in withdrawn
    assert later.startswith("Kept") and "train.batch" in later


def test_later_amendments_stay_though_the_log_is_lost(prepare, run, backup):
    prepare(run, 2)
    samebits.backup(run, backup)
    prepare(run, 4)
    samebits.amend(run, {"optimizer.lr": 1e-4})
    prepare(run, 8)
    before = logged(run)
    shutil.rmtree(run / "log")
    samebits.restore(backup, run)
    prepare(run, 8)
    assert logged(run) == before


@pytest.mark.parametrize("mishap", ["rewind", "prune", "damage"])
def test_it_brings_back_all_that_the_backup_keeps(job, run, backup, mishap):
    keys = SAVING | {"checkpoint.keep_every": 2}
    samebits.train_reference(job, run, until=9, overrides=keys)
    samebits.backup(run, backup)
    if mishap != "damage":
        samebits.rewind(run, 2) if mishap == "rewind" else samebits.prune(run, [4, 6])
    for folder in run.glob("checkpoints/step-00000000[46]-*"):
        shutil.rmtree(folder)
    if mishap == "damage":
        samebits.recover(run)
        samebits.backup(run, backup)
    samebits.restore(backup, run)
    samebits.train_reference(job, run, overrides=keys)
    assert samebits.backup(run, backup).ok
    for place in run, backup:
        assert samebits.verify(place).checkpoints[:4] == (2, 4, 6, 8)


@pytest.mark.slow
def test_no_late_deletion_reaches_a_restored_chain(run, backup):
    job = format4.job("increments")
    samebits.backup(format4.taken_over("increments", run), backup)
    then = state_of(backup)
    samebits.train_reference(job, run, until=then.saved + 8, overrides=SAVING)
    before = logged(run)
    retired = kept_folders(then) - {each.folder for each in state_of(run).with_files}
    assert then.latest.is_increment and then.latest.folder in retired
    for _ in range(2):
        samebits.restore(backup, run)
        folders = set(run.glob("checkpoints/step-*"))
        for folder in retired:
            open_store(run).delete(folder)
        assert state_of(run).saved == then.saved and samebits.verify(run).ok
    samebits.restore(backup, run)
    assert set(run.glob("checkpoints/step-*")) == folders  # It makes no second copy.
    assert samebits.backup(run, backup).ok and samebits.verify(backup).ok
    samebits.train_reference(job, run, until=then.saved + 8, overrides=SAVING)
    assert logged(run) == before and samebits.replay(run, job=job, plain=True).equal


def test_a_restored_copy_is_deleted_once_it_is_retired(local, backup):
    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    writer.save(3, 4)
    samebits.restore(backup, local.url)
    samebits.backup(local.url, backup)
    Writer(local).save(5, 6)
    samebits.backup(local.url, backup)
    assert steps_in(local) == [3, 4, 5, 6] and steps_in(open_store(backup)) == [5, 6]


def test_a_backup_keeps_its_own_checkpoint_if_the_restored_copy_is_damaged(local, backup):
    writer = Writer(local).save(1, 2)
    first = writer.log.state.checkpoints[0]
    samebits.backup(local.url, backup)
    writer.save(3, 4)
    samebits.restore(backup, local.url)
    flip(next(local_shards(local, RunLog(local).checkpoint(1))), 100)
    assert samebits.backup(local.url, backup).lacking == (1,)
    load(open_store(backup), first)


def local_shards(store, checkpoint):
    return Path(store.path(checkpoint.folder)).glob("*.shard")


def test_a_fed_run_that_has_lost_its_rows_and_checkpoints_resumes(run, backup):
    job = feeds.job(feeds.unrepeatable, 8)
    samebits.train_reference(job, run, until=2, overrides=SAVING)
    samebits.backup(run, backup)
    samebits.train_reference(job, run, until=6, overrides=SAVING)
    for folder in "rows", "checkpoints":
        shutil.rmtree(run / folder)
    samebits.restore(backup, run)
    samebits.train_reference(job, run, overrides=SAVING)
    assert samebits.verify(run).ok


def test_the_advice_for_a_damaged_backup_works(prepare, run, backup):
    prepare(run, 4)
    samebits.backup(run, backup)
    prepare(run, 9)
    spoil(backup, 4)
    with pytest.raises(Damaged, match="pass --step 2"):
        samebits.restore(backup, run)
    assert samebits.restore(backup, run, 2).step == state_of(run).step == 2
    prepare(run, 6)
    assert samebits.backup(run, backup).ok and samebits.verify(run).ok


def test_a_run_is_known_though_no_entry_that_it_shares_can_be_read(prepare, run, backup):
    prepare(run, 2)
    samebits.backup(run, backup)
    prepare(run, 8)
    for index in range(state_of(backup).entries + 1):
        (run / entry_name(index)).write_bytes(b"")
    assert samebits.restore(backup, run).step == 2 and samebits.verify(run).ok


def test_readers_of_a_backup_that_was_cut_off_see_the_earlier_one(
    prepare, run, backup, monkeypatch
):
    prepare(run, 2)
    head = samebits.backup(run, backup).head
    prepare(run, 11)
    entries = [
        each.index for each in RunLog.open(run).history() if each.state and each.state.saved == 4
    ][:1]
    cut_off_at(monkeypatch, run, backup, entry_name(entries[0] + 1))
    assert state_of(backup).saved == 4
    found = samebits.verify(backup)
    assert found.ok and found.head == head == samebits.status(backup).head


def test_late_uploads_keep_no_retired_folder(run):
    job, store = format4.job("increments"), open_store(format4.taken_over("increments", run))
    last = state_of(run).latest
    late = {x: store.read(x) for x in (f"{last.folder}/manifest.json", f"{last.folder}/run.json")}
    samebits.train_reference(job, run, until=last.step + 6, overrides=SAVING)
    assert not (run / last.folder).exists()
    for name, data in late.items():
        store.create(name, [data])
    collect_garbage(store, state_of(run), ())
    assert not (run / last.folder).exists()
