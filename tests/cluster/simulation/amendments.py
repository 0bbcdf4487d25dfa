"""Random schedules in which a user amends and rewinds a live job, among other faults.

To see one: python -m tests.cluster.simulation.amendments SEED
"""

import sys
from contextlib import suppress
from unittest.mock import patch

from samebits.errors import Refused
from samebits.history.interject import interject
from samebits.history.rewind import rewind
from samebits.store.log import run_log as log
from samebits.store.log.entries import Amended
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation import commands, schedules, wrong
from tests.cluster.simulation.promises import require


def amend(world, ahead=None, steps=None, settings=None, distance=0.0):
    """From the next step to compute, or after `ahead` more. The toy model has no real spec."""

    def entry(run_log):
        state = run_log.state
        after = state.step + (ahead or 0)
        if after > min(world.promises.lengths) or after >= (steps or world.steps):
            raise Refused("The run ends before that.")
        number = f"{len(world.promises.lengths):064x}"
        open_ended = ahead is None and state.live
        length = steps or world.steps
        return Amended(None if open_ended else after, number, number, length, settings or {})

    store = commands.Distant(world, distance).store
    with patch.object(log, "open_store", lambda url: store):
        return interject(store, entry)[1]


def run(world):
    rng, gentle = world.rng, commands.begin(world)
    while world.now < 9:
        slot, hurried = len(world.promises.entries), rng.random() < 0.5
        world.run(3 * rng.random(), lambda: hurried and len(world.promises.entries) > slot)  # noqa: B023
        distance = rng.choice([0, 0, 0.01, 0.1])
        with suppress(Refused):  # There is no run yet, or it has moved on.
            if not gentle and rng.random() < 0.15:
                step = rng.randint(0, world.promises.step)
                commands.command(world, rewind, step, distance)
            ahead = rng.choice([None, None, 8] if gentle else [None, None, 0, 1, 2, 8])
            if gentle and ahead:  # Only a step that ranks have begun may cost a redo.
                computed = max((host.ranks.step for host in world.hosts if host.ranks), default=0)
                ahead += max(computed - len(world.promises.digests), 0)
                distance = 0  # A distant command holds the log while they run on.
            amend(world, ahead, rng.choice([None, 40, 45, 50]), distance=distance)
    (wrong if world.sweep else schedules).see_it_through(world)
    require(not (gentle and world.promises.redone), "an amendment lost a step")
    state = RunLog(world.store).state
    amended_last = isinstance(world.promises.entries[-1], Amended)  # after the hosts had left
    if state.ended and state.ended.outcome == "finished" and not amended_last:
        # An amendment that shortens the run can't take back the steps before it.
        length = max([world.steps, *(each.after for each in state.amendments[-1:])])
        require(state.step == length, "the run didn't take its amended length")
        kept = {0, *(checkpoint.step for checkpoint in state.checkpoints)}
        lost = {each.after for each in state.amendments} - kept
        require(not lost or world.promises.damaged, "no checkpoint is kept at an amendment")


if __name__ == "__main__":
    world = commands.make_world(int(sys.argv[1]))
    try:
        run(world)
    finally:
        print(*world.promises.entries, *((h.name, h.result) for h in world.hosts), sep="\n")
