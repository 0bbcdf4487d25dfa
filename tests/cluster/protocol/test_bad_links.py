"""A link has two ends, and the job goes on without the host that most bad links have in common."""

import random
from itertools import pairwise

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.requests import WriteLease
from samebits.config import SHORTEST_SILENCE, Cluster
from samebits.store.log.lease import read_lease
from tests.cluster.protocol.fleet import scenes as fleet
from tests.cluster.protocol.fleet.test_changes import notices
from tests.cluster.simulation import scenes
from tests.cluster.simulation.scenes import TIMEOUT, last_hosts, members, names, pick, roles
from tests.cluster.simulation.world import Host, World

kinds = pytest.mark.parametrize("kind", ["lockstep", "fleet"])


def a_job(kind, hosts, **cluster):
    if kind == "fleet":
        return fleet.training(hosts, **cluster)
    return scenes.training(hosts, cluster=Cluster(**cluster))


def at_work(world):
    return getattr(world.promises, "at_work", None) or last_hosts(world)


def lose_packets(world, lossy, other, chance):
    """As TCP shows it: each of the host's links stands still at times of its own."""
    seconds = chance.uniform(2.5, 9)
    world.cut([lossy], [other], seconds)
    world.after(seconds + chance.uniform(1, 6), lose_packets, world, lossy, other, chance)


@pytest.mark.slow
@kinds
@roles
@pytest.mark.parametrize("seed", range(4))
def test_only_the_host_with_a_lossy_link_is_left_out(kind, role, seed):
    world, chance = a_job(kind, 4, min_hosts=2), random.Random(seed)
    lossy = pick(world, role)
    others = [host for host in world.hosts if host is not lossy]
    for other in others:
        world.after(chance.uniform(0, 5), lose_packets, world, lossy, other, chance)
    assert world.run(8 * TIMEOUT, lambda: at_work(world) == names(others))
    world.run(2 * TIMEOUT)
    assert world.leader is not lossy
    assert not [host.name for host in others if f"Host {host.name} is left out" in notices(host)]


@pytest.mark.slow
@kinds
def test_two_bad_links_of_three_do_not_outvote_a_leader_whose_third_is_sound(kind):
    world = a_job(kind, 4, min_hosts=2)
    leader, (worst, bad, sound) = world.leader, members(world)
    for _ in range(2):
        world.cut([worst, bad], [leader], 2.5)
        world.run(5)
    for _ in range(4):
        world.cut([worst], [leader], 8)
        world.run(10)
    assert at_work(world) == names([leader, bad, sound])
    assert world.leader is leader


@pytest.mark.slow
@kinds
def test_a_leader_that_loses_its_links_one_by_one_gives_way_to_the_larger_side(kind):
    world = a_job(kind, 5)
    leader, others = world.leader, members(world)
    for lost in others[:3]:
        world.cut([leader], [lost], 1000)
        world.run(TIMEOUT + 5)
    assert world.run(5 * TIMEOUT, lambda: at_work(world) == names(others))


@pytest.mark.slow
@kinds
def test_hosts_that_fell_silent_long_ago_make_no_leader_give_way(kind):
    world = a_job(kind, 4)
    leader, (first, second, third) = world.leader, members(world)
    membership = leader.agent._election.leader.membership
    first.destroy()
    second.destroy()
    world.run(TIMEOUT + 3)
    assert membership.absent
    world.step_seconds = 10.0
    world.run(4 * TIMEOUT)
    assert not membership.absent and at_work(world) == names([leader, third])


def test_a_leader_renews_in_time_for_a_host_that_goes_by_an_earlier_limit():
    world = fleet.training(3, min_hosts=2)
    leader, lost, times = world.leader, members(world)[0], []
    perform = leader._perform

    def timed(request):
        if isinstance(request, WriteLease):
            times.append((world.now, request.lease.renews_soon))
        perform(request)

    leader._perform = timed
    world.cut([lost], world.hosts, 1000)
    world.run(TIMEOUT)
    gaps = [b - a for (a, is_promise), (b, _) in pairwise(times) if is_promise]
    assert gaps and max(gaps) < SHORTEST_SILENCE / 2
    assert read_lease(world.store).holder == leader.name


def test_a_fleets_slow_leader_steps_down_in_the_midst_of_its_commit():
    world = fleet.training()
    leader, perform = world.leader, world.leader._perform
    leader._perform = lambda x: world.after(4.0 if x.queue == "lease" else 100.0, perform, x)
    assert world.run(3 * TIMEOUT, lambda: world.leader is not leader)
    assert fleet.fleets(world) == [1, 1]


def test_one_whose_commits_are_merely_large_makes_them():
    world = fleet.training()
    leader, perform = world.leader, world.leader._perform
    leader._perform = lambda x: world.after(TIMEOUT * (x.queue == "log"), perform, x)
    fleet.go_on(world, 1, seconds=6 * TIMEOUT)
    assert fleet.fleets(world) == [1]


def on_machines(hosts, ips):
    world = World(0, scenes.ENDLESS)
    for at in range(hosts):
        Host(world, expected=hosts, address=f"10.0.0.{at % ips}:{at}")
    world.run(5)
    return world


def resend(world, pairs, turn=0):
    """In each second, the first of the next pair keeps losing a packet for the second."""
    sender, receiver = pairs[turn % len(pairs)]
    plan = world.promises.generations[0]
    rank = [host.name for host in plan.hosts].index(receiver.name)
    for host in world.hosts:
        host.deliver(m.Activity(1, resends_to=rank if host is sender else None))
    world.after(1, resend, world, pairs, turn + 1)


@roles
@pytest.mark.parametrize("hosts", [3, 4])
def test_lockstep_leaves_out_the_host_whose_frames_must_be_sent_again_and_again(role, hosts):
    world = on_machines(hosts, ips=hosts)
    lossy = pick(world, role)
    others = [host for host in world.hosts if host is not lossy]
    resend(world, [(other, lossy) for other in others])
    world.run(2 * TIMEOUT)  # A short cut can look like that for so long.
    assert len(world.promises.generations) == 1
    assert world.run(TIMEOUT, lambda: last_hosts(world) == names(others))


@roles
@pytest.mark.parametrize("hosts", [3, 5])
def test_so_it_does_if_all_others_resend_to_it_at_once(role, hosts):
    """As when its link drops only large packets."""
    world = on_machines(hosts, ips=hosts)
    lossy = pick(world, role)
    others = [host for host in world.hosts if host is not lossy]
    rank = [host.name for host in world.promises.generations[0].hosts].index(lossy.name)
    for host in others:
        host.deliver(m.Activity(1, resends_to=rank))
    assert world.run(3 * TIMEOUT, lambda: last_hosts(world) == names(others))


@pytest.mark.xfail(strict=True, reason="One link doesn't tell which of its ends is at fault.")
def test_so_it_does_if_only_its_own_frame_is_stuck():
    world = on_machines(3, ips=3)
    lossy = world.leader
    resend(world, [(lossy, members(world)[0])])
    assert world.run(3 * TIMEOUT, lambda: len(last_hosts(world)) == 2)
    assert last_hosts(world) == names([host for host in world.hosts if host is not lossy])


@pytest.mark.parametrize("cause", ["a full network", "one machine"])
def test_but_not_if_no_hosts_link_is_the_cause(cause):
    world = on_machines(3, ips=1 if cause == "one machine" else 3)
    a, b, c = world.hosts
    resend(world, [(a, b), (c, b)] if cause == "one machine" else [(a, b), (b, c), (c, a)])
    world.run(6 * TIMEOUT)
    assert len(world.promises.generations) == 1
