"""Which source of a mixture stands at each position of the sample order, and which of its rows."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from fractions import Fraction
from itertools import accumulate, pairwise
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.tree import Span
from samebits.config import Count, NonNegative, Section
from samebits.data.dataset import Indices, sample_order

Weights = tuple[tuple[Count, NonNegative], ...]  # a step, and the weight from that step on
_ROW = 1 << 32  # in the units of what a source is owed


class Share(Section, frozen=True):
    """A source's part in a mixture, as the spec holds it. `data` is the source's fingerprint."""

    name: str
    weights: Weights
    rows: int
    data: str

    def weight(self, step: int) -> float:
        begun = bisect_right(self.weights, step, key=itemgetter(0))
        return self.weights[begun - 1][1] if begun else 0.0


def whole_weights(shares: Sequence[Share], step: int) -> tuple[int, ...]:
    """The least whole numbers in the ratio of a step's weights, which are read as decimals."""
    exact = [Fraction(repr(share.weight(step))) for share in shares]
    scale = math.lcm(*(weight.denominator for weight in exact))
    whole = [int(weight * scale) for weight in exact]
    return tuple(weight // math.gcd(*whole) for weight in whole)


class MixturePhase(NamedTuple):
    """The positions from `first` on that have the same weights. Before it, each source had given
    `taken` rows, and was `owed` what those fell short of its share.
    """

    first: int
    weights: tuple[int, ...]
    taken: tuple[int, ...]
    owed: tuple[int, ...]

    def taken_before(self, position: int) -> tuple[int, ...]:
        """How many rows each source has given before a position."""
        taken = list(self.taken)
        for source, first, _ in self._assign(Span(position, position)):
            taken[source] += first
        return tuple(taken)

    def owed_before(self, position: int) -> tuple[int, ...]:
        """What each source is owed before a position. It is negative if the source is ahead."""
        due, total = (position - self.first) * _ROW, sum(self.weights)
        sources = zip(self.owed, self.weights, self.taken, self.taken_before(position), strict=True)
        return tuple(
            owed + due * weight // total - (now - before) * _ROW
            for owed, weight, before, now in sources
        )

    def rows(
        self, sizes: Sequence[int], shuffles: Sequence[str], seed: int, positions: Span
    ) -> Indices:
        """The rows at these positions, numbered through sources of these sizes, end to end."""
        found, starts = np.empty(positions.size, np.int64), [0, *accumulate(sizes)]
        for source, first, places in self._assign(positions):
            if places:
                own = Span(self.taken[source] + first, self.taken[source] + first + len(places))
                order = sample_order(sizes[source], seed, own, shuffles[source])
                found[places] = starts[source] + order
        return found

    def _assign(self, positions: Span) -> Iterator[tuple[int, int, list[int]]]:
        """Each source, how many of the phase's earlier positions it had, and which of these it has.

        Positions are divided between two halves of the sources, and so on down a binary tree.
        """
        active = [source for source, weight in enumerate(self.weights) if weight]
        nodes = [(active, positions.lo - self.first, list(range(positions.size)))]
        while nodes:
            sources, first, places = nodes.pop()
            if len(sources) == 1:
                yield sources[0], first, places
                continue
            halves = sources[: len(sources) // 2], sources[len(sources) // 2 :]
            lefts = self._lefts(halves, range(first, first + len(places) + 1))
            steps = list(zip(places, pairwise(lefts), strict=True))
            to_left = [place for place, (before, after) in steps if after != before]
            to_right = [place for place, (before, after) in steps if after == before]
            nodes += [(halves[0], lefts[0], to_left), (halves[1], first - lefts[0], to_right)]

    def _lefts(self, halves: tuple[list[int], list[int]], counts: range) -> list[int]:
        """For each n of `counts`, how many of two halves' first n positions the left one has.

        That is what it is owed, and its share of what neither is owed, to the nearest row.
        """
        part, rest = (sum(self.weights[source] for source in half) for half in halves)
        own, others = (sum(self.owed[source] for source in half) for half in halves)
        unit = (part + rest) * _ROW
        offset = own * rest - others * part + unit // 2
        return [min(max((n * part * _ROW + offset) // unit, 0), n) for n in counts]


def with_a_weight(shares: Iterable[Share]) -> set[str]:
    """The names of the sources that have one at some step."""
    return {share.name for share in shares if any(weight for _, weight in share.weights)}
