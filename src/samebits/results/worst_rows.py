"""The rows of a batch whose loss is highest. Any parts, merged in any order, give the same."""

import math
from collections.abc import Iterable

from samebits.arithmetic.floats import F32, Array

KEPT = 4

# Places in the batch with their mean losses, the highest first. None is a loss that isn't finite.
Worst = tuple[tuple[int, float | None], ...]


def of_pass(first_row: int, sums: Array, counts: Array) -> Worst:
    """A pass's worst rows, from each row's summed loss and its number of targets."""
    rows = enumerate(zip(sums.tolist(), counts.tolist(), strict=True), first_row)
    return merge(((place, _mean(total, count)),) for place, (total, count) in rows if count)


def merge(parts: Iterable[Worst]) -> Worst:
    def rank(row: tuple[int, float | None]) -> tuple[float, int]:
        place, loss = row
        return -math.inf if loss is None else -loss, place

    return tuple(sorted((row for part in parts for row in part), key=rank)[:KEPT])


def _mean(total: float, count: int) -> float | None:
    return float(F32(total / count)) if math.isfinite(total) else None
