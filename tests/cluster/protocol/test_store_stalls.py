"""A store's outages and stalls are charged to no host, in lockstep or in a fleet."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.config import Checkpoints, Cluster
from tests.cluster.protocol.fleet import scenes as fleet
from tests.cluster.simulation.scenes import TIMEOUT, last_hosts, names, pick, roles, training


def saving_often(hosts, **cluster):
    return training(hosts, checkpoint=Checkpoints(every=2), cluster=Cluster(**cluster))


def stall(world, host, seconds):
    """Its next uploads take so many `seconds` each, and hold up training meanwhile."""
    ranks, write, left = host.ranks, host.ranks.write, list(seconds)

    def ended(*arguments):
        host.deliver(m.Activity(1))
        write(*arguments)

    def stalled(*arguments):
        if not left:
            return write(*arguments)
        host.deliver(m.Activity(1, held_up=True))
        return world.after(left.pop(0), ranks._run, ended, arguments)

    ranks.write, ranks.report_upload = stalled, lambda *_: None


def keeps_its_hosts(world, seconds):
    world.run(seconds)
    step = world.promises.step
    world.run(5)
    return world.promises.step > step and len(world.promises.generations) == 1


@roles
@pytest.mark.parametrize("timeout", [3.0, TIMEOUT])
def test_an_outage_that_begins_between_two_hosts_uploads(role, timeout):
    """The request that it swallowed last hangs for two time-outs after its end."""
    world = saving_often(2, timeout=timeout)
    late = pick(world, role)
    early = next(host for host in world.hosts if host is not late)
    assert world.run(5, lambda: not (late.ranks.writing or early.ranks.writing))
    stall(world, late, [10 * timeout])
    assert world.run(5, lambda: late.ranks.writing and early.ranks.writing)
    assert world.run(5, lambda: not early.ranks.writing)
    world.fail_store("down", 8 * timeout)
    assert keeps_its_hosts(world, 12 * timeout)


@pytest.mark.slow
def test_an_outage_that_a_fleets_last_owner_gets_over_late():
    world = fleet.training()
    late = fleet.an_owner(world).ranks.toy
    write, back_at = late._write, world.now + 6 * TIMEOUT
    late._write = lambda *words, **more: world.now > back_at and write(*words, **more)
    world.run(2)
    world.fail_store("down", 4 * TIMEOUT)
    fleet.go_on(world, 10, seconds=10 * TIMEOUT)
    assert not world.promises.changes


@roles
def test_two_stalls_of_one_hosts_uploads_in_a_row(role):
    world = saving_often(3)
    stall(world, pick(world, role), [1.5 * TIMEOUT] * 2)
    assert keeps_its_hosts(world, 4 * TIMEOUT)


@pytest.mark.slow
@pytest.mark.parametrize("others_too", [True, False])
def test_five_in_a_row_are_the_hosts_own_unless_others_have_had_their_share(others_too):
    world = saving_often(3)
    for at, host in enumerate(world.hosts):
        turns = [12.0 * (others_too and turn % 9 == 3 * at) for turn in range(27)]  # none at once
        stall(world, host, turns + [12.0 * (host is pick(world, "member"))] * 5)
    assert keeps_its_hosts(world, 200) == others_too


def test_one_stall_of_the_leaders_upload_before_a_save_that_is_slow_for_all():
    world = saving_often(3)
    assert world.run(5, lambda: not any(host.ranks.writing for host in world.hosts))
    for host in world.hosts:
        stall(world, host, [5.0 * (host is world.leader), 3 * TIMEOUT])
    assert keeps_its_hosts(world, 4 * TIMEOUT)


def test_a_leader_whose_uploads_are_always_slow_still_goes():
    world = saving_often(3)
    leader = world.leader
    stall(world, leader, [5.0] * 100)
    assert world.run(5 * TIMEOUT, lambda: last_hosts(world) == names(world.hosts) - {leader.name})


def test_two_stalls_of_the_leaders_renewals_in_a_row():
    def perform(request):
        if request.queue == "lease":
            world.after(stalls.pop() if stalls else 0.0, at_once, request)
        else:
            world.after(8.0, at_once, request)

    world, stalls = saving_often(3), [1.2 * TIMEOUT] * 2
    at_once, world.leader._perform = world.leader._perform, perform
    pick(world, "member").deliver(m.Activity(1, held_up=True))
    world.run(4 * TIMEOUT)
    assert not stalls and len(world.promises.generations) == 1
