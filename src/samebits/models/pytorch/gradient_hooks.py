"""Tells the user's operations that may only mask or scale a gradient from those that do more."""

import operator
import random
from collections.abc import Callable, Sequence, Set
from functools import cache

from samebits.models.pytorch.calls import Call, depending_on_parameters

_LINEAR: dict[str, tuple[int, Callable[..., float]]] = {  # with the number of operands
    "detach": (1, float),
    "reshape": (1, float),
    "cast": (1, float),
    "neg": (1, operator.neg),
    "logical_not": (1, lambda x: 1 - x),
    "bitwise_not": (1, lambda x: 1 - x),
    "add": (2, operator.add),
    "sub": (2, operator.sub),
    "rsub": (2, lambda x, y: y - x),
    "mul": (2, operator.mul),
    "div": (2, lambda x, y: x / (y or 1)),
    "where": (3, lambda share, x, y: share * x + (1 - share) * y),
}


def shows_on_any_row(operations: Set[Call], calls: Sequence[Call]) -> bool:
    """Whether they are linear ones around a `detach`, and what they take from the data cancels.

    Then one row shows if they change a value, as it doesn't for a clamp or a rare token.
    """
    learned = depending_on_parameters(calls)
    kinds = {call.op for call in operations & learned}
    if "detach" not in kinds or not kinds <= _LINEAR.keys():
        return False

    @cache
    def value(x: Call | float, row: int) -> float:
        """Each tensor stands for one number, which differs by the `row` for the data's own."""
        if not isinstance(x, Call):
            return x
        if x.op == "constant":
            return float(x["value"].mean())
        if x in operations and x.op in _LINEAR:
            count, function = _LINEAR[x.op]
            return function(*(value(x[at], row) for at in range(count)))
        return random.Random(f"{x.number} {0 if x in learned else row}").random()

    results = {x for call in calls if call not in operations for x in call.inputs()} & operations
    return all(abs(value(x, 1) - value(x, 2)) < 1e-6 for x in results)
