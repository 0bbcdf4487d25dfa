"""Plays a seeded spot fleet with real compute, and says what share of its work it delivered.

It needs root, `minio`, and a core for each host. Time runs faster than on a real fleet by as much
as a leaf here is quicker than there, and the links and the store keep their proportions to a leaf.
"""

import math
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import redirect_stdout
from functools import partial
from pathlib import Path

import click
import msgspec

import samebits
from benchmarks import options
from benchmarks.network import shares, target
from benchmarks.network.report import check
from benchmarks.spot import schedule
from benchmarks.spot.account import WARM_UP
from benchmarks.spot.fleet import SpotFleet
from benchmarks.spot.schedule import Life
from samebits.config import Cluster
from samebits.job import load
from samebits.system import machine

# As measured for the 2B model on real hosts: a leaf alone, a full save, and sending all weights.
LEAF_SECONDS, SAVE_SECONDS, WEIGHTS_SECONDS = 15.0, 105.0, 13.5
LEAST_TIMEOUT = 3.0  # With less, a host whose one core is busy seems silent.


@click.command(help=__doc__)
@click.option("--config", type=options.CONFIG, default=Path(__file__).with_name("job.toml"))
@schedule.options
@click.option("--speed", type=float, help="In place of the measured one, to repeat a run exactly.")
@click.option("--calm", default=4, help="Steps between the warm-up and the changes.")
@click.option("--lose-all/--no-lose-all", default=True, help="Times the loss of all hosts.")
@click.option("--compare/--no-compare", default=True, help="With the reference, at equal cost.")
@click.option("--python", default=sys.executable, help="The hosts', for another release.")
@click.option("--begun-by", help="The Python of a release that takes step 1, and so sets the spec.")
@click.option("--against", type=shares.FILE, help="The log.out of another run of the same spec.")
@click.option("--reference", type=Path, help="A folder that keeps the reference's runs.")
@click.option("--keep", type=Path, help="A new folder for the store and all outputs.")
@options.overrides
def main(
    config: Path,
    seed: int,
    hosts: int,
    changes: int,
    gap: float,
    half_at: float | None,
    speed: float | None,
    calm: int,
    lose_all: bool,
    compare: bool,
    python: str,
    begun_by: str | None,
    against: Path | None,
    reference: Path | None,
    keep: Path | None,
    overrides: Sequence[str],
) -> None:
    cores = machine.cores()[:hosts]
    if len(cores) < hosts:
        raise click.UsageError(f"{hosts} hosts need {hosts} cores, not {len(cores)}.")
    if begun_by and compare:
        raise click.UsageError("The reference has this release's spec, so add --no-compare.")
    plan = schedule.plan(seed, changes, gap, hosts, half_at)
    spec = load(config, overrides)[0].spec
    sets = [f"--set={each}" for each in overrides]
    with ThreadPoolExecutor(hosts) as threads:
        row_seconds = list(threads.map(partial(_time_alone, [f"--config={config}", *sets]), cores))
    speed = speed or LEAF_SECONDS / (sorted(row_seconds)[hosts // 2] * spec.train.leaf_rows)
    sizes = samebits.plan(config, hosts=hosts, ranks=hosts, overrides=overrides)
    rates = {
        "link_rate": 2 * sizes.parameters / WEIGHTS_SECONDS * speed,
        "store_rate": sizes.checkpoint_bytes / SAVE_SECONDS * speed,
    }
    line = [f"--config={config}", "--ranks=1", f"--min-hosts={schedule.fewest_hosts(hosts)}"]
    line += [f"--set=cluster.timeout={max(Cluster().timeout / speed, LEAST_TIMEOUT)}"]
    line += [f"--set=layout.link_gbit={rates['link_rate'] * 8 / 1e9}", *sets]
    print(f"{machine.processor()}; {speed:.2f} times as fast; {len(plan)} machines", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep or Path(scratch)
        machines = len(plan) + hosts * lose_all
        with SpotFleet(folder, machines, python, line, **rates) as fleet:
            if begun_by:
                begin = [begun_by, "-m", "samebits", "train", config, f"--run={fleet.url}", *sets]
                subprocess.run([*begin, "--until=1"], check=True, stdout=subprocess.DEVNULL)
                fleet.log.refresh()
            first_entry = fleet.log.state.entries
            _start_first_hosts(fleet, plan, cores, 0)
            _steps_later(fleet, WARM_UP + calm)
            start = time.time()
            lives = [life.played(start, speed) for life in plan]
            _play(fleet, lives, cores, start + schedule.seconds(changes, gap, half_at) / speed)
            _steps_later(fleet, 1)
            with (folder / "log.out").open("w") as file, redirect_stdout(file):
                for number, life in enumerate(lives):
                    target.say("Solo", host=f"host{number}", row_seconds=row_seconds[life.core])
                    target.say("Life", host=f"host{number}", life=msgspec.to_builtins(life))
                target.say_log(fleet.log, first_entry)
            if lose_all:
                _lose_all(fleet, plan, cores)
            fleet.take_all()
            records = fleet.log.steps()
        found = shares.Measurements(list(folder.glob("*.out")))
        for text in shares.report(found, against):
            print(text, flush=True)
        if compare:
            run, last = str((reference or Path(scratch)) / spec.hash[:16]), records[-1].step
            samebits.train_reference(config, run, until=last, threads=hosts, overrides=overrides)
            check(records, run)
            print(f"All {last} steps equal the reference.")


def _time_alone(line: Sequence[str], cpu: int) -> float:
    """With this release's kernels, so that the shares of all releases have one measure."""
    command = ["taskset", "-c", str(cpu), sys.executable, "-m", "benchmarks.network.target", "solo"]
    output = subprocess.check_output([*command, "--ranks=1", "--seconds=4", "--whole", *line])
    return msgspec.json.decode(output)["row_seconds"]


def _start_first_hosts(
    fleet: SpotFleet, plan: Sequence[Life], cpus: Sequence[int], first_machine: int
) -> None:
    for machine_number, life in enumerate(plan, first_machine):
        if life.comes < 0:
            fleet.start(machine_number, cpus[life.core])


def _lose_all(fleet: SpotFleet, plan: Sequence[Life], cpus: Sequence[int]) -> None:
    fleet.take_all()
    lost_at = time.time()
    _start_first_hosts(fleet, plan, cpus, len(plan))
    _steps_later(fleet, 1)
    print(f"After all hosts were lost, a new step took {time.time() - lost_at:.0f} s", flush=True)


def _steps_later(fleet: SpotFleet, steps: int) -> None:
    goal = fleet.log.state.step + steps
    fleet.wait(lambda: fleet.log.state.step >= goal, f"step {goal}")


def _play(fleet: SpotFleet, lives: Sequence[Life], cpus: Sequence[int], end: float) -> None:
    events = [(end, lambda: None)]
    for number, life in enumerate(lives):
        events.append((life.comes, partial(fleet.start, number, cpus[life.core])))
        events.append((life.taken, partial(fleet.take, number)))
        if life.warned < life.taken:
            events.append((life.warned, partial(fleet.warn, number)))
    for at, event in sorted(events, key=lambda each: each[0]):
        if math.isfinite(at):
            fleet.wait(lambda at=at: time.time() >= at, "the next change")
            event()


if __name__ == "__main__":
    main()
