"""The share of their solo rates that simulated fleets deliver with this checkout's table."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from statistics import mean

import click
import numpy as np

from benchmarks.simulated.fleet import Fleet, Outcome
from benchmarks.simulated.host import Job
from benchmarks.spot.schedule import Life, plan
from samebits.job import load
from samebits.system import machine

RECIPE = {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"}
# A config, a leaf's seconds alone, a core's for an operation of Muon, and whether an owner has room
# for several matrices at once. The processor is Zen 5, unless the name says otherwise.
MODELS = {
    "2B": ("target.toml", 7.2, 3e-12, True),
    "2B-zen4": ("target.toml", 12.2, 7e-12, True),
    "9B": ("nine_billion.toml", 150.0, 3e-12, False),
}
FLEETS = "2B/63/64/calm", "2B/24/13/calm", "2B/24/16/spot", "9B/128/64/spot"
PHASES = "ready", "leaf", "summed", "prepared"
CALM_SECONDS, SPOT_SECONDS, LEAST_LEAVES = 600, 1440, 25


@cache
def job_of(model: str, rows: int, *words: str) -> Job:
    config, *traits = MODELS[model]
    settings = RECIPE | {"train.batch": rows, "train.leaf_rows": 1}
    settings["train.delay"] = int("prompt" not in words)
    spec = load(Path(__file__).parents[1] / config, settings)[0].spec
    return Job.of(spec, *traits, "parcels" in words, "padding" in words)


def play(fleet: str, seed: int) -> Outcome:
    model, rows, hosts, kind, *words = fleet.split("/")
    job = job_of(model, int(rows), *words)
    seconds = max(CALM_SECONDS if kind == "calm" else SPOT_SECONDS, LEAST_LEAVES * job.leaf_seconds)
    lives = [Life(core, -math.inf) for core in range(int(hosts))]
    if kind == "spot":
        lives = plan(seed, round(seconds / 240), 240, int(hosts))
    for life in lives[1 : 1 + int(kind)] if kind.isdigit() else ():
        life.warned = life.taken = 200 + seed * 97 % 500
    return Fleet(job, lives, seed).play(seconds)


def describe(runs: Sequence[Outcome]) -> Iterator[str]:
    shares, spent = [100 * x.share for x in runs], sum((x.spent for x in runs), Counter())
    step, longest = (mean(of(x.steps) for x in runs) for of in (mean, max))
    yield f"{mean(shares):.1f}% ({min(shares):.1f} to {max(shares):.1f})"
    yield f"steps of {step:.1f} s and at most {longest:.0f}"
    yield f"{sum(x.left_out for x in runs)} left out"
    yield ", ".join(f"{key} {x / spent.total():.1%}" for key, x in sorted(spent.items()))
    for phase in PHASES:
        steps = [np.percentile(each, [50, 90, 100]) for x in runs for each in x.phases[phase]]
        yield f"{phase} {' / '.join(f'{x:.1f}' for x in np.mean(steps, axis=0))}"


@click.command(help=__doc__)
@click.argument("fleets", nargs=-1)
@click.option("--seeds", default=8)
@click.option("--first-seed", default=0)
def main(fleets: tuple[str, ...], seeds: int, first_seed: int) -> None:
    """A fleet is MODEL/ROWS/HOSTS/KIND. The kind is calm, spot, or how many hosts go silent.

    Add /prompt for a job without the delay, /parcels for hosts with room for a sum, or /padding for
    rows of uneven lengths. A phase's seconds are those of half, of 90% and of the last, since the
    commit that opened the step.
    """
    with ProcessPoolExecutor(machine.core_count()) as pool:
        for fleet in fleets or FLEETS:
            runs = list(pool.map(partial(play, fleet), range(first_seed, first_seed + seeds)))
            print(f"{fleet}: {'; '.join(describe(runs))}")


if __name__ == "__main__":
    main()
