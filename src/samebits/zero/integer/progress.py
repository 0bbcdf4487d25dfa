"""How many terms each of a host's ranks has added to its accumulator, and a way to pause them.

A term is one leaf's gradient from one use of a parameter. A rank that is killed between two terms
leaves exact sums. Within a term it leaves torn ones, and these counts tell which it was.
"""

import time

import numpy as np

from samebits.arithmetic import float_mode
from samebits.system import shared

POLL_SECONDS = 0.001


class Progress:
    """The ranks of a TP group add the same terms in the same order."""

    def __init__(self, ranks: range, tp: int) -> None:
        self._first, self._tp = ranks.start, tp
        self._paused = shared.array(1, np.int64).data
        self._begun = shared.array(len(ranks), np.int64).data
        self._done = shared.array(len(ranks), np.int64).data
        self._longest = shared.array(len(ranks), np.int64).data  # of any term, in nanoseconds
        self._began = 0

    def begin(self, rank: int) -> None:
        """Once paused, a rank goes on only to catch up with another of its group."""
        at = rank - self._first
        while self._paused[0] and max(self._begun[self._group_of(rank)]) == self._begun[at]:
            time.sleep(POLL_SECONDS)
        self._begun[at] += 1
        self._began = time.perf_counter_ns()

    def end(self, rank: int) -> None:
        at = rank - self._first
        float_mode.require_standard()  # The check at the pass's end may never come.
        self._done[at] += 1
        self._longest[at] = max(self._longest[at], time.perf_counter_ns() - self._began)

    def done(self, rank: int) -> int:
        return self._done[rank - self._first]

    def pause(self) -> None:
        """For good, and only on a host whose TP groups are all its own."""
        self._paused[0] = 1

    def is_between_terms(self, rank: int) -> bool:
        """Whether all ranks of its TP group have added the same terms, and begun no other."""
        group = self._group_of(rank)
        return min(self._done[group]) == max(self._begun[group])

    @property
    def longest_seconds(self) -> float:
        return max(self._longest) / 1e9

    def _group_of(self, rank: int) -> slice:
        start = rank - rank % self._tp - self._first
        return slice(start, start + self._tp)
