"""The spot checks' part of a step's totals."""

from collections.abc import Sequence

import msgspec

from samebits.results.spot_checks import Difference, Kind, Turns
from samebits.trust.sweeps import oldest_of


class Tally(msgspec.Struct, frozen=True, array_like=True):
    """Of the step before: its time, what checking it cost, and how that went."""

    seconds: float = 0.0
    cost: float = 0.0
    agreed: int = 0
    turns: Turns = {}  # unless there is a difference
    new_kinds: frozenset[Kind] = frozenset()  # that a rank computes, and the schedule lacks
    difference: Difference | None = None
    lapsed: int = 0  # as in `Debts`
    first_kinds: frozenset[Kind] = frozenset()  # of this very step, if it is a generation's first


def merge(parts: Sequence[Tally]) -> Tally:
    """A step takes as long as its slowest rank, so a round costs what it cost the dearest."""
    return Tally(
        max(part.seconds for part in parts),
        max(part.cost for part in parts),
        sum(part.agreed for part in parts),
        oldest_of([part.turns for part in parts]),
        frozenset[Kind]().union(*(part.new_kinds for part in parts)),
        next((part.difference for part in parts if part.difference), None),
        max(part.lapsed for part in parts),
        frozenset[Kind]().union(*(part.first_kinds for part in parts)),
    )
