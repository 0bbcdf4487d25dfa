"""A backup never spreads damage, mends its copy, and is of use wherever it was cut off."""

import errno

import pytest

import samebits
from samebits.errors import Damaged, Unavailable
from samebits.history import backup as module
from samebits.store import open_store
from samebits.store.log.entries import Ended, Generation, Steps
from samebits.store.log.heartbeat import Heartbeat
from samebits.store.log.parts import Host
from samebits.store.log.records import entry_name, has_log
from samebits.store.log.run_log import RunLog
from tests import jobs
from tests.history.test_backup import backup_with, cut_off_at
from tests.store.checkpoints.test_sweep import steps_in
from tests.store.restores.test_restores import job, kept, prepare, run, spoil, state_of  # noqa: F401
from tests.store.writer import Writer, flip, load, record_of

# ruff: noqa: F811

COMMIT = "log-incoming/commit.json"
FILES = [
    "specs/*",
    "sources/*",
    "checkpoints/*4-gen-*/run.json",
    "checkpoints/*4-gen-*/manifest.json",
    "checkpoints/*4-gen-*/*.shard",
]


@pytest.mark.parametrize("pattern", FILES)
def test_it_names_a_damaged_file_and_takes_it_once_it_is_sound(prepare, run, tmp_path, pattern):
    prepare(run, 4)
    flip(file := next(run.glob(pattern)), 100)
    first = samebits.backup(run, copy := tmp_path / "copy")
    assert not first.ok and file.name in " ".join(first.problems)
    flip(file, 100)
    assert samebits.backup(run, copy).ok and samebits.verify(copy).ok


@pytest.mark.parametrize("pattern", [*FILES, "log/*/*2.json", "log/*/*.json"])
def test_it_mends_a_file_that_has_rotted_in_the_copy(prepare, run, tmp_path, pattern):
    prepare(run, 4)
    samebits.backup(run, copy := tmp_path / "copy")
    flip(max(copy.glob(pattern)), 100)
    assert samebits.backup(run, copy).ok and samebits.verify(copy).ok


def test_it_names_a_damaged_entry_and_takes_it_once_it_is_sound(prepare, run, tmp_path):
    prepare(run, 4)
    flip(run / entry_name(2), 100)
    with pytest.raises(Damaged, match=entry_name(2)):
        samebits.backup(run, copy := tmp_path / "copy")
    flip(run / entry_name(2), 100)
    assert samebits.backup(run, copy).ok and samebits.verify(copy).ok


@pytest.mark.parametrize("file", ["checkpoint", "entry"])
def test_damage_in_the_run_leaves_the_earlier_backup_as_it_was(prepare, run, tmp_path, file):
    prepare(run, 2)
    head = samebits.backup(run, copy := tmp_path / "copy").head
    prepare(run, 8)
    if file == "checkpoint":
        spoil(run, 8)
        failed = samebits.backup(run, copy)
        assert (failed.head, failed.checkpoints, failed.lacking) == (head, (2,), (8,))
    else:
        flip(run / entry_name(state_of(copy).entries + 1), 100)
        with pytest.raises(Damaged, match="stays as it was"):
            samebits.backup(run, copy)
    assert samebits.verify(copy).ok and samebits.verify(copy).head == head
    for place in tmp_path / "new", run:
        assert samebits.restore(copy, place).step == 2


def test_the_command_fails_unless_the_copy_is_whole(prepare, run, tmp_path):
    prepare(run, 4)
    spoil(run, 4)
    done = jobs.samebits("backup", run, tmp_path / "copy")
    assert done.returncode == 3 and "fails its checksum" in done.stderr


def test_it_joins_the_sound_shards_of_the_run_and_the_copy(run, tmp_path):
    first = Writer(open_store(run)).save(1, 2).log.state.checkpoints[0]
    samebits.backup(run, copy := tmp_path / "copy")
    max((copy / first.folder).glob("*.shard")).unlink()
    flip(min((run / first.folder).glob("*.shard")), 100)
    assert not samebits.backup(run, copy).lacking
    load(open_store(copy), first)


def test_it_deletes_nothing_while_it_lacks_the_last_checkpoint(run, tmp_path):
    writer = Writer(open_store(run)).save(1, 2)
    samebits.backup(run, copy := tmp_path / "copy")
    writer.save(3)
    cut_off_at(pytest.MonkeyPatch, run, copy, COMMIT)
    for each in run, copy:
        spoil(each, 3)
    assert samebits.backup(run, copy).lacking == (3,)
    assert steps_in(open_store(copy)) == [1, 2, 3]


def test_a_first_backup_that_was_cut_off_is_recovered(prepare, run, tmp_path, monkeypatch):
    prepare(run, 4)
    cut_off_at(monkeypatch, run, copy := tmp_path / "copy", COMMIT)
    with pytest.raises(Damaged, match="samebits recover"):
        prepare(copy)
    assert samebits.recover(copy).step == 4 and samebits.verify(copy).ok


