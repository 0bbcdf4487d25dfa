"""A snapshot's copies, with the writer at any point when the next update comes."""

import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samebits.errors import Diverged
from samebits.store import Store
from samebits.store.backends.directory import Directory
from samebits.store.checkpoints import shards
from samebits.store.checkpoints import snapshot as snapshots
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.manifests import Manifest, read_blocks, read_manifest
from samebits.store.checkpoints.snapshot import SHARDS_A_HOST, Snapshot, upload_slots
from samebits.system import local_disk, processes

PARTS = 6


class Turnstile(Directory):
    """Each shard waits for a permit."""

    def __init__(self, root):
        super().__init__(root)
        self.waiting, self.permits = threading.Semaphore(0), threading.Semaphore(0)

    def create(self, name, parts, private):
        if name.endswith(".shard"):
            self.waiting.release()
            assert self.permits.acquire(timeout=60)
        return super().create(name, parts, private)

    def let_through(self, count):
        """Returns once the shard after these has been copied and waits."""
        for _ in range(count):
            self.permits.release()
        for _ in range(count + 1):
            assert self.waiting.acquire(timeout=60)


@pytest.fixture
def state(monkeypatch):
    state = np.arange(PARTS * 200, dtype=np.float32).reshape(PARTS, 2, 100)
    monkeypatch.setattr(shards, "SHARD_BYTES", state[0].nbytes)
    return state


@pytest.fixture
def store(tmp_path):
    return Store(str(tmp_path), backend=Turnstile(tmp_path))


def snapshot_of(state, check=lambda: None, room=None):
    """On a host with so many ranks that each writes one shard at a time."""
    return Snapshot(
        0,
        SHARDS_A_HOST,
        [(id, list(each)) for id, each in enumerate(state)],
        check,
        upload_slots(1),
        room,
    )


def loaded(store, written):
    manifest = read_manifest(store, write_manifest(store, Manifest("", 1, 1, "", written), PARTS))
    state = np.zeros((PARTS, 2, 100), np.float32)
    read_blocks(store, manifest, {id: list(each) for id, each in enumerate(state)})
    return state.tobytes()


@pytest.mark.parametrize("done", range(PARTS))
def test_an_update_copies_only_what_is_left_and_waits_for_no_store(state, store, done):
    expected, snapshot = state.tobytes(), snapshot_of(state)
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(snapshot.write, store, 1, 1)
        store.backend.let_through(done)
        snapshot.detach()
        state[:] = -1
        assert len(snapshot._drafts) == PARTS - 1 - done
        store.backend.permits.release(PARTS)
    assert loaded(store, writing.result()) == expected


@pytest.mark.parametrize(("free", "room"), [(0, None), (2**40, 0)])
def test_without_room_for_copies_or_a_disk_an_update_waits_for_the_writer(
    state, store, monkeypatch, free, room
):
    monkeypatch.setattr(local_disk, "unnamed_file", lambda: None)
    monkeypatch.setattr(snapshots.machine, "available_memory", lambda: free)
    expected, snapshot = state.tobytes(), snapshot_of(state, room=room)
    with ThreadPoolExecutor() as pool:
        update = pool.submit(lambda: (snapshot.detach(), state.fill(-1)))
        writing = pool.submit(snapshot.write, store, 1, 1)
        store.backend.let_through(PARTS - 2)
        assert not update.done()
        assert not snapshot._drafts
        store.backend.permits.release()
        update.result(60)
        store.backend.permits.release()
    assert loaded(store, writing.result()) == expected
    assert snapshot.stall > 0


@pytest.fixture
def disk(monkeypatch):
    monkeypatch.setattr(local_disk, "unnamed_file", processes.memory_file)
    monkeypatch.setattr(local_disk, "free_bytes", lambda _: 2**40)


