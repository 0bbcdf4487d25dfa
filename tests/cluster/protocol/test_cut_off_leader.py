"""The cause that is logged after a leader has lost its hosts, but not the store."""

import pytest

from samebits.config import Cluster
from tests.cluster.simulation.scenes import TIMEOUT, members, recovery_time, seeds, training
from tests.cluster.simulation.world import Host


@seeds
@pytest.mark.parametrize("min_hosts", [1, 2])
@pytest.mark.parametrize("is_first_leader", [True, False])
def test_the_next_generation_names_a_leader_that_was_cut_off(seed, min_hosts, is_first_leader):
    world = training(4, seed, cluster=Cluster(min_hosts=min_hosts))
    if not is_first_leader:  # The cause of that election must not be given again.
        world.leader.kill()
        recovery_time(world)
        world.run(5)
    leader, before = world.leader, len(world.promises.generations)
    world.cut([leader], members(world), 10 * TIMEOUT)
    recovery_time(world)
    assert world.promises.generations[before].cause == f"the leader {leader.name} fell silent"


@seeds
def test_joiners_name_a_leader_that_they_never_heard(seed):
    world = training(3, seed)
    leader = world.leader
    for host in members(world):
        host.destroy()
    world.cut([leader], [Host(world, joining=True) for _ in range(3)], 10 * TIMEOUT)
    recovery_time(world)
    assert world.promises.generations[1].cause == f"the leader {leader.name} fell silent"
