"""Hosts of one core each, over loopback, of which some run at half speed.

First each host trains alone, all at the same time, which gives its solo rate without the update.
Then they train together. A slow host is stopped for every other 20 ms. Every step of the joint run
is checked against the reference.
"""

import os
import signal
import statistics
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import click

from benchmarks import options
from benchmarks.fleet import Fleet, Oracle
from benchmarks.watch import family, first_cores

NARROW = Path(__file__).parent / "network" / "narrow.toml"
TURN_SECONDS = 0.02
WARM_UP = 4  # steps, in which a host's speed is found
SOLO_ROWS = 3


def join_on(fleet: Fleet, core: int) -> None:
    ours = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [core])  # for the host to inherit
    fleet.join(1)
    os.sched_setaffinity(0, ours)


def at_half_speed(fleets: Sequence[Fleet], slow: int, done: Callable[[Fleet], bool]) -> None:
    """From every fleet's first step, until all are `done`. The last hosts are the `slow` ones."""
    for fleet in fleets:
        fleet.wait(lambda fleet=fleet: fleet.step, "the first step")
    launchers = [launcher for fleet in fleets for launcher in fleet.launchers]
    pids = [pid for launcher in launchers[len(launchers) - slow :] for pid in family(launcher.pid)]
    while not all(map(done, fleets)):
        for number in [signal.SIGSTOP, signal.SIGCONT] * 10:
            for pid in pids:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)
            time.sleep(TURN_SECONDS)
        for fleet in fleets:
            fleet.refresh()


def solo_rates(oracle: Oracle, cores: Sequence[int], slow: int) -> list[float]:
    """Rows a second. With a delay, the update would run beside the passes and slow them."""
    with ExitStack() as stack:
        settings = [f"train.batch={SOLO_ROWS}", "train.delay=0", "checkpoint.seconds=1e6"]
        fleets = [stack.enter_context(Fleet(oracle, settings)) for _ in cores]
        for fleet, core in zip(fleets, cores, strict=True):
            join_on(fleet, core)
        at_half_speed(fleets, slow, lambda fleet: fleet.step >= 3 * WARM_UP)
        timed = ([x.record.compute[0] for x in fleet.commits[WARM_UP:]] for fleet in fleets)
        return [SOLO_ROWS / statistics.mean(seconds) for seconds in timed]


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG, default=NARROW)
@click.option("--hosts", default=12)
@click.option("--slow", default=3)
@click.option("--rows", default=31)
@click.option("--steps", default=16)
@options.overrides
def main(
    config: Path, hosts: int, slow: int, rows: int, steps: int, overrides: Sequence[str]
) -> None:
    cores = first_cores(hosts)
    oracle = Oracle(config, [f"train.batch={rows}", *overrides], threads=hosts)
    ideal = rows / sum(solo_rates(oracle, cores, slow))
    with Fleet(oracle, [f"cluster.min_hosts={hosts}", "checkpoint.seconds=1e6"]) as fleet:
        for core in cores:
            join_on(fleet, core)
        at_half_speed([fleet], slow, lambda fleet: fleet.step >= WARM_UP + steps)
        records = [commit.record for commit in fleet.commits]
    oracle.check(records)
    mean = statistics.mean(record.seconds for record in records[WARM_UP:])
    print(f"All {len(records)} steps equal the reference.")
    print(f"{mean:.2f} s a step, where the ideal is {ideal:.2f}: {100 * ideal / mean:.1f}% kept")


if __name__ == "__main__":
    main()
