"""Parcels of several leaves save frames, and no overlap of two holds up a step."""

from collections import Counter
from itertools import groupby

import pytest

from samebits.fleet import parcels
from samebits.fleet.table import leaves
from tests.fleet.table.simulation import MANY_LEAVES, World, storm
from tests.fleet.table.test_table import repeated_leaves


def running(**options):
    world = World(sums=1.0, **options)
    world.run_to(4)
    return world


def sizes(world, step):
    """Of the step's parcels, in the order of their leaves."""
    given = sorted((leaf, at, name) for at, id, leaf, name in world.passes if id.step == step)
    return [len([*each]) for _, each in groupby(given, lambda each: each[1:])]


def in_a_large_parcel(world, host):
    """Runs until the host has just begun one, and returns its try and leaves."""
    while True:
        world.run(0.25)
        for key, (ends, _) in host.leaves.items():
            if len(parcel := host.parcels[key]) > 5 and ends > world.now + 4 * host.leaf_seconds:
                return key[0], parcel


@pytest.mark.parametrize("delay", [0, 1])
def test_parcels_shrink_to_one_leaf_and_a_calm_fleet_repeats_none(delay):
    world = running(delay=delay)
    world.run_to(7)
    found = sizes(world, 6)
    assert sum(found) == MANY_LEAVES and len(found) < MANY_LEAVES / 2
    assert found[0] > 5 and found[-1] == 1 and not repeated_leaves(world)
    assert (found.count(1) > 4) != delay, "a later step's leaves fill the wait for the last"
    assert abs(len(found) - MANY_LEAVES / parcels.mean_size(world.spec, MANY_LEAVES, 4)) <= 4


def test_a_slow_host_gets_smaller_parcels_and_a_joiner_first_gets_one_leaf():
    world = running()
    slow = world.join(leaf_seconds=4.0)
    world.run_to(9)
    counts = Counter(at for at, _, _, name in world.passes if name == slow)
    assert counts[min(counts)] == 1 and max(counts.values()) <= 3


def test_a_new_leader_waits_for_a_whole_parcel():
    world = running(delay=0)
    for _ in range(12):
        world.elect()
        world.run(3.25)
    assert not repeated_leaves(world)


def test_a_leaver_ends_its_parcel_early():
    world = running()
    id, parcel = in_a_large_parcel(world, leaver := world.hosts["h3"])
    world.give_notice("h3", 30)
    world.run_to(id.step)
    given = Counter(leaf for _, each, leaf, _ in world.passes if each == id)
    assert len(leaver.parcels[id, parcel[0]]) < len(parcel)
    assert (given[parcel[0]], given[parcel[-1]]) == (1, 2)


def test_a_lost_hosts_leaves_go_alone():
    world = running()
    in_a_large_parcel(world, world.hosts["h3"])
    lost, before = set(world.hosts["h3"].leaves), len(world.passes)
    world.kill("h3")
    world.run_to(7)
    again = [each for each in world.passes[before:] if each[1:3] in lost]
    assert len(again) > 5
    assert all(len(world.hosts[name].parcels[id, leaf]) == 1 for _, id, leaf, name in again)


def overtake(world):
    """A parcel comes after a backup of only its first leaf."""
    host = world.hosts["h3"]
    id, parcel = in_a_large_parcel(world, host)
    world.hosts["h2"]._take(id, parcel[:1], world.now)
    return host, id


def test_a_parcel_that_a_backup_has_overtaken_is_computed_again_at_once(monkeypatch):
    monkeypatch.setattr(leaves, "LATE", 1000)
    monkeypatch.setattr(leaves, "OVERDUE", 1000)
    host, id = overtake(world := running())
    world.run_to(id.step, limit=60)
    assert host.misfits


def test_a_sender_that_never_hears_of_the_overlap_only_delays_the_step():
    host, id = overtake(world := running())
    host.misfits = type("Deaf", (set,), {"update": lambda *_: None})()
    world.run_to(id.step, limit=90)


@pytest.mark.parametrize(
    "first", [0, *(pytest.param(first, marks=pytest.mark.slow) for first in range(2, 42, 20))]
)
def test_storms(first):
    for seed in range(first, first + (20 if first else 2)):
        storm(seed, score_every=3 * (seed % 3 == 2), delay=seed % 2, sums=0.8)
