"""Step times and recoveries from a run's log, once every step has matched the reference."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import click
import msgspec

import samebits
from benchmarks import options
from samebits.layout.layout import Layout
from samebits.planning.costs import least_traffic
from samebits.results.record import StepRecord
from samebits.spec import Spec
from samebits.store.log.entries import Generation, Saved, Steps
from samebits.store.log.run_log import RunLog

WARM_UP = 2  # steps of each generation, which connect the ranks and fault their memory in


class Timeline:
    """`waits` has the seconds that each new step took. A recovery counts against the next one."""

    def __init__(self, log: RunLog) -> None:
        self.generations: dict[int, Generation] = {}
        self.records: dict[int, list[StepRecord]] = {}
        self.recoveries: dict[
            int, tuple[float, float]
        ] = {}  # the gap, and its part before the entry
        self.redone: dict[int, list[float]] = {}  # and the first new step
        self.saves: dict[int, list[float]] = {}
        self.waits: list[float] = []
        furthest, reached_at, reached_in, begun_at = 0, 0.0, 0, 0.0
        for slot in log.history():
            entry = slot.entry
            if isinstance(entry, Generation):
                self.generations[entry.number], self.records[entry.number] = entry, []
                self.saves[entry.number], begun_at = [], slot.time
            if isinstance(entry, Saved):
                self.saves[entry.checkpoint.generation].append(slot.time)
            if isinstance(entry, Steps):
                self.records[entry.generation] += entry.records
                new = [record for record in entry.records if record.step > furthest]
                waits = [record.seconds for record in new]
                if new and reached_in not in (0, entry.generation):
                    waits[0] = slot.time - reached_at - sum(waits[1:])
                    self.recoveries[entry.generation] = waits[0], begun_at - reached_at
                    self.redone[entry.generation] = [
                        r.seconds for r in self.records[entry.generation] if r.step <= new[0].step
                    ]
                if new:
                    furthest, reached_at, reached_in = new[-1].step, slot.time, entry.generation
                self.waits += waits

    def describe(self, number: int) -> str:
        generation, records = self.generations[number], self.records[number]
        layout = msgspec.convert(generation.layout, Layout).describe()
        lines = [f"Generation {number} ({generation.cause}): {layout}"]
        if number in self.recoveries:
            (gap, noticing), steps = self.recoveries[number], self.redone[number]
            lines.append(
                f"  {gap:.1f} s from the last new step to its first: {noticing:.1f} s until it "
                f"began, {gap - noticing - sum(steps):.1f} s to start and load, and "
                f"{sum(steps):.1f} s for {len(steps) - 1} redone steps and a new one"
            )
        if gaps := [later - earlier for earlier, later in pairwise(self.saves[number])]:
            lines.append(f"  a save every {statistics.median(gaps):.1f} s")
        if timed := records[WARM_UP:]:
            seconds = [record.seconds for record in timed]
            rate = sum(record.tokens for record in timed) / sum(seconds)
            span = f"steps {timed[0].step}-{timed[-1].step}"
            lines.append(f"  {span}: {spread(seconds)}, {rate:,.0f} tokens/s")
            lines.append(f"  {overhead(timed)}")
        return "\n".join(lines)


def spread(seconds: Sequence[float]) -> str:
    slowest = sorted(seconds)[-math.ceil(len(seconds) / 100) :]
    return (
        f"median {statistics.median(seconds):.3f} s, slowest 1% {statistics.mean(slowest):.3f} s "
        f"(from {slowest[0]:.3f} to {slowest[-1]:.3f})"
    )


def overhead(records: Sequence[StepRecord]) -> str:
    """Medians of the steps."""
    usual = statistics.median(statistics.mean(record.compute) for record in records)
    slowest = statistics.median(max(record.compute) for record in records)
    ratio = statistics.median(record.seconds / max(record.compute) for record in records)
    return (
        f"compute {usual:.3f} s on the average host and {slowest:.3f} s on the slowest; "
        f"a step took {ratio:.2f}x its slowest host's"
    )


def check(records: Sequence[StepRecord], reference: str) -> None:
    digests = {record.step: record.digest for record in samebits.committed_steps(reference)}
    for record in records:
        if record.digest != digests[record.step]:
            raise SystemExit(f"Step {record.step} differs from the reference.")


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@click.option("--run", required=True, metavar="STORE")
@click.option("--reference", required=True, metavar="STORE", help="Made or extended if need be.")
@click.option("--threads", type=int, help="For the reference.")
@options.overrides
def main(config: Path, run: str, reference: str, threads: int, overrides: Sequence[str]) -> None:
    log = RunLog.open(run)
    last, timeline = log.state.step, Timeline(log)
    samebits.train_reference(config, reference, until=last, threads=threads, overrides=overrides)
    records = [record for each in timeline.records.values() for record in each]
    check(records, reference)
    for number in timeline.generations:
        print(timeline.describe(number))
    hosts = max((each.hosts for each in timeline.generations.values()), key=len)
    least = least_traffic(Spec.decode(log.spec()), len(hosts))
    print(f"All new steps: {spread(timeline.waits[WARM_UP:])}")
    print(f"Hosts: {dict(Counter(host.machine for host in hosts))}")
    print(f"ZeRO's least for one of {len(hosts)} hosts: {least:,} bytes a step")
    print(f"All {last} steps, and {len(records) - last} redone ones, equal the reference.")


if __name__ == "__main__":
    main()
