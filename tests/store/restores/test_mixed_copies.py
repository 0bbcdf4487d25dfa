"""A run's folder that holds parts of two histories, or a log from before a void."""

import errno
import shutil
import sys
import time

import pytest

import samebits
from samebits.errors import Damaged, Unavailable
from samebits.store import open_store
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log.entries import Retired, Rewound
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from samebits.trust.faults import Fault
from tests.store.checkpoints.test_sweep import copy_of, put_back
from tests.store.restores.test_restores import (  # noqa: F401
    backup_at,
    files_of,
    job,
    prepare,
    replace_folder,
    run,
    state_of,
    train,
    unchanged,
)
from tests.store.writer import Writer, spied

# ruff: noqa: F811


@pytest.mark.parametrize("until", [8, None])
def test_a_trained_backup_that_was_copied_over_its_run_is_refused(
    prepare, train, run, tmp_path, until
):
    prepare(run, 2)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, until)
    prepare(backup, 3)
    shutil.copytree(backup, run, dirs_exist_ok=True)
    files, entries = files_of(run, range(13)), state_of(run).entries
    with pytest.raises(Damaged, match=r"two histories.*samebits recover"):
        train(run)
    assert state_of(run).entries == entries
    samebits.recover(run)
    backups = files_of(run, [3])
    assert unchanged(files) and train(run).reason == "finished"
    assert unchanged(backups) and samebits.verify(run).ok


def spliced(tmp_path, steps):
    run, backup = tmp_path / "run", tmp_path / "backup"
    Writer(open_store(run)).save(1)
    shutil.copytree(run, backup)
    writer = Writer(open_store(run)).train(steps, batch=1).save(steps, steps + 1)
    Writer(open_store(backup)).save(2)
    shutil.copytree(backup, run, dirs_exist_ok=True)
    return writer


def test_a_splice_far_from_the_end_is_found_by_its_checkpoints(tmp_path, monkeypatch):
    monkeypatch.setattr("samebits.store.restores.splices.RECENT_ENTRIES", 5)
    with pytest.raises(Damaged, match="two histories"):
        require_consistent(spliced(tmp_path, 20).store)


def test_a_sweep_spares_what_the_other_history_of_a_spliced_log_saved(tmp_path, run):
    writer, files = spliced(tmp_path, 20), files_of(run, [2])
    collect_garbage(writer.store, writer.log.state)
    assert unchanged(files)


def test_a_sweep_spares_another_historys_checkpoint_under_a_retired_name(tmp_path, run):
    Writer(open_store(run)).save(1)
    backup = shutil.copytree(run, tmp_path / "backup")
    Writer(open_store(run), ranks=3).save(2)
    files = files_of(run, [2])
    Writer(open_store(backup)).save(2, 3, 4)
    shutil.copytree(backup, run, dirs_exist_ok=True)
    Writer(open_store(run))
    assert unchanged(files)


@pytest.mark.parametrize("by", ["a wrong result", "a user"])
def test_an_older_log_takes_up_no_voided_checkpoint(prepare, train, run, tmp_path, by):
    prepare(run, 2)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 5)
    prepare(run, 8)
    samebits.prune(run, [2])
    if by == "a user":
        samebits.rewind(run, 5)
    else:
        log = RunLog.open(run)
        later = tuple((c.step, c.generation) for c in log.state.checkpoints if c.step > 5)
        number = log.state.generation
        fault = Fault(number, 6, (), "It was wrong.", 5, 8, later, number, set_aside=later)
        assert log.append(Rewound(5, fault=fault, settles=True))
    replace_folder(backup, run, "log")
    samebits.recover(run)
    train(run, 9)
    assert state_of(run).current.checkpoint.step == 5


def test_a_writer_that_was_fenced_marks_nothing_as_voided(run):
    paused = Writer(open_store(run)).save(1)
    Writer(open_store(run)).save(2)
    assert not paused.log.append(Rewound(0))
    assert not list(run.glob("checkpoints/*/voided"))


def test_a_rewind_needs_no_room_beside_the_checkpoints(run):
    def around(method, name, call):
        if method == "create" and name.startswith("checkpoints/"):
            raise OSError(errno.ENOSPC, "No space left on device")
        return call()

    store = Writer(open_store(run)).save(1, 2).store
    assert RunLog(spied(store, around, patience=0)).append(Rewound(1))


def test_a_rewind_of_a_copy_marks_none_of_the_originals_linked_checkpoints(run, tmp_path):
    run.mkdir()
    (tmp_path / "large").mkdir()
    (run / "checkpoints").symlink_to(tmp_path / "large")
    Writer(open_store(run)).save(1, 2)
    samebits.rewind(shutil.copytree(run, tmp_path / "copy", symlinks=True), 0)
    assert not list(run.glob("checkpoints/*/voided"))


def test_an_old_entry_that_the_store_cannot_read_stops_no_start(run):
    def around(method, name, call):
        if method == "read" and name == entry_name(4):
            raise OSError("503 SlowDownRead")
        return call()

    writer = Writer(open_store(run)).save(1)
    retired = copy_of(writer.store, writer.log.state.latest.folder)
    writer.train(200, batch=1).save(200, 201)
    assert require_consistent(spied(writer.store, around, patience=0)) is None
    put_back(writer.store, retired)
    assert require_consistent(spied(writer.store, around, patience=0)) is None


