"""Plays a seeded spot fleet to the planner alone, and simulates a step of each layout.

    python resizing_stages.py CONFIG HOSTS GIB CHANGES SECONDS ZONES [KEY=VALUE ...]

SECONDS is the time between changes that the planner is told. With 0 it gets no earlier layout.
Each choice is a new leader's, which knows only what the last layout carries.
"""

import random
import sys
import time
from itertools import count, pairwise
from statistics import fmean, median

from samebits.api.plan import _situation
from samebits.api.plan_report import Rates
from samebits.job import resolve
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout

size, gib, changes, seconds, zones = map(int, sys.argv[2:7])
job, settings = resolve(sys.argv[1], sys.argv[7:])
spec, chance, names = job.draft, random.Random(1), count()
rates = Rates(core_gflops=420.0, link_gbit=2.4)


def new_hosts(number):
    zone = f"z{chance.randrange(zones)}"
    return {next(names): HostShape(8, 8, gib << 30, zone=zone) for _ in range(number)}


def segments(layout, hosts):
    edges = pairwise([*(stage.first_node for stage in layout.stages), -1])
    stages = zip(layout.stages, edges, strict=True)
    return {hosts[x]: at for stage, at in stages for x in stage.hosts}


fleet, last, order, rows = {}, None, [], []
for _ in range(size):
    fleet |= new_hosts(1)
for _ in range(changes + 1):
    options = {}
    if last and seconds:
        from samebits.planning.moves import Earlier

        places = tuple(order.index(name) if name in order else None for name in fleet)
        options = {"earlier": Earlier(last, places, seconds)}
    spec.graph.known_sizes.clear()
    began = time.process_time()
    layout = choose_layout(spec, list(fleet.values()), settings.layout, resizing=True, **options)
    took = time.process_time() - began
    step = _situation(spec, layout, list(fleet.values()), rates).step_seconds
    share = spec.graph.flops * spec.graph.batch / 420e9 / 8 / len(fleet) / step
    now, before = segments(layout, list(fleet)), segments(last, order) if last else {}
    moved = sum(before.get(name, at) != at for name, at in now.items())
    last, order = layout, list(fleet)
    stages = [f"{len(x.hosts)}" for x in layout.stages]
    if zones > 1:
        own = ("".join(sorted({fleet[order[h]].zone for h in x.hosts})) for x in layout.stages)
        stages = list(map(str.__add__, stages, own))
    print(f"{len(fleet)} hosts: {took:.2f} s, {share:.1%}, {moved} moved;", *stages, flush=True)
    rows.append((took, share, moved))
    number = chance.randint(1, 6 if size >= 32 else 2)
    if chance.random() < 0.5 + (len(fleet) - size) / 12:
        for name in chance.sample(order, number):
            del fleet[name]
    else:
        fleet |= new_hosts(number)
if changes:
    times, shares, moves = zip(*rows[1:], strict=True)
    print(
        f"median {median(times):.2f} s, most {max(times):.2f} s, share {fmean(shares):.1%}, "
        f"{fmean(moves):.1f} moved, none in {moves.count(0)} of {changes}"
    )
