"""The share of its rate that a simulated job keeps with one kill a minute, for fixed intervals.

Run it from the repository's root: python -m journal.experiments.checkpoint_interval
"""

from samebits.config import Checkpoints
from tests.cluster.simulation.schedules import kill_rank
from tests.cluster.simulation.world import World

MINUTES = 30


def steps_done(seconds: float | None, kills: bool) -> int:
    world = World(steps=10**6, checkpoint=Checkpoints(seconds=seconds))
    world.step_seconds, world.write_seconds = 0.2, 0.05
    world.launch(2)
    for _ in range(MINUTES):
        world.run(before := 1 + 58 * world.rng.random())
        if kills:
            kill_rank(world, world.rng.choice(world.hosts))
        world.run(60 - before)
    return world.promises.step


if __name__ == "__main__":
    for seconds in (None, 2, 5, 10, 60):
        print(seconds or "default", f"{steps_done(seconds, True) / steps_done(seconds, False):.1%}")
