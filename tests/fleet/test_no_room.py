"""Hosts with one working copy, and no room for the difference between the two open steps."""

import pytest

pytestmark = pytest.mark.slow


def test_an_idle_host_moves_on_to_the_later_step_while_a_commit_is_held_up(run):
    def steps_begun():
        return {int(path.suffix[1:]) for path in run.trap("").glob("began step.*")}

    run.shape(copies=1, spool_bytes=0, disk_bytes=0)
    run.trap("note steps").touch()
    run.begin(2)
    run.arm("manifest of sums")
    run.caught("manifest of sums")
    later = run.state.saved + 2
    run.wait(lambda: later in steps_begun(), "a leaf of the later step")
    run.release("manifest of sums")
    run.takes_steps()
    run.stop()
