"""Real ranks whose work is long, but moves: the watchdog lets them be, and a stop loses no step."""

import signal

import pytest

from samebits.store.log.entries import Steps
from tests.cluster.real import agent_of, kill, session
from tests.cluster.test_increments import DELAYED, INTEGER, SUMS, with_increments

pytestmark = pytest.mark.slow


def start_long_pass(run, **settings):
    """The held-out pass of step 5 has 2,000 batches, each of which takes a while."""
    run.overrides = ("data.held_out=24000",)
    run.arm("held-out batch.always", "sleep 0.006")
    return run.train(1, 1, eval__every=5, eval__batches=2000, checkpoint__every=1000, **settings)


def test_a_long_held_out_pass_follows_a_save_and_outlasts_the_watchdog_and_ctrl_c(run):
    launcher = start_long_pass(run, cluster__watchdog=8)
    run.wait(lambda: run.state.saved, "a save")
    launcher.send_signal(signal.SIGINT)
    assert "didn't end" not in launcher.ends_with(75)
    state = run.state
    assert state.checkpoints[0].step == 4 and state.saved == state.step and state.generation == 1


def test_a_load_that_moves_outlasts_the_watchdog(run):
    run.overrides = INTEGER
    run.trap("save every step").touch()
    first = run.train(1, 1, **SUMS)
    with_increments(run, 25)
    kill(*session(first.pid))
    first.ends_with(-signal.SIGKILL)
    run.arm("go forward.always", "sleep 0.5")
    run.train(1, 1, cluster__watchdog=8, **SUMS)
    assert run.goes_on(after=1).generation == 2


def test_no_slow_step_is_committed_while_the_one_before_is_unsaved(run):
    run.overrides = INTEGER
    run.arm("step.always", "sleep 1")
    run.arm("sums.always", "sleep 2.5")
    run.train(1, 1, **SUMS)
    run.wait(lambda: run.state.step >= 4, "four steps")
    saved = 0
    for entry in run.entries(object):
        if isinstance(entry, Steps):
            assert entry.records[-1].step <= saved + 1
        elif checkpoint := getattr(entry, "checkpoint", None):
            saved = checkpoint.step


@pytest.mark.parametrize("overrides", [(), DELAYED], ids=["tree", "delayed"])
def test_the_stacks_show_which_hosts_hang(run, overrides):
    run.overrides = overrides
    hosts = [run.join(2, cluster__watchdog=6) for _ in range(4)]
    run.goes_on(4)
    for host in hosts[:2]:
        run.arm(f"batch.{host.pid}", "hang")
    run.wait(lambda: len(run.state.current.quarantined) >= 2, "two hosts to be left out")
    agents = {agent_of(each.name) for each in run.goes_on(2).current.hosts}
    assert agents <= {pid for host in hosts[2:] for pid in session(host.pid)}
