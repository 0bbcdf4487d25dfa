"""Rows for tokens that starting weights don't have. Each is the mean of the known rows.

A new token's logit is then the mean of the others. With random rows it would be near 0, which in
a trained model can be far above all others.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.interop.hf.tensors import upcast

_ROWS_AT_ONCE = 1024


def can_grow(found: tuple[int, ...], needed: tuple[int, ...]) -> bool:
    return len(found) == 2 and 0 < found[0] < needed[0] and found[1:] == needed[1:]


def mean_row(read: Callable[[int, int], NDArray[Any]], count: int) -> NDArray[np.float32]:
    """The rows are added in float64, first to last, and the mean is rounded once."""
    total = np.zeros(read(0, 1).shape[1:], np.float64)
    for start in range(0, count, _ROWS_AT_ONCE):
        for row in upcast(read(start, min(start + _ROWS_AT_ONCE, count))):
            total += row
    return (total / count).astype(np.float32)


def grown(
    rows: NDArray[np.float32], count: int, mean: NDArray[np.float32] | None = None
) -> NDArray[np.float32]:
    """`rows`, and then their mean, or the given one, until there are `count`."""
    if mean is None:
        mean = mean_row(lambda start, stop: rows[start:stop], len(rows))
    return np.concatenate([rows, np.broadcast_to(mean, (count - len(rows), *mean.shape))])
