"""Random schedules in which a user prunes, readmits and rewinds a live job, among other faults.

To see one: python -m tests.cluster.simulation.commands SEED
"""

import random
import sys
from contextlib import suppress
from unittest.mock import patch

from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged, Refused
from samebits.history.prune import prune
from samebits.history.readmit import readmit
from samebits.history.rewind import rewind
from samebits.store.log import run_log as log
from tests.cluster.simulation import schedules, wrong
from tests.cluster.simulation.disk import Mount
from tests.cluster.simulation.promises import require
from tests.cluster.simulation.schedules import TIMEOUT, strike
from tests.cluster.simulation.world import World


class Distant(Mount):
    """The job goes on for `seconds` during each read and write."""

    def __init__(self, world, seconds):
        super().__init__(world.disk, lambda kind: False, world.rng)
        self.world, self.seconds = world, seconds

    def read(self, name, most):
        self.world.run(self.seconds)
        return super().read(name, most)

    def create(self, name, parts, private):
        self.world.run(self.seconds)
        return super().create(name, parts, private)


def command(world, function, argument, distance=0.0):
    """The real command, on the simulated store."""
    store = Distant(world, distance).store
    with (
        patch(f"{function.__module__}.open_store", lambda url: store),
        patch.object(log, "open_store", lambda url: store),
    ):
        return function(store.url, argument)


def interfere(world, rewinds):
    rng, promises = world.rng, world.promises
    choices = [(prune, [c.step]) for c in promises.kept[:-1]]
    choices += [(readmit, [name]) for name in sorted(promises.barred)] * 3
    choices += [(rewind, rng.randint(0, promises.step))] * rewinds
    if choices:
        function, argument = rng.choice(choices)
        if function is readmit:  # The machine has been mended.
            world.wrong[argument[0]] = None
        with suppress(Refused):  # The job has moved on meanwhile.
            command(world, function, argument, rng.choice([0, 0, 0.01, 0.1]))


def make_world(seed):
    choose = random.Random(seed).choice
    checkpoint = Checkpoints(choose([None, 1, 4]), keep=choose([2, 3]), keep_every=choose([0, 5]))
    world = World(seed, 40, checkpoint, Cluster(TIMEOUT, 4 * TIMEOUT))
    if seed % 3 == 1:
        world.sweep = 2
        world.excuses.add(Diverged)
    return world


def begin(world):
    """A third are gentle, so no step may be redone. A third have a machine that errs."""
    rng, gentle = world.rng, world.seed % 3 == 0
    world.launch(rng.randint(4, 5) if world.sweep else rng.randint(1, 4), joining=bool(world.sweep))
    if world.sweep:
        world.at(1 + 4 * rng.random(), strike, world, wrong.go_wrong)
    faults = schedules.GENTLE if gentle else wrong.FAULTS if world.sweep else schedules.FAULTS
    for _ in range(rng.randint(1, 5)):
        world.at(10 * rng.random(), strike, world, rng.choice(faults))
    return gentle


def run(world):
    rng, gentle = world.rng, begin(world)
    while world.now < 12:
        slot = len(world.promises.entries)
        # Half come right after an entry, and so between the writes of a commit or of a recovery.
        hurried = rng.random() < 0.5
        world.run(rng.random(), lambda: hurried and len(world.promises.entries) > slot)  # noqa: B023
        finished = any(step == world.steps for _, step in world.promises.saved)
        interfere(world, not gentle and world.now < 8 and not finished and rng.random() < 0.1)
    (wrong if world.sweep else schedules).see_it_through(world)
    require(not (gentle and world.promises.redone), "a prune lost a step")


if __name__ == "__main__":
    world = make_world(int(sys.argv[1]))
    try:
        run(world)
    finally:
        print(*world.promises.entries, *((h.name, h.result) for h in world.hosts), sep="\n")
