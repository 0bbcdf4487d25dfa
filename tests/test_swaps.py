"""An output on a disk that replaces another is wholly the old or wholly the new at every moment."""

import errno
import fcntl
import itertools
import os
import shutil
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest

from samebits import Refused
from samebits.userfiles import whole_output

OLD = {"main": b"old main", "mask": b"old mask", "dropped": b"old"}
NEW = {"main": b"new main", "mask": b"new mask", "more/added": b"new"}
CALLS = "replace", "link", "symlink", "unlink", "mkdir", "rmdir", "fsync"


@pytest.fixture(autouse=True)
def quick_disk(monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)


def write(folder, files):
    with whole_output(folder / "main") as output:
        for name in {*OLD, *NEW} - files.keys():
            output.remove(folder / name)
        for name, data in files.items():
            output.open(folder / name).write(data)


def shown(folder):
    return {x: (folder / x).read_bytes() for x in OLD | NEW if (folder / x).exists()}


def is_tidy(folder):
    return not any(x.is_symlink() or ".swap" in x.name for x in folder.rglob("*"))


def before_each_call(patch, action):
    def watched(*arguments, call, **options):
        if not busy:
            busy.append(True)
            try:
                action()
            finally:
                busy.clear()
        return call(*arguments, **options)

    busy = []
    for name in CALLS:
        patch.setattr(os, name, partial(watched, call=getattr(os, name)))


def left_by_kills(folder, files, monkeypatch):
    """A copy of the folder for each moment at which the writer could be killed."""

    def copy():
        copies.append(shutil.copytree(folder, f"{folder}-{len(copies)}", symlinks=True))

    copies = []
    with monkeypatch.context() as patch:
        before_each_call(patch, copy)
        write(folder, files)
    return list(map(Path, copies))


@pytest.mark.slow
def test_a_kill_leaves_one_whole_output_which_the_next_writer_replaces(tmp_path, monkeypatch):
    write(folder := tmp_path / "out", OLD)
    copies = left_by_kills(folder, NEW, monkeypatch)
    assert [files for files, _ in itertools.groupby(map(shown, copies))] == [OLD, NEW]
    for each in *copies, folder:
        write(each, third := {"main": b"third", "dropped": b"third"})
        assert shown(each) == third and is_tidy(each)


@pytest.mark.slow
def test_so_does_a_kill_of_that_next_writer(tmp_path, monkeypatch):
    write(folder := tmp_path / "out", OLD)
    third = {"main": b"third", "dropped": b"third"}
    firsts = left_by_kills(folder, NEW, monkeypatch)
    for first in [each for each in firsts if (each / "main").is_symlink()][::3]:
        before = shown(first)
        seen = map(shown, left_by_kills(first, third, monkeypatch))
        assert [files for files, _ in itertools.groupby(seen)] == [before, third]


@pytest.mark.slow
def test_any_call_may_fail(tmp_path, monkeypatch):
    for failing in itertools.count():
        write(folder := tmp_path / str(failing), OLD)
        calls = itertools.count()

        def fail(calls=calls, failing=failing):
            if next(calls) == failing:
                raise OSError(errno.EDQUOT, "Disk quota exceeded")

        with monkeypatch.context() as patch:
            before_each_call(patch, fail)
            try:
                write(folder, due := NEW)
            except Refused:
                due = OLD
        assert shown(folder) == due
        if next(calls) <= failing:
            break


def test_a_users_link_is_replaced_and_its_target_stays(tmp_path, monkeypatch):
    write(folder := tmp_path / "out", OLD)
    (folder / "mask").rename(tmp_path / "elsewhere")
    (folder / "mask").symlink_to("../elsewhere")
    assert all(shown(each) in (OLD, NEW) for each in left_by_kills(folder, NEW, monkeypatch))
    assert shown(folder) == NEW and is_tidy(folder)
    assert (tmp_path / "elsewhere").read_bytes() == OLD["mask"]


@pytest.mark.parametrize("lacking", ["link", "symlink"])
def test_without_links_the_main_file_is_there_only_with_its_own(tmp_path, monkeypatch, lacking):
    write(folder := tmp_path / "out", OLD)
    monkeypatch.setattr(os, lacking, Mock(side_effect=OSError(errno.EPERM, "No links")))
    for files in map(shown, left_by_kills(folder, NEW, monkeypatch)):
        assert files in (OLD, NEW) or "main" not in files
    assert shown(folder) == NEW and is_tidy(folder)


def killed_among_links(tmp_path, monkeypatch, old, new):
    """A folder in which the writer was killed just before its commit point."""
    write(folder := tmp_path / "out", old)
    return [each for each in left_by_kills(folder, new, monkeypatch) if shown(each) == old][-1]


@pytest.mark.slow
def test_without_locks_another_output_may_be_replaced_at_any_moment(tmp_path, monkeypatch):
    """So are the parts of `prepare --part`, by hosts that don't see each other's locks."""

    def write_other():
        with whole_output(folder / "other") as output:
            for name in "other", "other.mask":
                output.open(folder / name).write(b"other")
        assert shown(folder) in (OLD, NEW)

    monkeypatch.setattr(fcntl, "flock", Mock(side_effect=OSError(errno.ENOSYS, "No locks")))
    write(folder := tmp_path / "out", OLD)
    with monkeypatch.context() as patch:
        before_each_call(patch, write_other)
        write(folder, NEW)
    assert shown(folder) == NEW and is_tidy(folder)


def test_a_file_that_was_renamed_after_a_kill_outlasts_the_next_writer(tmp_path, monkeypatch):
    folder = killed_among_links(tmp_path, monkeypatch, OLD, NEW)
    (folder / "main").rename(folder / "kept")
    write(folder, NEW)
    assert (folder / "kept").read_bytes() == OLD["main"]
    assert shown(folder) == NEW and is_tidy(folder)


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="A relative link was moved.")
def test_so_does_one_that_was_moved_to_another_folder(tmp_path, monkeypatch):
    folder = killed_among_links(tmp_path, monkeypatch, OLD, NEW)
    (folder / "main").rename(tmp_path / "kept")
    write(folder, NEW)
    assert (tmp_path / "kept").read_bytes() == OLD["main"]


def test_a_writer_of_one_file_tidies_up_after_a_kill_too(tmp_path, monkeypatch):
    folder = killed_among_links(tmp_path, monkeypatch, {"main": b"old"}, NEW)
    with whole_output(folder / "main") as output:
        output.open(folder / "main").write(b"third")
    assert shown(folder) == {"main": b"third"} and is_tidy(folder)
