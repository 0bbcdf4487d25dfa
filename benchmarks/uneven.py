"""Hosts of one core each, over loopback: all well, then one at half speed, then that one lost.

The ideal step is the first phase's, scaled by the capacity that is left. A busy loop on a host's
core halves its speed. Virtual cores differ in speed, so the hosts take turns on them. Every step is
checked against the reference.
"""

import os
import signal
import statistics
import subprocess
import sys
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import click

import samebits
from benchmarks import options
from benchmarks.fleet import Fleet, Oracle
from benchmarks.network.report import check
from benchmarks.watch import family, first_cores, memory
from samebits.results.record import StepRecord

NARROW = Path(__file__).parent / "network" / "narrow.toml"
TURN_SECONDS = 0.05


def start_hosts(fleet: Fleet, cores: Sequence[int]) -> None:
    ours = os.sched_getaffinity(0)
    for core in cores:
        os.sched_setaffinity(0, [core])  # for the host to inherit
        fleet.join(1)
    os.sched_setaffinity(0, ours)


def take_turn(hosts: Sequence[Sequence[int]], cores: deque[int]) -> None:
    """Move each host's processes to the next core."""
    cores.rotate()
    for pids, core in zip(hosts, cores, strict=False):
        for pid in pids:
            with suppress(OSError):  # it has ended
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), [core])


def next_steps(fleet: Fleet, cores: deque[int], steps: int, *rival: int) -> list[StepRecord]:
    """Of a generation that has every host. A `rival` follows the last one from core to core."""
    seen, hosts = len(fleet.commits), len(fleet.launchers)

    def records() -> list[StepRecord]:
        return [x.record for x in fleet.commits[seen:] if len(x.record.compute) == hosts]

    def done() -> bool:
        take_turn(pids, cores)
        return len(records()) >= steps

    fleet.wait(lambda: rival or records(), f"a step on {hosts} hosts")
    pids = [family(launcher.pid) for launcher in fleet.launchers]
    pids[-1] += rival
    fleet.wait(done, f"{steps} steps", TURN_SECONDS)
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
    cores = deque(first_cores(hosts))
    settings = [f"cluster.min_hosts={hosts - 1}", f"checkpoint.every={steps}"]
    with Fleet(Oracle(config, overrides), [*settings, "checkpoint.seconds=1e6"]) as fleet:
        start_hosts(fleet, cores)
        records = next_steps(fleet, cores, steps)
        show("All well", fleet, records, calm := settled(records))

        rival = fleet.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        fleet.callback(rival.kill)
        records = next_steps(fleet, cores, steps, rival.pid)
        show("One at half speed", fleet, records, calm * hosts / (hosts - 0.5))

        fleet.send(signal.SIGKILL, *family(fleet.launchers[-1].pid))
        rival.kill()
        fleet.wait(lambda: len(fleet.launchers) < hosts, "the host to end")
        show("One lost", fleet, next_steps(fleet, cores, steps), calm * hosts / (hosts - 1))
        fleet.stop()
    samebits.train_reference(config, reference, until=fleet.step, overrides=overrides)
    check([commit.record for commit in fleet.commits], reference)
    print(f"All {len(fleet.commits)} steps equal the reference.")


if __name__ == "__main__":
    main()
