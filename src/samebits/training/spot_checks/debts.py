"""The checks that a rank owes, because their turns came while it had no work of their kind.

Such a turn counts only if the kind was drawn since the rank last had that work. Otherwise it is
owed, and no later step is cleared until the rank has given the piece.
"""

from samebits.results.spot_checks import Kind
from samebits.trust.faults import STEPS_REMEMBERED


class Debts:
    """A debt lapses after `STEPS_REMEMBERED` steps, or it could hold the sweeps back for ever.

    `lapsed` is the last step whose work was then left unchecked. Nothing may clear it.
    """

    def __init__(self) -> None:
        self.owed: list[Kind] = []
        self.drawn: dict[Kind, int] = {}  # the last step in which each had its turn
        self.lapsed = 0

    def settle(self, kind: Kind, step: int, unchecked_work: int = 0) -> bool:
        """Whether the turn of `kind` in `step` counts.

        If the turn gave no piece, `unchecked_work` is the last step with work of that kind.
        """
        if unchecked_work > self.drawn.get(kind, 0):
            if unchecked_work > step - STEPS_REMEMBERED:
                if kind not in self.owed:
                    self.owed.append(kind)
                return False
            self.lapsed = max(self.lapsed, unchecked_work)
        self.owed = [each for each in self.owed if each != kind]
        self.drawn[kind] = step
        return True