def test_without_room_the_copies_wait_on_the_disk_and_the_update_for_no_store(state, store, disk):
    expected, snapshot = state.tobytes(), snapshot_of(state, room=0)
    snapshot.detach()
    state.fill(-1)
    snapshot._spiller.join()
    assert not any(draft.data for draft in snapshot._drafts.values())
    store.backend.permits.release(PARTS)
    assert loaded(store, snapshot.write(store, 1, 1)) == expected


def test_a_copy_that_changed_on_the_disk_fails_the_save(state, store, disk):
    snapshot = snapshot_of(state, room=0)
    snapshot.detach()
    os.pwrite(snapshot._disk._fd, b"flip", 400)
    store.backend.permits.release(PARTS)
    with pytest.raises(Diverged):
        snapshot.write(store, 1, 1)


@pytest.mark.parametrize("fault", ["full", "stalled"])
def test_a_save_does_without_a_bad_disk(state, store, disk, monkeypatch, fault):
    tried, answers = threading.Event(), threading.Event()

    def pwrite(*_):
        tried.set()
        answers.wait(60 * (fault == "stalled"))
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(os, "pwrite", pwrite)
    expected, snapshot = state.tobytes(), snapshot_of(state, room=0)
    store.backend.permits.release(PARTS)
    with ThreadPoolExecutor() as pool:
        update = pool.submit(lambda: (snapshot.detach(), state.fill(-1)))
        assert tried.wait(60)
        written = snapshot.write(store, 1, 1)
        update.result(60)
    answers.set()
    assert loaded(store, written) == expected


def test_a_failed_check_on_the_way_to_the_disk_stops_the_writer(state, store, disk):
    def check():
        raise Diverged("flipped")

    snapshot = snapshot_of(state, check, room=0)
    snapshot._spill()
    store.backend.permits.release(PARTS)
    with pytest.raises(Diverged):
        snapshot.write(store, 1, 1)


def test_a_failed_check_stops_both_the_update_and_the_writer(state, store):
    def check():
        raise Diverged("flipped")

    snapshot = snapshot_of(state, check)
    store.backend.permits.release(PARTS)
    with pytest.raises(Diverged):
        snapshot.detach()
    with pytest.raises(Diverged):
        snapshot.write(store, 1, 1)


def test_the_check_comes_after_the_last_copy(state):
    copies = []
    snapshot = snapshot_of(state, lambda: copies.append(len(snapshot._drafts)))
    snapshot.detach()
    assert copies == [PARTS]


@pytest.mark.parametrize(("hosts", "beside_commits"), [(64, False), (16, True)])
def test_the_ranks_of_one_host_among_many_take_turns_at_the_store(hosts, beside_commits):
    slots, inside, counts = upload_slots(hosts, beside_commits), [], []
    pair = threading.Barrier(2)

    class Crowded:
        backend = Directory

        def create(self, name, parts):
            inside.append(name)
            pair.wait(60)  # Two are let in together,
            counts.append(len(inside))
            pair.wait(60)
            inside.remove(name)
            return True

    def save(rank):
        blocks = [(rank, [np.zeros(4, np.float32)])]
        return Snapshot(rank, 16, blocks, lambda: None, slots).write(Crowded(), 1, 1)

    with ThreadPoolExecutor(16) as ranks:
        assert sum(map(len, ranks.map(save, range(16)))) == 16
    assert counts == [2] * 16  # and no more.


def test_a_lone_writer_copies_only_as_many_shards_at_once_as_fit(state, store, monkeypatch):
    monkeypatch.setattr(snapshots.machine, "available_memory", lambda: state.nbytes)
    turnstile = store.backend
    with ThreadPoolExecutor(1) as pool:
        blocks = [(id, list(each)) for id, each in enumerate(state)]
        written = pool.submit(snapshots.write_shards, store, 1, 1, 0, blocks)
        turnstile.let_through(0)
        has_a_second = turnstile.waiting.acquire(timeout=0.2)
        turnstile.permits.release(PARTS)
    assert not has_a_second
    assert len(written.result()) == PARTS
