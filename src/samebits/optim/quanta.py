"""The quanta of integer sums. docs/canonical-order/step.md defines each rounding.

Each leaf's gradient is rounded to whole multiples of a quantum, one for each row of a parameter.
Sums of integers are exact, so they are the same in any order. A quantum follows the size of its
row's last gradient, and is never so fine that a leaf near the parameter's peak would saturate.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import F32, Array
from samebits.graph.graph import Graph

SATURATED, NOT_FINITE = 1, 2  # the flags of `kernels.add_rounded`

_FRACTION = 0.25  # of a leaf's usual value. The sum then errs by 7% of its mean magnitude.
_MOST_RISE = F32(2)  # in a step, or a spike would leave the next gradient coarse
_MOST_FALL = F32(0.25)  # or a sum that happens to cancel would leave the next no room
_HEADROOM = 8  # a leaf may be this many times the peak of the whole last gradient
_WAKING = 2.0**-6  # a parameter whose gradient is zero expects this part of the model's peak
_FIRST = 2.0**-13  # of the first leaf's peak, before any row's size is known
_LEAST, _MOST = 2.0**-100, 2.0**100

Peaks = Mapping[str, float]  # the largest magnitude in each parameter's gradient


def caps(graph: Graph) -> dict[str, int]:
    """The most quanta that a leaf may add to a value, so that no sum can overflow an int32."""
    uses = Counter(use.parameter for use in graph.uses)
    return {name: 2**31 >> (graph.leaves * count).bit_length() for name, count in uses.items()}


def offset(leaf: int, leaves: int) -> float:
    """What a leaf adds before it rounds. Leaves that agree would otherwise all err the same way."""
    return (leaf + 0.5) / leaves - 0.5


def gradient(out: Array, sums: Array, quanta: Array) -> None:
    """The float32 gradient that some rows' integer sums stand for."""
    by_row = quanta.reshape(-1, *[1] * (sums.ndim - 1))
    with np.errstate(over="ignore"):  # the step's totals report what isn't finite
        np.multiply(sums, by_row, out=out, dtype=F32)


def peak(gradient: Array) -> float:
    """The largest magnitude, which is infinite if any value isn't finite."""
    found = float(np.maximum(gradient.max(initial=0), -gradient.min(initial=0)))
    return found if math.isfinite(found) else math.inf


def first(graph: Graph, by_leaf: Iterable[Peaks]) -> dict[str, float]:
    """Each parameter's quantum for all its rows, from step 1's first leaf that has a gradient."""
    sizes = (_expected(graph, peaks) for peaks in by_leaf)
    expected = next(filter(None, sizes), dict.fromkeys(caps(graph), 1.0))
    return {name: _bounded(size * _FIRST) for name, size in expected.items()}


def floors(graph: Graph, peaks: Peaks) -> dict[str, float]:
    """Each parameter's finest quantum after a step. After sums of all zeros, it's the least."""
    sizes = _expected(graph, peaks)
    return {x: _bounded(sizes.get(x, 0) * _HEADROOM / cap) for x, cap in caps(graph).items()}


def following(last: Array, gradient: Array, floor: float, leaves: int, step: int) -> Array:
    """The quanta that come after the `last` ones, for these rows of a step's gradient."""
    rows = np.abs(gradient).reshape(len(gradient), -1)
    wanted = np.empty(len(rows), F32)
    kernels.row_sums(wanted, rows)
    wanted *= F32(_FRACTION / rows.shape[1] / math.sqrt(leaves))
    wanted = np.maximum(wanted, last * _MOST_FALL)
    if step > 1:
        wanted = np.minimum(wanted, last * _MOST_RISE)
    return np.clip(wanted, F32(floor), F32(_MOST))


def _expected(graph: Graph, peaks: Peaks) -> dict[str, float]:
    top = max(peaks.values(), default=0.0)
    if not 0 < top < math.inf:
        return {}
    return {use.parameter: peaks.get(use.parameter) or top * _WAKING for use in graph.uses}


def _bounded(quantum: float) -> float:
    return float(F32(min(max(quantum, _LEAST), _MOST)))
