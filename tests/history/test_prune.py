"""`prune` when it is cut off, and when a disk is full."""

import errno
import os
import time
from types import SimpleNamespace

import pytest

import samebits
from samebits.audit.activity import condition_of
from samebits.cluster.protocol.terms import PROTOCOL
from samebits.errors import Full, Refused
from samebits.history.interject import _borrow_lease, interject
from samebits.store import open_store
from samebits.store.backends.directory import Directory
from samebits.store.log.entries import Retired, Rewound
from samebits.store.log.lease import Lease, read_lease, write_lease
from samebits.store.log.run_log import RunLog
from tests.store.checkpoints.test_sweep import steps_in
from tests.store.writer import Writer, flip


@pytest.mark.parametrize("deleted", ["nothing", "a manifest", "one of two"])
def test_it_can_be_run_again_after_its_entry(tmp_path, deleted):
    store = open_store(tmp_path)
    log = Writer(store, keep=9).save(1, 2, 3).log
    first, second, _ = log.state.checkpoints
    assert log.append(Retired((first, second)))
    if deleted != "nothing":
        store.delete(first.folder + "/manifest.json" * (deleted == "a manifest"))
    assert samebits.prune(tmp_path, [1, 2]) == (1 if deleted == "one of two" else 2)
    assert steps_in(store) == [3]


def test_it_deletes_no_checkpoint_that_was_voided_or_that_the_log_lacks(tmp_path):
    store = open_store(tmp_path)
    writer = Writer(store, keep=9).save(1, 2).train(3)
    writer.manifest(3, writer.shards(3))
    samebits.rewind(tmp_path, 1)
    Writer(store)
    for step in 2, 3:
        with pytest.raises(Refused, match="no checkpoint of step"):
            samebits.prune(tmp_path, [step])
    assert 2 in steps_in(store)


@pytest.mark.parametrize("place", ["a link on its disk", "a mount"])
def test_it_deletes_first_only_if_that_makes_room_for_its_entry(tmp_path, monkeypatch, place):
    (run := tmp_path / "run").mkdir()
    if place != "a mount":
        (tmp_path / "large").mkdir()
        (run / "checkpoints").symlink_to(tmp_path / "large")
    store = open_store(run, patience=0)
    Writer(store, keep=9).save(1, 2, 3)
    create, stat = Directory.create, os.stat

    def create_if_there_is_room(*arguments):
        if place == "a mount" or 1 in steps_in(store):
            raise OSError(errno.ENOSPC, "No space left on device")
        return create(*arguments)

    def on_another_disk(path, **options):
        found = stat(path, **options)
        if str(path).endswith("checkpoints"):
            return SimpleNamespace(st_dev=found.st_dev + 1, st_mode=found.st_mode)
        return found

    monkeypatch.setattr(Directory, "create", create_if_there_is_room)
    monkeypatch.setattr("samebits.history.prune.open_store", lambda _: store)
    if place == "a mount":
        monkeypatch.setattr(os, "stat", on_another_disk)
        with pytest.raises(Full):
            samebits.prune(run, [1])
    else:
        samebits.prune(run, [1])
    kept = [each.step for each in RunLog(store).state.checkpoints]
    assert steps_in(store) == kept == ([1, 2, 3] if place == "a mount" else [2, 3])


def test_a_job_that_dies_with_the_borrower_of_its_lease_is_down_after_a_time_out(run):
    log = Writer(store := open_store(run)).train(13).log
    lease = Lease(1, "a", "127.0.0.1:1", False, PROTOCOL, "training", "", 20.0, time.time())
    write_lease(store, lease)
    for _ in range(2):
        _borrow_lease(store, "command")
    lease = read_lease(store)
    assert lease.borrowed
    now = time.time()
    assert condition_of(log, lease, now)[0] == "training"
    assert condition_of(log, lease, now + 21)[0] == "down"


def test_it_spares_the_one_before_a_checkpoint_with_a_bad_block(tmp_path):
    Writer(store := open_store(tmp_path)).save(1, 2)
    flip(max(tmp_path.glob("checkpoints/*/*.shard")), -9)
    with pytest.raises(Refused, match="no later checkpoint is whole"):
        samebits.prune(tmp_path, [1])
    assert steps_in(store) == [1, 2]


def test_it_frees_a_full_linked_disk_after_the_run_was_renamed(tmp_path, monkeypatch):
    (run := tmp_path / "run").mkdir()
    (tmp_path / "large").mkdir()
    (run / "checkpoints").symlink_to(tmp_path / "large")
    Writer(open_store(run)).save(1, 2)
    store, replace = open_store(run.rename(tmp_path / "renamed"), patience=0), Directory.replace

    def replace_but_not_there(directory, name, data):
        if name.startswith("checkpoints/"):
            raise OSError(errno.ENOSPC, "No space left on device")
        replace(directory, name, data)

    monkeypatch.setattr(Directory, "replace", replace_but_not_there)
    monkeypatch.setattr("samebits.history.prune.open_store", lambda _: store)
    assert samebits.prune(store.url, [1]) == 1 and steps_in(store) == [2]


def test_on_a_full_disk_it_spares_what_a_rewind_that_was_cut_short_needs(tmp_path, monkeypatch):
    def create_if_there_is_room(directory, name, *rest):
        if name.startswith("log/") and len(steps_in(store)) == 3:
            raise OSError(errno.ENOSPC, "No space left on device")
        return create(directory, name, *rest)

    store, create = open_store(tmp_path, patience=0), Directory.create
    Writer(store, keep=9).save(1, 2, 3)
    monkeypatch.setattr(Directory, "create", create_if_there_is_room)
    monkeypatch.setattr("samebits.history.prune.open_store", lambda _: store)
    with pytest.raises(Full, match="may take effect"):
        interject(store, lambda _: Rewound(2))
    with pytest.raises(Refused, match="rewind that was cut short"):
        samebits.prune(tmp_path, [2])
    assert samebits.prune(tmp_path, [1]) == 1
    assert steps_in(store) == [2, 3] and RunLog(store).state.saved == 2
