"""What spot checks cost, in time and in bytes, and how many steps they take to cover every kind.

The cost is smaller than the noise between two runs. So one set of ranks takes blocks of steps with
and without checks in turn, and neighbouring blocks are compared.
"""

import statistics
import time
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import click

from benchmarks import options
from samebits.job import load
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.system import machine
from samebits.training.host_memory import HostMemory
from samebits.training.spawn import run_ranks
from samebits.training.spot_checks.schedule import Schedule
from samebits.training.worker import Worker

WARM_UP = 4


class Block(NamedTuple):
    seconds: float
    background_seconds: float  # of processor time in the threads that move frames
    sent_bytes: int


class InTurns(Schedule):
    """Earns and checks only in blocks 0, 3, 4, 7, 8... No round is left for others to redo."""

    def __init__(self, budget: float, block: int) -> None:
        super().__init__(budget)
        self.block, self.charged, self.earning, self.pieces = block, 0.0, 0.0, 0

    def is_on(self, step: int) -> bool:
        return step <= WARM_UP or (step - WARM_UP - 1) // self.block % 4 in (0, 3)

    def choose(self, step):
        return super().choose(step) if self.is_on(step) and self.is_on(step + 1) else []

    def account(self, step, tally):
        if not self.is_on(step):
            return []
        kinds = super().account(step, tally)
        self.charged, self.earning = self.charged + tally.cost, self.earning + tally.seconds
        self.pieces += len(kinds)
        return kinds


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@click.option("--hosts", default=2)
@click.option("--ranks", default=1, help="On each host, with a core each.")
@click.option("--block", default=5, help="Steps.")
@click.option("--pairs", default=10, help="Of blocks.")
@options.overrides
def main(
    config: Path, hosts: int, ranks: int, block: int, pairs: int, overrides: tuple[str, ...]
) -> None:
    job, settings = load(config, overrides)
    shape = HostShape(ranks, ranks, machine.available_memory() // hosts)
    layout = choose_layout(job.spec, [shape] * hosts, settings.layout)
    budget = settings.cluster.spot_checks

    def work(host, rank, memory, process):
        worker = Worker(job, layout, memory, process, budget)
        schedule = worker._checks._schedule = InTurns(budget, block)
        worker.state.initialize()
        marks = []
        for step in range(1, WARM_UP + 2 * pairs * block + 1):
            worker.step(step)
            if step >= WARM_UP and (step - WARM_UP) % block == 0:
                background = time.process_time() - time.thread_time()
                marks.append((time.perf_counter(), background, worker.mesh.sent_bytes))
        worker.close()
        blocks = [Block(*(b - a for a, b in zip(*each, strict=True))) for each in pairwise(marks)]
        return blocks, schedule

    results = run_ranks(layout.ranks, lambda host: HostMemory(job.spec, layout, host), work)
    by_block = zip(*(blocks for blocks, _ in results), strict=True)
    blocks = [Block(*map(statistics.mean, zip(*each, strict=True))) for each in by_block]
    on = [each for number, each in enumerate(blocks) if number % 4 in (0, 3)]
    off = [each for number, each in enumerate(blocks) if number % 4 in (1, 2)]
    schedule, steps = results[0][1], pairs * block

    def more(field: str) -> str:
        """As a part of the step."""
        paired = zip(on, off, strict=True)
        ratios = [(getattr(a, field) - getattr(b, field)) / b.seconds for a, b in paired]
        error = statistics.stdev(ratios) / len(ratios) ** 0.5
        return f"{statistics.mean(ratios):+.2%} ± {error:.2%}"

    sent = [ranks * sum(each.sent_bytes for each in some) / steps / 1e6 for some in (on, off)]
    click.echo(
        f"{config.stem}, {layout.describe()}\n"
        f"step {sum(each.seconds for each in off) / steps:.3f} s; with checks {more('seconds')}, "
        f"in other threads {more('background_seconds')}\n"
        f"charged {schedule.charged / schedule.earning:.2%}, "
        f"{1e3 * schedule.charged / schedule.pieces:.2f} ms a piece\n"
        f"a host sends {sent[0] - sent[1]:.2f} MB a step more than {sent[1]:.1f} MB\n"
        f"{schedule.pieces / steps:.2f} pieces a rank and step, of {len(schedule.taken)} kinds: "
        f"all in {len(schedule.taken) * steps / schedule.pieces:.0f} steps"
    )


if __name__ == "__main__":
    main()
