"""Plays a seeded spot fleet with real compute, and says where the lost time went.

It needs root, `minio`, and a core for each host. The job first runs calmly, then through the
changes, and at last loses all its hosts at once.
"""

import math
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import fmean, median_low

import click
from msgspec.structs import astuple

import samebits
from benchmarks import options
from benchmarks.network.report import check
from benchmarks.spot import schedule
from benchmarks.spot.account import KEPT, Account
from benchmarks.spot.fleet import SpotFleet
from benchmarks.spot.schedule import Life
from samebits.job import load
from samebits.results.times import Times
from samebits.store.log.entries import Steps
from samebits.system import machine

SAVE_SECONDS, WEIGHTS_SECONDS = 30.0, 10.0  # as measured for the 2B model on real hosts
EXCHANGE_SECONDS = 4.5  # of a step on such links, in which hosts wait for sums and weights


@click.command(help=__doc__)
@click.option("--config", type=options.CONFIG, default=Path(__file__).with_name("job.toml"))
@click.option("--seed", default=1)
@click.option("--hosts", default=16, help="The most. It begins with three quarters of them.")
@click.option("--changes", default=12, help="Half of them are losses.")
@click.option("--gap", default=240.0, help="Mean seconds between changes.")
@click.option("--step", default=14.0, help="Seconds that a step should take on the first hosts.")
@click.option("--batch", type=int, help="In place of --step, to repeat a run's job exactly.")
@click.option("--calm", default=12, help="Steps that give the rate without faults.")
@click.option("--lose-all/--no-lose-all", default=True, help="Times the loss of all hosts.")
@click.option("--compare/--no-compare", default=True, help="With the reference, at equal cost.")
@click.option("--python", default=sys.executable, help="The hosts', for another release.")
@click.option("--reference", type=Path, help="A folder that keeps the reference's runs.")
@click.option("--keep", type=Path, help="A new folder for the store and the hosts' output.")
@options.overrides
def main(
    config: Path,
    seed: int,
    hosts: int,
    changes: int,
    gap: float,
    step: float,
    batch: int | None,
    calm: int,
    lose_all: bool,
    compare: bool,
    python: str,
    reference: Path | None,
    keep: Path | None,
    overrides: Sequence[str],
) -> None:
    cores = machine.cores()
    if len(cores) < hosts:
        raise click.UsageError(f"{hosts} hosts need {hosts} cores, not {len(cores)}.")
    lives = schedule.plan(seed, changes, gap, hosts)
    first_hosts = sum(life.comes < 0 for life in lives)
    batch = batch or batch_for(config, overrides, first_hosts * (step - EXCHANGE_SECONDS))
    overrides = [*overrides, f"train.batch={batch}"]
    sizes = samebits.plan(config, hosts=hosts, ranks=hosts, overrides=overrides)
    line = [str(config), "--ranks=1", f"--min-hosts={schedule.fewest_hosts(hosts)}"]
    line += [f"--set={each}" for each in overrides]
    rates = {
        "link_rate": 2 * sizes.parameters / WEIGHTS_SECONDS,
        "store_rate": sizes.checkpoint_bytes / SAVE_SECONDS,
    }
    print(f"{machine.processor()}; batch {batch}; {len(lives)} machines in all", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep or Path(scratch)
        with SpotFleet(folder, len(lives) + first_hosts, python, line, **rates) as fleet:
            _start_first_hosts(fleet, lives, cores, 0)
            calm_steps, usual = _run_calmly(fleet, first_hosts, calm, sizes.checkpoint_bytes)
            if changes:  # The last step must end within their time, or changes would be too rare.
                played = _play(fleet, lives, cores, changes * gap - usual)
                steps = range(calm_steps.stop, _steps_later(fleet, 1) + 1)
                _report(Account(fleet.log, played, calm_steps), steps, changes)
            if lose_all:
                _lose_all(fleet, lives, cores)
            fleet.take_all()
            entries = (record.entry for record in fleet.log.history())
            records = [r for entry in entries if isinstance(entry, Steps) for r in entry.records]
        last = max(record.step for record in records)
        print(f"Step {records[-1].step} has the digest {records[-1].digest[:16]}", flush=True)
        if not compare:
            return
        run = str((reference or Path(scratch)) / load(config, overrides)[0].spec.hash[:16])
        samebits.train_reference(config, run, until=last, threads=len(cores), overrides=overrides)
        check(records, run)
    print(f"All {last} steps, and {len(records) - last} redone ones, equal the reference.")


def batch_for(config: Path, overrides: Sequence[str], core_seconds: float) -> int:
    """Times a few steps of four leaves on one core."""
    rows = load(config, overrides)[0].spec.train.leaf_rows
    steps, overrides = [], [*overrides, f"train.batch={4 * rows}"]
    with tempfile.TemporaryDirectory() as run:
        options = {"ranks": 1, "threads": 1, "until": 2, "overrides": overrides}
        samebits.train(config, run, on_step=steps.append, **options)
    return rows * max(1, round(core_seconds / (steps[-1].compute[0] / 4)))


def _start_first_hosts(
    fleet: SpotFleet, plan: Sequence[Life], cpus: Sequence[int], first_machine: int
) -> None:
    for machine_number, life in enumerate(plan, first_machine):
        if life.comes < 0:
            fleet.start(machine_number, cpus[life.core])


def _run_calmly(fleet: SpotFleet, hosts: int, count: int, save_bytes: int) -> tuple[range, float]:
    """Returns the steps that were timed, and their median seconds."""
    log = fleet.log
    fleet.wait(lambda: log.state.current and len(log.state.current.hosts) == hosts, "all hosts")
    warm = _steps_later(fleet, 1)
    written = fleet.store.passed["written"]
    steps = range(warm + 1, _steps_later(fleet, count) + 1)
    saves = (fleet.store.passed["written"] - written) / save_bytes / len(steps)
    seconds = list(map(Account(log, [], steps).seconds, steps))
    print(
        f"Calm steps: median {median_low(seconds):.2f} s, mean {fmean(seconds):.2f}, "
        f"each with {saves:.2f} of a full save",
        flush=True,
    )
    return steps, median_low(seconds)


def _report(account: Account, steps: range, changes: int) -> None:
    spent, kept = account.host_seconds(steps), account.kept(steps)
    total = spent.total()
    spent["dearer steps than at first"] = spent.pop(KEPT) - kept
    gap = sum(map(account.seconds, steps)) / changes
    print(f"Kept {kept / total:.1%} of {total:.0f} host-seconds, with a change every {gap:.0f} s")
    for name, seconds in spent.most_common():
        if seconds:
            print(f"{seconds / total:6.1%} {name}")
    print(*account.restarts(steps), sep="\n")
    before, after = (account.commits[step].record.times for step in (steps[0] - 1, steps[-1]))
    if before and after:
        times = Times(*(b - a for a, b in zip(astuple(before), astuple(after), strict=True)))
        print(f"By the account of `status`: {times.shares()[KEPT]:.1%}", flush=True)


def _lose_all(fleet: SpotFleet, plan: Sequence[Life], cpus: Sequence[int]) -> None:
    fleet.take_all()
    lost_at = time.time()
    _start_first_hosts(fleet, plan, cpus, len(plan))
    _steps_later(fleet, 1)
    print(f"After all hosts were lost, a new step took {time.time() - lost_at:.0f} s", flush=True)


def _steps_later(fleet: SpotFleet, steps: int) -> int:
    """Waits for so many new steps, and returns the last."""
    goal = fleet.log.state.step + steps
    fleet.wait(lambda: fleet.log.state.step >= goal, f"step {goal}")
    return goal


def _play(
    fleet: SpotFleet, plan: Sequence[Life], cpus: Sequence[int], seconds: float
) -> list[Life]:
    """Returns the lives with wall-clock times."""
    zero = time.time()
    lives = [
        replace(life, comes=zero + life.comes, warned=zero + life.warned, taken=zero + life.taken)
        for life in plan
    ]
    events = [(zero + seconds, lambda: None)]
    for number, life in enumerate(lives):
        events.append((life.comes, partial(fleet.start, number, cpus[life.core])))
        events.append((life.taken, partial(fleet.take, number)))
        if life.warned < life.taken:
            events.append((life.warned, partial(fleet.warn, number)))
    for at, event in sorted(events, key=lambda each: each[0]):
        if math.isfinite(at):
            fleet.wait(lambda at=at: time.time() >= at, "the next change")
            event()
    return lives


if __name__ == "__main__":
    main()
