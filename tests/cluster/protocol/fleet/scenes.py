"""Simulated fleets for these tests to start from, and questions to ask of them."""

from samebits.config import Checkpoints, Cluster
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation.fleets import as_a_fleet
from tests.cluster.simulation.scenes import ENDLESS
from tests.cluster.simulation.world import World


def a_fleet(steps=ENDLESS, seed=0, checkpoint=None, **cluster):
    checkpoint = checkpoint or Checkpoints(keep_every=0)
    world = as_a_fleet(World(seed, steps, checkpoint, Cluster(**cluster)))
    world.full_bytes = 10**7
    return world


def training(hosts=4, **options):
    world = a_fleet(**options)
    world.launch(hosts, joining=True)
    go_on(world, 3)
    assert len(world.promises.at_work) == hosts
    return world


def go_on(world, steps, seconds=30):
    """Returns how long it took to commit and save so many more steps."""
    began, last = world.now, max(world.promises.reached) + steps
    assert world.run(seconds, lambda: last in world.promises.reached)
    return world.now - began


def restarted(world):
    """The hosts whose processes have been started more than once."""
    return {name for name, starts in world.starts.items() if starts > 1}


def fleets(world):
    return [each.fleet for each in world.promises.generations]


def state_of(world):
    return RunLog(world.store).state


def an_owner(world):
    """One that doesn't lead."""
    return next(x for x in world.hosts if x.ranks and x.ranks.toy.owned and x is not world.leader)
