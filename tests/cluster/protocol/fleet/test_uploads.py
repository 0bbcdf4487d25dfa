"""Whose fault it is when a fleet's files don't reach the store."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.errors import Unavailable
from tests.cluster.protocol.fleet.scenes import an_owner, fleets, go_on, restarted, training
from tests.cluster.simulation.scenes import TIMEOUT, errors

WATCHDOG = 10.0


def hold_uploads(world, host, seconds):
    ranks, began = host.ranks, world.now

    def report():
        is_held = ranks.toy.is_stuck = ranks.alive and world.now < began + seconds
        host.deliver(m.Activity(1, upload_wait=(world.now - began) * is_held))
        if is_held:
            world.after(0.5, report)

    report()


def test_uploads_that_are_slow_for_all_hosts_are_waited_for():
    world = training(watchdog=WATCHDOG)
    for host in world.hosts:
        hold_uploads(world, host, 2.5 * WATCHDOG)
    go_on(world, 3, seconds=4 * WATCHDOG)
    assert not world.promises.changes and (fleets(world), restarted(world)) == ([1], set())


def test_a_host_that_is_dropped_for_its_uploads_takes_their_wait_with_it():
    world = training(watchdog=WATCHDOG)
    hold_uploads(world, host := an_owner(world), 1000)
    go_on(world, 3, seconds=3 * WATCHDOG)
    world.run(WATCHDOG)
    assert host.name not in world.promises.at_work
    assert (fleets(world), restarted(world)) == ([1], set())


def test_a_needed_host_whose_uploads_always_fail_makes_way_for_a_replacement():
    world = training(3, min_hosts=3)
    host = an_owner(world)
    host.illness, host.excused = ("save", "error", Unavailable("Can't write a shard.")), True
    assert world.run(4 * TIMEOUT, lambda: host.result)
    assert errors([host]) == {(Unavailable, "Can't write a shard.")}
    assert sum(bool(each.result) for each in world.hosts) == 1


@pytest.mark.slow
def test_one_that_stores_its_files_between_its_failures_stays():
    world = training(3, min_hosts=3)
    host = an_owner(world)
    for _ in range(5):
        host.ranks.trouble("error", "Can't write a shard.", Unavailable.exit_code)
        go_on(world, 8)
    assert host.name in world.promises.at_work and not host.result


def test_the_last_host_to_get_through_a_slow_spell_of_the_store_stays():
    world = training(watchdog=WATCHDOG)
    for later, host in enumerate(world.hosts):
        hold_uploads(world, host, 2.5 * WATCHDOG + later / 2)
    go_on(world, 3, seconds=4 * WATCHDOG)
    assert not world.promises.changes and (fleets(world), restarted(world)) == ([1], set())
