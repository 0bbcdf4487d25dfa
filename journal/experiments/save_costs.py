"""The target's saves over two weeks, with the real protocol in the simulator.

From the project's root: python -m journal.experiments.save_costs PREEMPTIONS_A_DAY WRITE_SECONDS

Three hosts stand for 64, since only times matter: a step takes 12 s, and a load as long as a save.
Preemptions come at random and without a signal, and a new host joins ten minutes after each.
"""

import sys

from samebits.store.log.entries import Saved
from tests.cluster.simulation.ranks import Ranks
from tests.cluster.simulation.world import World

DAY, STEP, CHECKPOINT_BYTES, RESTART = 86_400, 12.0, 24.26e9, 8.0


def main(a_day: float, write: float, days: float = 14) -> None:
    world = World(seed=1, steps=10**7)
    world.step_seconds, world.write_seconds = STEP, write

    def later(ranks, seconds, then, *args):
        """With exact times, where the tests draw them."""
        seconds = RESTART + write if then == ranks.load else seconds
        world.after(seconds, ranks._run, then, args)

    Ranks.later = later
    world.launch(3)
    preemptions = 0
    while (gap := world.rng.expovariate(a_day / DAY)) < days * DAY - world.now:
        world.run(gap)
        if len(world.listening) > 1:
            world.rng.choice(list(world.listening.values())).destroy()
            world.after(600, world.launch)
            preemptions += 1
    world.run(days * DAY - world.now)
    saves = sum(isinstance(entry, Saved) for entry in world.promises.entries)
    print(
        f"{preemptions} preemptions in {days:g} days, saves of {write:g} s: {saves} saves, "
        f"{saves * CHECKPOINT_BYTES / 1e15:.3f} PB, "
        f"{world.promises.step * STEP / world.now:.2%} of the time kept"
    )


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
