"""What silent losses cost the 9B job under each way of keeping frames. See fleet-disk.md.

Usage: python journal/experiments/spool_policies.py [HOSTS [ROWS]]

It plays leaves on a spot fleet in ticks. Only the redone leaves differ between the ways, so
compare rows with each other, and not with a real fleet.
"""

import math
import random
import sys
from dataclasses import dataclass
from statistics import fmean, stdev

SOLO, LEAF, FORWARD = 121.0, 137.0, 0.3  # seconds without and with recomputation
FRAMES, ATTENTION, DIFFERENCES, STATE = 5.1, 2.4, 2.5, 141.0  # GB: two a leaf, a step, in all
COMMIT, REBUILD, START = 15.0, 60.0, 90.0  # seconds
SHARDS, HOURS, SEEDS = 577, 8, range(6)


@dataclass(eq=False)
class Leaf:
    step: int
    host: "Host"
    done: float = 0.0
    kept: float = 0.0  # GB on the disk
    dropped: float = 0.0  # GB that nothing has
    unsaved: float = 0.0  # of those, since totals were last saved
    covered: float = 0.0  # of the kept ones, that a saved total has
    is_void: bool = False


class Host:
    def __init__(self, chance, ready_at):
        self.speed, self.ready_at = math.exp(chance.gauss(0, 0.12)), ready_at
        self.leaf, self.leaves, self.is_here = None, [], True


