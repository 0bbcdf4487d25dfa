"""How much of a parameter's gradient may be the rounding of its integer sums.

docs/canonical-order/step.md defines the estimate. Its sums are exact, so any division of the rows
among owners gives the same.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import F32, Array

_VARIANCE = 1 / 6  # of one term's rounding, in squared quanta
_LARGEST = np.finfo(F32).max


class Noise(NamedTuple):
    """The squared norms of some rows' gradient and of its error, in `clipping.UNITS`.

    They are too large for MessagePack, so they travel in decimal.
    """

    gradient: str = "0"
    error: str = "0"


def of_rows(gradient: Array, quanta: Array, terms: int) -> Noise:
    """A row with fewer terms errs by less, so no row's error counts for more than the row."""
    rows = gradient.reshape(len(gradient), -1)
    squares = np.empty(len(rows), F32)
    kernels.row_sums(squares, rows, rows)
    squares = np.fmin(squares, _LARGEST)
    with np.errstate(over="ignore"):
        errors = quanta * quanta * F32(rows.shape[1] * terms * _VARIANCE)
    return Noise(str(_exact_sum(squares)), str(_exact_sum(np.minimum(errors, squares))))


def add(parts: Iterable[Noise]) -> Noise:
    gradient = error = 0
    for part in parts:
        gradient += int(part.gradient)
        error += int(part.error)
    return Noise(str(gradient), str(error))


def add_by_name(parts: Iterable[tuple[str, Noise]]) -> dict[str, Noise]:
    total: dict[str, Noise] = {}
    for name, part in parts:
        total[name] = add([total[name], part]) if name in total else part
    return total


def _exact_sum(values: Array) -> int:
    """Of finite float32 values that aren't negative. Float64 holds 2^29 mantissas' sum exactly."""
    bits = values.view(np.int32)
    shifts = np.maximum(bits >> 23, 1) - 1
    sums = np.bincount(shifts, weights=bits - (shifts << 23))
    return sum(int(sums[shift]) << shift for shift in np.flatnonzero(sums).tolist())
