"""Backups, restores and repairs, each followed as a message or a guide gives it."""

import itertools
import os
import re
import shutil
import subprocess
from functools import partial
from unittest import mock

import pytest

import samebits
from samebits.cluster.events import Saved
from samebits.errors import Damaged, Refused
from samebits.store import open_store
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.restores import agreement
from samebits.store.restores.agreement import require_not_voided
from tests.jobs import small_job
from tests.store.writer import Writer, flip, spied

SAVING = {"checkpoint.every": 2, "checkpoint.keep": 2, "cluster.spot_checks": 0}


@pytest.fixture(scope="module")
def job():
    return small_job()


@pytest.fixture(scope="module")
def digests(job, tmp_path_factory):
    steps = []
    samebits.train_reference(job, tmp_path_factory.mktemp("plain"), on_step=steps.append)
    return {record.step: record.digest for record in steps}


@pytest.fixture
def run(tmp_path):
    return tmp_path / "run"


_MACHINES = itertools.count()


def on_a_new_machine(trainer, job, run, until=None, **options):
    """Unless the test has named one. After a void, a machine can't recheck its own steps."""
    name = os.environ.get("NODE_NAME", f"machine{next(_MACHINES)}")
    with mock.patch.dict(os.environ, NODE_NAME=name):
        return trainer(job, run, until=until, overrides=SAVING, **options)


@pytest.fixture(params=["hosts", "reference"])
def train(request, job):
    if request.param == "reference":
        return partial(on_a_new_machine, samebits.train_reference, job)
    return partial(on_a_new_machine, samebits.train, job, ranks=2, threads=1)


@pytest.fixture
def prepare(job):
    return partial(on_a_new_machine, samebits.train_reference, job)


def state_of(run):
    return RunLog.open(run).state


def kept(run):
    return [checkpoint.step for checkpoint in state_of(run).checkpoints]


def files_of(run, steps):
    found = (path for step in steps for path in run.glob(f"checkpoints/step-{step:09d}-*/*"))
    return {path: path.read_bytes() for path in found}


def unchanged(files):
    return files and all(path.exists() and path.read_bytes() == files[path] for path in files)


def replace_folder(source, run, name):
    shutil.rmtree(run / name)
    shutil.copytree(source / name, run / name)


def spoil(run, step):
    flip(max(run.glob(f"checkpoints/step-{step:09d}-*/*.shard")), 100)


def is_finished(run, digests):
    return state_of(run).latest.digest == digests[12] and samebits.verify(run).ok


def backup_at(job, run, step, backup, until):
    """Trains, and copies the run as it is just after the save of `step`."""

    def copy(event):
        if event == Saved(step):
            shutil.copytree(run, backup)

    samebits.train_reference(job, run, until=until, overrides=SAVING, on_event=copy)
    return backup


def recovered(run, train, doubt, **options):
    """A start must refuse for this `doubt`, and change nothing. Recovering must delete nothing."""
    head, files = RunLog(open_store(run)).head, files_of(run, range(13))
    with pytest.raises(Damaged, match=f"{doubt}.*`samebits recover "):
        train(run)
    assert RunLog(open_store(run)).head == head
    recovery = samebits.recover(run, **options)
    assert unchanged({path: data for path, data in files.items() if path.name != "voided"})
    assert samebits.recover(run).changes == ()
    return recovery


def test_an_older_log_costs_no_newer_checkpoint(prepare, train, run, tmp_path, digests):
    prepare(run, 4)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 9)
    newer = files_of(run, (8, 9))
    shutil.rmtree(run / "log")
    with pytest.raises(Damaged, match="Restore its log folder"):
        train(run)
    shutil.copytree(backup / "log", run / "log")
    train(run, 10)
    train(run)  # They stay once the run has passed their steps, and in later generations.
    assert unchanged(newer) and state_of(run).latest.digest == digests[12]


def test_a_backup_whose_log_is_older_resumes_from_its_newest_checkpoint(
    job, train, run, tmp_path, digests
):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=9)
    replace_folder(run, backup, "checkpoints")
    assert recovered(backup, train, "ends before the checkpoint of step 9").step == 9
    train(backup)
    steps = {record.step: record.digest for record in samebits.committed_steps(backup)}
    assert steps == {step: digests[step] for step in (1, 2, 3, 4, 10, 11, 12)}
    assert is_finished(backup, digests) and kept(backup) == [9, 10, 12]
    assert samebits.replay(backup, job=job, ranks=1).ok
    assert samebits.diff(backup, run).first is None
    assert samebits.status(backup).step == 12 and samebits.report(backup, tmp_path / "report.html")


