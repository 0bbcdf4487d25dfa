"""Plays a plan of hosts' lives against the table, and counts what the hosts deliver."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from benchmarks.simulated.host import HASHES, Host, Job, Network
from benchmarks.spot.schedule import Life
from samebits.fleet import messages as m
from samebits.fleet.table.hosts import FleetHost
from samebits.fleet.table.steps import digest_of
from samebits.fleet.table.table import FleetTable
from samebits.store.log.parts import Checkpoint

PATIENCE, WATCHDOG, SILENCE = 15.0, 600.0, 3.0
LOG_SECONDS = 3.0  # from a step's last update until hosts hear of its commit
ADMISSION_SECONDS, FIRST_WEIGHTS = 28.0, 11e-9  # The second is for each value.
FIRST_STEP, STEPS_A_BASE = 10, 9
UNCOUNTED = 3  # steps, after which the plan begins


class Outcome(NamedTuple):
    """`spent` has the hosts' seconds by what they did, up to the last commit.

    `phases` has when each host or leaf reached each, in each step, since that step opened.
    """

    share: float
    steps: list[float]
    spent: Counter[str]
    left_out: int
    phases: dict[str, list[list[float]]]


class Fleet:
    def __init__(self, job: Job, lives: Sequence[Life], seed: int) -> None:
        self._job, self._lives, self._seed = job, {f"h{n}": x for n, x in enumerate(lives)}, seed
        self._digest = digest_of([HASHES] * len(job.sizes))
        self._chain: tuple[Checkpoint, ...] = (Checkpoint(FIRST_STEP, 1, self._digest, ""),)
        self.table = FleetTable(job.spec, "h0", 1, 1, self._chain, 10_000, PATIENCE, WATCHDOG, 0.0)
        self._network = Network()
        self.hosts = self._network.hosts
        self.now, self._start, self._committed_at = 0.0, math.inf, math.inf
        self._tick = max(job.leaf_seconds / 100, 0.25)
        self._left_out: dict[str, float] = {}
        self._gone: set[str] = set()
        self._commits: list[tuple[float, float, Counter[str]]] = []
        self._solo_leaves, self._spent = 0.0, Counter[str]()

    def play(self, seconds: float) -> Outcome:
        """It ends with the first commit after so many `seconds` of the plan."""
        while not (self._commits and self._commits[-1][0] > self._start + seconds):
            self.now += self._tick
            self._come_and_go()
            for name, host in self.hosts.items():
                host.tick(self.now, self._tick)
                self._spent[host.doing] += self._tick
                self._solo_leaves += self._tick * host.machine.in_passes / self._job.leaf_seconds
                self.table.on_report(name, host.report(self.now), self.now)
            self._lead()
            if self.table.failure or self.now > min(self._start, 10_000) + 3 * seconds:
                raise RuntimeError(f"stuck after step {self.table.step}") from self.table.failure
        times, solo, spent = zip(*self._commits[UNCOUNTED - 1 :], strict=True)
        steps = [b - a for a, b in pairwise(times)]
        share = len(steps) * self._job.spec.leaves(FIRST_STEP) / (solo[-1] - solo[0])
        return Outcome(share, steps, spent[-1] - spent[0], len(self._left_out), self._phases())

    def _phases(self) -> dict[str, list[list[float]]]:
        reached = defaultdict[tuple[str, int], dict[str, float]](dict)
        for name, host in self.hosts.items():
            for (what, step), at in host.moments.items():
                phase, _, leaf = what.partition(" ")
                times = reached[phase, step]
                times[leaf or name] = min(times.get(leaf or name, at), at)
        phases = defaultdict[str, list[list[float]]](list)
        for (phase, step), times in reached.items():
            opening = step - self._job.spec.open_steps - FIRST_STEP - 1
            if opening >= UNCOUNTED and step <= self.table.step:
                phases[phase].append([at - self._commits[opening][0] for at in times.values()])
        return phases

    def _since(self, moment: float) -> float:
        return math.inf if moment == -math.inf else self.now - self._start - moment

    def _come_and_go(self) -> None:
        for name, life in self._lives.items():
            if self._since(life.taken) >= 0:
                self.hosts.pop(name, None)
            elif self._since(life.comes) >= 0 and name not in self.hosts:
                wait = ADMISSION_SECONDS + FIRST_WEIGHTS * self._job.values
                ready_at, seed = self.now + wait * (life.comes >= 0), f"{self._seed}{name}"
                self.hosts[name] = Host(name, self._job, self._network, seed, ready_at)

    def _members(self) -> Iterator[FleetHost]:
        for name, life in self._lives.items():
            is_out = name in self._gone or self.now < self._left_out.get(name, -math.inf) + PATIENCE
            is_heard = self._since(life.comes) >= ADMISSION_SECONDS
            if is_heard and self._since(life.taken) < SILENCE and not is_out:
                is_warned = life.warned < life.taken and self._since(life.warned) >= 0
                leaves_at = self._start + life.taken if is_warned else math.inf
                yield FleetHost(m.Member(name, name, b""), 8, leaves_at)

    def _lead(self) -> None:
        table = self.table
        self._gone.update(table.released(self.now))
        self._left_out |= dict.fromkeys(table.to_drop(), self.now)
        table.set_members(members := list(self._members()), self.now)
        self._commit()
        table.advance(self.now)
        if table.take_whole_step(list(self._lives), self.now):
            self._committed_at = self.now + LOG_SECONDS
        for name in (x.member.name for x in members if x.member.name in self.hosts):
            self.hosts[name].follow(table.table_for(name), self.now)

    def _commit(self) -> None:
        table, chain = self.table, self._chain
        if self.now >= self._committed_at:
            places = chain[0].place, chain[-1].place
            self._chain += (Checkpoint(table.step + 1, 1, self._digest, "", *places),)
            table.on_committed(self._chain)
            self._committed_at = math.inf
            self._commits.append((self.now, self._solo_leaves, self._spent.copy()))
            if len(self._commits) == UNCOUNTED:
                self._start = self.now
            if len(chain) >= STEPS_A_BASE and not table.is_saving:
                table.begin_save()
        elif save := table.whole_save():
            later = (each for each in chain if each.step > save.step)
            self._chain = Checkpoint(save.step, 1, save.digest, ""), *later
            table.on_saved(save.step, self._chain)
