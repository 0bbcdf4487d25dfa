"""A host's copies of what it wrote to the store, or read from it."""

import errno
import os
import threading

import pytest

from samebits.store import open_store
from samebits.store.checkpoints import local_copies as module
from samebits.store.checkpoints.local_copies import HeldFiles, HoldingStore, Slot
from tests.processes import wait_for


def contents(held):
    wait_for(lambda: not held._writer, "the copies")
    found = []
    for extent in held.extents():
        held.read_into(extent.start, [data := bytearray(extent.size)])
        found.append((extent.name, extent.offset, bytes(data)))
    return found


def test_what_is_written_or_read_is_held_until_another_folder_replaces_it(tmp_path):
    store, held = open_store(tmp_path), HeldFiles()
    store.create("a/2", [b"0123456789"])
    holding = HoldingStore(store, Slot(held))
    holding.create("a/1", [b"ab", b"c"])
    holding.read_into("a/2", 4, [bytearray(2), bytearray(1)])
    assert contents(held) == [("a/1", 0, b"abc"), ("a/2", 4, b"456")]
    holding.create("b/1", [b"d"])
    assert contents(held) == [("b/1", 0, b"d")]


def test_nothing_is_added_beyond_the_limit():
    held = HeldFiles()
    for name, size in ("a/1", 500), ("a/2", 500), ("a/3", 1):
        held.add(name, 0, [bytes(size)], most=1000)
    assert [extent.name for extent in held.extents()] == ["a/1", "a/3"]


@pytest.mark.parametrize("missing", [1, 1300])
def test_a_copy_that_was_cut_short_is_left_out(missing):
    held = HeldFiles()
    for name in "a/1", "a/2":
        held.add(name, 0, [bytes(1200)])
    held.truncate(held.nbytes - missing)
    assert [extent.name for extent in held.extents()] == ["a/1"]


def test_a_full_disk_loses_only_that_copy(tmp_path, monkeypatch):
    held, pwrite = HeldFiles(), os.pwrite

    def one_byte(fd, data, at):
        if bytes(data) == b"y":
            raise OSError(errno.ENOSPC, "No space left on device")
        return pwrite(fd, data[:1] if bytes(data) == b"xy" else data, at)

    monkeypatch.setattr(os, "pwrite", one_byte)
    for name, data in ("a/1", b"a"), ("a/2", b"xy"), ("a/3", b"c"):
        assert HoldingStore(open_store(tmp_path), Slot(held)).create(name, [data])
    assert contents(held) == [("a/1", 0, b"a"), ("a/3", 0, b"c")]


def test_a_stalled_disk_holds_up_no_call_and_gets_only_the_backlog(tmp_path, monkeypatch):
    held, pwrite, stalled, thawed = HeldFiles(), os.pwrite, threading.Event(), threading.Event()

    def stall(*arguments):
        stalled.set()
        assert thawed.wait(60)
        return pwrite(*arguments)

    monkeypatch.setattr(os, "pwrite", stall)
    monkeypatch.setattr(module, "BACKLOG_BYTES", 25)
    store = HoldingStore(open_store(tmp_path), Slot(held))
    for number in range(9):
        assert store.create(f"a/{number}", [bytes(10)])
        assert stalled.wait(60)
    store.read_into("a/8", 0, [part := bytearray(2)])
    part[:] = b"xx"
    assert held.nbytes == 0
    thawed.set()
    assert contents(held) == [(f"a/{n}", 0, bytes(10)) for n in range(3)] + [("a/8", 0, bytes(2))]


def test_a_stalled_disk_is_waited_for_once_and_used_again_when_it_answers(monkeypatch):
    held, thawed = HeldFiles(), threading.Event()
    held.add("a/1", 0, [b"kept"])
    assert held.answers(60)
    monkeypatch.setattr(os, "ftruncate", lambda *_: thawed.wait(60))
    assert not held.answers(0.01) and not held.answers(3600)
    thawed.set()
    wait_for(lambda: held.answers(60), "the disk")
    assert contents(held) == [("a/1", 0, b"kept")]
