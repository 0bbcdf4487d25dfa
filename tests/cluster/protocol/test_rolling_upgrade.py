"""Hosts of a newer release replace a job's hosts one by one, on a simulated clock."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.config import Checkpoints, Cluster
from samebits.errors import Refused
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    goes_on_undisturbed,
    last_hosts,
    members,
    names,
    seeds,
)
from tests.cluster.simulation.world import Host, World


def old_job(seed, hosts, needed=1):
    world = World(seed, ENDLESS, Checkpoints(every=10), Cluster(min_hosts=needed))
    world.excuses.add(Refused)
    old = [Host(world, joining=True, terms=m.Terms("3-old")) for _ in range(hosts)]
    world.run(TIMEOUT)
    assert last_hosts(world) == names(old)
    return world, old


@pytest.mark.slow
@seeds
@pytest.mark.parametrize("end", [Host.terminate, Host.kill])
def test_no_new_host_ends_and_the_job_keeps_half_of_its_hosts(seed, end):
    world, old = old_job(seed, 6)
    new, before = [], len(world.promises.generations)
    for host in world.rng.sample(old, 6):
        if host.alive:
            end(host)
        new.append(Host(world, joining=True))
        step = world.promises.step
        world.run(2 * TIMEOUT)
        assert world.promises.step > step + TIMEOUT
    assert last_hosts(world) == names(new) and goes_on_undisturbed(world, TIMEOUT)
    assert min(len(each.hosts) for each in world.promises.generations[before:]) >= 2


@seeds
def test_they_take_over_a_job_that_has_stopped_for_want_of_hosts(seed):
    world, old = old_job(seed, 6, needed=5)
    new = []
    for host in old[:5]:
        host.terminate()
        new.append(Host(world, joining=True))
        world.run(TIMEOUT)
    assert world.run(6 * TIMEOUT, lambda: last_hosts(world) == names(new))


@seeds
def test_one_stray_host_takes_nothing_over_however_the_job_shrinks(seed):
    world, _ = old_job(seed, 6)
    stray = Host(world, joining=True)
    assert goes_on_undisturbed(world, 3 * TIMEOUT)
    assert "An older release" in str(stray.shown)
    for host in [world.leader, *(each for each in members(world) if each is not stray)][:4]:
        host.kill()
        world.run(2 * TIMEOUT)
    world.run(2 * TIMEOUT)
    assert stray.alive and len(last_hosts(world)) == 2 and goes_on_undisturbed(world, 2 * TIMEOUT)
    assert all(stray.name not in names(each.hosts) for each in world.promises.generations)


@seeds
@pytest.mark.parametrize("hosts", [1, 3])
def test_as_many_new_hosts_take_over_from_an_old_job_that_never_shrinks(seed, hosts):
    world, old = old_job(seed, hosts)
    new = [Host(world, joining=True) for _ in range(3)]
    assert world.run(3 * TIMEOUT, lambda: last_hosts(world) == names(new))
    assert world.run(4 * TIMEOUT, lambda: all(host.result for host in old))


@pytest.mark.slow
def test_an_amended_min_hosts_counts_in_place_of_the_new_hosts_own():
    world, _ = old_job(0, 1)
    amend(world, settings={"cluster.min_hosts": 1})
    with patch.object(world, "settings", replace(world.settings, cluster=Cluster(min_hosts=3))):
        new = [Host(world, joining=True) for _ in range(2)]
    assert world.run(3 * TIMEOUT, lambda: last_hosts(world) == names(new))


def test_new_hosts_that_have_ended_are_not_counted():
    world, _ = old_job(0, 3)
    for _ in range(4):
        host = Host(world, joining=True)
        assert goes_on_undisturbed(world, TIMEOUT)
        host.kill()
        assert goes_on_undisturbed(world, TIMEOUT)
