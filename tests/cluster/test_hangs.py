"""Processes that pause, hang, raise or crash."""

import os
import re
import signal
import time
from tempfile import TemporaryDirectory

import pytest

import samebits
from samebits.store.log.entries import Saved, Steps
from tests.cluster.real import agent_of, kill, ranks_of, session
from tests.cluster.test_increments import DELAYED, INTEGER
from tests.processes import descendants, wait_for

pytestmark = pytest.mark.slow


def pause(*pids):
    kill(*pids, number=signal.SIGSTOP)
    return lambda: kill(*pids, number=signal.SIGCONT)


@pytest.mark.parametrize("victim", ["rank", "host"])
def test_a_pause_shorter_than_the_timeout_is_waited_for(run, victim):
    launcher = run.train(2, 4, cluster__timeout=60)
    agent = agent_of(run.goes_on().current.leader)
    wake = pause(
        *([agent, *descendants(agent)] if victim == "host" else ranks_of(launcher.pid)[:1])
    )
    time.sleep(2)
    wake()
    assert run.goes_on().generation == 1
    run.stop()


@pytest.mark.parametrize("name", ["sb-rank-1", "sb-forks"])
def test_a_longer_pause_halts_the_generation(run, name):
    launcher = run.train(1, 2, cluster__timeout=2)
    run.goes_on()
    pause(*(pid for pid, found in descendants(launcher.pid).items() if found == name))
    run.goes_on(after=1)
    assert "was stopped for more than 2 s" in run.causes[1]
    run.stop()


@pytest.mark.parametrize("place", ["batch", "shard", "manifest", "log", "prune"])
def test_a_leader_that_wakes_after_being_replaced_commits_nothing_and_joins(run, place):
    run.train(3, 3, cluster__timeout=2)
    old = run.goes_on(3).current.leader
    run.arm(place)
    run.caught(place)
    wake = pause(agent_of(old), *descendants(agent_of(old)))
    run.release(place)
    state = run.goes_on(2, after=1)
    assert state.current.leader != old
    wake()
    run.goes_on(3, after=state.generation)
    run.stop()


def test_a_whole_job_that_is_suspended_goes_on_where_it_was(run):
    launcher = run.train(1, 2, cluster__timeout=2)
    run.goes_on()
    os.killpg(launcher.pid, signal.SIGSTOP)
    time.sleep(4)
    os.killpg(launcher.pid, signal.SIGCONT)
    assert run.goes_on().generation == 1
    run.stop()


def test_the_watchdog_halts_ranks_that_are_alive_but_stuck(run):
    run.train(2, 4, cluster__watchdog=5)
    run.goes_on()
    run.arm("batch")
    run.caught("batch")
    run.goes_on(2, after=1)
    assert "cluster.watchdog" in run.causes[1]
    run.stop()


@pytest.mark.slow
@pytest.mark.parametrize("place", ["read blocks", "batch", "shard"])
def test_the_watchdog_leaves_ranks_whose_bytes_are_moving(run, place):
    """An upload gets three watchdogs."""
    run.train(1, 1)
    run.goes_on()
    run.stop()
    run.arm(place, f"trickle {18 if place == 'shard' else 8}")
    run.train(1, 1, cluster__watchdog=5)
    run.caught(place)
    run.release(place)  # once the trickle has ended
    assert run.goes_on(after=1).generation == 2
    run.stop()


def test_a_step_or_a_store_call_longer_than_the_timeout_is_no_fault(run):
    run.train(2, 2, cluster__timeout=2)
    run.goes_on()
    for place in ("batch", "shard", "prune"):
        run.arm(place)
        run.caught(place)
        time.sleep(3.5)
        run.release(place)
    assert run.goes_on().generation == 1
    run.stop()


def test_a_blocked_save_holds_its_own_step_and_none_pile_up_behind_it(run):
    launcher = run.train(1, 1)
    run.goes_on()
    run.arm("shard")
    rank = run.caught("shard")
    run.wait(lambda: (state := run.state).step == state.latest.step + 10, "the next save to wait")
    held = run.state
    time.sleep(0.5)
    assert run.state.step == held.step
    run.release("shard")
    run.wait(lambda: run.state.latest.step > held.latest.step, "the save")
    assert rank in ranks_of(launcher.pid)
    run.stop()
    assert held.latest.step + 5 in [entry.checkpoint.step for entry in run.entries(Saved)]


