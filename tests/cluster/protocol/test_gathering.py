"""How long a job that has enough hosts waits for more, on a simulated clock."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol.agent import Agent
from samebits.cluster.protocol.membership import Membership
from samebits.config import Checkpoints, Cluster
from samebits.errors import NoMemory, Refused
from tests.cluster.simulation import schedules
from tests.cluster.simulation.ranks import Ranks
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    members,
    recovery_time,
    training,
)
from tests.cluster.simulation.world import Host, World, place


def started(arrivals, min_hosts):
    world = World(steps=ENDLESS, cluster=Cluster(min_hosts=min_hosts))
    for at in arrivals:
        world.at(at, lambda: Host(world, joining=True))
    assert world.run(10 * TIMEOUT, lambda: world.promises.generations)
    return world


@pytest.mark.parametrize(
    "arrivals",
    [[0, 0.1, 0.2, 0.9], [*(0.1 * n for n in range(15)), 3.5], [*range(63), 66]],
    ids=["together", "a straggler", "over a minute"],
)
@pytest.mark.parametrize("spare", [1, 3])
def test_hosts_that_are_still_arriving_are_in_the_first_generation(arrivals, spare):
    world = started(arrivals, len(arrivals) - spare)
    assert len(last_hosts(world)) == len(arrivals)
    assert goes_on_undisturbed(world, 5)


@pytest.mark.parametrize(
    ("arrivals", "delay"), [([0], 1), ([0] * 16, 1), ([0, 1], 2), (range(0, 40, 4), TIMEOUT / 3)]
)
def test_the_wait_is_short_when_no_other_host_comes(arrivals, delay):
    assert started(arrivals, len(arrivals)).now < arrivals[-1] + delay + 0.5


def test_a_trickle_of_hosts_holds_up_the_start_for_one_time_out():
    assert started([0.5 * n for n in range(100)], 3).now < 1 + TIMEOUT + 0.5


def test_a_recovery_with_enough_hosts_waits_for_no_more():
    world = started([0] * 4, 2)
    assert goes_on_undisturbed(world, 5)
    Host(world, joining=True)
    world.run(0.1)
    members(world)[0].kill()
    assert recovery_time(world) < 0.7


def test_a_replacement_takes_the_lost_hosts_place_and_nobody_else_moves():
    world = training(6, cluster=Cluster(min_hosts=6))
    before = [host.name for host in world.promises.generations[-1].hosts]
    lost = members(world)[1]
    lost.kill()
    new = Host(world, joining=True)
    recovery_time(world)
    after = [host.name for host in world.promises.generations[-1].hosts]
    assert after == [new.name if name == lost.name else name for name in before]


def test_the_leader_looks_over_its_hosts_far_less_often_than_they_call(monkeypatch):
    scans, beat = [], Membership.beat
    monkeypatch.setattr(Membership, "beat", lambda *given: scans.append(beat(*given)))
    world = World(0, ENDLESS, Checkpoints(seconds=100))
    world.step_seconds = 4
    world.launch(64)
    world.run(10)
    scans.clear()
    world.run(10)
    assert world.promises.step > 3 and len(scans) < 10 * 30


def restarting_every(seconds, hosts, monkeypatch):
    """A job whose ranks take 10 s to load, and have been killed four times."""
    load = Ranks.load
    monkeypatch.setattr(Ranks, "load", lambda ranks: ranks.later(10, load, ranks))
    world = World(0, ENDLESS, Checkpoints(every=1))
    world.launch(hosts, joining=True)
    for host in world.hosts[:4]:
        world.run(seconds)
        schedules.kill_rank(world, host)
    recovery_time(world)
    return world


@pytest.mark.slow
@pytest.mark.parametrize(("seconds", "joiners", "waits"), [(25, 1, 1), (25, 4, 0), (120, 1, 0)])
def test_joiners_wait_only_if_a_restart_would_cost_more_than_they_add(
    seconds, joiners, waits, monkeypatch
):
    world = restarting_every(seconds, 8, monkeypatch)
    world.launch(joiners, joining=True)
    world.run(TIMEOUT)
    assert len(last_hosts(world)) == (8 if waits else 8 + joiners)


@pytest.mark.slow
@pytest.mark.parametrize("is_calm", [False, True])
def test_one_that_waits_joins_at_the_next_change_or_once_the_job_is_calm(is_calm, monkeypatch):
    world = restarting_every(25, 8, monkeypatch)
    joiner = Host(world, joining=True)
    world.run(5)
    if not is_calm:
        members(world)[0].terminate()
    assert world.run(8 * 10 if is_calm else 3, lambda: joiner.name in last_hosts(world))
    assert len(world.promises.generations) == 6


def with_memories(memories, place):
    world = World(steps=ENDLESS, cluster=Cluster(min_hosts=2), place=place)
    world.excuses.add(Refused)
    for host, memory in zip(world.launch(len(memories)), memories, strict=True):
        setup = host.agent._context.setup
        host.agent = Agent(replace(setup, me=replace(setup.me, memory=memory)))
    world.run(TIMEOUT)
    return world


def in_pairs(hosts, resize):
    if len(hosts) % 2:
        raise Refused("The ranks can't form groups of 2.")
    if any(host.memory < 10 for host in hosts):
        raise NoMemory("The job doesn't fit in memory.")
    return place(hosts, resize)


@pytest.mark.parametrize(
    ("memories", "text"),
    [
        ([11, 12, 13, 14, 15], "The ranks can't form groups of 2."),
        ([1, 12, 13], "The ranks can't form groups of 2."),
        ([1, 12, 13, 14], "The job doesn't fit in memory."),
    ],
)
def test_no_host_is_left_out_to_make_a_degree_divide(memories, text):
    world = with_memories(memories, in_pairs)
    assert not world.promises.entries and errors(world.hosts) == {(Refused, text)}


def test_hosts_are_left_out_if_their_memory_is_too_small():
    world = with_memories([1, 1, 13, 14], in_pairs)
    assert last_hosts(world) == {host.name for host in world.hosts[2:]}
