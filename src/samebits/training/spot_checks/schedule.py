"""Which kinds are checked in which step. Every rank keeps this, from the same totals.

All ranks check at once, so that no host waits for another's checks. Kinds take turns. Each step
earns its part of the budget, and each round is paid for with what it was measured to cost. So the
dearer pieces are, the rarer they get.
"""

import math
from random import Random

from samebits.results.spot_checks import Kind, Turns
from samebits.training.spot_checks.tally import Tally
from samebits.trust.sweeps import NEVER

MOST_KINDS = 8  # in a round, which bounds the memory that pieces take
_MEMORY = 32  # pieces: the price is a mean over about so many, and so many can be saved for


class Schedule:
    """Chooses which kinds of piece to check in each step, within a budget of time.

    It goes on where the `earlier` turns, of other generations, left off.
    """

    def __init__(self, budget: float, earlier: Turns | None = None) -> None:
        self._budget, self._earlier = budget, earlier or {}
        self.taken: dict[Kind, int] = {}  # the step in which each was last chosen
        self.income = self._credit = 0.0  # the seconds that the last step earned, and those unspent
        self._cost = self._pieces = 0.0  # of late
        self._advances: dict[int, tuple[list[Kind], float]] = {}

    def choose(self, step: int) -> list[Kind]:
        """The kinds of piece to check in `step`.

        Their price is paid in advance, since the cost is known only a step later.
        """
        if not self.taken or not self.income:
            return []
        if self._cost:
            price = self._cost / self._pieces
            count = min(int(max(self._credit, 0) / price), math.ceil(self.income / price) + 1)
        else:
            price, count = 0.0, int(not self._advances)
        if not count:
            return []
        kinds = sorted(self.taken)
        Random(step).shuffle(kinds)
        kinds = sorted(kinds, key=self.taken.__getitem__)[: min(count, MOST_KINDS)]
        self.taken |= dict.fromkeys(kinds, step)
        self._credit -= price * len(kinds)
        self._advances[step] = kinds, price * len(kinds)
        return kinds

    def account(self, step: int, tally: Tally) -> list[Kind]:
        """Take in the tally of `step`, and return the kinds that were chosen in it."""
        for kind in tally.new_kinds:
            self.taken.setdefault(kind, self._earlier.get(str(kind), NEVER)[-1])
        kinds, advance = self._advances.pop(step, ([], 0.0))
        self.income = self._budget * tally.seconds
        self._credit += self.income + advance - tally.cost
        kept = (1 - 1 / _MEMORY) ** len(kinds)
        self._cost, self._pieces = kept * self._cost + tally.cost, kept * self._pieces + len(kinds)
        if self._pieces:
            self._credit = min(self._credit, _MEMORY * self._cost / self._pieces)
        return kinds
