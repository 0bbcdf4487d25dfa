"""Times recovery from each fault, and the tokens/s kept under one random kill a minute."""

import random
import signal
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from benchmarks.fleet import EXAMPLES, Fleet, Oracle
from benchmarks.watch import family
from samebits.system import machine


class Trial:
    """A job on hosts that are replaced when they are lost, as a scheduler would."""

    def __init__(self, fleet: Fleet, hosts: int, ranks: int, chance: random.Random) -> None:
        self.fleet, self.hosts, self.ranks = fleet, hosts, ranks
        self.random = chance
        fleet.recover(hosts, lambda: fleet.train(hosts, hosts * ranks))

    def victim(self, kind: str) -> list[int]:
        agent = self.random.choice(self.fleet.members())
        if kind == "rank":
            return [self.random.choice(self.fleet.processes("sb-rank"))]
        return family(self.fleet.leader() if kind == "leader" else agent)

    def time(self, number: int, kind: str) -> tuple[float, float]:
        self.fleet.sleep(self.random.uniform(1, 3))
        pids = self.victim(kind)
        left = self.hosts - (kind != "rank")
        seconds = self.fleet.recover(left, lambda: self.fleet.send(number, *pids))
        if left < self.hosts:
            if number == signal.SIGSTOP:
                self.fleet.send(signal.SIGKILL, pids[0])
            self.fleet.recover(self.hosts, lambda: self.fleet.join(self.ranks))
        return seconds

    def tokens_per_second(self, kill: bool) -> float:
        """Over a minute. Only steps that are committed for the first time count."""
        fleet, began = self.fleet, time.monotonic()
        if kill:
            fleet.sleep(self.random.uniform(0, 55))
            kind = self.random.choice(["rank", "host", "leader"])
            self.fleet.send(signal.SIGKILL, *self.victim(kind))
            if kind != "rank":
                fleet.join(self.ranks)
        fleet.sleep(began + 60 - time.monotonic())
        tokens = sum(c.record.tokens for c in fleet.commits if c.new and c.time > began)
        return tokens / (time.monotonic() - began)


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):5.2f} s ({min(values):.2f} to {max(values):.2f})"


@click.command(help=__doc__)
@click.option("--config", type=Path, default=EXAMPLES / "tiny.toml")
@click.option("--hosts", default=8)
@click.option("--ranks", default=2, help="On each host.")
@click.option("--repeats", default=5, help="Of each fault.")
@click.option("--timeout", default=15.0)
@click.option("--minutes", default=3, help="With kills, and as many without, in turn.")
@click.option("--seed", default=0)
def main(
    config: Path, hosts: int, ranks: int, repeats: int, timeout: float, minutes: int, seed: int
) -> None:
    oracle = Oracle(config, ["train.steps=100000000"], min(machine.core_count(), 8))
    faults = {"killed": signal.SIGKILL, "silent": signal.SIGSTOP}
    chance, fleets = random.Random(seed), []

    @contextmanager
    def new_job() -> Iterator[Trial]:
        """Each starts at step 1, so the slow reference need only go as far as the longest."""
        with Fleet(oracle, [f"cluster.timeout={timeout}"]) as fleet:
            fleets.append(fleet)
            yield Trial(fleet, hosts, ranks, chance)
            fleet.stop()

    def rate(kill: bool) -> float:
        with new_job() as trial:
            return trial.tokens_per_second(kill)

    for how, number in faults.items() if repeats else ():
        for kind in ("rank", "host", "leader"):
            with new_job() as trial:
                again, new = zip(*(trial.time(number, kind) for _ in range(repeats)), strict=True)
            print(f"{how} {kind:6}  a step: {spread(again)}  a new one: {spread(new)}", flush=True)
    rates = [(rate(kill=False), rate(kill=True)) for _ in range(minutes)]
    for calm, stormy in rates:
        print(f"{calm:,.0f} tokens/s in calm, and {stormy:,.0f} with a kill: {stormy / calm:.1%}")
    if rates:
        print(f"kept in all: {sum(r[1] for r in rates) / sum(r[0] for r in rates):.1%}", flush=True)
    commits = [commit for fleet in fleets for commit in fleet.commits]
    oracle.check([commit.record for commit in commits])
    new = sum(commit.new for commit in commits)
    print(f"All {new:,} steps, and {len(commits) - new:,} redone ones, equal the reference.")


if __name__ == "__main__":
    main()
