"""A bad host that its scheduler starts again and again doesn't cost a generation each time."""

import pytest

from samebits.errors import Refused
from tests.cluster.simulation.scenes import TIMEOUT, last_hosts, training
from tests.cluster.simulation.world import Host


def cannot_load(world, host):
    host.illness, host.excused = ("load", "error", Refused("no such library")), True


def dies_at_work(world, host):
    world.run(TIMEOUT, lambda: host.ranks)
    host.kill()


@pytest.mark.parametrize("fault", [cannot_load, dies_at_work])
def test_its_record_passes_to_the_next_host_on_its_machine(fault):
    world = training(3)
    ends = world.now + 20 * TIMEOUT
    while world.now < ends:
        fault(world, host := Host(world, address="bad", joining=True))
        world.run(TIMEOUT, lambda: not host.alive)
        host.kill()
        world.run(3)
    joins = [g for g in world.promises.generations if any(h.address == "bad" for h in g.hosts)]
    assert len(joins) <= 6
    repaired = Host(world, address="bad", joining=True)
    assert world.run(40 * TIMEOUT, lambda: repaired.name in last_hosts(world))
