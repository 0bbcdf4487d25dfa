"""Trains through random kills, pauses, stops and joins, and checks every step's digest.

Faults don't wait for recovery from the last one. After every tenth they let up, and new steps must
then be saved. Any host that ends with an error fails the soak, and so does any process left over.
"""

import random
import signal
import time
from collections import Counter
from functools import partial

import click

from benchmarks.fleet import EXAMPLES, Fleet, Oracle
from benchmarks.watch import family

# Small enough for the reference, in this process, to keep up with the cluster.
JOB = [
    *("model.dim=48", "model.heads=12", "model.kv_heads=4", "model.ffn=96", "model.dropout=0.1"),
    *("data.seq=8", "train.batch=10", "train.steps=100000000"),
]
TIMEOUT = 3.0
VICTIMS = ("rank", "fork server", "agent", "host", "leader")
FAULTS = [
    *(f"kill {victim}" for victim in (*VICTIMS, "rank", "launcher", "everything")),
    *(f"pause {victim} {length}" for victim in VICTIMS for length in ("briefly", "for long")),
    *("terminate launcher", "interrupt launcher", "terminate leader", "join", "join", "join"),
]


class Storm:
    def __init__(self, fleet: Fleet, oracle: Oracle, hosts: int, seed: int) -> None:
        self.fleet, self.oracle, self.most = fleet, oracle, hosts
        self.random = random.Random(seed)
        self.done = Counter[str]()
        self._sleepers: list[tuple[float, list[int]]] = []

    def strike(self) -> None:
        """One fault, or a new host where that fault has no victim just now."""
        fault = self.random.choice(FAULTS)
        verb, _, rest = fault.partition(" ")
        pids = self._victims(rest.removesuffix(" briefly").removesuffix(" for long"))
        if not pids:
            if len(self.fleet.launchers) >= self.most:
                return self.strike()
            fault = "join"
            self.add_host()
        elif verb == "pause":
            share = self.random.uniform(*((0.1, 0.8) if "briefly" in fault else (1.0, 3.0)))
            self._sleepers.append((time.monotonic() + share * TIMEOUT, pids))
            self.fleet.send(signal.SIGSTOP, *pids)
        else:
            numbers = {"kill": signal.SIGKILL, "interrupt": signal.SIGINT}
            self.fleet.send(numbers.get(verb, signal.SIGTERM), *pids)
        self.done[fault] += 1
        return None

    def add_host(self) -> None:
        self.fleet.join(self.random.randint(1, 4))

    def tend(self) -> None:
        """Wake the paused when they are due, keep two hosts up, and move the reference on."""
        now = time.monotonic()
        self.fleet.send(
            signal.SIGCONT, *(pid for due, pids in self._sleepers if due <= now for pid in pids)
        )
        self._sleepers = [(due, pids) for due, pids in self._sleepers if due > now]
        while len(self.fleet.launchers) < 2:
            self.add_host()
        while len(self.oracle.digests) < self.fleet.step and time.monotonic() < now + 0.05:
            self.oracle.advance()

    def idle(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        self.fleet.wait(lambda: self.tend() or time.monotonic() > end, "the next fault")

    def calm(self) -> float:
        """Seconds until the last pause is over and a new step is saved."""
        began, step = time.monotonic(), self.fleet.step
        self.fleet.wait(partial(self._saved_after, step), "training to go on")
        return time.monotonic() - began

    def _saved_after(self, step: int) -> bool:
        self.tend()
        latest = self.fleet.log.state.latest
        return not self._sleepers and latest is not None and latest.step > step

    def _victims(self, kind: str) -> list[int]:
        fleet = self.fleet
        agents = fleet.processes("sb-agent")
        if kind == "everything":
            return fleet.processes()
        if kind == "leader":
            return family(fleet.leader()) if fleet.leader() in agents else []
        choices = {
            "rank": fleet.processes("sb-rank"),
            "fork server": fleet.processes("sb-forks"),
            "agent": agents,
            "host": agents,
            "launcher": [one.pid for one in fleet.launchers if len(family(one.pid)) > 1],
        }.get(kind)
        if not choices:
            return []
        pid = self.random.choice(choices)
        return family(pid) if kind == "host" else [pid]


@click.command(help=__doc__)
@click.option("--minutes", default=30.0)
@click.option("--gap", default=3.0, help="Mean seconds between faults.")
@click.option("--hosts", default=6, help="The most at a time, with 1 to 4 ranks each.")
@click.option("--run", "url", help="An empty directory or bucket prefix. Default: a temporary one.")
@click.option("--seed", default=0)
def main(minutes: float, gap: float, hosts: int, url: str | None, seed: int) -> None:
    oracle = Oracle(EXAMPLES / "tiny.toml", JOB)
    longest = 0.0
    with Fleet(oracle, [f"cluster.timeout={TIMEOUT}"], url) as fleet:
        storm, began = Storm(fleet, oracle, hosts, seed), time.monotonic()
        storm.calm()
        while time.monotonic() < began + 60 * minutes:
            for _ in range(10):
                storm.idle(storm.random.expovariate(1 / gap))
                storm.strike()
            longest = max(longest, storm.calm())
            print(
                f"{(time.monotonic() - began) / 60:4.1f} min: {storm.done.total()} faults, "
                f"{len(fleet.generations)} generations, step {fleet.step:,}",
                flush=True,
            )
        fleet.stop()
        print(", ".join(f"{fault}: {count}" for fault, count in sorted(storm.done.items())))
        print(f"The longest wait for a new checkpoint, pauses included, was {longest:.1f} s.")
        print(fleet.check())


if __name__ == "__main__":
    main()
