"""Random schedules for a fleet with no memory to spare, whose newcomers may be bad.

Enough sound hosts are always there, or on their way. So none may end, and steps must go on long
before the watchdog would start the fleet again.

To see one: python -m tests.cluster.simulation.full_fleets SEED
"""

import random
import sys

from samebits.config import Checkpoints, Cluster
from samebits.fleet.shape import Shape
from tests.cluster.simulation import fleets, schedules
from tests.cluster.simulation.fleet_hosts import toy_shards
from tests.cluster.simulation.promises import require
from tests.cluster.simulation.schedules import TIMEOUT
from tests.cluster.simulation.world import Host, World

WATCHDOG = 200 * TIMEOUT
LONGEST_WAIT = 15 * TIMEOUT  # for a step
SHARES = {2: 0.6, 3: 0.42}  # of the state, that each host holds if the fleet needs so many
ILLNESSES = "crashes", "is killed", "raises", "lacks a file", "has a stale mount", "may not write"


def make_world(seed):
    choose = random.Random(seed).choice
    needed = choose(list(SHARES))
    cluster = Cluster(TIMEOUT, WATCHDOG, choose([1, 1, needed]), choose([None, 10.0]))
    world = World(seed, 10**6, Checkpoints(keep_every=0), cluster)
    fleets.as_a_fleet(world, delay=choose([0, 1, 1]))
    capacity = int(SHARES[needed] * sum(shard.size for shard in toy_shards()))
    world.fleet_planner.shape = Shape(capacity=capacity)
    world.step_seconds = choose([0.4, 0.4, 4.0])
    world.launch(needed + choose([0, 0, 1]), joining=True)
    return world


def replace_host(world, host):
    """The first host stays, so that a sound one has served longest."""
    if host is not world.hosts[0] and not (host.excused or host.told_to_leave):
        host.excused = True
        world.rng.choice([Host.kill, Host.destroy, Host.terminate])(host)
        world.after(schedules.spell(world), lambda: Host(world, joining=True))


def bring_bad_hosts(world, _):
    illness = schedules.ILLNESSES[world.rng.choice(ILLNESSES)]
    for _ in range(world.rng.randint(1, 4)):
        host = Host(world, joining=True)
        host.excused = True
        world.after(
            world.rng.choice([0, 10 * world.rng.random()]), setattr, host, "illness", illness
        )


FAULTS = (
    *(replace_host, replace_host, bring_bad_hosts, bring_bad_hosts),
    *(schedules.kill_rank, schedules.pause, schedules.pause_rank, schedules.reset_links),
)


def require_a_step(world):
    step = max(world.promises.reached)
    has_stepped = world.run(LONGEST_WAIT, lambda: max(world.promises.reached) > step)
    require(has_stepped, f"nothing followed step {step}")


def run(world):
    require_a_step(world)
    for _ in range(world.rng.randint(1, 6)):
        world.after(15 * world.rng.random(), schedules.strike, world, world.rng.choice(FAULTS))
    world.run(15)
    calm_at = world.now + 5 * TIMEOUT
    while world.now < calm_at:
        require_a_step(world)
    require_a_step(world)
    require(all(host.alive or host.excused for host in world.hosts), "a sound host ended")


if __name__ == "__main__":
    world = make_world(int(sys.argv[1]))
    try:
        run(world)
    finally:
        print(*fleets.story(world), sep="\n")
