import errno
import fcntl
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import groupby
from unittest.mock import Mock

import pytest

import samebits
from samebits import Refused, userfiles
from samebits.system.signals import handled
from samebits.userfiles import whole_output, written


@pytest.mark.parametrize("kind", ["pipe", "link to a pipe", "link to an open file"])
def test_only_a_regular_file_is_ever_replaced(tmp_path, kind):
    text, out = tmp_path / "words.txt", tmp_path / "out.npy"
    text.write_text("some words")
    with (tmp_path / "open").open("wb") as file:
        if kind == "link to an open file":
            out.symlink_to(f"/proc/self/fd/{file.fileno()}")
        else:
            os.mkfifo(out if kind == "pipe" else tmp_path / "pipe")
        if kind == "link to a pipe":
            out.symlink_to("pipe")
        before = out.lstat()
        with pytest.raises(Refused, match="not a regular file"):
            samebits.prepare(text, out, overwrite=True)
    assert os.path.samestat(out.lstat(), before)


def files_in(folder, hidden=True):
    paths = [path for path in folder.iterdir() if hidden or not path.name.startswith(".")]
    return {path.name: path.read_bytes() for path in paths}


@pytest.fixture
def texts(tmp_path):
    (tmp_path / "old.txt").write_text("old words")
    (tmp_path / "new.txt").write_text("others")
    return tmp_path / "old.txt", tmp_path / "new.txt"


@pytest.mark.parametrize("failing", range(3))
def test_a_failed_prepare_leaves_all_the_earlier_files(tmp_path, texts, monkeypatch, failing):
    out = tmp_path / "out/t.npy"
    samebits.prepare(texts[0], out, seq=16, pack=True)
    before, calls = files_in(out.parent), iter(range(3))

    def fsync(file):
        if next(calls) == failing:
            raise OSError(errno.EDQUOT, "Disk quota exceeded")

    monkeypatch.setattr(os, "fsync", fsync)
    with pytest.raises(Refused, match="quota"):
        samebits.prepare(texts[1], out, seq=16, pack=True, overwrite=True)
    assert files_in(out.parent) == before


def test_every_moment_shows_the_old_tokens_or_the_new_with_their_own_files(
    tmp_path, texts, monkeypatch
):
    out = tmp_path / "out/t.npy"
    samebits.prepare(texts[0], out, seq=16, pack=True)
    moments, replace = [files_in(out.parent)], os.replace

    def watched(source, target):
        replace(source, target)
        moments.append({x.name: x.read_bytes() for x in out.parent.glob("[!.]*") if x.exists()})

    monkeypatch.setattr(os, "replace", watched)
    samebits.prepare(texts[1], out, seq=16, overwrite=True)
    assert [files for files, _ in groupby(moments)] == [moments[0], files_in(out.parent)]


def test_no_moment_shows_tokens_beside_other_files_than_their_own(tmp_path, texts, monkeypatch):
    """On a file system without links."""
    out = tmp_path / "out/t.npy"
    monkeypatch.setattr(os, "symlink", Mock(side_effect=OSError(errno.EPERM, "No links")))
    samebits.prepare(texts[0], out, seq=16, pack=True)
    moments, replace = [files_in(out.parent)], os.replace

    def watched(source, target):
        replace(source, target)
        moments.append(files_in(out.parent, hidden=False))

    monkeypatch.setattr(os, "replace", watched)
    samebits.prepare(texts[1], out, seq=16, overwrite=True)
    assert [files for files in moments if "t.npy" in files] == [moments[0], files_in(out.parent)]


def test_plain_tokens_never_stand_beside_an_earlier_mask(tmp_path, texts):
    out = tmp_path / "out/t.npy"
    samebits.prepare(texts[0], out, seq=16, pack=True)
    out.unlink()
    with pytest.raises(Refused, match=r"t\.mask\.npy exists"):
        samebits.prepare(texts[1], out)
    samebits.prepare(texts[1], out, overwrite=True)
    assert list(files_in(out.parent)) == ["t.npy"]


@pytest.mark.parametrize(("first", "second"), [(16, 16), (16, None), (None, 16)])
def test_two_outputs_never_share_a_mask(tmp_path, texts, first, second):
    out = tmp_path / "out"
    samebits.prepare(texts[0], out / "c.train", seq=first)
    before = files_in(out)
    with pytest.raises(Refused, match=r"would share c\.mask\.npy .* c\.val\.npy"):
        samebits.prepare(texts[1], out / "c.val", seq=second, overwrite=True)
    samebits.prepare(texts[1], out / "c.val.npy", seq=second)
    assert before.items() <= files_in(out).items()


def test_a_killed_commands_partial_file_goes_and_a_live_ones_stays(tmp_path, texts):
    killed, live = tmp_path / ".t.npy.0.partial", tmp_path / ".t.npy.00.partial"
    killed.write_bytes(b"half")
    with live.open("wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        samebits.prepare(texts[0], tmp_path / "t.npy")
    assert live.exists() and not killed.exists()


def test_two_writers_with_one_process_id_share_no_partial_file(tmp_path):
    path = tmp_path / "out"
    with written(path) as first:
        first.write(b"one ")
        first.flush()
        with pytest.raises(KeyboardInterrupt), written(path):
            raise KeyboardInterrupt
        first.write(b"whole file")
    assert path.read_bytes() == b"one whole file"


def write_both(folder, data):
    with whole_output(folder / "main") as output:
        for name in "main", "other":
            output.open(folder / name).write(data)


def after_the_first_rename(monkeypatch, action):
    replace = os.replace

    def once(source, target):
        monkeypatch.undo()
        replace(source, target)
        action()

    monkeypatch.setattr(os, "replace", once)


def test_outputs_to_one_folder_take_turns_to_rename(tmp_path, monkeypatch):
    write_both(tmp_path, b"old")
    with ThreadPoolExecutor() as pool:
        second = []

        def start_another():
            second.append(pool.submit(write_both, tmp_path, b"second"))
            wait(second, timeout=0.5)

        after_the_first_rename(monkeypatch, start_another)
        write_both(tmp_path, b"first")
        second[0].result()
    assert files_in(tmp_path) == {"main": b"second", "other": b"second"}


def test_a_stop_signal_waits_for_the_last_rename(tmp_path, monkeypatch):
    write_both(tmp_path, b"old")
    seen = []
    after_the_first_rename(monkeypatch, lambda: signal.raise_signal(signal.SIGTERM))
    with handled({signal.SIGTERM: lambda: seen.append(files_in(tmp_path, hidden=False))}):
        write_both(tmp_path, b"new")
    assert seen == [{"main": b"new", "other": b"new"}]


@pytest.mark.parametrize("names", [["main"], ["other", "main"]])
def test_an_outputs_folders_are_synced_once_it_has_its_names(tmp_path, monkeypatch, names):
    main, synced = tmp_path / "new" / "main", []
    monkeypatch.setattr(userfiles, "sync_folder", lambda x: synced.append((x, main.exists())))
    with userfiles.whole_output(main) as output:
        for name in names:
            output.open(main.with_name(name))
    assert synced == [(tmp_path, True), (main.parent, True)]
