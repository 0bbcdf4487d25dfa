"""Whichever one file of a run is damaged, the advised `recover` lets it be backed up again."""

import errno
import shutil

import pytest

import samebits
from samebits.cluster.protocol.self_tests import entry_for
from samebits.errors import Damaged, Refused
from samebits.store.backends.directory import Directory
from samebits.store.log.entries import Redone
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Suspect
from samebits.trust.rechecks import Dispute
from tests.frozen import saved_chains
from tests.store.restores.test_restores import (  # noqa: F401
    job,
    kept,
    prepare,
    replace_folder,
    run,
    spoil,
    state_of,
)
from tests.store.writer import flip

# ruff: noqa: F811


def test_a_checkpoints_description_is_rebuilt_from_the_log(prepare, run, tmp_path):
    prepare(run, 2)
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run, 6)
    old = shutil.copytree(saved_chains.STORED / "interim", tmp_path / "old")
    for each in run, old:
        folders = [each / x.folder for x in state_of(each).checkpoints]
        files = {folder / "run.json": (folder / "run.json").read_bytes() for folder in folders}
        for path in files:
            flip(path, 200)
        assert len(samebits.recover(each).changes) == len(files)
        assert {path: path.read_bytes() for path in files} == files
        assert samebits.backup(each, f"{each}-copy").ok


def test_a_forks_first_checkpoint_is_set_aside_until_it_is_mended(job, prepare, run, tmp_path):
    prepare(parent := tmp_path / "parent", 2)
    samebits.fork(parent, job, run)
    prepare(run, 6)
    spoil(run, 2)
    assert "checkpoints of steps 2." in samebits.recover(run).changes[0]
    prepare(run, 8)
    assert samebits.backup(run, tmp_path / "copy").ok and samebits.replay(run, plain=True).ok
    spoil(run, 2)
    assert samebits.recover(run).step == 8 and 2 in kept(run) and samebits.verify(run).ok


def test_a_spec_on_a_bad_sector_is_restored(prepare, run, monkeypatch):
    def read_badly(directory, name, most):
        if run / name == spec and spec.stat().st_ino == inode:
            raise OSError(errno.EUCLEAN, "Structure needs cleaning")
        return read(directory, name, most)

    prepare(run, 2)
    (spec,), read = run.glob("specs/*"), Directory.read
    inode = spec.stat().st_ino
    monkeypatch.setattr(Directory, "read", read_badly)
    monkeypatch.setattr("samebits.store.backends.files._FIRST_PATIENCE", 0)
    assert "Restored specs/" in samebits.recover(run).changes[0] and samebits.verify(run).ok


@pytest.mark.parametrize("place", ["link/run", "link/run/copy", "log/copy"])
def test_a_run_under_another_name_is_no_place_for_its_backup(prepare, run, tmp_path, place):
    prepare(run, 2)
    (tmp_path / "link").symlink_to(run.parent)
    (tmp_path / "log").symlink_to(run / "log")
    with pytest.raises(Refused, match="into itself"):
        samebits.backup(run, tmp_path / place)
    assert samebits.backup(run, tmp_path / "link/run-copy").ok


def test_a_backup_that_loses_its_log_still_knows_of_an_amendment(prepare, run, tmp_path):
    prepare(run, 2)
    for rate in 0.01, 0.02:
        samebits.amend(run, {"optimizer.lr": rate})
        samebits.backup(run, copy := tmp_path / "copy")
    shutil.rmtree(shutil.copytree(copy, lost := tmp_path / "lost") / "log")
    samebits.recover(lost)
    assert state_of(lost).amendments == state_of(run).amendments
    prepare(run, 4)
    assert samebits.backup(run, copy).ok and not list(copy.glob("checkpoints/intent-*"))


def test_and_of_a_step_with_two_results(prepare, run, tmp_path):
    prepare(run, 2)
    assert RunLog.open(run).append(Redone(disputed=Dispute(2, "It differs.", (("b", "b"),))))
    samebits.backup(run, copy := tmp_path / "copy")
    shutil.rmtree(copy / "log")
    samebits.recover(copy)
    assert samebits.verify(copy).unproven


def test_a_second_recovery_keeps_the_evidence_that_the_first_logged(prepare, run, tmp_path):
    prepare(run, 2)
    backup = shutil.copytree(run, tmp_path / "backup")
    for until in 4, 8:
        prepare(run, until)
    state = (log := RunLog.open(run)).state
    host = Suspect("a", state.current.workers[0], False)
    assert log.append(entry_for(host, state.generation, "It failed.", state))
    samebits.rewind(run, 4)
    replace_folder(backup, run, "log")
    assert "failed a self-test" in " ".join(samebits.recover(run).changes)
    assert samebits.recover(run, 8).step == 8 and samebits.verify(run).unproven


def test_an_outdated_log_is_not_superseded(job, prepare, run, tmp_path):
    prepare(run, 2)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run, 4)
    replace_folder(backup, run, "log")
    with pytest.raises(Damaged, match="samebits recover"):
        samebits.fork(run, job, tmp_path / "fork", supersede=True)
    assert not (tmp_path / "fork").exists()