def test_a_prune_first_finishes_a_backup_that_was_cut_off(prepare, run, tmp_path, monkeypatch):
    for until in 1, 2:
        prepare(run, until)
    samebits.backup(run, copy := tmp_path / "copy")
    prepare(run, 8)
    cut_off_at(monkeypatch, run, copy, entry_name(state_of(copy).entries))
    samebits.prune(copy, [1])
    assert kept(copy) == [2, 6, 8] and samebits.verify(copy).ok


def test_it_replaces_its_leftovers_after_a_restore(run, tmp_path, monkeypatch):
    Writer(open_store(run)).save(1)
    samebits.backup(run, copy := tmp_path / "copy")
    Writer(open_store(run)).save(2)
    cut_off_at(monkeypatch, run, copy, COMMIT)
    samebits.backup(copy, restored := tmp_path / "restored")
    latest = Writer(open_store(restored), ranks=3).save(2).log.state.latest
    assert samebits.backup(restored, copy).checkpoints == (1, 2)
    load(open_store(copy), latest)


@pytest.mark.parametrize("last_backed_up", [2, 4])
def test_it_frees_a_full_disk_of_what_the_run_has_pruned(
    run, tmp_path, monkeypatch, last_backed_up
):
    def with_room_for_four(method, name, call):
        if method == "create" and name.endswith(".shard") and len([*copy.rglob("*.shard")]) >= 8:
            raise OSError(errno.ENOSPC, "No space left on device")
        return call()

    writer = Writer(open_store(run), keep=9).save(*range(1, last_backed_up + 1))
    samebits.backup(run, copy := tmp_path / "copy")
    writer.save(5, 6, 7)
    with pytest.raises(Unavailable, match="No space"):
        backup_with(monkeypatch, writer.store, open_store(copy), with_room_for_four)
    writer.save(8, 9)
    samebits.prune(run, kept(run)[:-2])
    done = backup_with(monkeypatch, writer.store, open_store(copy), with_room_for_four)
    assert done.checkpoints == (8, 9) and steps_in(open_store(copy)) == [8, 9]


@pytest.mark.parametrize("index", [0, 2])
def test_it_never_reads_an_entry_that_the_run_skipped(prepare, run, tmp_path, monkeypatch, index):
    def with_a_bad_sector(method, name, call):
        if (method, name) == ("read", entry_name(2)) and (data := call()) and index == 2:
            raise OSError(errno.EIO, f"Input/output error in {len(data)} bytes")
        return call()

    prepare(run, 4)
    flip(run / entry_name(index), 100) if index else (run / entry_name(0)).unlink()
    samebits.recover(run)
    copy = tmp_path / "copy"
    assert backup_with(monkeypatch, open_store(run), open_store(copy), with_a_bad_sector).ok
    assert samebits.verify(copy).ok and has_log(copy)


@pytest.mark.parametrize("until", [2, 4])
def test_it_knows_its_copy_though_the_last_common_entry_is_damaged(prepare, run, tmp_path, until):
    prepare(run, 2)
    samebits.backup(run, copy := tmp_path / "copy")
    prepare(run, until)
    flip(run / entry_name(state_of(copy).entries - 1), 100)
    samebits.recover(run)
    assert samebits.backup(run, copy).ok and samebits.verify(copy).ok


def test_it_waits_until_a_live_jobs_amendment_has_its_step(prepare, run, tmp_path, monkeypatch):
    def halt_a_step_later(_):
        if log.state.live:
            log.refresh()
            assert log.append(Steps(2, (record_of(3),))) and log.append(Ended(2, "stopped"))

    prepare(run, 2)
    log = RunLog.open(run)
    log.append(Generation(2, "a", (Host("a", 1),), log.state.latest))
    heartbeat = Heartbeat(log.store, 600)
    heartbeat.begin(2)
    heartbeat.close()
    samebits.amend(run, {"optimizer.lr": 0.5})
    monkeypatch.setattr(module.time, "sleep", halt_a_step_later)
    samebits.backup(run, tmp_path / "copy")
    assert [each.after for each in state_of(tmp_path / "copy").all_amendments] == [3]


@pytest.mark.parametrize("second", [None, 5])
@pytest.mark.parametrize("comes_back", [False, True])
def test_a_silent_jobs_amendment_may_still_get_another_step(
    prepare, run, tmp_path, second, comes_back
):
    prepare(run, 2)
    log, copy = RunLog.open(run), tmp_path / "copy"
    log.append(Generation(2, "a", (Host("a", 1),), log.state.latest))
    samebits.amend(run, {"optimizer.lr": 0.5})
    samebits.amend(run, {"train.batch": 4}, step=second)
    log.store.replace("cluster/secret", b"as its job left it")
    log.refresh()
    with pytest.raises(Unavailable, match=r"other bits .* --to 2`"):
        samebits.backup(run, copy)
    assert RunLog.open(run).head == log.head and samebits.verify(copy).ok
    assert samebits.backup(copy, tmp_path / "restored").head == log.head
    if comes_back:
        assert log.append(Steps(2, (record_of(3),))) and log.append(Ended(2, "stopped"))
    else:
        assert samebits.rewind(run, 2) == 2
    assert samebits.backup(run, copy).ok
    assert state_of(copy).amendments[0].after == 2 + comes_back
