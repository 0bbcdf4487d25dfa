"""A leader that has lost most of its hosts gives way, but not for long unless they are alive."""

import pytest

from tests.cluster.protocol.test_bad_links import a_job, at_work, kinds
from tests.cluster.simulation.scenes import TIMEOUT, members, names, recovery_time, roles


@kinds
@roles
def test_the_rest_go_on_soon_if_most_hosts_have_vanished(kind, role):
    world = a_job(kind, 7)
    for host in members(world)[:4] + [world.leader] * (role == "leader"):
        host.destroy()
    assert recovery_time(world) < (TIMEOUT + 1 if kind == "fleet" else 2 * TIMEOUT + 3)
    assert at_work(world) == names(world.listening.values())


@pytest.mark.slow
@kinds
@pytest.mark.parametrize("store_latency", [0.01, 1.0])
def test_the_larger_side_of_a_cut_leads_though_the_store_is_slow(kind, store_latency):
    world = a_job(kind, 7)
    world.store_latency, others = store_latency, members(world)
    world.cut([world.leader, *others[:2]], larger := others[2:], 1000)
    recovery_time(world)
    assert at_work(world) == names(larger) and len(world.promises.generations) == 2


@pytest.mark.slow
def test_a_third_side_gets_its_turn_once_the_second_has_given_way():
    world = a_job("lockstep", 7)
    first, (second, *largest) = world.leader, members(world)
    world.cut([first, second], world.hosts, 1000)
    for host in largest:
        host.pause(TIMEOUT + 9)
    assert world.run(TIMEOUT + 5, lambda: second.agent.is_leader)
    recovery_time(world)
    assert at_work(world) == names(largest) and len(world.promises.generations) == 2
