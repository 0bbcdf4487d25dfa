"""What uneven cores alone cost: the step of any trainer that waits for equal shares.

RUNS are one-host jobs that ran at the same time, one on each machine, and never talked.
"""

import random
import statistics

import click

import samebits
from benchmarks.network.report import WARM_UP
from benchmarks.sides import require_equal

DRAWS = 200


@click.command(help=__doc__)
@click.argument("runs", nargs=-1, required=True)
def main(runs: tuple[str, ...]) -> None:
    hosts = [samebits.committed_steps(run) for run in runs]
    require_equal([[record.digest for record in host] for host in hosts], "these runs")
    seconds = [[record.seconds for record in host[WARM_UP:]] for host in hosts]
    chance = random.Random(0)
    for count in sorted({min(2**n, len(runs)) for n in range(len(runs).bit_length() + 1)}):
        groups = (chance.sample(seconds, count) for _ in range(DRAWS))
        steps = [step for group in groups for step in zip(*group, strict=False)]
        print(
            f"{count} of these hosts: {statistics.mean(map(max, steps)):.2f} s for the slowest, "
            f"{statistics.mean(map(statistics.harmonic_mean, steps)):.2f} s if work could be cut "
            "anywhere in each step"
        )


if __name__ == "__main__":
    main()
