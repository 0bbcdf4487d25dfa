"""A fleet's delivered share, and what each change cost, from its log and its machines' lives."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from statistics import fmean, median
from typing import NamedTuple

from msgspec.structs import astuple

from benchmarks.spot.schedule import Life
from samebits.results.record import StepRecord
from samebits.results.times import Times
from samebits.store.log.entries import Entry, Saved, Steps

SETTLING_STEPS = 2  # after a change, which count towards its cost
WARM_UP = 3  # steps that the hosts take first, which wait for their start and the first full save


class Machine(NamedTuple):
    """Its `life` has wall-clock times, as the log does. Its solo `rate` is in rows a second."""

    life: Life
    rate: float


class Change(NamedTuple):
    begins: float
    ends: float
    text: str


class Account:
    """A whole batch has `rows`. Steps are named by their place in `ends`, which has only new ones.

    The account runs from the last commit before the first change, and never from the warm-up.
    """

    def __init__(
        self, entries: Iterable[tuple[float, Entry]], machines: Sequence[Machine], rows: int
    ) -> None:
        self._machines, self._rows = machines, rows
        self.ends: list[float] = []
        self.records: list[StepRecord] = []
        self._saves: list[float] = []
        committed: dict[int, float] = {}
        for time, entry in entries:
            if isinstance(entry, Steps):
                time -= sum(record.seconds for record in entry.records)
                for record in entry.records:
                    time += record.seconds
                    if record.step not in committed:
                        self.ends.append(time)
                        self.records.append(record)
                    committed[record.step] = time
            is_full = isinstance(entry, Saved) and not entry.checkpoint.is_increment
            if is_full and entry.checkpoint.step in committed:
                self._saves.append(time - committed[entry.checkpoint.step])
        self.changes = _changes([machine.life for machine in machines])

    def solo_rows(self, steps: Iterable[int]) -> float:
        """What the machines would have computed alone, in every second that they were alive."""
        return sum(
            rate * max(0, min(life.taken, self.ends[n]) - max(life.comes, self.ends[n - 1]))
            for n in steps
            for life, rate in self._machines
        )

    def share(self, steps: Sequence[int]) -> float:
        rows = (min(sum(self.records[step].rows), self._rows) for step in steps)
        return sum(rows) / self.solo_rows(steps)

    def seconds(self, step: int) -> float:
        return self.ends[step] - self.ends[step - 1]

    def churn(self) -> range:
        first = bisect_right(self.ends, self.changes[0].begins) if self.changes else 0
        return range(max(first, WARM_UP), len(self.ends))

    def disturbed(self) -> list[tuple[range, str]]:
        """Each change has the steps from its beginning until it has settled, or the next begins.

        Changes with no whole step between them can't be told apart, and are named together.
        """
        found: list[tuple[range, str]] = []
        settling = 0  # the first step that began after the changes so far
        for change in self.changes:
            first, text = max(bisect_right(self.ends, change.begins), WARM_UP), change.text
            if found:
                steps, earlier = found.pop()
                if first <= settling:
                    first, text = steps.start, f"{earlier}, and {text}"
                else:
                    found.append((range(steps.start, min(steps.stop, first)), earlier))
            settling = max(settling, bisect_left(self.ends, change.ends) + 1)
            found.append((range(first, min(settling + SETTLING_STEPS, len(self.ends))), text))
        return [(steps, text) for steps, text in found if steps]

    def calm(self) -> list[int]:
        disturbed = {step for steps, _ in self.disturbed() for step in steps}
        return [step for step in range(WARM_UP, len(self.ends)) if step not in disturbed]

    def cost(self, steps: Sequence[int]) -> float:
        """How much sooner the same machines would have taken these steps at the calm share."""
        return sum(map(self.seconds, steps)) * (1 - self.share(steps) / self.share(self.calm()))

    def describe(self) -> Iterator[str]:
        if not (churn := self.churn()):
            yield "No step followed the warm-up and the first change."
            return
        seconds = sum(map(self.seconds, churn))
        gap = f"a change every {seconds / len(self.changes):.0f} s" if self.changes else "no change"
        yield f"Delivered {self._rates(churn)}, in {len(churn)} steps of {seconds:.0f} s with {gap}"
        before, after = self.records[churn[0] - 1].times, self.records[-1].times
        if before and after:
            times = Times(*(b - a for a, b in zip(astuple(before), astuple(after), strict=True)))
            yield f"Time kept, by the account of `status`: {times.shares()['kept']:.1%}"
        if self._saves:
            yield f"Full saves took {', '.join(f'{each:.1f}' for each in self._saves)} s"
        if not (calm := self.calm()):
            yield "No step was calm, so the changes have no costs."
            return
        each = list(map(self.seconds, calm))
        yield (
            f"Calm: {self._rates(calm)}, in {len(calm)} steps with a mean of {fmean(each):.1f} s "
            f"and a median of {median(each):.1f}"
        )
        yield f"Time kept: {self.share(churn) / self.share(calm):.1%}"
        for steps, text in self.disturbed():
            took = " ".join(f"{self.seconds(step):.1f}" for step in steps)
            yield f"{self.cost(steps):6.1f} s for {text}: {self.share(steps):.1%}, steps of {took}"

    def _rates(self, steps: Sequence[int]) -> str:
        tokens = sum(self.records[step].tokens for step in steps)
        return f"{self.share(steps):.1%} and {tokens / sum(map(self.seconds, steps)):,.0f} tokens/s"


def _changes(lives: Sequence[Life]) -> list[Change]:
    joins = Counter(life.comes for life in lives if life.comes > -math.inf)
    losses = Counter((life.warned, life.taken) for life in lives if life.taken < math.inf)
    changes = [Change(at, at, f"a join of {count}") for at, count in joins.items()]
    for (warned, taken), count in losses.items():
        kind = f"a notice of {taken - warned:.0f} s for" if warned < taken else "a silent loss of"
        changes.append(Change(warned, taken, f"{kind} {count}"))
    return sorted(changes)
