"""The share of their solo rates that simulated fleets deliver with this checkout's table."""

import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from statistics import mean

import click

from benchmarks.simulated.fleet import Fleet, Outcome
from benchmarks.simulated.host import Job
from benchmarks.spot.schedule import Life, plan
from samebits.job import load
from samebits.system import machine

RECIPE = {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"}
# A config, a leaf's seconds alone, and whether an owner has room for several matrices at once.
MODELS = {"2B": ("target.toml", 13.7, True), "9B": ("nine_billion.toml", 305.0, False)}
FLEETS = "2B/24/9/calm", "2B/24/13/calm", "2B/24/16/spot", "2B/63/64/calm", "9B/128/64/spot"


@cache
def job_of(model: str, rows: int) -> Job:
    config, leaf_seconds, has_lanes = MODELS[model]
    settings = RECIPE | {"train.batch": rows, "train.leaf_rows": 1}
    spec = load(Path(__file__).parents[1] / config, settings)[0].spec
    return Job.of(spec, leaf_seconds, has_lanes)


def play(fleet: str, seed: int) -> Outcome:
    model, rows, hosts, kind = fleet.split("/")
    job = job_of(model, int(rows))
    seconds = max(1440, 15 * job.leaf_seconds)
    lives = [Life(core, -math.inf) for core in range(int(hosts))]
    if kind == "spot":
        lives = plan(seed, round(seconds / 240), 240, int(hosts))
    for life in lives[1 : 1 + int(kind)] if kind.isdigit() else ():
        life.warned = life.taken = 200 + seed * 97 % 500
    return Fleet(job, lives, seed).play(seconds)


@click.command(help=__doc__)
@click.argument("fleets", nargs=-1)
@click.option("--seeds", default=10)
@click.option("--first-seed", default=0)
def main(fleets: tuple[str, ...], seeds: int, first_seed: int) -> None:
    """A fleet is MODEL/ROWS/HOSTS/KIND. The kind is calm, spot, or how many hosts go silent."""
    with ProcessPoolExecutor(machine.core_count()) as pool:
        for fleet in fleets or FLEETS:
            runs = list(pool.map(partial(play, fleet), range(first_seed, first_seed + seeds)))
            shares, spent = [100 * x.share for x in runs], sum((x.spent for x in runs), Counter())
            uses = ", ".join(f"{key} {x / spent.total():.1%}" for key, x in sorted(spent.items()))
            step, longest = (mean(of(x.steps) for x in runs) for of in (mean, max))
            print(
                f"{fleet}: {mean(shares):.1f}% ({min(shares):.1f} to {max(shares):.1f}), steps of "
                f"{step:.1f} s and at most {longest:.0f}, "
                f"{sum(x.left_out for x in runs)} left out; {uses}"
            )


if __name__ == "__main__":
    main()
