"""The quanta of integer sums. docs/canonical-order/step.md defines each rounding.

A term is one leaf's gradient from one use of a parameter. It is rounded to whole multiples of a
quantum, one for each row of the parameter.
Sums of integers are exact, so they are the same in any order. A quantum follows the size of its
row's last gradient, and is never so fine that a leaf near the parameter's peak would saturate.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import islice
from statistics import median_low

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import F32, Array
from samebits.graph.graph import Graph
from samebits.spec import Spec

SATURATED, NOT_FINITE = 1, 2  # the flags of `kernels.add_rounded`

_FRACTION = 0.25  # of a term's usual value. The sum then errs by 7% of its size.
_MOST_RISE = F32(2)  # in a step, or a spike would leave the next gradient coarse
_FIRST_RISE = F32(32)  # in step 1, whose quanta are finer than most rows need
_MOST_FALL = F32(0.25)  # or a sum that happens to cancel would leave the next no room
_HEADROOM = 8  # a leaf may be this many times the peak of the whole last gradient
_WAKING = 2.0**-6  # a parameter whose gradient is zero expects this part of the model's peak
_FIRST = 2.0**-13  # of a leaf's peak, before any row's size is known
_MEASURED = 3  # leaves, of which one may be an outlier
_GOLDEN = 0.618033988749895
_LEAST, _MOST = 2.0**-100, 2.0**100
_MOST_TERMS = 2**14  # The floor alone then makes a sum err by up to 0.5% of the parameter's peak.

Peaks = Mapping[str, float]  # the largest magnitude in each parameter's gradient


def caps(graph: Graph) -> dict[str, int]:
    """The most quanta that a leaf may add to a value, so that no sum can overflow an int32."""
    uses = Counter(use.parameter for use in graph.uses)
    return {name: 2**31 >> (graph.leaves * count).bit_length() for name, count in uses.items()}


def uses_apart(spec: Spec) -> dict[str, int]:
    """How many offsets of its own each leaf has for each parameter."""
    uses = Counter(use.parameter for use in spec.graph.uses)
    return dict(uses) if spec.use_offsets else dict.fromkeys(uses, 1)


class Offsets:
    """What a term adds before it rounds. Terms that agree would otherwise all err the same way.

    One use's leaves have offsets evenly spaced from -0.5 to 0.5. Each further use of the parameter
    turns them on by the golden ratio, which spreads any run of one leaf's uses nearly as evenly.
    """

    def __init__(self, spec: Spec) -> None:
        earlier = Counter[str]()
        self._turns = []
        for use in spec.graph.uses:
            self._turns.append(earlier[use.parameter] * _GOLDEN if spec.use_offsets else 0.0)
            earlier[use.parameter] += 1

    def of(self, use: int, leaf: int, leaves: int) -> float:
        return ((leaf + 0.5) / leaves + self._turns[use]) % 1 - 0.5


def too_many_terms(graph: Graph) -> str | None:
    """Why a new run can't have integer sums, if it can't."""
    name, uses = Counter(use.parameter for use in graph.uses).most_common(1)[0]
    if not graph.integer_sums or graph.leaves * uses <= _MOST_TERMS:
        return None
    advice = "Raise train.leaf_rows, or use" if uses <= _MOST_TERMS else "Use"
    return (
        f"Integer sums would add {graph.leaves * uses:,} terms for {name}: {uses:,} for each of "
        f"{graph.leaves:,} leaves. Over {_MOST_TERMS:,}, 32 bits are too few to keep them precise. "
        f'{advice} train.gradients = "fp32".'
    )


def gradient(out: Array, sums: Array, quanta: Array) -> None:
    """The float32 gradient that some rows' integer sums stand for."""
    by_row = quanta.reshape(-1, *[1] * (sums.ndim - 1))
    with np.errstate(over="ignore"):  # the step's totals report what isn't finite
        np.multiply(sums, by_row, out=out, dtype=F32)


def peak(gradient: Array) -> float:
    """The largest magnitude, which is infinite if any value isn't finite."""
    found = float(np.maximum(gradient.max(initial=0), -gradient.min(initial=0)))
    return found if math.isfinite(found) else math.inf


def first_leaves(spec: Spec) -> range:
    """The leaves of step 1 that may be measured. A lone one is compared with the rows after it.

    A feed has yet to make those rows, so there it is measured alone.
    """
    leaves = spec.leaves(1)
    return range(_MEASURED if spec.median_quanta and leaves == 1 and not spec.fed else leaves)


def first(spec: Spec, by_leaf: Iterable[Peaks]) -> dict[str, float]:
    """Each parameter's quantum for all its rows, from step 1's first leaves with a gradient."""
    names = caps(spec.graph)
    sizes = filter(None, (_expected(spec.graph, peaks) for peaks in by_leaf))
    measured = list(islice(sizes, _MEASURED if spec.median_quanta else 1))
    measured = measured or [dict.fromkeys(names, 1.0)]
    quanta = {
        name: _bounded(median_low(each[name] for each in measured) * _FIRST) for name in names
    }
    return quanta | dict.fromkeys(spec.graph.router_biases, 1.0)  # so that counts stay exact


def floors(graph: Graph, peaks: Peaks) -> dict[str, float]:
    """Each parameter's finest quantum after a step. After sums of all zeros, it's the least.

    Routers' biases have none, and so keep their quanta.
    """
    sizes = _expected(graph, peaks)
    floors = {x: _bounded(sizes.get(x, 0) * _HEADROOM / cap) for x, cap in caps(graph).items()}
    return {name: floor for name, floor in floors.items() if name not in graph.router_biases}


def following(
    spec: Spec, last: Array, gradient: Array, floor: float, terms: int, step: int
) -> Array:
    """The quanta that come after the `last` ones, for these rows of a step's gradient."""
    rows = np.abs(gradient).reshape(len(gradient), -1)
    wanted = np.empty(len(rows), F32)
    kernels.row_sums(wanted, rows)
    wanted *= F32(_FRACTION / rows.shape[1] / math.sqrt(terms))
    wanted = np.maximum(wanted, last * _MOST_FALL)
    if step > 1:
        wanted = np.minimum(wanted, last * _MOST_RISE)
    elif spec.median_quanta:
        wanted = np.minimum(wanted, last * _FIRST_RISE)
    return np.clip(wanted, F32(floor), F32(_MOST))


def _expected(graph: Graph, peaks: Peaks) -> dict[str, float]:
    top = max((x for name, x in peaks.items() if name not in graph.router_biases), default=0.0)
    if not 0 < top < math.inf:
        return {}
    return {use.parameter: peaks.get(use.parameter) or top * _WAKING for use in graph.uses}


def _bounded(quantum: float) -> float:
    return float(F32(min(max(quantum, _LEAST), _MOST)))
