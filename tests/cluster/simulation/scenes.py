"""Simulated jobs for the protocol's tests to start from, and questions to ask of them."""

import pytest

from samebits.config import Cluster
from tests.cluster.simulation.world import World

TIMEOUT = Cluster().timeout
ENDLESS = 10**6


def training(hosts=8, seed=0, steps=ENDLESS, **options):
    world = World(seed, steps, **options)
    world.launch(hosts)
    world.run(5 + world.rng.random())
    assert len(world.promises.generations) == 1 and world.promises.step > 5
    return world


def pick(world, role):
    return world.leader if role == "leader" else members(world)[0]


def members(world):
    return [host for host in world.listening.values() if host is not world.leader]


def recovery_time(world):
    """Until a later generation commits a step."""
    began, last = world.now, len(world.promises.generations)
    assert world.run(20 * TIMEOUT, lambda: any(g > last for g, _ in world.promises.logged))
    return world.now - began


def last_hosts(world):
    return {host.name for host in world.promises.generations[-1].hosts}


def names(hosts):
    return {host.name for host in hosts}


def goes_on_undisturbed(world, seconds):
    promises = world.promises
    generations, step = len(promises.generations), promises.step
    world.run(seconds)
    return len(promises.generations) == generations and promises.step > step + seconds


def errors(hosts):
    return {(type(error := host.result.error()), str(error)) for host in hosts}


def sabotage_at(world, step, kind, error=None):
    def sabotage(ranks, next_step):
        if hit := next_step == step and ranks.index == 1:
            ranks.trouble(kind, str(error or "rank 1 got SIGSEGV"), getattr(error, "exit_code", 1))
        return hit

    world.sabotage = sabotage


seeds = pytest.mark.parametrize("seed", range(5))
roles = pytest.mark.parametrize("role", ["leader", "member"])