def changes(chance, hosts, seconds):
    """As in the design's simulator: one every 240 s, and once half of the fleet, silently."""
    now, count, away, losses, half_at = 0.0, hosts, 0, 0, seconds / 2
    while (now := now + chance.expovariate(1 / 240)) < seconds:
        size = chance.randint(1, 6)
        loses = chance.random() < 0.5 + (count + away - hosts) / (2 * max(6, hosts // 8))
        losses += loses
        is_silent = losses % 3 == 0
        if not away and now > half_at:
            size, loses, is_silent, away = count // 2, True, True, count // 2
        elif away and now > half_at + 600:
            size, loses, away, half_at = away, False, 0, math.inf
        count += -size if loses else size
        yield now, -size if loses else size, is_silent


def keep(leaf, made, way, room, writes):
    """The frames that a leaf has `made` in this tick go to the disk, or are given up."""
    leaves = leaf.host.leaves
    is_hopeless = way == "whole leaves" and leaf.dropped
    wanted = 0.0 if is_hopeless else min(made, writes)
    lacking = wanted - (room - sum(each.kept for each in leaves))
    for other in leaves if way == "drop the oldest" else ():
        taken = max(min(lacking, other.kept), 0)
        lacking -= taken
        other.kept -= taken
        other.dropped += taken
        other.unsaved += max(taken - other.covered, 0)
        other.covered = max(other.covered - taken, 0)
    wanted -= max(lacking, 0)
    leaf.kept += wanted
    if made - wanted > 1e-9:
        leaf.dropped += made - wanted
        leaf.unsaved += made - wanted
        if way == "whole leaves":
            leaf.kept, leaf.dropped = 0.0, leaf.dropped + leaf.kept


def share(seed, count, rows, way, room, every, rate, kernels):
    chance, luck, tick = random.Random(seed), random.Random(seed), 3.0 / kernels
    seconds = HOURS * 3600 / kernels
    hosts = [Host(chance, 0.0) for _ in range(count)]
    coming = list(changes(chance, count, seconds))[::-1]
    step, todo, leaves = 1, {1: rows, 2: rows}, []
    now = alive = rebuilt_at = saved_at = 0.0
    commit_at, counted = math.inf, (0, 1.0)
    while (now := now + tick) < seconds:
        if coming and coming[-1][0] <= now:
            _, size, is_silent = coming.pop()
            hosts += [Host(chance, now + START) for _ in range(size)]
            for host in chance.sample(hosts, max(-size, 0)):
                hosts.remove(host)
                host.is_here = False
            lost = -size * SHARDS / (len(hosts) - size) if size < 0 and is_silent else 0
            for leaf in list(leaves):
                missing = (leaf.unsaved if every else leaf.dropped) / FRAMES
                if not leaf.host.is_here:
                    missing = (leaf.unsaved + leaf.kept - leaf.covered) / FRAMES if every else 1.0
                is_cut_short = not leaf.host.is_here and leaf.done < 1
                if is_cut_short or luck.random() > max(1 - missing, 0) ** lost:
                    leaves.remove(leaf)
                    leaf.host.leaves.remove(leaf)
                    leaf.is_void, commit_at = True, math.inf
                    todo[leaf.step] += 1
            if lost:
                rebuilt_at, commit_at = now + REBUILD / kernels, math.inf
        if every and now > saved_at + every * LEAF / kernels:
            saved_at = now
            for leaf in leaves:
                leaf.covered, leaf.unsaved = leaf.kept, 0.0
        leaf_seconds = LEAF / kernels
        step_seconds = leaf_seconds * rows / len(hosts)
        in_files = STATE / len(hosts) * (len(hosts) < 200)
        others = (2 * DIFFERENCES + 3 * in_files) / step_seconds + 2 * ATTENTION / leaf_seconds
        for host in hosts:
            alive += tick * host.speed
            leaf = host.leaf
            if not leaf or leaf.done >= 1:
                due = next((each for each in (step, step + 1) if todo[each]), None)
                host.leaf = leaf = Leaf(due, host) if due and now >= host.ready_at else None
                if not leaf:
                    continue
                todo[due] -= 1
                leaves.append(leaf)
                host.leaves.append(leaf)
            part = tick * host.speed / leaf_seconds
            leaf.done += part
            if leaf.done > FORWARD and not leaf.is_void:
                made = FRAMES * part / (1 - FORWARD)
                keep(leaf, made, way, room, max(rate - others, 0) * tick)
        is_due = commit_at == math.inf and not todo[step] and now >= rebuilt_at
        if is_due and all(leaf.done >= 1 for leaf in leaves if leaf.step == step):
            commit_at = now + COMMIT / kernels
        if now >= commit_at:
            counted, commit_at = (step * rows, alive), math.inf
            step += 1
            todo[step + 1] = rows
            leaves = [leaf for leaf in leaves if leaf.step >= step]
            for host in hosts:
                host.leaves = [leaf for leaf in host.leaves if leaf.step >= step]
    return 100 * counted[0] * SOLO / kernels / counted[1]


WAYS = [  # GB of disk for frames, and any leaves of each host from one saved total to the next
    ("drop the newest", 0, 0),
    ("drop the newest", 8, 0),
    ("whole leaves", 8, 0),
    ("drop the oldest", 8, 0),
    ("drop the newest", 12, 0),
    ("drop the newest", math.inf, 0),
    ("drop the newest", 8, 0.5),
    ("drop the oldest", 8, 1),
    ("drop the oldest", 8, 0.5),
    ("drop the oldest", 8, 0.25),
    ("drop the oldest", 3, 0.5),
    ("drop the oldest", 0, 0.5),
]
MACHINES = [(0.4, 1), (0.125, 1), (0.125, 3)]  # the disk's GB/s, and the kernels' speed

if __name__ == "__main__":
    count = int(sys.argv[1]) if sys.argv[1:] else 64
    rows = int(sys.argv[2]) if sys.argv[2:] else 2 * count
    for way, room, every in WAYS:
        cells = []
        for rate, kernels in MACHINES:
            found = [share(x, count, rows, way, room, every, rate, kernels) for x in SEEDS]
            cells.append(f"{fmean(found):.1f} ± {stdev(found) / len(found) ** 0.5:.1f}")
        print(f"| {way}, {room} GB, saved every {every} |", " | ".join(cells), "|", flush=True)
