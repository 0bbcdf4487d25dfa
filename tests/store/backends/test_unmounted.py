"""The disk of a run, or of its `checkpoints/`, leaves an empty mount point while it is away."""

import errno
import os
import re
import shutil

import pytest

import samebits
from samebits.errors import Unavailable
from samebits.store import Store
from samebits.store.backends import directory
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from tests.jobs import small_job
from tests.store.writer import Writer

FOLDER = "checkpoints/step-000000001-gen-000001"


@pytest.fixture(params=["linked", "linked to a folder in it", "mounted in the run"])
def mounted(request, tmp_path, monkeypatch):
    """The mount point, and where `checkpoints/` leads."""
    point = tmp_path / ("mnt" if "linked" in request.param else "checkpoints")
    folder = point / "run" if "folder" in request.param else point
    folder.mkdir(parents=True)
    if "linked" in request.param:
        (tmp_path / "checkpoints").symlink_to(folder)
    disk = point.stat()
    monkeypatch.setattr(directory, "is_mount_point", lambda p: os.path.samestat(os.stat(p), disk))
    return point, folder


@pytest.fixture
def away(mounted, tmp_path):
    """A store that was opened while the disk was there, and the mount point."""
    point, folder = mounted
    store = Store(str(tmp_path), patience=0)
    store.create(f"{FOLDER}/manifest.json", [b"{}"])
    point.rename(tmp_path / "disk")
    folder.mkdir(parents=True)
    return store, point


def test_nothing_is_saved_there_or_called_missing(away, tmp_path):
    store, point = away
    for call in (
        lambda: store.create(f"{FOLDER}/pending", [b"\n"]),
        lambda: store.replace("checkpoints/.owner", b"{}"),
        lambda: store.read(f"{FOLDER}/manifest.json"),
        lambda: store.list("checkpoints"),
    ):
        with pytest.raises(Unavailable, match="unmounted"):
            call()
    (tmp_path / "checkpoints").resolve().rmdir()
    (tmp_path / "disk").rename(point)
    assert store.create(f"{FOLDER}/pending", [b"\n"])


def test_nor_among_older_checkpoints_that_the_disk_hid(away, tmp_path):
    store, point = away
    shutil.copytree(tmp_path / "disk", point, dirs_exist_ok=True)
    with pytest.raises(Unavailable, match="unmounted"):
        store.create(f"{FOLDER}/pending", [b"\n"])
    assert Store(str(tmp_path)).create(f"{FOLDER}/pending", [b"\n"])


def test_a_rank_that_starts_meanwhile_knows_it_too(away):
    with pytest.raises(Unavailable, match="unmounted"):
        away[0].known_to_work(0).read(f"{FOLDER}/manifest.json")


@pytest.mark.parametrize("repair", ["mounted again", "a copy in its place", "given up"])
def test_and_so_does_a_command(mounted, tmp_path, repair):
    point, folder = mounted
    samebits.train_reference(small_job(), tmp_path, until=1)
    point.rename(tmp_path / "disk")
    folder.mkdir(parents=True)
    with pytest.raises(Unavailable, match="unmounted") as outage:
        Store(str(tmp_path), patience=0).read(f"{FOLDER}/manifest.json")
    if repair == "mounted again":
        shutil.rmtree(point)
        (tmp_path / "disk").rename(point)
    elif repair == "a copy in its place":
        shutil.copytree(tmp_path / "disk", point, dirs_exist_ok=True)
    else:
        os.remove(re.search(r"delete (\S+)", str(outage.value))[1])
    assert samebits.verify(tmp_path).ok == (repair != "given up")


@pytest.mark.parametrize("has_leftovers", [False, True])
@pytest.mark.parametrize("moment", ["before the write", "in it", "after a failed try"])
@pytest.mark.parametrize("what", ["entry", "manifest"])
def test_nothing_is_committed_under_the_runs_own_mount_point(
    tmp_path, monkeypatch, what, moment, has_leftovers
):
    run, disk = tmp_path / "run", tmp_path / "disk"
    Writer(Store(str(run))).save(1, 2)
    own = run.stat()
    monkeypatch.setattr(directory, "is_mount_point", lambda p: os.path.samestat(os.stat(p), own))
    log = RunLog(Store(str(run), patience=0.2))

    def unmount():
        if not disk.exists():
            run.rename(disk)
            (run / "log/000000" if has_leftovers else run).mkdir(parents=True)
            if moment == "after a failed try":
                raise OSError(errno.ESTALE, "Stale file handle")

    def write():
        if what == "entry":
            return log.append(Rewound(1))
        return log.store.claim("checkpoints/step-000000003-gen-000001/manifest.json", b"{}")

    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="unmounted"):
        name = "create" if moment == "before the write" else "_make"
        real = getattr(directory.Directory, name)
        patch.setattr(directory.Directory, name, lambda *given: unmount() or real(*given))
        write()
    shutil.rmtree(run)
    disk.rename(run)
    assert write() and RunLog.open(run).head == log.head


def test_an_unsaved_run_may_move_onto_the_disk_of_its_checkpoints(tmp_path, monkeypatch):
    monkeypatch.setattr(directory, "is_mount_point", lambda path: tmp_path.samefile(path))
    (tmp_path / "run/checkpoints").mkdir(parents=True)
    Store(str(tmp_path / "run")).replace(directory.MOUNTED, bytes(tmp_path.resolve()))
    assert Store(str(tmp_path / "run"), patience=0).list("checkpoints") == []


def test_a_plain_folder_that_was_moved_away_is_made_again(tmp_path):
    (tmp_path / "checkpoints").mkdir()
    store = Store(str(tmp_path), patience=0)
    (tmp_path / "checkpoints").rename(tmp_path / "moved")
    assert store.create(f"{FOLDER}/pending", [b"\n"])


def test_a_mount_point_is_told_from_a_folder(tmp_path):
    assert directory.is_mount_point("/proc") and not directory.is_mount_point(str(tmp_path))
