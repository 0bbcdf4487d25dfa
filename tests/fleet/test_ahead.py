"""Real hosts begin the step ahead while a commit is held up, and get the reference's digests."""

from signal import SIGKILL

import pytest

from tests.fleet.real import UNDELAYED, signal_all

pytestmark = pytest.mark.slow

KINDS = {"two copies": (2, 1), "one copy": (1, 1), "no delay": (1, 0)}


@pytest.mark.parametrize("kind", KINDS)
def test_the_step_ahead_outlasts_a_held_commit_and_then_its_leader(run, kind):
    copies, delay = KINDS[kind]
    run.overrides += () if delay else UNDELAYED
    run.shape(copies=copies)
    run.trap("note steps").touch()
    leader, *others = run.begin(3)
    run.wait(lambda: run.state.saved, "the first commit")  # which changes step 2's quanta
    run.arm("manifest of sums")
    run.caught("manifest of sums")
    ahead = run.state.saved + 2 + delay
    run.wait(run.trap(f"began step.{ahead}").exists, "a leaf of the step ahead")
    assert not run.trap(f"began step.{ahead + 1}").exists()
    signal_all(SIGKILL, leader)
    run.release("manifest of sums")
    run.takes_steps()
    run.works_on(others)
    run.stop()
    assert set(run.fleets) == {1}


def test_hosts_pass_a_late_owners_differences_on(run):
    run.overrides += ("model.layers=2", "model.ffn=96")  # for a shard on every host
    run.trap("small trees").touch()
    run.begin(4)
    run.wait(run.trap("passed on").exists, "a difference that is passed on")
    run.takes_steps()
    run.stop()
