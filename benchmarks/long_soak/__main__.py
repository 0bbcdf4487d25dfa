"""Takes a small job through two weeks' worth of steps, changes of hosts and amendments.

It prints, by tenths of the run, all that might grow with the run's age, and then replays the run.
Every step, and every redone one, must equal the reference, which is never amended: it forks at each
amendment's step, from a config with the same change.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

import click

import samebits
from benchmarks.fleet import Oracle
from benchmarks.long_soak import fleets_step
from benchmarks.long_soak.churn import LASTING, Churn
from benchmarks.long_soak.commands import timed
from benchmarks.long_soak.gauges import PERIODS, Figures, Period, table, time_commands
from samebits.results.record import StepRecord
from samebits.store.log.run_log import RunLog
from samebits.system import machine

CONFIG = """
model = {kind="llama", dim=16, layers=2, heads=2, ffn=32, vocab=256}
train = {batch=6, gradients="integer", delay=1}
optimizer = {kind="muon", lr=1e-3}
[data]
seq = 4
held_out = 8
sources.text = {kind="pydoc", weight=0.5}
sources.noise = {kind="zipf", weight=0.5}
"""


def amendments(steps: int) -> list[str]:
    """One follows each period but the last. The run begins as one of 95% of `steps`."""
    has_stages = fleets_step.VARIABLE not in os.environ
    return [
        "optimizer.lr=5e-4",
        "data.sources.noise.weight=0.1",
        f"train.skip=[{steps // 2}, {steps // 2 + 1}]",
        "layout.stages=2" if has_stages else "optimizer.beta2=0.99",
        "optimizer.clip=0.5",
        "layout.stages=1" if has_stages else "optimizer.momentum=0.9",
        f"train.steps={steps}",
        "train.seed=5",
        "optimizer.weight_decay=0.05",
    ]


def run(*words: object) -> str:
    line = [sys.executable, "-m", "samebits", *map(str, words)]
    done = subprocess.run(line, capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"`{words[0]}` ended with {done.returncode}: {done.stderr[-3000:]}")
    return done.stdout


class Forks(Oracle):
    """The reference, as a chain of forks that follows a run from other processes."""

    def __init__(self, folder: Path, steps: int, overrides: Sequence[str]) -> None:
        self.config, self._steps = folder / "job.toml", steps
        self.config.write_text(CONFIG)
        self.overrides = [f"train.steps={steps * 95 // 100}", *overrides]
        self.digests, self.abandoned = [], False
        self._folder = folder / "reference"
        self._folder.mkdir()

    def follow(self, url: str) -> None:
        made, step = 0, 0
        while step < self._steps and not self.abandoned:
            time.sleep(min(1 + self._steps / 4000, 30))
            state = RunLog.open(url).state
            ends = [each.after for each in state.amendments[made:] if each.after is not None]
            step = min([*ends, state.step, step + 2000])
            timed(["reference", *self._job(made), "--threads=1", "--until", step], self._folder)
            if step in ends:
                made += 1
                timed(["fork", self._folder / str(made - 1), *self._job(made)], self._folder)
        for link in range(made + 1):
            records = samebits.committed_steps(self._folder / str(link))
            self.digests += [each.digest for each in records if each.step > len(self.digests)]

    def check(self, records: Sequence[StepRecord]) -> None:
        if len(self.digests) != self._steps:
            raise SystemExit(f"The reference took {len(self.digests)} steps.")
        super().check(records)

    def _job(self, made: int) -> list[object]:
        sets = [f"--set={each}" for each in [*self.overrides, *amendments(self._steps)[:made]]]
        return [self.config, "--run", self._folder / str(made), *sets]


def play_period(fleet: Churn, last: int, changes: int, steps: int) -> Figures:
    """Changes are due at random steps up to `last`. Each waits for the one before it to end."""
    period = Period(fleet)
    for due in sorted(fleet.random.choices(range(fleet.step, last), k=changes)):
        fleet.wait_for_step(due)
        if fleet.step >= last:
            break
        period.sample()
        fleet.change(is_over=lambda: fleet.step >= steps)
    fleet.wait_for_step(last)
    return period.figures()


def train(
    fleet: Churn, steps: int, changes: int, reference: Future[None], gauge: Callable[[], Figures]
) -> None:
    began, periods = time.monotonic(), []
    with ThreadPoolExecutor(1) as pool:

        def report(figures: Figures, summary: str) -> None:
            periods.append(figures | gauge())
            print(summary, table(periods), "", sep="\n", flush=True)

        tasks = [reference]
        for number, amendment in enumerate([*amendments(steps), None], 1):
            figures = play_period(fleet, steps * number // PERIODS, changes // PERIODS, steps)
            if amendment:
                print(samebits.amend(fleet.url, [amendment]).describe(), flush=True)
            else:
                fleet.wait(lambda: not fleet.launchers and not fleet.processes(), "the end")
            minutes = (time.monotonic() - began) / 60
            tasks.append(pool.submit(report, figures, f"{minutes:.1f} min: {fleet.summary()}"))
            for task in tasks:
                if task.done() or not amendment:
                    task.result()


def replay(url: str) -> None:
    """All the steps, in stretches that begin at kept checkpoints."""
    began = time.monotonic()
    stretches = pairwise(sorted({0, *samebits.status(url).checkpoints}))
    lines = [["replay", url, "--ranks=1", "--from", a + 1, "--to", b] for a, b in stretches]
    with ThreadPoolExecutor(machine.core_count()) as pool:
        for output in pool.map(lambda line: run(*line), lines):
            print(output.splitlines()[-1])
    print(f"The replays took {(time.monotonic() - began) / 60:.1f} min.")


@click.command(help=__doc__)
@click.option("--steps", default=100_000)
@click.option("--changes", default=5000, help="Of hosts. Those that fall behind are dropped.")
@click.option("--hosts", type=click.IntRange(min=LASTING + 1), default=4, help="The most at once.")
@click.option("--timeout", default=3.0, help="Seconds of silence that leave a host out.")
@click.option("--set", "overrides", multiple=True, help="Override a key of the job's config.")
@click.option("--keep", type=Path, help="A new folder for the run. Default: a temporary one.")
@click.option("--seed", default=0)
@click.option("--backups/--no-backups", default=True, help="Time those too. They double the files.")
@click.option("--fleet", "on_fleets_step", is_flag=True, help="On the fleet's step, in int8-max.")
def main(
    steps: int,
    changes: int,
    hosts: int,
    timeout: float,
    overrides: list[str],
    keep: Path | None,
    seed: int,
    backups: bool,
    on_fleets_step: bool,
) -> None:
    if on_fleets_step:
        os.environ[fleets_step.VARIABLE] = "1"
        fleets_step.turn_on()
        overrides = [*fleets_step.OVERRIDES, *overrides]
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(1) as pool:
        folder = Path(scratch)
        forks, url = Forks(folder, steps, overrides), str(keep or folder / "run")
        with Churn(forks, [f"cluster.timeout={timeout}"], url, hosts, seed) as fleet:
            fleet.callback(setattr, forks, "abandoned", True)
            fleet.wait_for_step(1)
            gauge = partial(time_commands, url, folder, backups)
            train(fleet, steps, changes, pool.submit(forks.follow, url), gauge)
            print(fleet.check(), flush=True)
            print(run("verify", url), flush=True)
            replay(url)


if __name__ == "__main__":
    main()
