"""Faults of a few hosts that were once taken for the job's."""

import pytest

from samebits.config import Cluster
from tests.cluster.simulation.scenes import TIMEOUT, last_hosts, members, names, seeds, training
from tests.cluster.simulation.world import Host


@seeds
def test_newcomers_cant_outvote_the_hosts_of_an_earlier_leaders_checkpoint(seed):
    world = training(3, seed)
    leader, sound = world.leader, members(world)
    newcomers, crashed = [Host(world, joining=True) for _ in range(3)], []

    def sabotage(ranks, step):
        """No step is taken with the newcomers until each has crashed once, under a new leader."""
        if len(crashed) == 3 or ranks.plan.generation == 1:
            return False
        its_turn = ranks.host is newcomers[len(crashed)] and ranks.plan.generation not in crashed
        if its_turn and not leader.alive:
            crashed.append(ranks.plan.generation)
            ranks.trouble("crashed", "rank 1 got SIGSEGV", 1)
        return True

    world.sabotage = sabotage
    assert world.run(TIMEOUT, lambda: len(last_hosts(world)) == 6)
    leader.kill()
    step = world.promises.step
    assert world.run(20 * TIMEOUT, lambda: len(crashed) == 3 and world.promises.step > step + 20)
    assert all(host.alive for host in sound)


@seeds
@pytest.mark.parametrize("early", [1, 3])
def test_nor_can_they_if_some_have_helped_with_a_checkpoint(seed, early):
    world = training(2, seed)
    sound, crashed = list(world.hosts), []
    newcomers = [Host(world, joining=True) for _ in range(early)]
    assert world.run(4 * TIMEOUT, lambda: world.promises.kept[-1].generation > 1)

    def sabotage(ranks, step):
        if len(crashed) == 3 or len(ranks.plan.hosts) < 6:
            return False
        if ranks.host is newcomers[len(crashed)] and ranks.plan.generation not in crashed:
            crashed.append(ranks.plan.generation)
            ranks.trouble("crashed", "rank 1 got SIGSEGV", 1)
        return True

    world.sabotage = sabotage
    newcomers += [Host(world, joining=True) for _ in range(4 - early)]
    assert world.run(4 * TIMEOUT, lambda: len(crashed) == 3)
    step = world.promises.step
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > step + 20)
    assert all(host.alive for host in sound)


@seeds
def test_hosts_whose_store_hangs_are_left_out_at_once(seed):
    world = training(5, seed, cluster=Cluster(watchdog=30))
    first, *_, last = sorted(members(world), key=lambda host: host.name)
    for host in first, last:
        host.excused, host._perform = True, lambda request: None
    world.sabotage = lambda ranks, step: ranks.host in (first, last)
    step = world.promises.step
    assert world.run(30 + 2 * TIMEOUT, lambda: world.promises.step > step + 5)
    assert last_hosts(world) == names(world.hosts) - {first.name, last.name}
