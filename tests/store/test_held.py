"""A host's copies of what it wrote to the store, or read from it."""

import errno
import os
from itertools import count

import pytest

from samebits.store import held as module
from samebits.store import open_store
from samebits.store.held import HeldFiles, HoldingStore


def contents(held):
    found = []
    for extent in held.extents():
        held.read_into(extent.start, [data := bytearray(extent.size)])
        found.append((extent.name, extent.offset, bytes(data)))
    return found


def test_what_is_written_or_read_is_held_until_another_folder_replaces_it(tmp_path):
    store, held = open_store(tmp_path), HeldFiles()
    store.create("a/2", [b"0123456789"])
    holding = HoldingStore(store, held)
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
        assert HoldingStore(open_store(tmp_path), held).create(name, [data])
    assert contents(held) == [("a/1", 0, b"a"), ("a/3", 0, b"c")]


def test_a_disk_that_is_slower_than_the_store_is_given_only_as_long(tmp_path, monkeypatch):
    """The store takes 1 s for a file, and the disk 4 s."""
    held, now = HeldFiles(), [0.0]
    add, ticks = held.add, count()

    def slowly(*arguments):
        now[0] += 3
        add(*arguments)

    monkeypatch.setattr(held, "add", slowly)
    clock = type("Clock", (), {"monotonic": staticmethod(lambda: now[0] + next(ticks))})
    monkeypatch.setattr(module, "time", clock)
    store = HoldingStore(open_store(tmp_path), held)
    for number in range(40):
        store.create(f"a/{number}", [b"x"])
    assert len(contents(held)) == 13  # 40 s and the grace of 10, at 4 s each
