"""A restore that is paused, abandoned or mistyped harms neither the run nor a later restore."""

import shutil
from pathlib import Path

import pytest

import samebits
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history import bringing
from samebits.store import open_store
from samebits.store.checkpoints.folders import list_folders
from samebits.store.log.entries import Retired
from samebits.store.log.run_log import RunLog
from samebits.store.restores.backup_marks import BACKUP_MARK
from tests.history.test_restore import Killed, backup  # noqa: F401
from tests.history.test_restored_history import die, while_it_copies
from tests.store.writer import Writer, flip, load

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def cut_a_restore(monkeypatch, backup, run):
    while_it_copies(monkeypatch, die)
    with pytest.raises(Killed):
        samebits.restore(backup, run.url)


def test_a_paused_one_leaves_alone_what_the_job_has_saved_since(local, backup, monkeypatch):
    def paused(*arguments):
        monkeypatch.setattr(bringing, "copy_renamed", original)
        Writer(local, ranks=3).save(2)
        files.update((each, each.read_bytes()) for each in folder.iterdir())
        return original(*arguments)

    writer = Writer(local).save(2)
    samebits.backup(local.url, backup)
    writer.save(3, 4)
    samebits.rewind(local.url, 0)
    files, folder = {}, backup.parent / "run/checkpoints/step-000000002-gen-000002"
    original = bringing.copy_renamed
    monkeypatch.setattr(bringing, "copy_renamed", paused)
    with pytest.raises(Unavailable):
        samebits.restore(backup, local.url)
    assert files and {each: each.read_bytes() for each in folder.iterdir()} == files
    load(local, RunLog(local).state.latest)


def test_an_abandoned_one_is_not_taken_up_unasked_once_the_run_is_lost(local, backup, monkeypatch):
    Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    cut_a_restore(monkeypatch, backup, local)
    Writer(local).save(3, 4)
    samebits.backup(local.url, backup)
    shutil.rmtree(local.url)
    with pytest.raises(Refused, match=r"step 2 was cut off.* to step 4"):
        samebits.restore(backup, local.url)
    assert samebits.restore(backup, local.url, 4).step == 4


@pytest.mark.parametrize("is_updated", [False, True])
def test_a_mistyped_retry_keeps_the_hold(local, backup, monkeypatch, is_updated):
    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    writer.save(3, 4)
    cut_a_restore(monkeypatch, backup, local)
    if is_updated:
        samebits.backup(local.url, backup)
    with pytest.raises(Refused, match="no checkpoint of step 20"):
        samebits.restore(backup, local.url, 20)
    samebits.backup(local.url, backup)
    assert samebits.restore(backup, local.url).step == 2


def test_swapped_arguments_spare_an_unmarked_backup_with_a_buckets_files(local, backup):
    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    (backup / BACKUP_MARK).unlink()
    open_store(backup).create("cluster/settle/0", [b"\n"])
    writer.save(3, 4)
    with pytest.raises(Refused, match="is a backup"):
        samebits.restore(local.url, backup)


@pytest.mark.parametrize("last", [4, 6])
@pytest.mark.parametrize("saved", [(), (1,)])
def test_a_backup_keeps_its_lead_over_a_run_that_has_started_over(local, backup, last, saved):
    writer = Writer(local).save(4)
    samebits.backup(local.url, backup)
    writer.save(*range(5, last + 1))
    writer.append(Retired(writer.log.state.checkpoints, "They are damaged."))
    Writer(local).save(*saved)
    with pytest.raises(Damaged, match="samebits restore"):
        samebits.backup(local.url, backup)
    assert samebits.restore(backup, local.url).step == 4
    assert samebits.backup(local.url, backup).head == RunLog(local).head


@pytest.mark.parametrize("way", ["caught up", "rewound", "damaged there too"])
def test_until_that_lead_is_gone(local, backup, way):
    writer = Writer(local).save(4)
    samebits.backup(local.url, backup)
    writer.append(Retired(writer.log.state.checkpoints, "They are damaged."))
    if way == "rewound":
        samebits.rewind(local.url, 0)
    elif way == "damaged there too":
        flip(max(backup.glob("checkpoints/*/*.shard")), 100)
    Writer(local).save(step := 4 if way == "caught up" else 1)
    assert samebits.backup(local.url, backup).checkpoints == (step,)


@pytest.fixture
def cut_copies(local, backup, monkeypatch):
    """A restore has copied two retired checkpoints under new names, and is killed."""
    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, backup)
    writer.save(3, 4)
    before = set(list_folders(local))
    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr("samebits.history.recover.find_candidates", lambda *_: die())
        samebits.restore(backup, local.url)
    return sorted(set(list_folders(local)) - before)


def test_a_retry_needs_no_room_for_a_second_copy(local, backup, cut_copies):
    samebits.restore(backup, local.url)
    assert sorted(each.step for each in list_folders(local)) == [1, 2, 3, 4]
    for checkpoint in RunLog(local).state.checkpoints:
        load(local, checkpoint)


@pytest.mark.parametrize("lost", ["a shard", "a shard's bit", "all", "a manifest's bit"])
def test_it_completes_what_was_cut_or_has_rotted_since(local, backup, cut_copies, lost):
    files = sorted(Path(local.path(cut_copies[1].name)).iterdir())
    shard, manifest = (next(x for x in files if part in x.name) for part in (".shard", "manifest"))
    if lost.endswith("bit"):
        flip(shard if "shard" in lost else manifest, 100)
    else:
        for file in [shard] if lost == "a shard" else (x for x in files if x.name != "pending"):
            file.unlink()
    assert samebits.restore(backup, local.url).step == 2
    load(local, latest := RunLog(local).state.latest)
    assert (latest.folder == cut_copies[1].name) == ("manifest" not in lost)


def test_but_uses_no_name_that_a_job_may_be_deleting(local, backup, cut_copies, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("tests.store.writer.collect_garbage", lambda *_: None)
        Writer(local), Writer(local)
    samebits.restore(backup, local.url)
    for folder in cut_copies:
        local.delete(folder.name)
    for checkpoint in RunLog(local).state.checkpoints:
        load(local, checkpoint)
