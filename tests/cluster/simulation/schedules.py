"""Random schedules of faults. To see one: python -m tests.cluster.simulation.schedules SEED"""

import random
import sys

from samebits.cluster.protocol import messages as m
from samebits.config import Checkpoints, Cluster
from samebits.errors import Damaged, Diverged, Refused, SamebitsError, Unavailable
from tests.cluster.simulation.promises import require
from tests.cluster.simulation.world import Host, World

TIMEOUT = 3.0
ILLNESSES = {
    "misreads": ("load", "damaged", Damaged("A shard has the wrong checksum.")),
    "crashes": ("step", "crashed", Unavailable("a rank got SIGSEGV")),
    "is killed": ("step", "killed", Unavailable("a rank got SIGKILL")),
    "raises": ("step", "error", SamebitsError("Traceback:\nImportError: no module")),
    "lacks a file": ("step", "error", Refused("Can't read a.npy: No such file or directory.")),
    "has a stale mount": ("step", "error", Unavailable("Can't read a.npy: Stale file handle.")),
    "flips bits": ("step", "error", Diverged("A moment has changed in memory.")),
    "may not write": ("save", "error", Refused("Can't write a shard: Permission denied.")),
    "hangs in a step": ("step", "hang", None),
    "hangs in a save": ("save", "hang", None),
}


def spell(world):
    """How long a fault lasts: about half are shorter than the time-out."""
    return world.rng.choice([0.3, 1, 2.5, 3.7, 5, 11]) * world.rng.uniform(0.8, 1.1)


def kill(world, host):
    host.kill()
    if world.rng.random() < 0.5:
        world.after(spell(world), restart, world, host.address)


def restart(world, address):
    if address not in world.listening:
        Host(world, address=address)


def destroy(world, host):
    host.destroy()


def kill_all(world, host):
    for each in list(world.listening.values()):
        each.kill()
    world.after(world.rng.random(), world.launch, world.rng.randint(1, 3))


def kill_rank(world, host):
    if ranks := host.ranks:
        world.after(0.02 * world.rng.random(), ranks.trouble, "killed", "a rank was killed")
        ranks.die()


def pause(world, host):
    host.pause(spell(world), ranks_too=world.rng.random() < 0.5)


def pause_rank(world, host):
    if ranks := host.ranks:
        ranks.frozen_until = world.now + (seconds := spell(world))
        if seconds > TIMEOUT:
            world.after(TIMEOUT, ranks.trouble, "paused", "a rank was paused")


def hang_rank(world, host):
    if host.ranks:
        host.ranks.frozen_until = 1e9


def partition(world, host):
    side = [host, *(h for h in world.hosts if world.rng.random() < 0.3)]
    rest = [h for h in world.hosts if h not in side]
    if world.rng.random() < 0.5:
        side, rest = rest, side
    how = world.rng.choice(["drop", "drop", "reject"])
    world.cut(side, rest, spell(world), world.rng.random() < 0.6, how)


def cut_pair(world, host):
    other = world.rng.choice(world.hosts)
    world.cut([host], [other], 2 * spell(world), world.rng.random() < 0.6)


def reset_links(world, host):
    """A connection breaks and is made again, and what was on its way is lost."""
    world.during(
        world.rng.random(), world.cuts, [(host.address, h.address, "lose") for h in world.hosts]
    )


def delay(world, host):
    name = world.rng.choice(["latency", "store_latency", "write_seconds"])
    setattr(world, name, spell(world) / 4)
    world.after(spell(world), setattr, world, name, 0.02)


def fail_store(world, host):
    kind = world.rng.choice(["down", "full", "nearly full", "forgetful", "forgetful"])
    world.fail_store(kind, spell(world), world.rng.choice([host, None]))


def damage(world, host):
    if kept := world.promises.kept:
        world.damage(kept[-1] if world.rng.random() < 0.8 else world.rng.choice(kept))
        kill_rank(world, host)


def terminate(world, host):
    for each in [host] if world.rng.random() < 0.8 else list(world.listening.values()):
        each.terminate()


