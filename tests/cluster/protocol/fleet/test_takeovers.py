"""What a change of leader costs, and what the loss of all hosts leaves undone."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.requests import Append
from samebits.config import Checkpoints
from samebits.store.log.entries import Generation, Redone, Saved
from tests.cluster.protocol.fleet.scenes import (
    a_fleet,
    an_owner,
    fleets,
    go_on,
    restarted,
    state_of,
    training,
)
from tests.cluster.simulation.scenes import members
from tests.cluster.simulation.world import Host


def with_leaves_of(world, seconds):
    for host in world.hosts:
        host.ranks.toy.leaf_seconds = seconds


@pytest.mark.parametrize("fault", [Host.kill, Host.destroy])
def test_no_leaf_is_computed_twice_though_a_new_leaders_generation_is_slow_to_be_logged(fault):
    def slow_down(host, perform):
        def slowly(request):
            is_slow = isinstance(request, Append) and isinstance(request.entry, Generation)
            world.after(7.0 * is_slow, perform, request)

        host._perform = slowly

    world = training(3)
    with_leaves_of(world, 1.5)
    go_on(world, 2)
    for host in (others := members(world)):
        slow_down(host, host._perform)
    fault(world.leader)
    assert world.run(10, lambda: any(host.agent.is_leader for host in others))
    assert world.run(20, lambda: len(fleets(world)) == 2)
    logged = world.now
    go_on(world, 3)
    for host in others:
        assert any(logged < at < logged + 2 for at, *_ in host.ranks.passes)
    leaves = [(id, leaf) for host in others for _, id, leaf, _ in host.ranks.passes]
    assert len(leaves) == len(set(leaves)), "no leaf is computed twice"
    assert fleets(world) == [1, 1] and not restarted(world)


def test_a_host_that_misses_a_takeover_keeps_the_shards_that_are_yet_to_be_rebuilt():
    world = training()
    with_leaves_of(world, 10.0)
    world.run(1)
    world.acquire_seconds = 30.0
    (late := an_owner(world)).pause(5, ranks_too=False)
    owned = dict(late.ranks.toy.owned)
    world.leader.kill()
    world.run(10)
    assert late.name not in {x.name for x in world.promises.generations[-1].hosts if x.address}
    assert all(late.ranks.toy.owned.get(shard) is each for shard, each in owned.items())
    go_on(world, 3, seconds=100)
    assert fleets(world) == [1, 1] and not restarted(world)


@pytest.mark.parametrize("until", [None, 8])
@pytest.mark.parametrize("is_served", [True, False])
def test_the_next_start_finishes_a_last_save_that_lost_all_hosts(until, is_served):
    world = a_fleet((until and 20) or 8)
    world.launch(3, until=until)
    assert world.run(30, lambda: 7 in world.promises.reached)
    world.write_seconds = 2.0
    assert world.run(30, lambda: 8 in world.promises.reached)
    for host in world.hosts:
        host.kill()
    assert state_of(world).latest.is_increment
    world.fleet_planner.why_not = lambda *_: None if is_served else "it may not"
    hosts = world.launch(2, until=until)
    world.finish(60)
    latest = state_of(world).latest
    assert (latest.step, latest.is_increment, len(fleets(world))) == (
        8,
        not is_served,
        1 + is_served,
    )
    assert {host.result for host in hosts} == {m.Outcome(8, 8, "until" if until else "finished")}


def test_a_difference_that_a_lost_leader_saw_during_its_last_commit_is_logged():
    def perform(request):
        real(request)
        if isinstance(request, Append) and isinstance(request.entry, Saved) and leader.alive:
            step = request.entry.checkpoint.step
            hosts = [x.ranks.toy for x in members(world)]
            toy, key = next((x, k) for x in hosts for k in x.leaves if k[0].step == step)
            other = next(x for x in hosts if x is not toy)
            other.leaves[key], other.parcels[key] = toy.leaves[key], toy.parcels[key]
            result = other._result
            other._result = lambda leaf: replace(result(leaf), loss=4.0 if leaf == key[1] else 3.0)
            leader.kill()

    world = training(3, checkpoint=Checkpoints(seconds=1e6))
    with_leaves_of(world, 1.5)
    go_on(world, 2)
    leader, last = world.leader, world.promises.step + 1
    real, leader._perform = leader._perform, perform
    assert world.run(30, lambda: any(isinstance(x, Redone) for x in world.promises.entries))
    assert world.promises.step == last
