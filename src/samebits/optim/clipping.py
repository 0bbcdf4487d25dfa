"""The gradient's global norm, added exactly so that no layout changes it, and clipping by it."""

import math
from collections.abc import Iterable

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Array

# Every finite float32 is a whole multiple of 2^-149, so sums in that unit are exact integers.
UNITS = 2**149
_GUARD = 1e-6


def squares(gradient: Array) -> int | None:
    """One block's sum of squares as an exact integer, or None if it is not finite."""
    return _in_units(float(kernels.sum_squares(gradient)))


def squares_of_blocks(gradient: Array, blocks: int) -> int | None:
    """The sum of `squares` over so many equal blocks, from one call of the kernel."""
    rows = gradient.reshape(blocks, -1)
    totals = np.empty(blocks, np.float32)
    kernels.row_sums(totals, rows, rows)
    return add_squares(map(_in_units, totals.tolist()))


def _in_units(total: float) -> int | None:
    return int(total * UNITS) if math.isfinite(total) else None


def add_squares(parts: Iterable[int | None]) -> int | None:
    total = 0
    for part in parts:
        if part is None:
            return None
        total += part
    return total


def factor(norm: float, limit: float | None) -> float:
    """What a gradient of that norm is multiplied by."""
    return min(1.0, limit / (norm + _GUARD)) if limit else 1.0
