"""`checkpoints/` is on a disk of its own, which leaves an empty mount point while it is away."""

import shutil

import pytest

from samebits.errors import Unavailable
from samebits.store import Store

FOLDER = "checkpoints/step-000000001-gen-000001"


@pytest.fixture(params=["linked", "mounted in the run"])
def away(request, tmp_path):
    """A store that was opened while the disk was there, and the mount point."""
    point = tmp_path / ("mnt" if request.param == "linked" else "checkpoints")
    point.mkdir()
    if request.param == "linked":
        (tmp_path / "checkpoints").symlink_to(point)
    store = Store(str(tmp_path), patience=0)
    store.create(f"{FOLDER}/manifest.json", [b"{}"])
    point.rename(tmp_path / "disk")
    point.mkdir()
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
    point.rmdir()
    (tmp_path / "disk").rename(point)
    assert store.create(f"{FOLDER}/pending", [b"\n"])


def test_a_copy_may_take_the_disks_place(away, tmp_path):
    store, point = away
    shutil.copytree(tmp_path / "disk", point, dirs_exist_ok=True)
    assert store.create(f"{FOLDER}/pending", [b"\n"])


def test_a_rank_that_starts_meanwhile_knows_it_too(away):
    with pytest.raises(Unavailable, match="holds no checkpoint"):
        away[0].known_to_work(0).read(f"{FOLDER}/manifest.json")
