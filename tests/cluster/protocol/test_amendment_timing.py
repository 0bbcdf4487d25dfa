"""When a live job learns of an amendment, and whom it admits before one is due."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.terms import PROTOCOL
from samebits.config import Checkpoints
from tests.cluster.simulation import amendments, commands
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.scenes import TIMEOUT, last_hosts
from tests.cluster.simulation.schedules import kill_rank
from tests.cluster.simulation.world import Host, World


def test_a_host_may_give_the_value_of_an_amendment_that_is_not_due():
    def terms(every):
        return m.Terms(PROTOCOL, given={"checkpoint.every": every})

    world = World(steps=10**6)
    world.launch(2, terms=terms(7))
    world.run(20, lambda: world.promises.step > 2)
    amend(world, ahead=10**5, settings={"checkpoint.every": 5})
    world.run(TIMEOUT)
    (newcomer,) = world.launch(1, terms=terms(5))
    assert world.run(2 * TIMEOUT, lambda: newcomer.name in last_hosts(world))


@pytest.mark.parametrize("seed", range(3))
def test_slow_ranks_stop_before_a_step_that_is_amended_while_they_are_two_short_of_it(seed):
    world = World(seed, steps=10**6)
    world.step_seconds = 10
    world.launch(2)
    world.run(100, lambda: world.promises.step == 3)
    amend(world, ahead=2)
    assert world.run(200, lambda: 7 in world.promises.digests)
    assert not world.promises.redone


@pytest.mark.parametrize("committed", [0, 20], ids=["first", "after quick ones"])
def test_an_amendment_is_seen_during_a_step_that_nothing_showed_to_be_slow(committed):
    def slow_down(ranks, step):
        world.step_seconds = 20 if step == committed + 1 else 0.4
        return False

    world = World(steps=10**6)
    world.sabotage = slow_down
    hosts = world.launch(2)
    world.run(100, lambda: world.promises.generations and world.promises.step == committed)
    world.run(3)
    amend(world, ahead=1)
    world.run(3)
    assert world.promises.step == committed and all(host.ranks.orders.stop for host in hosts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The state before that step is gone.")
def test_an_amendment_of_a_step_that_is_applied_but_not_committed_redoes_none():
    world = World(steps=10**6, checkpoint=Checkpoints(every=1000))
    (host,) = world.launch(1)
    world.run(100, lambda: host.ranks and host.ranks.step == 10)
    amend(world, ahead=0)
    assert world.run(200, lambda: 12 in world.promises.digests)
    assert not world.promises.redone


def test_hosts_may_begin_early_while_an_amendment_is_far_off():
    world = with_sums(World(steps=10**6))
    world.launch(2)
    world.run(5)
    amend(world, ahead=1000)
    world.run(10)
    kill_rank(world, world.leader)
    world.run(3)
    assert world.leader.ranks.plan.begins_early


def test_looking_for_amendments_does_not_hold_off_the_watchdog():
    world = World(steps=10**6)
    world.step_seconds = 10
    world.launch(2)
    world.run(100, lambda: world.promises.step == 3)
    world.sabotage = lambda ranks, step: ranks.plan.generation == 1  # They hang.
    watchdog = world.settings.cluster.watchdog
    assert world.run(watchdog + 2 * TIMEOUT, lambda: len(world.promises.generations) > 1)


@pytest.mark.slow
def test_random_schedules_with_slow_steps():
    for seed in range(40):
        world = commands.make_world(seed)
        world.step_seconds = 1.5
        amendments.run(world)


@pytest.mark.parametrize("updated", range(3))
def test_a_withdrawn_value_that_one_host_gave_does_not_become_the_jobs(updated):
    def terms(every):
        return m.Terms(PROTOCOL, given={"checkpoint.every": every})

    world = World(steps=10**6)
    hosts = world.launch(3, terms=terms(7))
    world.run(20, lambda: world.promises.step > 2)
    amend(world, ahead=10**5, settings={"checkpoint.every": 5})
    for host in hosts:
        host.kill()
    hosts = [Host(world, terms=terms(5 if n == updated else 7), expected=3) for n in range(3)]
    assert world.run(6 * TIMEOUT, lambda: {host.name for host in hosts} <= {*last_hosts(world)})
    world.run(TIMEOUT)
    amend(world, ahead=10**4)  # An earlier one drops it.
    world.run(TIMEOUT)
    (newcomer,) = world.launch(1, terms=terms(7))
    assert world.run(2 * TIMEOUT, lambda: newcomer.name in last_hosts(world))
