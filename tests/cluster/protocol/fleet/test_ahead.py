"""Faults and commands that come while hosts compute a step whose weights are only prepared."""

import pytest

from samebits.errors import Diverged
from samebits.store.log.entries import Rewound
from samebits.trust.authors import authors_of
from tests.cluster.protocol.fleet.scenes import a_fleet, fleets, go_on, state_of
from tests.cluster.protocol.fleet.test_evidence import differs, stop
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.fleets import ToyPlanner
from tests.cluster.simulation.scenes import TIMEOUT, members

pytestmark = pytest.mark.parametrize("delay", [0, 1])


def leaves_ahead(host):
    toy = host.ranks.toy
    ahead = toy.table.commit.ahead
    return [id for id, _ in toy.leaves if ahead and id == ahead.id]


def ahead_of_a_commit(delay):
    """A world, one of its followers, and the try that this one has begun."""
    world = a_fleet()
    world.fleet_planner = ToyPlanner(delay, world.fleet_planner.leaves)
    world.launch(5, joining=True)
    go_on(world, 4)
    world.store_latency = 0.5
    go_on(world, 1)

    def has_begun():
        hosts = [x for x in members(world) if leaves_ahead(x)]
        step = max(world.promises.reached) + 2 + delay
        return next((x for x in hosts if leaves_ahead(x)[0].step == step), None)

    assert world.run(30, has_begun)
    host = has_begun()
    return world, host, leaves_ahead(host)[0]


def tries_of(world, step):
    """That the hosts' present processes have worked on."""
    passes = (each for host in world.hosts if host.ranks for each in host.ranks.passes)
    return {id for _, id, _, _ in passes if id.step == step}


def train_through(world, step):
    world.store_latency = 0.01
    assert world.run(10 * TIMEOUT, lambda: step in world.promises.reached)


def test_a_host_that_is_lost_is_an_author_of_that_step(delay):
    world, host, id = ahead_of_a_commit(delay)
    host.kill()
    train_through(world, id.step + 2)
    assert host.address in authors_of(state_of(world), id.step)
    assert host.address not in authors_of(state_of(world), id.step + 2)


def test_a_new_leader_commits_that_very_try(delay):
    world, _, id = ahead_of_a_commit(delay)
    world.leader.kill()
    train_through(world, id.step)
    assert fleets(world) == [1, 1] and tries_of(world, id.step) == {id}


def test_no_work_on_it_outlives_an_amendment(delay):
    world, _, id = ahead_of_a_commit(delay)
    amend(world)
    train_through(world, id.step)
    assert state_of(world).amendments[0].after < id.step
    assert fleets(world) == [1, 2] and id not in tries_of(world, id.step)


def test_no_work_on_it_outlives_a_void(delay):
    world, host, id = ahead_of_a_commit(delay)
    world.excuses.add(Diverged)
    others = [each for each in members(world) if each is not host]
    differs(world, others[0], [host, *others[:2]])
    train_through(world, id.step)
    assert any(isinstance(x, Rewound) and x.fault for x in world.promises.entries)
    assert id not in tries_of(world, id.step)


def test_a_stop_commits_nothing_of_it(delay):
    world, _, id = ahead_of_a_commit(delay)
    stop(world, world.hosts, interrupted=True)
    assert world.run(10 * TIMEOUT, lambda: not any(host.alive for host in world.hosts))
    assert state_of(world).saved == state_of(world).step < id.step