@pytest.mark.parametrize("trouble", ["a failed start", "a bad block"])
def test_an_older_log_still_finds_a_whole_checkpoint(job, train, run, tmp_path, digests, trouble):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=9)
    shutil.rmtree(backup / "checkpoints")
    if trouble == "a failed start":
        with pytest.raises(Damaged, match="Restore one from a copy"):
            train(backup)
    elif trouble == "a bad block":
        spoil(run, 9)
    shutil.copytree(run / "checkpoints", backup / "checkpoints", dirs_exist_ok=True)
    recovered(backup, train, "ends before")
    train(backup)
    assert state_of(backup).current.checkpoint.step == (8 if trouble == "a bad block" else 9)
    assert is_finished(backup, digests)


def test_an_older_log_takes_up_the_checkpoint_of_its_amendment_too(prepare, job, run, tmp_path):
    prepare(run, 1)
    samebits.amend(run, {"optimizer.lr": 0.01}, step=7)
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup)
    assert kept(backup) == [1, 6, 10, 12] and samebits.replay(backup, job=job, ranks=1).ok


def test_a_run_with_an_older_log_can_be_amended_and_forked(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=9)
    replace_folder(run, backup, "checkpoints")
    recovered(backup, lambda run: samebits.amend(run, {"optimizer.lr": 0.01}), "ends before")
    assert samebits.amend(backup, {"optimizer.lr": 0.01}).after == 9
    samebits.fork(backup, job, fork := tmp_path / "fork")
    for each in backup, fork:
        prepare(each)
    assert samebits.replay(fork, 1, job=job, ranks=1).ok


