"""Replays of a fleet's run on several hosts, which borrow its chain and write next to nothing."""

import shutil
import signal
import sys

import pytest

from samebits.store.log.entries import Generation, Saved
from samebits.store.log.run_log import RunLog
from tests.audit.runs import rewrite, with_step
from tests.audit.test_replay_hosts import untouched
from tests.cluster.real import session
from tests.fleet.real import FleetRun, signal_all
from tests.store.writer import flip

pytestmark = pytest.mark.slow
STAGES = "--set=layout.stages=2"


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    """A run that ended for its data. It has a full save of step 0, and else only increments."""
    run = FleetRun(folder := tmp_path_factory.mktemp("trained"))
    run.overrides += ("checkpoint.every=1000", "model.layers=2")
    run.trap("bad rows in step 9").touch()
    run.train(2, 2).ends_with(1)
    assert run.state.saved >= 7 and not run.state.full_checkpoints
    return folder / "run"


@pytest.fixture
def audited(trained, tmp_path):
    return shutil.copytree(trained, tmp_path / "audited")


def replay(run, audited, first, last, *options):
    """One host of two, whose scratch store is `run`'s place."""
    line = [sys.executable, "-m", "tests.cluster.hooked", run.trap(""), "replay", audited]
    line += ["--from", first, "--to", last, "--scratch", run.url, "--min-hosts=2", "--ranks=1"]
    return run.adopt([*map(str, line), "--address=127.0.0.1", *options])


def logged(run, first, last, kind):
    history = RunLog.open(f"{run.url}/steps-{first}-to-{last}").history()
    return [record.entry for record in history if isinstance(record.entry, kind)]


@pytest.mark.parametrize(("step", "options"), [(1, []), (5, []), (5, [STAGES])])
def test_a_replay_of_one_step_writes_no_state(run, audited, tmp_path, step, options):
    before = untouched(audited)
    for host in [replay(run, audited, step, step, *options) for _ in range(2)]:
        assert f"ok: steps {step} to {step} are equal (1 step recomputed)" in host.ends_with(0)
    fleets = [bool(each.fleet) for each in logged(run, step, step, Generation)]
    assert set(fleets) == {not options}
    assert not list((tmp_path / "run").glob("*/checkpoints/step-*"))
    assert untouched(audited) == before


def test_a_lost_host_of_a_replay_costs_no_step_and_no_full_save(run, audited):
    before = untouched(audited)
    run.arm("manifest of sums")
    hosts = [replay(run, audited, 4, 7) for _ in range(2)]
    leader = run.caught("manifest of sums")
    (lost,) = [host for host in hosts if leader in session(host.pid)]
    signal_all(signal.SIGKILL, lost)
    for host in {*hosts, replay(run, audited, 4, 7)} - {lost}:
        assert "ok: steps 4 to 7 are equal (4 steps recomputed)" in host.ends_with(0)
    saved = [entry.checkpoint for entry in logged(run, 4, 7, Saved)]
    assert [(each.step, each.is_increment) for each in saved] == [(4, True), (5, True), (6, True)]
    assert {each.fleet for each in logged(run, 4, 7, Generation)} == {1}
    assert untouched(audited) == before


def test_a_fleet_finds_a_forged_step_on_its_way_round_a_damaged_increment(run, audited):
    folder = audited / RunLog.open(audited).checkpoint(4).folder
    flip(max(folder.glob("*.shard"), key=lambda path: path.stat().st_size), -9)
    rewrite(audited, with_step(5, loss=1.0))
    for host in [replay(run, audited, 5, 5) for _ in range(2)]:
        output = host.ends_with(4)
        assert "Starting from an earlier state" in output and "and 1.0 in the log" in output
        assert "step 4  " in output and "on the fleet's step" in output
