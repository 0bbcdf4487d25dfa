"""Copies of a live run, a folder that is replaced under its hosts, and a second trainer."""

import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits.errors import Unavailable
from samebits.store import open_store
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.checkpoints.retention import to_retire
from samebits.store.checkpoints.snapshot import write_shards
from tests.cluster.real import Run, kill, session
from tests.processes import is_still, wait_for


def copy_while_live(run, launcher, target):
    """A snapshot of the folder, as a file system would take it."""
    pids = session(launcher.pid)
    kill(*pids, number=signal.SIGSTOP)
    wait_for(lambda: all(map(is_still, pids)), "every thread to stop")
    shutil.copytree(run.url, target, ignore=shutil.ignore_patterns(".*"))
    kill(*pids, number=signal.SIGCONT)
    return target


def on(url, run, start):
    """Starts a host on another store, to be cleaned up with `run`'s."""
    run.url, own = str(url), run.url
    launcher = start()
    run.url = own
    return launcher


@pytest.mark.slow
def test_join_on_a_copy_of_a_live_run_is_refused_alone(run, tmp_path):
    original = run.join(1)
    run.goes_on()
    copy = copy_while_live(run, original, tmp_path / "copy")
    output = on(copy, run, lambda: run.join(1)).ends_with(2)
    assert str(copy) in output and run.url in output and run.state.current.leader in output
    assert run.goes_on().generation == 1
    run.stop()
    assert not samebits.verify(run.url).problems


@pytest.mark.slow
def test_train_on_a_copy_of_a_live_run_trains_the_copy_alone(run, tmp_path):
    original = run.train(1, 1)
    run.goes_on()
    (tmp_path / "other").mkdir()
    copy = Run(tmp_path / "other")
    copy_while_live(run, original, copy.url)
    until = copy.state.step + 20
    output = on(copy.url, run, lambda: run.train(2, 2, "--until", until)).ends_with(0)
    assert "a run of its own" in output and copy.state.latest.step == until
    assert run.goes_on().generation == 1
    run.stop()
    copy.check()
    assert not samebits.verify(run.url).problems and not samebits.verify(copy.url).problems


def test_a_shard_that_is_not_in_the_directory_is_never_committed(tmp_path):
    shards = write_shards(open_store(tmp_path / "copy"), 1, 1, 0, [(0, [np.ones(4, np.float32)])])
    with pytest.raises(Unavailable, match="has lost"):
        write_manifest(open_store(tmp_path / "run"), Manifest("0" * 64, 1, 1, "0" * 64, shards), 1)


@pytest.mark.slow
def test_a_backup_that_is_restored_under_live_hosts_keeps_a_whole_log(run, tmp_path):
    launcher = run.train(2, 2)
    run.goes_on()
    backup = copy_while_live(run, launcher, tmp_path / "backup")
    run.goes_on()
    run.goes_on()
    run.arm("batch")
    run.caught("batch")
    run.wait(lambda: run.state.latest.step == run.state.step // 5 * 5, "the writes to end")
    run.wait(lambda: not to_retire(run.state), "the old checkpoints to be retired")
    folders, kept = Path(run.url, "checkpoints"), len(run.state.checkpoints)
    assert 2 <= kept <= 2 + 2  # `keep`, and those for spot checks
    run.wait(lambda: len(os.listdir(folders)) == kept, "the deletions to end")
    Path(run.url).rename(tmp_path / "replaced")
    backup.rename(run.url)
    run.release("batch")
    assert "restored, deleted or unmounted" in launcher.ends_with(75)
    run.train(1, 1, "--until", run.state.step + 3).ends_with(0)
    run.check()
    assert not samebits.verify(run.url).problems


@pytest.mark.slow
def test_the_reference_refuses_a_run_that_is_training_but_resumes_a_killed_one(run):
    launcher = run.train(1, 1)
    leader = run.goes_on().current.leader
    output = run.start("reference", "--until=100000").ends_with(2)
    assert "is being trained" in output and leader in output
    assert run.goes_on().generation == 1
    kill(*session(launcher.pid))
    launcher.ends_with(-signal.SIGKILL)
    run.start("reference", "--until", run.state.step + 3).ends_with(0)
    run.check()


@pytest.mark.slow
def test_train_resumes_a_reference_that_was_killed(run):
    reference = run.start("reference")
    run.goes_on()
    os.kill(reference.pid, signal.SIGKILL)
    reference.ends_with(-signal.SIGKILL)
    run.train(1, 1, "--until", run.state.step + 3).ends_with(0)
    run.check()


def test_a_stray_file_among_the_leases_does_not_stop_training(run):
    Path(run.url, "cluster/leases").mkdir(parents=True)
    Path(run.url, "cluster/leases/1").touch()
    run.train(1, 1, "--until=3").ends_with(0)
    run.check()