def test_the_steps_of_an_amended_backup_dont_count_once_its_splice_is_skipped(
    prepare, job, run, tmp_path
):
    prepare(run, 2)
    backup = shutil.copytree(run, tmp_path / "backup")
    assert RunLog.open(run).append(Retired(()))  # Both generations then begin in the same slot.
    prepare(run)
    samebits.amend(backup, {"optimizer.lr": 0.5})
    prepare(backup, 3)
    shutil.copytree(backup, run, dirs_exist_ok=True)
    samebits.skip_damaged(run)
    assert samebits.replay(run, job=job, plain=True).ok


def test_the_next_start_marks_what_a_killed_rewind_did_not(run, monkeypatch):
    log = Writer(open_store(run)).save(1, 2).log
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr("samebits.store.log.run_log.notes_after_entry", lambda *_: sys.exit())
        log.append(Rewound(1))
    Writer(open_store(run))
    assert [mark.parent for mark in run.glob("checkpoints/*/voided")] == [
        run / state_of(run).voided[0].folder
    ]


@pytest.mark.slow
def test_an_outage_of_some_seconds_hides_no_splice(tmp_path):
    asked = []

    def around(method, name, call):
        if method == "read" and name == entry_name(2):
            asked.append(time.monotonic())
            if asked[-1] < asked[0] + 4:
                raise OSError("503 SlowDown")
        return call()

    with pytest.raises(Damaged, match="two histories"):
        require_consistent(spied(spliced(tmp_path, 20).store, around, patience=30))
    assert asked


@pytest.mark.parametrize(("failures", "error"), [(1, Damaged), (100, Unavailable)])
@pytest.mark.parametrize("begins_at", [entry_name(2), "manifest.json"])
def test_nor_does_one_that_outlasts_all_patience(tmp_path, begins_at, failures, error, monkeypatch):
    monkeypatch.setattr("samebits.store.restores.splices.RECENT_ENTRIES", 5)
    writer, failed = spliced(tmp_path, 20), []

    def around(method, name, call):
        if (failed or name.endswith(begins_at)) and len(failed) < failures:
            failed.append(name)
            raise OSError("503 SlowDown")
        return call()

    with pytest.raises(error):
        require_consistent(spied(writer.store, around, patience=0))
    assert failed


@pytest.mark.slow
def test_a_pack_of_the_replaced_entries_hides_no_splice(tmp_path, monkeypatch):
    for module in "log.records", "restores.missing_entries":
        monkeypatch.setattr(f"samebits.store.{module}.FOLDER_ENTRIES", 16)
    monkeypatch.setattr("samebits.store.restores.splices.RECENT_ENTRIES", 5)
    store = spliced(tmp_path, 40).store
    assert store.files("log-packs")
    with pytest.raises(Damaged, match="two histories"):
        require_consistent(store)


def test_any_later_start_marks_what_a_full_disk_had_no_room_for(run):
    def around(method, name, call):
        if method == "create" and name.endswith("/voided"):
            raise OSError(errno.ENOSPC, "No space left on device")
        return call()

    full = spied(Writer(open_store(run)).save(1, 2).store, around, patience=0)
    assert RunLog(full).append(Rewound(1))
    Writer(full).train(3)
    Writer(open_store(run))
    assert (run / state_of(run).voided[0].folder / "voided").exists()


@pytest.mark.slow
def test_a_voided_checkpoint_serves_once_the_log_has_its_digest(prepare, train, run, tmp_path):
    prepare(run, 6)
    samebits.rewind(run, 4)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 10)
    replace_folder(run, backup, "log")
    (voided,) = state_of(backup).voided
    shutil.rmtree(next(backup.glob("checkpoints/step-000000004-*")))
    samebits.recover(backup, voided.step)
    train(backup, 11)
    assert state_of(backup).current.checkpoint == voided and not state_of(backup).voided
    assert not list(backup.glob("checkpoints/*/voided"))
    for each in run, backup:
        train(each)
    assert state_of(backup).latest.digest == state_of(run).latest.digest


def test_a_report_lists_the_steps_that_an_older_log_has_no_record_of(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=9)
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup)
    receipts = [samebits.replay(backup, *each, job=job, plain=True) for each in [(1, 4), (10, 12)]]
    facts = samebits.report(backup, receipts=receipts)
    assert [(each.first, each.last) for each in facts.audits.not_recomputed] == [(5, 9)]
    assert [(each.first, each.last) for each in facts.spot_checks.not_cleared] == [(1, 12)]
    assert "step 9" in facts.verification.notes[0]


def test_diff_compares_the_specs_of_those_steps(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=9)
    other = shutil.copytree(backup, tmp_path / "other")
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup)
    samebits.amend(other, {"optimizer.lr": 0.5}, step=7)
    prepare(other, 6)
    assert samebits.diff(backup, other).equal
    prepare(other, 8)
    assert "optimizer.lr" in samebits.diff(backup, other).spec[0]
