"""Takes one run of many small hosts through preemptions and amendments, and then replays it.

Every step, and every redone one, must equal the reference, which is never amended: it forks at each
amendment's step, from a config with the same change. Every second amendment lands in a preemption.
"""

import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import click

import samebits
from benchmarks.fleet import Fleet, Oracle
from benchmarks.watch import family
from samebits.results.record import StepRecord
from samebits.store import RunLog

CONFIG = """
model = {kind="llama", dim=16, layers=1, heads=2, ffn=32, vocab=256}
train = {batch=16, gradients="integer", delay=1}
optimizer = {kind="muon", lr=1e-3}
[data]
seq = 4
sources.text = {kind="pydoc", weight=0.5}
sources.noise = {kind="zipf", weight=0.5}
"""
PREEMPTIONS = ["kill a host", "kill a host", "kill the leader", "warn a host", "warn the leader"]
REPLAYS = 8  # at once, each of its own steps


def changes(steps: int) -> list[str]:
    """The run begins as one of 95% of `steps`."""
    return [
        "optimizer.lr=5e-4",
        "train.batch=12",
        "data.sources.noise.weight=0.1",
        f"train.skip=[{steps // 2}, {steps // 2 + 1}]",
        "optimizer.clip=0.5",
        "checkpoint.seconds=2",
        f"train.steps={steps}",
        "train.batch=16",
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
        self._folder = folder

    def follow(self, url: str) -> None:
        made, step = 0, 0
        while step < self._steps and not self.abandoned:
            time.sleep(1)
            state = RunLog.open(url).state
            ends = [each.after for each in state.amendments[made:] if each.after is not None]
            step = min([*ends, state.step, step + 2000])
            run("reference", *self._job(made), "--threads=1", "--until", step)
            if step in ends:
                made += 1
                run("fork", self._folder / str(made - 1), *self._job(made))
        for link in range(made + 1):
            records = samebits.committed_steps(self._folder / str(link))
            self.digests += [each.digest for each in records if each.step > len(self.digests)]

    def check(self, records: Sequence[StepRecord]) -> None:
        if len(self.digests) != self._steps:
            raise SystemExit(f"The reference took {len(self.digests)} steps.")
        super().check(records)

    def _job(self, made: int) -> list[object]:
        sets = [f"--set={each}" for each in [*self.overrides, *changes(self._steps)[:made]]]
        return [self.config, "--run", self._folder / str(made), *sets]


class Scheduler:
    """Preempts hosts, and replaces them at once."""

    def __init__(self, fleet: Fleet, hosts: int, seed: int) -> None:
        self.fleet, self.hosts, self.random = fleet, hosts, random.Random(seed)
        self.done = Counter[str]()

    def wait_for_step(self, step: int) -> None:
        while self.fleet.step < step:
            nearer = min(step, self.fleet.step + 100)
            self.fleet.wait(lambda due=nearer: self._reached(due), f"step {nearer}", pause=0.05)

    def preempt(self) -> None:
        fleet, kind = self.fleet, self.random.choice(PREEMPTIONS)
        hosts = [pids for pids in (family(one.pid) for one in fleet.launchers) if len(pids) > 1]
        leaders = [pids for pids in hosts if fleet.leader() in pids]
        if "leader" in kind and not leaders:  # The last preemption took it.
            kind = kind.replace("the leader", "a host")
        pids = self.random.choice(leaders if "leader" in kind else hosts)
        if kind.startswith("kill"):
            fleet.send(signal.SIGKILL, *pids)
        else:
            fleet.send(signal.SIGTERM, pids[0])
        self.done[kind] += 1

    def _reached(self, step: int) -> bool:
        while self.fleet.step < step and len(self.fleet.launchers) < self.hosts:
            self.fleet.join(1, "--threads=1", f"--min-hosts={self.hosts - 2}")
        return self.fleet.step >= step


def train(fleet: Fleet, scheduler: Scheduler, steps: int, preemptions: int, forks: Future) -> None:
    marks = [(steps * (n + 1) // 12, change) for n, change in enumerate(changes(steps))]
    alone = preemptions - len(marks) // 2
    marks += [(step, "") for step in scheduler.random.sample(range(1, steps * 98 // 100), alone)]
    began, made = time.monotonic(), 0
    with ThreadPoolExecutor(1) as pool:
        for step, change in sorted(marks):
            scheduler.wait_for_step(step)
            if forks.done():  # It has failed.
                forks.result()
            if not change:
                scheduler.preempt()
                continue
            amending = pool.submit(samebits.amend, fleet.url, [change])
            if (made := made + 1) % 2:
                time.sleep(scheduler.random.uniform(0, 0.1))
                scheduler.preempt()
            print(
                f"{(time.monotonic() - began) / 60:4.1f} min: step {fleet.step:,}, "
                f"{scheduler.done.total()} preemptions, {len(fleet.generations)} generations. "
                f"{amending.result().describe()}",
                flush=True,
            )
    scheduler.wait_for_step(steps)
    fleet.wait(lambda: not fleet.launchers and not fleet.processes(), "the hosts to finish")
    print(f"{(time.monotonic() - began) / 60:4.1f} min: {len(fleet.generations)} generations.")
    print(", ".join(f"{kind}: {count}" for kind, count in sorted(scheduler.done.items())))


def replay(url: str) -> None:
    """All the steps, in stretches that begin at kept checkpoints."""
    began = time.monotonic()
    stretches = pairwise(sorted({0, *samebits.status(url).checkpoints}))
    lines = [["replay", url, "--ranks=1", "--from", a + 1, "--to", b] for a, b in stretches]
    with ThreadPoolExecutor(REPLAYS) as pool:
        for output in pool.map(lambda line: run(*line), lines):
            print(output.splitlines()[-1])
    print(f"The replays took {(time.monotonic() - began) / 60:.1f} min.")


@click.command(help=__doc__)
@click.option("--steps", default=100_000)
@click.option("--hosts", default=16, help="Each has one rank.")
@click.option("--preemptions", default=140)
@click.option("--set", "overrides", multiple=True, help="Override a key of the job's config.")
@click.option("--run", "url", help="An empty directory or bucket prefix. Default: a temporary one.")
@click.option("--seed", default=0)
def main(
    steps: int, hosts: int, preemptions: int, overrides: list[str], url: str | None, seed: int
) -> None:
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(1) as pool:
        forks = Forks(Path(folder), steps, overrides)
        with Fleet(forks, [f"checkpoint.keep_every={steps // 20}"], url) as fleet:
            fleet.callback(setattr, forks, "abandoned", True)
            scheduler = Scheduler(fleet, hosts, seed)
            scheduler.wait_for_step(1)
            reference = pool.submit(forks.follow, fleet.url)
            train(fleet, scheduler, steps, preemptions, reference)
            print(run("verify", fleet.url), flush=True)
            replay(fleet.url)
            reference.result()
            print(fleet.check())


if __name__ == "__main__":
    main()
