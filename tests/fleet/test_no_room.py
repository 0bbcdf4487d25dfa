"""Hosts with one working copy, and no room for the difference between the two open steps."""

from signal import SIGKILL

import pytest

from tests.fleet.real import signal_all

pytestmark = pytest.mark.slow


def test_an_idle_host_moves_on_to_the_later_step_while_a_commit_is_held_up(run):
    def steps_begun():
        return {int(path.suffix[1:]) for path in run.trap("").glob("began step.*")}

    run.shape(copies=1, spool_bytes=0, disk_bytes=0)
    run.trap("note steps").touch()
    run.begin(2)
    run.wait(lambda: run.state.saved, "the first commit")  # Step 2 waits for that, for its quanta.
    run.arm("manifest of sums")
    run.caught("manifest of sums")
    later = run.state.saved + 2
    run.wait(lambda: later in steps_begun(), "a leaf of the later step")
    run.release("manifest of sums")
    run.takes_steps()
    run.stop()


def test_hosts_that_have_moved_on_go_back_for_a_lost_hosts_leaves(run):
    run.shape(copies=1, spool_bytes=0, disk_bytes=0)
    run.trap("note steps").touch()
    hosts = run.begin(3)
    run.wait(lambda: run.state.saved, "the first commit")  # Step 2 waits for that, for its quanta.
    run.arm("manifest of sums")
    run.caught("manifest of sums")
    later = run.trap(f"began step.{run.state.saved + 2}")
    run.wait(later.exists, "a leaf of the later step")
    signal_all(SIGKILL, hosts[0])
    run.release("manifest of sums")
    run.works_on(hosts[1:])
    run.takes_steps()
    run.stop()
