"""Where a fleet's host-seconds went, from the times in the run's log and the machines' lives."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from statistics import fmean, median_low
from typing import NamedTuple

from benchmarks.spot.schedule import Life
from samebits.results.record import StepRecord
from samebits.store.log.entries import Generation, Members, Steps
from samebits.store.log.run_log import RunLog

KEPT = "kept"


class Commit(NamedTuple):
    """A step's first commit, by these machines as `members`, which `began` together then."""

    time: float
    began: float
    members: frozenset[int]
    record: StepRecord


class Account:
    """A step costs the seconds of all living machines since the step before it was committed.

    `lives` has wall-clock times, as the log does. The `calm` steps came before the first change.
    """

    def __init__(self, log: RunLog, lives: Sequence[Life], calm: range) -> None:
        self._lives, self._calm = lives, calm
        self.commits: dict[int, Commit] = {}
        members = frozenset[int]()
        for logged in log.history():
            entry = logged.entry
            if isinstance(entry, Generation | Members):
                at_work = frozenset(int(h.name.split("-")[0][4:]) for h in entry.hosts if h.address)
                if isinstance(entry, Generation) or at_work != members:
                    began, members = logged.time, at_work
            if isinstance(entry, Steps):
                ends = logged.time - sum(record.seconds for record in entry.records)
                for record in entry.records:
                    ends += record.seconds
                    self.commits.setdefault(record.step, Commit(ends, began, members, record))

    def seconds(self, step: int) -> float:
        return self.commits[step].time - self.commits[step - 1].time

    def host_seconds(self, steps: range) -> Counter[str]:
        """What these steps were worth, as `KEPT`, and what else they cost, by its cause."""
        spent = Counter[str]()
        for step, worth in self._worths(steps).items():
            before, after = self.commits[step - 1], self.commits[step]
            cause = self._cause(step)
            spent[KEPT] += worth
            spent[cause] -= worth
            for machine, life in enumerate(self._lives):
                alive = min(life.taken, after.time) - max(life.comes, before.time)
                if alive <= 0:
                    continue
                if machine in before.members | after.members:
                    spent[cause] += alive
                else:
                    spent["left early" if life.warned < after.time else "waiting to join"] += alive
        return spent

    def kept(self, steps: range) -> float:
        """Host-seconds, and never more than so many steps cost before the first change."""
        as_at_first = len(steps) * self._first_cost()
        return min(sum(self._worths(steps).values()), as_at_first)

    def restarts(self, steps: range) -> Iterator[str]:
        """A line for each step that followed one."""
        for step, worth in self._worths(steps).items():
            before, after = self.commits[step - 1], self.commits[step]
            if before.began != after.began:
                yield (
                    f"{self._cause(step)}, {len(before.members)} to {len(after.members)} hosts: "
                    f"{after.began - before.time:.0f} + {after.time - after.began:.0f} s "
                    f"for a step of {worth / len(after.members):.0f}"
                )

    def _cost(self, step: int) -> float:
        return self.seconds(step) * len(self.commits[step].members)

    def _first_cost(self) -> float:
        return _usual([self._cost(step) for step in self._calm])

    def _worths(self, steps: range) -> dict[int, float]:
        """A step is worth the usual cost of those that as many hosts took without a restart.

        Fewer hosts share a step better, and that must not pass for time kept. Where no such step
        was seen, the cheapest size of the fleet counts.
        """
        costs = defaultdict[int, list[float]](list)
        for step in steps:
            if self.commits[step].began == self.commits[step - 1].began:
                costs[len(self.commits[step].members)].append(self._cost(step))
        usual = {hosts: _usual(each) for hosts, each in costs.items()}
        cheapest = min([*usual.values(), self._first_cost()])
        return {step: usual.get(len(self.commits[step].members), cheapest) for step in steps}

    def _cause(self, step: int) -> str:
        """If several changes came within the step, the worst one."""
        before, after = self.commits[step - 1], self.commits[step]
        if before.began == after.began:
            return "slower steps"
        lost = [self._lives[machine] for machine in before.members - after.members]
        if any(life.warned == life.taken for life in lost):
            return "silent loss"
        if lost:
            return "notice"
        return "join" if after.members - before.members else "other restart"


def _usual(costs: Sequence[float]) -> float:
    """The median leaves out steps that a recovery slowed, but may be above the mean."""
    return min(median_low(costs), fmean(costs))