def test_an_older_log_takes_up_nothing_that_a_lost_rewind_gave_up(prepare, job, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    samebits.rewind(run, 0)
    prepare(run, 1)
    replace_folder(run, backup, "checkpoints")
    samebits.recover(backup)
    prepare(backup, 5)
    assert state_of(backup).current.checkpoint.step == 1


def test_a_rewind_is_not_undone_by_a_checkpoint_past_the_log(job, train, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=9)
    replace_folder(run, backup, "checkpoints")
    samebits.rewind(backup, 0)
    assert train(backup, 1).saved == 1


def test_a_skip_that_leaves_no_checkpoint_resumes_from_a_retired_one(job, train, run, tmp_path):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    replace_folder(run, backup, "log")
    max(backup.glob("log/*/*.json")).write_bytes(b"")
    samebits.skip_damaged(backup)
    train(backup, 11)
    assert state_of(backup).current.checkpoint.step == 4


def test_a_backup_whose_log_is_newer_resumes_from_a_retired_one(job, train, run, tmp_path, digests):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    replace_folder(run, backup, "log")
    train(backup, 11)
    assert state_of(backup).current.checkpoint.step == 4
    train(backup)
    assert state_of(backup).latest.digest == digests[12]


def test_a_retired_checkpoint_of_another_history_is_never_revived(job, train, run, tmp_path):
    samebits.train_reference(job, run, until=4, overrides=SAVING)
    other = shutil.copytree(run, tmp_path / "other")
    samebits.amend(other, {"optimizer.lr": 0.5})
    for each, until in (other, 6), (run, 10):
        samebits.train_reference(job, each, until=until, overrides=SAVING)
    replace_folder(other, run, "checkpoints")
    shutil.rmtree(next(run.glob("checkpoints/step-000000004-*")))
    there = files_of(run, [6])
    with pytest.raises(Damaged, match="No whole checkpoint is left"):
        train(run)
    assert unchanged(there)


def test_skipping_a_damaged_end_of_the_log_deletes_nothing(prepare, train, run, digests):
    prepare(run, 10)
    newest = files_of(run, (8, 10))
    for entry in sorted(run.glob("log/*/*.json"))[-9:]:
        entry.write_bytes(b"")
    with pytest.raises(Damaged, match="--skip-damaged"):
        train(run)
    samebits.recover(run)
    assert unchanged(newest) and samebits.verify(run).ok
    train(run)
    assert state_of(run).current.checkpoint.step == 10 and is_finished(run, digests)


def test_skipping_the_entry_of_a_prune_doesnt_bring_its_checkpoint_back(prepare, run):
    prepare(run, 4)
    prepare(run, 8)
    samebits.prune(run, [4])
    max(run.glob("log/*/*.json")).write_bytes(b"")
    samebits.skip_damaged(run)
    assert samebits.verify(run).checkpoints == (6, 8) and samebits.verify(run).ok


def test_a_save_after_a_restore_takes_no_file_of_the_lost_history(
    prepare, train, run, tmp_path, digests
):
    prepare(run, 8)
    backup = shutil.copytree(run, tmp_path / "backup")
    train(run)
    spoil(run, 12)
    shutil.rmtree(run / "log")
    shutil.copytree(backup, run, dirs_exist_ok=True)
    train(run)
    assert is_finished(run, digests)


@pytest.mark.parametrize("trained_with_the_link", [True, False])
def test_a_copy_with_a_linked_folder_harms_no_original(
    prepare, train, run, tmp_path, digests, trained_with_the_link
):
    (large := tmp_path / "large").mkdir()
    run.mkdir()
    if trained_with_the_link:
        (run / "checkpoints").symlink_to(large)
    prepare(run, 5)
    if not trained_with_the_link:
        (run / "checkpoints").rename(large)
        (run / "checkpoints").symlink_to(large)
    copy = shutil.copytree(run, tmp_path / "copy", symlinks=True)
    first, second = (run, copy) if trained_with_the_link else (copy, run)
    if not trained_with_the_link:  # Nothing says yet whose the folder is.
        train(first)
    with pytest.raises(Refused, match="is a link") as refusal:
        train(second)
    assert samebits.verify(run).ok
    subprocess.run(re.search("`(.*)`", str(refusal.value))[1], shell=True, check=True)
    for each in first, second:
        train(each)
        assert is_finished(each, digests)


def test_a_finished_run_is_cleared_of_what_came_too_late(job, train, run, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:  # Its hosts died before each deletion.
        patch.setattr("samebits.store.checkpoints.deletion.delete_unneeded", lambda *_: [])
        backup_at(job, run, 4, tmp_path / "backup", until=None)
    there = [run / each.folder for each in state_of(run).checkpoints]
    assert len(list(run.glob("checkpoints/*"))) > len(there)
    write_shards(open_store(run), 7, 1, 0, [(0, [b"late"])])
    assert train(run).reason == "finished" and sorted(run.glob("checkpoints/*")) == there


@pytest.mark.parametrize("then", ["the log follows", "a prune"])
def test_but_not_of_a_backup_that_is_being_copied_back(job, train, run, tmp_path, digests, then):
    backup = backup_at(job, run, 4, tmp_path / "backup", until=None)
    own = sorted(run.glob("checkpoints/*"))
    shutil.copytree(backup / "checkpoints", run / "checkpoints", dirs_exist_ok=True)
    files = sorted(run.glob("checkpoints/**/*"))
    write_shards(open_store(run), 7, 1, 0, [(0, [b"late"])])
    assert train(run).reason == "finished" and sorted(run.glob("checkpoints/**/*")) == files
    if then == "a prune":
        samebits.prune(run, kept(backup))
        assert sorted(run.glob("checkpoints/*")) == own
    else:
        replace_folder(backup, run, "log")
        assert samebits.verify(run).checkpoints[-1] == 4
        train(run)
        assert is_finished(run, digests)


def test_until_keeps_a_step_that_was_saved_already(prepare, train, run):
    prepare(run, 7)
    samebits.rewind(run, 6)
    assert train(run, 6).reason == "until"
    entries = state_of(run).entries
    train(run, 6)
    assert state_of(run).entries == entries
    train(run)
    assert kept(run) == [6, 10, 12] and samebits.verify(run).ok


@pytest.mark.parametrize("until", [8, None])
def test_training_again_repairs_the_checkpoint_that_a_job_ended_at(prepare, train, run, until):
    prepare(run, until)
    spoil(run, until or 12)
    assert train(run, until).saved == (until or 12)
    assert samebits.verify(run).ok and kept(run)[-1] == (until or 12)


@pytest.mark.parametrize("repair", ["restore", "rewind"])
def test_both_repairs_of_a_run_with_no_whole_checkpoint(
    prepare, train, run, tmp_path, digests, repair
):
    prepare(run)
    backup = shutil.copytree(run, tmp_path / "backup")
    for step in kept(run):
        spoil(run, step)
    with pytest.raises(Damaged, match=r"Restore one from a copy, or .*rewind RUN --to 0"):
        train(run)
    if repair == "restore":
        folder = state_of(run).checkpoints[0].folder
        shutil.copytree(backup / folder, run / folder, dirs_exist_ok=True)
    else:
        samebits.rewind(run, 0)
    train(run)
    assert is_finished(run, digests)


def test_a_fork_with_no_whole_checkpoint_is_not_told_to_rewind(prepare, train, job, run, tmp_path):
    prepare(tmp_path / "parent", 4)
    samebits.fork(tmp_path / "parent", job, run)
    spoil(run, 4)
    with pytest.raises(Damaged, match="fork its parent again"):
        train(run)


@pytest.mark.parametrize("repair", ["restore", "skip"])
def test_both_repairs_of_a_missing_entry(prepare, train, run, digests, repair):
    prepare(run, 8)
    data = (entry := sorted(run.glob("log/*/*.json"))[3]).read_bytes()
    entry.unlink()
    with pytest.raises(Damaged, match=r"Restore it from a copy, or .*--skip-damaged"):
        train(run)
    if repair == "restore":
        entry.write_bytes(data)
    else:
        samebits.skip_damaged(run)
    train(run)
    assert is_finished(run, digests)


@pytest.mark.parametrize("folder", ["specs", "sources"])
def test_a_new_run_gives_back_the_files_of_an_amended_one(prepare, run, tmp_path, folder):
    def amended(place, steps):
        for step, change in zip(steps, ({"optimizer.lr": 0.01}, {"train.batch": 4}), strict=True):
            prepare(place, step)
            samebits.amend(place, change)
        return place

    shutil.rmtree(amended(run, (3, 6)) / folder)
    assert "it the same amendments" in samebits.verify(run).problems[0]
    shutil.copytree(amended(tmp_path / "new", (3, 6)) / folder, run / folder)
    prepare(run)
    assert samebits.verify(run).ok


def test_a_fork_that_fails_deletes_nothing_of_the_same_fork(
    prepare, job, run, tmp_path, monkeypatch
):
    prepare(parent := tmp_path / "parent", 4)
    check = CheckpointReader.check

    def overtaken(reader, visit):
        monkeypatch.undo()
        check(reader, visit)
        samebits.fork(parent, job, run)
        raise Damaged("The parent has deleted it.")

    monkeypatch.setattr(CheckpointReader, "check", overtaken)
    with pytest.raises(Damaged):
        samebits.fork(parent, job, run)
    assert samebits.verify(run).checkpoints == (4,)


@pytest.mark.slow
def test_train_takes_the_secret_file_that_it_asks_for(job, run, tmp_path):
    (secret := tmp_path / "secret").write_text("a dummy secret of some length")
    samebits.join(job, run, ranks=1, address="127.0.0.1", secret_file=secret, until=2)
    with pytest.raises(Refused, match="--secret-file"):
        samebits.train(job, run, ranks=1)
    assert samebits.train(job, run, ranks=1, secret_file=secret).reason == "finished"


def test_a_reader_of_a_live_run_reads_nothing_that_was_saved_since_its_view(local):
    def note(method, name, call):
        names.append(name)
        return call()

    writer, names = Writer(local, keep=9).save(1), []
    view = writer.log.state
    later = tuple(each.folder for each in writer.save(2, 3, 4).log.state.checkpoints[1:])
    require_not_voided(spied(local, note), view, view.latest)
    assert names and not [name for name in names if name.startswith(later)]


def test_a_checkpoint_that_a_live_job_retired_during_a_restore_can_be_copied_again(
    run, job, prepare, digests, tmp_path
):
    """The tool had skipped its files as equal, so nothing showed the job that it was wanted."""
    backup = backup_at(job, run, 4, tmp_path / "backup", until=10)
    replace_folder(backup, run, "log")
    with pytest.raises(Damaged, match="samebits restore"):
        prepare(run)
    samebits.restore(backup, run)
    steps = []
    prepare(run, on_step=steps.append)
    assert steps[0].step == 5 and is_finished(run, digests)


def test_recover_closes_another_tools_hole_that_only_steps_follow(run, prepare, train, digests):
    prepare(run, 4)
    entries = state_of(run).entries
    listed = (writer := Writer(open_store(run))).train(7, batch=1).log.state.entries
    writer.train(8)
    for index in range(entries, listed):
        writer.store.delete(entry_name(index))
    with pytest.raises(Damaged, match="is missing"):
        train(run)
    assert samebits.recover(run).step == 4
    train(run)
    assert is_finished(run, digests)


def test_a_start_beside_a_live_job_reads_none_of_its_saves(local, monkeypatch):
    def read_and_fall_behind(store):
        log = RunLog(store)
        writer.save(writer.log.state.step + 1)
        return log

    def note(method, name, call):
        names.append(name)
        return call()

    writer, names = Writer(local).save(1), []
    monkeypatch.setattr(agreement, "RunLog", read_and_fall_behind)
    agreement.require_current(spied(local, note))
    assert names and not [name for name in names if name.startswith("checkpoints/step")]
