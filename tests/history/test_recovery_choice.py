"""`recover` judges every folder afresh, and the log outranks a folder's marks."""

import errno
import itertools
import shutil

import pytest

import samebits
from samebits.errors import Refused
from samebits.store import open_store
from samebits.store.log.lease import Lease
from samebits.store.log.records import entry_name
from samebits.store.restores.agreement import require_consistent
from tests.store.restores.test_restores import (  # noqa: F401
    SAVING,
    job,
    kept,
    prepare,
    recovered,
    replace_folder,
    run,
    spoil,
    state_of,
)
from tests.store.writer import Writer, flip, spied

# ruff: noqa: F811


def test_a_checkpoint_that_the_log_keeps_is_committed_whatever_its_mark(prepare, run):
    prepare(run, 4)
    (run / state_of(run).latest.folder / "pending").write_text("\n")
    recovery = samebits.recover(run)
    assert (recovery.step, recovery.changes) == (4, ())


@pytest.mark.parametrize("has_its_log", [True, False])
@pytest.mark.parametrize("late", ["/*.shard", ""])
def test_it_takes_back_the_checkpoints_whose_files_came_late(job, run, tmp_path, late, has_its_log):
    samebits.train_reference(job, run, until=10, overrides=SAVING | {"checkpoint.keep_every": 3})
    before = kept(run)
    paths = [next(run.glob(f"checkpoints/step-{step:09d}-*{late}")) for step in (3, 10)]
    aside = [path.rename(tmp_path / str(number)) for number, path in enumerate(paths)]
    if not has_its_log:
        shutil.rmtree(run / "log")
    assert samebits.recover(run).step == 9
    for path, moved in zip(paths, aside, strict=True):
        moved.rename(path)
    assert samebits.recover(run).step == 10
    assert kept(run) == before and samebits.verify(run).ok


def test_an_older_log_goes_on_from_the_newest_checkpoint(prepare, run, tmp_path):
    prepare(run, 2)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 8)
    replace_folder(backup, run, "log")
    assert samebits.recover(shutil.copytree(run, tmp_path / "copy")).step == 8
    assert samebits.recover(run, 2).step == samebits.recover(run).step == 2


def test_with_no_log_it_passes_over_a_checkpoint_whose_description_is_damaged(prepare, run):
    prepare(run, 2)
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run, 8)
    flip(run / (folder := state_of(run).latest.folder) / "run.json", 200)
    shutil.rmtree(run / "log")
    recovery = samebits.recover(run)
    assert recovery.step == 6 and folder in recovery.changes[-1]


def test_a_manifest_that_a_deposed_leader_wrote_late_stops_no_start(run):
    """An old release's failed save has no mark and no description either."""
    paused = Writer(open_store(run)).save(1).train(2)
    stray = run / paused.manifest(2, paused.shards(2)).folder / "manifest.json"
    manifest = stray.read_bytes()
    Writer(open_store(run))
    stray.parent.mkdir()
    stray.write_bytes(manifest)
    assert require_consistent(open_store(run)) is None


def test_a_checkpoint_whose_folder_cannot_be_listed_is_only_damaged(prepare, run):
    def on_a_bad_sector(method, name, call):
        if name.startswith(folder):
            raise OSError(errno.EUCLEAN, "Structure needs cleaning")
        return call()

    prepare(run, 4)
    folder = state_of(run).latest.folder
    assert require_consistent(spied(open_store(run), on_a_bad_sector, patience=0)) is None


def test_a_run_that_has_moved_marks_what_it_rewinds_behind_its_link(prepare, run, tmp_path):
    for folder in "old", "disk":
        (tmp_path / folder).mkdir()
    (tmp_path / "old/checkpoints").symlink_to(tmp_path / "disk")
    prepare(tmp_path / "old", 4)
    shutil.copytree(backup := (tmp_path / "old").rename(tmp_path / "backup"), run, symlinks=True)
    samebits.rewind(run, 2)
    replace_folder(backup, run, "log")
    assert recovered(run, prepare, "lacks a rewind").step == 2


def test_a_refusal_skips_no_entry_or_says_that_it_has(prepare, run):
    prepare(run, 4)
    flip(run / entry_name(2), 100)
    with pytest.raises(Refused, match="no whole checkpoint of step 3"):
        samebits.recover(run, 3)
    assert not state_of(run).lost
    spoil(run, 2)
    with pytest.raises(Refused, match="Skipped: Log entry 2"):
        samebits.recover(run, 2)


def test_no_entry_is_skipped_under_another_releases_job(prepare, run, monkeypatch):
    prepare(run, 4)
    flip(run / entry_name(2), 100)
    renewals = (Lease(number, "old", protocol="0.4") for number in itertools.count(1))
    monkeypatch.setattr("samebits.store.log.lease.read_lease", lambda _: next(renewals))
    with pytest.raises(Refused, match="Another release"):
        samebits.skip_damaged(run)
