"""What `status`, `log --follow` and the trackers show of a real job."""

import json
import signal
import sys

import pytest

import samebits
from samebits.store.log.entries import Steps
from tests import jobs
from tests.cluster.real import agent_of, kill, session
from tests.processes import wait_for

pytestmark = pytest.mark.slow


def becomes(run, condition):
    def status_if_so():
        return (found := samebits.status(run.url)).condition == condition and found

    return wait_for(status_if_so, condition)


def check(run):
    return jobs.samebits("status", run.url, "--check").returncode


def test_status_follows_a_job_that_waits_trains_loses_a_host_and_dies(run):
    first = run.join(1, "--min-hosts=2", cluster__timeout=3)
    run.wait(lambda: "Waiting" in first.output, "the wait")
    run.wait(lambda: "1 of the 2" in becomes(run, "waiting").cause, "the reason")
    second = run.join(1, "--min-hosts=2", cluster__timeout=3)
    run.goes_on(2)
    assert becomes(run, "training").healthy and check(run) == 0
    kill(*session(second.pid))
    assert not becomes(run, "waiting").healthy and check(run) == 75
    third = run.join(1, "--min-hosts=2", cluster__timeout=3)
    run.goes_on(2, after=1)
    found = becomes(run, "training")
    assert min(found.seconds[name] for name in ("kept", "waiting", "starting")) > 0
    assert sum(found.shares.values()) == pytest.approx(1) and found.finish > found.updated
    assert len(found.speeds) == 2
    scalars = found.last.scalars()
    assert scalars["speed/time_kept"] == found.last.times.shares()["kept"] < 1
    assert scalars["speed/hours_left"] > 0 and 0 < scalars["speed/slowest_host"] <= 1
    kill(*session(first.pid), *session(third.pid))
    assert not becomes(run, "down").healthy


def test_a_rank_that_hangs_is_named_with_its_stack_and_the_job_goes_on_after_it(run):
    launcher = run.train(2, 4, cluster__timeout=2)
    run.goes_on()
    run.arm("batch")
    stuck = run.caught("batch")
    with open(f"/proc/{stuck}/comm") as name:
        rank = name.read().strip().removeprefix("sb-rank-")
    _, who, innermost, *rest = becomes(run, "stalled").cause.splitlines()
    assert who.startswith(f"rank {rank} on host ") and "in reach (" in innermost
    assert not any(line.startswith("rank") for line in rest)
    assert who in launcher.output and check(run) == 75
    run.release("batch")
    assert run.goes_on().generation == 1
    assert becomes(run, "training").seconds["waiting"] > 3
    run.stop()
    assert samebits.status(run.url).condition == "stopped"


def test_follow_lists_each_step_once_through_a_recovery(run):
    run.train(2, 2, train__steps=150)
    leader = run.goes_on().current.leader
    watcher = run.adopt([sys.executable, "-m", "samebits", "log", run.url, "--follow", "--json"])
    run.wait(lambda: watcher.output, "the first lines")
    kill(agent_of(leader), number=signal.SIGKILL)
    steps = [json.loads(line)["step"] for line in watcher.ends_with(0).splitlines()]
    assert steps == list(range(1, 151))


def test_a_live_job_goes_on_after_a_rewind_to_before_its_last_spot_checks(run):
    run.train(2, 2, cluster__spot_checks=0.5)
    run.wait(lambda: run.state.checks.cleared > 60, "a sweep")
    samebits.rewind(run.url, 1)
    reached = max(entry.records[-1].step for entry in run.entries(Steps))
    run.wait(lambda: run.state.step > reached, "the steps again")
    assert becomes(run, "training").seconds["redone"] > 0
    run.stop()
