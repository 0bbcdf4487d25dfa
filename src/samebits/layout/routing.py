"""The path of each leaf through the pipeline stages, decided while the step runs. No I/O is here.

The first stage's replicas claim leaves, as `dispatch` describes. A claim's answer is a path: one
replica of each stage. Any stage may have any number of replicas, of any speeds.
"""

import heapq
import math
from collections import Counter
from collections.abc import Sequence
from statistics import fmean, median
from typing import NamedTuple

from samebits.layout.dispatch import FORGETTING, Dispatcher

Path = tuple[int, ...]

SPARE_SLOTS = 2  # times those that a steady pipeline needs; the rest absorb jitter
# With no spare slots, a lane is kept until its replica would be this much later than another.
# journal/pipeline-stages.md has the simulations.
MOST_LATENESS = 0.5
# What another order of the lanes must promise. Paths cross while it changes, and the times are
# noisy. journal/balancing-stages.md has the simulations.
LEAST_GAIN = 1.08
_GOLDEN = 0.618033988749895  # Its multiples spread evenly, however few are taken.


class Given(NamedTuple):
    """A leaf, for the first replica of its path."""

    step: int
    leaf: int
    path: Path


class Closed(NamedTuple):
    """A replica gets no more than these `leaves` of the step, all told."""

    step: int
    leaves: int


class Router:
    """`replicas` and `slots` have each stage's.

    Where paths cross, leaves queue, and each holds a slot in every stage before. So a stage's
    replicas lie side by side in equal lanes, and a leaf goes straight ahead. Between equal stages
    that makes fixed chains. A leaf leaves its lane only for a replica that is well ahead, and the
    fewer slots there are to spare, the further ahead that must be.

    A chain is as slow as its slowest replica, so each stage's lanes are put in order of speed.
    """

    def __init__(self, replicas: Sequence[Sequence[int]], slots: Sequence[int]) -> None:
        self._replicas, counts = replicas, list(map(len, replicas))
        spare = min(slots[at] / needed_slots(counts[at:]) for at in range(len(slots) - 1))
        self._firmness = min(max((SPARE_SLOTS - spare) / (SPARE_SLOTS - 1), 0), 1)
        self._dispatcher = Dispatcher(len(replicas[0]))
        self._lanes = replicas
        self._leaf_seconds: dict[int, float] = {}  # of each replica, once known
        self._averaged: dict[int, float] = {}  # how many leaves that counts as, halved each step
        self._offsets = dict.fromkeys(replicas[0], 0.0)  # of each one's last leaf, in its lane
        self._claimed = Counter[tuple[int, int]]()  # by step and replica of the first stage
        self._shares: dict[int, list[_Shares]] = {}  # by step, for each later stage

    def claim(
        self, replica: int, step: int, leaves: int, now: float, busy: float, leaf_seconds: float
    ) -> list[tuple[int, Given | Closed]]:
        """What to tell which replicas. The arguments are those of `Dispatcher.claim`."""
        place, lanes = self._replicas[0].index(replica), len(self._replicas[0])
        if leaf_seconds:
            self.report(replica, leaf_seconds)
        leaf = self._dispatcher.claim(place, step, leaves, now, busy, leaf_seconds)
        if leaf is None:
            return [(replica, Closed(step, self._claimed.pop((step, replica), 0)))]
        self._claimed[step, replica] += 1
        if step not in self._shares:
            self._shares[step] = [_Shares(self._paces(x), leaves) for x in self._replicas[1:]]
            self._order_lanes()
        self._offsets[replica] = (self._offsets[replica] + _GOLDEN) % 1
        across, path = (self._lanes[0].index(replica) + self._offsets[replica]) / lanes, [replica]
        for replicas, shares in zip(self._lanes[1:], self._shares[step], strict=True):
            in_lane = replicas[min(int(across * len(replicas)), len(replicas) - 1)]
            path.append(shares.take(in_lane, self._firmness))
        closing = self._close(step) if leaf == leaves - 1 else []
        return [(replica, Given(step, leaf, tuple(path))), *closing]

    def report(self, replica: int, leaf_seconds: float) -> None:
        """A replica has taken so long for a leaf, forward and backward."""
        averaged = self._averaged[replica] = self._averaged.get(replica, 0) + 1
        known = self._leaf_seconds.get(replica, leaf_seconds)
        self._leaf_seconds[replica] = known + (leaf_seconds - known) / averaged

    def _order_lanes(self) -> None:
        by_speed = [sorted(each, key=self._paces(each).__getitem__) for each in self._lanes]
        if self._flow(by_speed) > LEAST_GAIN * self._flow(self._lanes):
            self._lanes = by_speed

    def _flow(self, lanes: Sequence[Sequence[int]]) -> float:
        """The leaves a second, if none left its lane."""
        rates = [[len(each) / pace for pace in self._paces(each).values()] for each in lanes]
        most = max(map(len, lanes))
        middles = ((lane + 0.5) / most for lane in range(most))
        return fmean(min(own[int(across * len(own))] for own in rates) for across in middles)

    def _paces(self, replicas: Sequence[int]) -> dict[int, float]:
        known = [self._leaf_seconds[each] for each in replicas if each in self._leaf_seconds]
        usual = median(known or [1.0])
        return {each: self._leaf_seconds.get(each, usual) for each in replicas}

    def _close(self, step: int) -> list[tuple[int, Given | Closed]]:
        taken = {x: count for each in self._shares.pop(step) for x, count in each.taken.items()}
        self._averaged = {replica: leaves / 2 for replica, leaves in self._averaged.items()}
        for replica in self._leaf_seconds.keys() & taken.keys():
            if not taken[replica]:
                self._leaf_seconds[replica] *= FORGETTING
        return [(replica, Closed(step, count)) for replica, count in taken.items()]


class _Shares:
    """How one stage's replicas divide one step's leaves, given their seconds for a leaf."""

    def __init__(self, paces: dict[int, float], leaves: int) -> None:
        self._paces = paces
        self._deadline = least_seconds(list(paces.values()), leaves)
        self.taken = dict.fromkeys(paces, 0)

    def take(self, in_lane: int, firmness: float) -> int:
        """The lane's own replica, unless it would end late, or leaves behind another."""
        soonest, allowed = min(self._paces, key=self._end), 1 + MOST_LATENESS * firmness
        behind = allowed * self._end(soonest) + (1 + firmness) * self._paces[soonest]
        latest = min(allowed * self._deadline, behind)
        replica = in_lane if self._end(in_lane) <= latest else soonest
        self.taken[replica] += 1
        return replica

    def _end(self, replica: int) -> float:
        """When it would have finished one more leaf."""
        return (self.taken[replica] + 1) * self._paces[replica]


def needed_slots(replicas: Sequence[int]) -> int:
    """The slots that a first stage's replica needs for every replica to have a leaf."""
    return math.ceil(sum(replicas) / replicas[0])


def least_seconds(paces: Sequence[float], leaves: int) -> float:
    """The time in which replicas that take `paces` for a leaf can finish so many between them."""
    ends = sorted((pace, 1, pace) for pace in paces)
    for _ in range(leaves - 1):
        _, count, pace = ends[0]
        heapq.heapreplace(ends, ((count + 1) * pace, count + 1, pace))
    return ends[0][0]
