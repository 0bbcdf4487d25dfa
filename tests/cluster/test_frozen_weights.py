"""Real processes are killed around the one save of a run's frozen weights."""

import shutil
from pathlib import Path

import pytest

from samebits.job import load
from samebits.planning.costs import checkpoint_bytes
from samebits.store.checkpoints.shards import FROZEN_FOLDER
from samebits.store.log.entries import Steps
from tests.cluster.real import CONFIG, agent_of, kill, ranks_of, session
from tests.cluster.test_increments import INTEGER, SUMS, verified, with_increments

pytestmark = pytest.mark.slow

LORA = ("lora.rank=1",)


def frozen_files(run):
    return {path: path.stat().st_mtime_ns for path in Path(run.url, FROZEN_FOLDER).glob("*.shard")}


def kill_all(launcher):
    kill(*session(launcher.pid))
    launcher.wait()


@pytest.mark.parametrize("place", ["shard", "manifest", "prune"])
def test_all_hosts_die_in_a_save_and_another_layout_goes_on(run, place):
    run.overrides = LORA
    run.arm(place)
    launcher = run.train(2, 4, cluster__timeout=5)
    run.caught(place)
    run.wait(lambda: frozen_files(run), "a frozen shard")
    kill_all(launcher)
    run.release(place)
    run.train(1, 3, cluster__timeout=5)
    run.goes_on(1, after=1)
    files = frozen_files(run)
    for _ in range(4):  # by when the first saves have been retired
        run.goes_on(1)
    run.stop()
    assert frozen_files(run) == files
    assert verified(run.url)[-1] == run.state.step


def test_a_resize_with_increments_writes_them_no_second_time(run):
    run.overrides = LORA + INTEGER
    run.train(3, 3, **SUMS | {"checkpoint__every": 60})
    state, files = with_increments(run, 1), frozen_files(run)
    kill(agent_of(next(h.name for h in state.current.hosts if h.name != state.current.leader)))
    run.wait(lambda: run.state.full_checkpoints[-1].generation > 1, "a full save of two hosts")
    run.stop()
    assert frozen_files(run) == files != {}
    assert verified(run.url)[-1] == run.state.step


def test_hosts_hold_them_through_later_saves(run):
    run.overrides = LORA
    launcher = run.train(2, 4, checkpoint__every=20)
    for _ in range(3):
        run.goes_on(2)
    run.arm("shard")
    kill(run.caught("shard"), *ranks_of(launcher.pid)[:1])
    run.release("shard")
    run.goes_on(2, after=1)
    run.stop()
    (loading,) = [entry.loading for entry in run.entries(Steps) if entry.loading]
    assert loading.store.nbytes == 0
    assert (loading.own + loading.peers).nbytes == checkpoint_bytes(load(CONFIG, LORA)[0].spec)


def test_a_live_job_puts_back_what_was_deleted(run):
    run.overrides = LORA
    run.train(2, 3)
    run.goes_on(2)
    files = frozen_files(run)
    shutil.move(Path(run.url, FROZEN_FOLDER), Path(run.url).with_name("deleted"))
    for _ in range(3):
        run.goes_on(2)
    run.stop()
    assert frozen_files(run).keys() == files.keys()
    assert verified(run.url)[-1] == run.state.step
