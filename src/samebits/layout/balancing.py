"""Less work for a slow host. Every rank sees the same times, and derives the same assignment.

That takes arithmetic that is the same everywhere: no powers, and no `sum` of floats.
"""

from collections import deque
from collections.abc import Mapping
from operator import mul
from statistics import median_low

from samebits.layout.assignment import BatchAssignment

# A host's expected pace moves this far towards each new one.
SMOOTHING = 0.3
# A new assignment must promise this much, since it costs new programs and buffers.
WORTHWHILE = 0.9
WORTH_KEEPING = 0.97
# Steps between two searches, which is also enough to see what an assignment costs on the link.
REST = 3
# After this many steps, a host left with no work is tried again, and so is an uneven assignment.
RETRY = 64


class LoadBalancer:
    """A step is its slowest host's compute, and a wait for the link. An uneven assignment shortens
    the first, but sends more gradients and hides less, so the wait is measured for each kind."""

    def __init__(self, even: BatchAssignment, levels: int) -> None:
        self.assignment = self._even = even
        self._levels = levels
        self._steps = self._searched = self._last_uneven = 0
        self._paces: list[float] = []  # each host's expected seconds for a leaf
        self._previous: dict[int, float] = {}
        self._seen = [0] * len(even.loads)
        self._waits = {is_even: deque[float](maxlen=2 * REST) for is_even in (True, False)}

    def observe(self, compute: Mapping[int, float], seconds: float) -> None:
        """Take in one step's `seconds`, and the `compute` seconds of each host that had leaves."""
        self._steps += 1
        if self._steps == 1 or len(self._seen) == 1:  # the first step also faults memory in
            return
        self._measure({host: took / self.assignment.loads[host] for host, took in compute.items()})
        self._waits[self.assignment is self._even].append(seconds - max(compute.values()))
        if self.assignment is not self._even:
            self._last_uneven = self._steps
        elif self._steps - self._last_uneven >= RETRY:
            self._waits[False].clear()
        if self._steps - self._searched >= REST:
            self.assignment = self._choose()

    def _measure(self, paces: dict[int, float]) -> None:
        typical = median_low(paces.values())
        self._paces = self._paces or [typical] * len(self._seen)
        for host, expected in enumerate(self._paces):
            if host in paces:
                # The middle one of three, so that one late step changes nothing.
                pace = median_low([paces[host], self._previous.get(host, expected), expected])
                self._paces[host] += SMOOTHING * (pace - expected)
                self._seen[host] = self._steps
            elif self._steps - self._seen[host] >= RETRY:
                self._paces[host] = typical
        self._previous = paces

    def _choose(self) -> BatchAssignment:
        pays = self._seconds(self.assignment) < WORTH_KEEPING * self._seconds(self._even)
        best = self.assignment if pays else self._even
        to_beat = WORTHWHILE * self._seconds(best)
        layout, leaves = self._even.layout, self._even.root.size
        rounds = (int((to_beat - self._wait(even=False)) / pace) for pace in self._paces)
        if sum(map(mul, layout.ranks, rounds)) >= leaves * layout.tp:  # or none is in time
            self._searched = self._steps
            new = BatchAssignment(layout, leaves, self._paces)
            if self._seconds(new) < to_beat and self._fits(new):
                return new
        return best

    def _seconds(self, assignment: BatchAssignment) -> float:
        compute: float = max(map(mul, assignment.loads, self._paces))
        return compute + self._wait(even=assignment is self._even)

    def _wait(self, even: bool) -> float:
        return median_low(self._waits[even] or self._waits[True])

    def _fits(self, assignment: BatchAssignment) -> bool:
        """As many more gradients as there are replicas take one more level's room to receive.
        A quarter of a level is let pass."""
        more = sum(map(len, assignment.subtrees)) - sum(map(len, self._even.subtrees))
        return (
            assignment.depth() + int(max(0, more) / assignment.layout.replicas + 0.75)
            <= self._levels
        )
