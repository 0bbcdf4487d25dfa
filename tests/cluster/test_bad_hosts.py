"""One bad host among sound ones, on real processes."""

import os
import signal
import time

import pytest
from click.testing import CliRunner

from samebits.cli.status import command as status
from samebits.store.log.entries import Retired
from tests.cluster.real import kill, ranks_of

pytestmark = pytest.mark.slow


def left_out(run):
    current = run.state.current
    return current.quarantined if current else ()


@pytest.mark.parametrize(
    ("place", "action", "words"),
    [
        ("read blocks", "misread", "wrong checksum"),
        ("batch", "crash", "exited with code 9"),
        ("batch", "kill", "SIGKILL"),
        ("batch", "hang", "stuck for 10 s"),
        ("batch", "stale", "Stale file handle"),
        ("shard", "raise", "ZeroDivisionError: planted in shard"),
    ],
)
def test_a_bad_joiner_is_left_out_and_named_and_the_job_goes_on(run, place, action, words):
    run.join(2, cluster__watchdog=10)
    sound = run.goes_on().current.leader
    bad = run.join(1, cluster__watchdog=10)
    run.arm(f"{place}.{bad.pid}", action)
    (out,) = run.wait(lambda: left_out(run), "a host to be left out")
    assert [host.name for host in run.goes_on(1).current.hosts] == [sound]
    lines = CliRunner().invoke(status, [run.url]).output.splitlines()
    (line,) = [line for line in lines if line.startswith("left out")]
    assert out.name in line and words in line
    assert f"Host {out.name} is left out" in bad.output
    assert not any(entry.damage for entry in run.entries(Retired))
    run.stop()


@pytest.mark.parametrize(("hosts", "action"), [(1, "stale"), (3, "stale"), (3, "raise")])
def test_one_passing_error_ends_no_host(run, hosts, action):
    for _ in range(hosts):
        run.join(1, f"--min-hosts={hosts}")
    generation = run.goes_on(hosts).generation
    run.arm("batch", action)
    run.goes_on(hosts, after=generation)
    run.stop()


def test_a_rank_that_keeps_being_stopped_for_less_than_the_timeout_is_replaced(run):
    launcher = run.train(1, 2, cluster__timeout=2)
    run.goes_on()
    rank = ranks_of(launcher.pid)[0]

    def freeze():
        kill(rank, number=signal.SIGSTOP)
        time.sleep(1.2)
        kill(rank, number=signal.SIGCONT)
        time.sleep(0.1)
        return run.causes[1:]

    assert "was stopped again and again" in run.wait(freeze, "a new generation")[0]
    run.stop()


def test_a_host_that_keeps_freezing_for_less_than_the_timeout_is_left_out(run):
    run.join(1, cluster__timeout=4)
    sound = run.goes_on().current.leader
    bad = run.join(1, cluster__timeout=4)
    run.goes_on(2)

    def freeze():
        os.killpg(bad.pid, signal.SIGSTOP)
        time.sleep(3)
        os.killpg(bad.pid, signal.SIGCONT)
        time.sleep(0.7)
        return left_out(run)

    (out,) = run.wait(freeze, "the host to be left out")
    assert out.name != sound
    run.stop()
