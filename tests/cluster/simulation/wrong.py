"""Random schedules in which one machine computes wrongly, among the other faults.

To see one: python -m tests.cluster.simulation.wrong SEED
"""

import random
import sys

from samebits.audit.spot_checks import summarize
from samebits.cluster.protocol import messages as m
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation import schedules
from tests.cluster.simulation.promises import require
from tests.cluster.simulation.schedules import TIMEOUT, strike
from tests.cluster.simulation.world import Host, World

FAULTS = [
    fault
    for fault in schedules.FAULTS
    if fault not in (schedules.kill_all, schedules.join, schedules.join_with_another_spec)
]


def make_world(seed):
    choose = random.Random(seed).choice
    checkpoint = Checkpoints(choose([None, 1, 4]), keep=2, keep_every=choose([0, 10]))
    # Only a long run goes on by itself after a redone step has differed.
    steps = 130 if seed % 5 == 0 else 30
    world = World(seed, steps, checkpoint, Cluster(TIMEOUT, 4 * TIMEOUT, choose([1, 1, 3])))
    world.sweep, world.step_seconds = choose([2, 5]), 0.3
    world.excuses.add(Diverged)
    return world


def go_wrong(world, host):
    world.wrong[host.address] = world.rng.randrange(world.sweep)


def kill_all(world, host):
    for each in list(world.listening.values()):
        each.kill()
        world.after(world.rng.random(), restart, world, each.address)


def restart(world, address):
    destroyed = (address, address, "drop") in world.cuts
    if address not in world.listening and not destroyed:
        Host(world, address=address, joining=True)


def run(world):
    """Raises `Broken` if a promise breaks, or if the job doesn't finish once the faults stop."""
    rng = world.rng
    world.launch(rng.randint(3, 6), joining=True)
    onset = 6 * rng.random()
    world.at(onset, strike, world, go_wrong)
    for _ in range(rng.randint(0, 4)):  # Most land between the first wrong step and the recovery.
        world.at(onset + 4 * rng.random() ** 2, strike, world, rng.choice([*FAULTS, kill_all]))
    world.run(onset + 4)
    see_it_through(world)
    found = any(fault.hosts and fault.hosts[0].confirmed for fault in world.promises.faults)
    require(not (found and world.promises.wrong_steps), "a wrong step is left")
    if wrong := world.promises.wrong_steps:  # Its host left, or the run ended, before a check.
        log = RunLog(world.store)
        cleared = summarize(list(log.history()), log.state).cleared
        hidden = any(span.first <= min(wrong) <= span.last for span in cleared)
        require(not hidden, "the report calls the first wrong step cleared")
    require(len(world.promises.faults) <= 5, "steps were voided again and again")


def see_it_through(world):
    """Like a scheduler that keeps three sound hosts up, and starts the bad machine again."""
    for _ in range(60):
        results = [host.result for host in world.hosts]
        if any(isinstance(r, m.Outcome) and r.reason == "finished" for r in results):
            if not world.listening:
                return
        elif any(isinstance(r, m.Failure) and needs_a_person(r) for r in results):
            return
        else:
            staying = [h for h in world.listening.values() if not h.told_to_leave]
            world.launch(3 - sum(h.address not in world.wrong for h in staying), joining=True)
            for address in world.wrong:
                restart(world, address)
        world.run(TIMEOUT, lambda: not world.listening)
    require(False, "training did not go on to its end")


def needs_a_person(failure):
    """`Promises` has checked that no whole checkpoint was left, if that is what it says."""
    return "No whole checkpoint" in failure.text or "samebits replay" in failure.text


if __name__ == "__main__":
    world = make_world(int(sys.argv[1]))
    try:
        run(world)
    finally:
        print(*world.promises.entries, *((h.name, h.result) for h in world.hosts), sep="\n")
