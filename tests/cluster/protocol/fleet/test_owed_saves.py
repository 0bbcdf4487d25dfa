"""A step that is kept for good gets its full save, so that its chain need not be kept."""

import pytest

from samebits.config import Checkpoints
from tests.cluster.protocol.fleet.scenes import a_fleet, go_on, state_of, training

KILLED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="No later leader saves an earlier step in full."
)


@pytest.mark.parametrize("fault", ["terminate", pytest.param("kill", marks=KILLED)])
def test_a_full_save_that_later_steps_have_passed_outlasts_its_leader(fault):
    world = a_fleet(checkpoint=Checkpoints(keep_every=10), notice=120)
    world.launch(3, joining=True)
    assert world.run(30, lambda: 8 in world.promises.reached)
    world.write_seconds = 10.0
    assert world.run(30, lambda: state_of(world).saved >= 12)
    assert 10 not in [each.step for each in state_of(world).full_checkpoints]
    getattr(world.leader, fault)()
    world.write_seconds = 0.1
    go_on(world, 20, seconds=100)
    assert 10 in [each.step for each in state_of(world).full_checkpoints]


def test_a_stops_save_makes_no_way_for_a_step_that_will_not_be_committed():
    world = training(3)
    tracker = world.leader.agent._election.leader._monitor.tracker
    world.write_seconds, last = 4.0, tracker.reached
    assert world.run(10, lambda: tracker.reached > last)
    tracker.stop(in_full=True)
    assert not world.run(3, lambda: any(save.waits for save in tracker.table._saves.wanted()))
    assert tracker.table.is_saving and tracker.table._steps.decided