@pytest.fixture
def in_memory():
    """A process can't end while a slow disk has its `fsync`, which would upset a bound of 1 s."""
    with TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as folder:
        yield f"{folder}/run"


def test_ctrl_c_gives_up_on_a_step_that_hangs(in_memory, run):
    run.url = in_memory
    launcher = run.train(2, 4)
    run.goes_on()
    run.arm("batch")
    run.caught("batch")
    pressed = time.monotonic()
    launcher.send_signal(signal.SIGINT)
    wait_for(lambda: not session(launcher.pid), "every process to end")
    took, output = time.monotonic() - pressed, launcher.ends_with(75)
    # A slow step lengthens the guide's wait. The last may be reported late.
    seconds = [record.seconds for entry in run.entries(Steps) for record in entry.records]
    longest = max(4, 10 * max(seconds[-2:]), 3 * max(seconds))
    waited = int(re.search(r"didn't end in (\d+) s", output)[1])
    assert 4 <= waited <= round(longest) and waited - 0.5 <= took < waited + 1.5
    assert f"Step {run.state.latest.step} is saved" in output


def hold_a_step_and_stop(run, overrides):
    """Returns once the steps before the held one are saved."""
    run.overrides = overrides
    launcher = run.train(
        2, 4, checkpoint__every=10**6, checkpoint__sums=str(bool(overrides)).lower()
    )
    run.wait(lambda: run.state.step > 3, "a few steps")
    run.arm("batch")
    run.caught("batch")
    held = run.state.step
    launcher.terminate()
    run.wait(lambda: run.state.saved >= held, "a save")
    return launcher


@pytest.mark.parametrize("overrides", [(), INTEGER, DELAYED], ids=["tree", "sums", "delayed"])
def test_sigterm_in_a_step_that_hangs_saves_the_steps_before(run, overrides):
    hold_a_step_and_stop(run, overrides).ends_with(75)
    assert run.state.saved == run.state.step
    run.train(1, 1, "--until", run.state.step + 2).ends_with(0)
    run.check()
    assert run.redid_nothing()


def test_so_does_sigterm_while_the_held_out_data_hangs(run):
    run.overrides = ("data.held_out=24",)
    run.arm("held-out batch.always", "hang")
    launcher = run.train(1, 1, checkpoint__every=10**6, eval__every=5, eval__batches=1)
    run.wait(lambda: run.state.step == 4, "the step before the pass")
    launcher.terminate()
    assert "Step 4 is saved" in launcher.ends_with(75)


@pytest.mark.parametrize("overrides", [(), INTEGER], ids=["tree", "sums"])
def test_a_step_that_only_seemed_to_hang_leaves_whole_checkpoints(run, overrides):
    launcher = hold_a_step_and_stop(run, overrides)
    run.release("batch")
    launcher.ends_with(75)
    assert run.state.saved == run.state.step and samebits.verify(run.url).ok


def test_a_second_ctrl_c_gives_up_on_a_save_that_hangs(run):
    launcher = run.train(1, 2, checkpoint__every=100000)
    run.wait(lambda: run.state.step, "a step")
    run.arm("shard")
    launcher.send_signal(signal.SIGINT)
    run.caught("shard")
    time.sleep(0.5)
    launcher.send_signal(signal.SIGINT)
    assert "Nothing is saved" in launcher.ends_with(75)


@pytest.mark.parametrize("place", ["batch", "shard"])
def test_an_exception_that_every_host_meets_ends_all_with_that_traceback_first(run, place):
    hosts = [run.join(2, "--min-hosts=3") for _ in range(3)]
    run.goes_on(3)
    run.arm(f"{place}.always", "raise")
    for host in hosts:
        output = host.ends_with(1)
        assert output.count("Traceback") == 1
        assert output.rstrip().endswith(f"ZeroDivisionError: planted in {place}")
        assert "Lost rank" not in output
    run.check()


def test_a_crash_that_repeats_ends_the_job(run):
    launcher = run.train(2, 2)
    run.goes_on()
    run.arm("crash")
    output = launcher.ends_with(1)
    assert "generations failed in the same way" in output
    assert "exited with code 9" in output.splitlines()[-1]
    run.check()