def join(world, host):
    world.launch(world.rng.randint(1, 2), until=world.rng.choice([None, None, world.steps // 2]))


def join_with_another_spec(world, host):
    if world.promises.entries:
        Host(world, spec=b"1")


def blink(world, host):
    host.pause(0.4 * world.rng.random(), ranks_too=world.rng.random() < 0.5)


def flap(world, host, frozen, awake, times=10**6):
    if host.alive and times:
        host.pause(frozen)
        world.after(frozen + awake, flap, world, host, frozen, awake, times - 1)


GENTLE = (terminate, join, blink)
FAULTS = (
    *(kill, destroy, kill_all, kill_rank, pause, pause, pause_rank, hang_rank),
    *(partition, partition, cut_pair, reset_links, delay, fail_store, fail_store, damage),
    *(terminate, join, join_with_another_spec),
)


def strike(world, fault):
    if hosts := list(world.listening.values()):
        at_leader = world.promises.generations and world.leader.alive and world.rng.random() < 0.4
        fault(world, world.leader if at_leader else world.rng.choice(hosts))


def make_world(seed):
    """One schedule in ten is gentle, and one in a hundred is a long storm on more hosts."""
    choose = random.Random(seed).choice
    checkpoint = Checkpoints(choose([None, None, 1, 4]), keep=2, keep_every=choose([0, 10]))
    cluster = Cluster(TIMEOUT, 4 * TIMEOUT, choose([1, 1, 2]))
    return World(seed, 60 if seed % 100 == 99 else 20, checkpoint, cluster)


def run(world):
    """Raises `Broken` if a promise breaks, or if training doesn't go on once the faults stop."""
    rng, scale, gentle = world.rng, world.steps // 20, world.seed % 10 == 0
    world.launch(rng.randint(world.settings.cluster.min_hosts, 4 * scale))
    time, seconds = 0.0, 8 * scale**1.5
    for _ in range(faults := rng.randint(1, 7 * scale**2)):
        # Bursts land in the recovery from the fault before.
        time += rng.choice([0.02, 0.2, 1.0, TIMEOUT + 1]) * 2 * rng.random()
        world.at(time % seconds, strike, world, rng.choice(GENTLE if gentle else FAULTS))
    world.run(seconds)
    see_it_through(world)
    require(len(world.promises.generations) <= 4 + 4 * faults, "generations churned")
    require(not (gentle and world.promises.redone), "a leave or a join lost a step")


def run_with_a_bad_host(world):
    """One host is ill for good, from any moment on. The others must finish all the same."""
    rng = world.rng
    sound = world.launch(rng.randint(2, 5), joining=True)
    illness = rng.choice([*ILLNESSES.values(), "flaps", "denied", "down"])
    world.run(rng.choice([0, 6 * rng.random()]))
    bad = sound.pop(rng.randrange(len(sound))) if sound[2:] and rng.random() < 0.6 else Host(world)
    bad.excused = True
    if illness == "flaps":
        flap(world, bad, TIMEOUT * rng.uniform(0.7, 1.5), TIMEOUT * rng.uniform(0.1, 0.3))
    elif illness in ("denied", "down"):
        world.during(1e9, world.store_faults, [(bad.address, illness)])
    else:
        bad.illness = illness
    for _ in range(rng.randint(0, 3)):
        fault = rng.choice([kill_rank, pause, pause_rank, reset_links, blink])
        world.after(10 * rng.random(), strike, world, fault)
    done = world.run(100 * TIMEOUT, lambda: all(host.result for host in sound))
    require(done, "a bad host held up the job")


def see_it_through(world):
    """Like a scheduler, start hosts while too few are left, until the job ends.

    That gets 30 time-outs. A lone host's new steps give back only what its toy needs for claims.
    """
    rounds, furthest = 30, world.promises.step
    while rounds > 0:
        results = [host.result for host in world.hosts]
        if any(isinstance(r, m.Failure) and r.exit_code == Damaged.exit_code for r in results):
            return  # `Promises` has checked that no whole checkpoint was left.
        if not any(isinstance(r, m.Outcome) and r.reason == "finished" for r in results):
            staying = sum(
                host.spec == world.spec and host.last_step >= world.steps and not host.told_to_leave
                for host in world.listening.values()
            )
            world.launch(world.settings.cluster.min_hosts - staying)
        elif not world.listening:
            return
        world.run(TIMEOUT, lambda: not world.listening)
        new_steps = max(world.promises.step - furthest, 0)
        furthest += new_steps
        claiming = [getattr(host.ranks, "claim_seconds", 0) for host in world.listening.values()]
        rounds -= 1 - new_steps * (claiming[0] if len(claiming) == 1 else 0) / TIMEOUT
    require(False, "training did not go on to its end")


if __name__ == "__main__":
    world = make_world(int(sys.argv[1]))
    try:
        run(world)
    finally:
        print(*world.promises.entries, *((h.name, h.result) for h in world.hosts), sep="\n")
