"""Hosts of one core each, over loopback: all well, then one at half speed, then that one lost.

The ideal step is the first phase's, scaled by the capacity that is left. A busy loop on a host's
core halves its speed. Every step is checked against the reference.
"""

import os
import signal
import statistics
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import click

import samebits
from benchmarks import options
from benchmarks.fleet import Fleet, Oracle
from benchmarks.network.report import check
from benchmarks.watch import family, first_cores, memory
from samebits.state.record import StepRecord

NARROW = Path(__file__).parent / "network" / "narrow.toml"


def start_hosts(fleet: Fleet, cores: Sequence[int]) -> None:
    ours = os.sched_getaffinity(0)
    for core in cores:
        os.sched_setaffinity(0, [core])  # for the host to inherit
        fleet.join(1)
    os.sched_setaffinity(0, ours)


def next_steps(fleet: Fleet, hosts: int, steps: int) -> list[StepRecord]:
    seen = len(fleet.commits)

    def records() -> list[StepRecord]:
        return [x.record for x in fleet.commits[seen:] if len(x.record.compute) == hosts]

    fleet.wait(lambda: len(records()) >= steps, f"{steps} steps on {hosts} hosts", 0.2)
    return records()


def settled(records: Sequence[StepRecord]) -> float:
    """The mean step of the second half."""
    return statistics.mean(each.seconds for each in records[len(records) // 2 :])


def show(name: str, fleet: Fleet, records: Sequence[StepRecord], ideal: float) -> None:
    late = records[len(records) // 2 :]
    compute = statistics.mean(statistics.mean(each.compute) for each in late)
    gib = sum(memory(launcher.pid) for launcher in fleet.launchers) / 2**30
    print(
        f"{name}: {settled(records):.2f} s, {settled(records) / ideal:.2f}x the ideal, "
        f"{settled(records) / compute:.2f}x the mean host's compute, {gib:.2f} GiB\n ",
        *(f"{each.seconds / ideal:.2f}" for each in records),
        flush=True,
    )


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG, default=NARROW)
@click.option("--reference", required=True, help="A folder for its run, which later calls reuse.")
@click.option("--hosts", default=8, type=click.IntRange(min=3))
@click.option("--steps", default=20, type=click.IntRange(min=2), help="In each phase.")
@options.overrides
def main(config: Path, reference: str, hosts: int, steps: int, overrides: Sequence[str]) -> None:
    cores = first_cores(hosts)
    settings = [f"cluster.min_hosts={hosts - 1}", f"checkpoint.every={steps}"]
    with Fleet(Oracle(config, overrides), [*settings, "checkpoint.seconds=1e6"]) as fleet:
        start_hosts(fleet, cores)
        records = next_steps(fleet, hosts, steps)
        show("All well", fleet, records, calm := settled(records))

        busy = ["taskset", "-c", str(cores[-1]), sys.executable, "-c", "while True: pass"]
        rival = fleet.enter_context(subprocess.Popen(busy))
        fleet.callback(rival.kill)
        records = next_steps(fleet, hosts, steps)
        show("One at half speed", fleet, records, calm * hosts / (hosts - 0.5))

        fleet.send(signal.SIGKILL, *family(fleet.launchers[-1].pid))
        rival.kill()
        show("One lost", fleet, next_steps(fleet, hosts - 1, steps), calm * hosts / (hosts - 1))
        fleet.stop()
    samebits.train_reference(config, reference, until=fleet.step, overrides=overrides)
    check([commit.record for commit in fleet.commits], reference)


if __name__ == "__main__":
    main()
