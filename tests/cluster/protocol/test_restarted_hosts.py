"""A bad host that its scheduler starts again and again doesn't cost a generation each time."""

import pytest

from samebits.cluster.protocol.plans import Peer
from samebits.errors import Refused
from tests.cluster.simulation.scenes import TIMEOUT, last_hosts, training
from tests.cluster.simulation.schedules import ILLNESSES
from tests.cluster.simulation.world import Host


def cannot_load(world, host):
    host.illness, host.excused = ("load", "error", Refused("no such library")), True


def dies_at_work(world, host):
    world.run(TIMEOUT, lambda: host.ranks)
    host.kill()


@pytest.mark.slow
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


def on_machine(world, address, hostname):
    me = Peer(f"h{len(world.hosts):03d}", address, (1,), hostname=hostname)
    return Host(world, address=address, joining=True, me=me)


def crashes_until_restarted(world, host):
    host.illness = ILLNESSES["crashes"]


def joins_in(world, seconds, fault, hostname):
    """How many generations a bad host gets into, if it is started again after every time-out."""
    before, ends = len(world.promises.generations), world.now + seconds
    while world.now < ends:
        fault(world, host := on_machine(world, f"bad-{len(world.hosts)}", hostname))
        world.run(TIMEOUT, lambda: not host.alive)
        host.kill()
        world.run(3)
    generations = world.promises.generations[before:]
    return sum(any(h.address.startswith("bad") for h in g.hosts) for g in generations)


@pytest.mark.slow
@pytest.mark.parametrize("fault", [cannot_load, dies_at_work, crashes_until_restarted])
def test_so_it_does_beside_a_sound_host_which_trains_on(fault):
    world = training(3)
    neighbour = on_machine(world, "neighbour", "shared")
    world.run(TIMEOUT)
    assert joins_in(world, 20 * TIMEOUT, fault, "shared") <= 12
    assert neighbour.name in last_hosts(world)


def test_a_sound_host_does_not_pay_for_one_bad_neighbour():
    world = training(3)
    on_machine(world, "neighbour", "shared")
    assert joins_in(world, 1, crashes_until_restarted, "shared")
    sound = on_machine(world, "sound", "shared")
    assert world.run(TIMEOUT, lambda: sound.name in last_hosts(world))


@pytest.mark.slow
@pytest.mark.parametrize("fault", [cannot_load, dies_at_work, crashes_until_restarted])
def test_a_new_leader_learns_as_quickly_as_the_first(fault):
    world = training(5)
    for _ in range(3):
        assert joins_in(world, 20 * TIMEOUT, fault, "bad") <= 6
        world.leader.kill()
        world.run(TIMEOUT)


@pytest.mark.slow
def test_hosts_that_are_preempted_after_a_save_leave_no_record_on_their_machine():
    world = training(3)
    on_machine(world, "neighbour", "shared")
    for turn in range(10):
        host = on_machine(world, f"preempted-{turn}", "shared")
        assert world.run(TIMEOUT, lambda host=host: host.name in last_hosts(world))
        world.run(TIMEOUT)
        host.kill()
        world.run(3)
