"""The quanta of a spec without `uncapped_sums`, as releases up to 0.6.0 wrote them.

Such a run measures its first quanta before step 1, and applies a step whose terms were capped.
docs/canonical-order/earlier-sums.md defines each rounding.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import islice
from statistics import median_low
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import F32, Array
from samebits.graph.graph import Graph
from samebits.optim.quanta import LEAST, MOST, Peaks, bounded, cap_of, caps
from samebits.spec import Spec

_FRACTION = 0.25  # of a term's usual value. The sum then errs by 7% of its size.
_MOST_RISE = F32(2)  # in a step, or a spike would leave the next gradient coarse
_FIRST_RISE = F32(32)  # in step 1, whose quanta are finer than most rows need
_MOST_FALL = F32(0.25)  # or a sum that happens to cancel would leave the next no room
_DRIFT = F32(63 / 64)  # about as slowly as AdamW forgets a large gradient
_HEADROOM = 8  # a leaf may be this many times the peak of the whole last gradient
_WAKING = 2.0**-6  # a parameter whose gradient is zero expects this part of the model's peak
_FIRST = 2.0**-13  # of a leaf's peak, before any row's size is known
_RESTING = 2.0**-8  # of the parameter's peak: a row of zeros falls no further
_ROOM = 1024  # times the largest term that a row's moments remember, since those fade
_COARSEST = 2  # times the smallest. That weight then moves at about 85% of its pace.
_MEASURED = 3  # leaves, of which one may be an outlier


def needs_first(spec: Spec, step: int) -> bool:
    """Whether `first` must fill the quanta before this step."""
    return step == 1 and spec.graph.integer_sums and not spec.uncapped_sums


def uses_apart(spec: Spec) -> dict[str, int]:
    """How many offsets of its own each leaf has for each parameter."""
    uses = Counter(use.parameter for use in spec.graph.uses)
    return dict(uses) if spec.use_offsets else dict.fromkeys(uses, 1)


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
    quanta = {name: bounded(median_low(each[name] for each in measured) * _FIRST) for name in names}
    return quanta | dict.fromkeys(spec.graph.router_biases, 1.0)  # so that counts stay exact


def floors(spec: Spec, peaks: Peaks) -> dict[str, float]:
    """Each parameter's finest quantum after a step. One without a floor keeps its quanta.

    Routers' biases have none. Nor has a gradient of zeros, which says nothing of the next one.
    """
    graph = spec.graph
    sizes = _expected(graph, peaks)
    return {
        name: bounded(sizes.get(name, 0) * _HEADROOM / cap)
        for name, cap in caps(graph).items()
        if name not in graph.router_biases and (peaks.get(name) or not spec.unbiased_sums)
    }


def rounded_away(spec: Spec, peaks: Peaks, terms: Peaks) -> tuple[str, ...]:
    """The parameters whose sums are all zero, although their `terms` are not."""
    names = set(terms).difference(spec.graph.router_biases) if spec.unbiased_sums else ()
    return tuple(sorted(name for name in names if not peaks.get(name)))


def term_floors(spec: Spec, peaks: Peaks, terms: Peaks) -> dict[str, float]:
    """The quanta that leave room for the terms of each parameter whose terms have cancelled."""
    return {
        name: bounded(terms[name] * _HEADROOM / cap)
        for name, cap in (caps(spec.graph) if spec.unbiased_sums else {}).items()
        if terms.get(name, 0) > peaks.get(name, 0) * _HEADROOM
        and name not in spec.graph.router_biases
    }


def with_room(wanted: Array, last: Array, term_floor: float) -> Array:
    return np.asarray(np.maximum(wanted, np.minimum(last * _MOST_RISE, F32(term_floor))))


def drifting(last: Array) -> Array:
    """The quanta after a gradient that was rounded away."""
    return np.maximum(last * _DRIFT, F32(LEAST))


class Summed(NamedTuple):
    """What a step's decision says of one parameter's sums."""

    step: int
    uses: int
    floor: float
    scale: float  # by which the optimizer multiplied them


def following(
    spec: Spec, last: Array, gradient: Array, moments: Sequence[Array], summed: Summed
) -> Array:
    """The quanta after the `last` ones, from these rows' gradient and their updated `moments`."""
    rows = np.abs(gradient).reshape(len(gradient), -1)
    totals = np.empty(len(rows), F32)
    kernels.row_sums(totals, rows)
    root = math.sqrt(spec.leaves(summed.step) * summed.uses)
    wanted = totals * F32(_FRACTION / rows.shape[1] / root)
    if spec.unbiased_sums:
        cap = cap_of(spec.graph, summed.uses)
        to_a_term = bounded(1 / max(abs(summed.scale) * root, LEAST))
        finest, coarsest = _of_use(moments, to_a_term, cap)
        peak = summed.floor * cap / _HEADROOM
        rest = np.where(totals == 0, F32(bounded(peak * _RESTING)), F32(0))
        wanted = np.minimum(wanted, coarsest)
        wanted = np.maximum(wanted, np.minimum(last, np.maximum(finest, rest)))
    wanted = np.maximum(wanted, last * _MOST_FALL)
    if summed.step > 1:
        wanted = np.minimum(wanted, last * _MOST_RISE)
    elif spec.median_quanta:
        wanted = np.minimum(wanted, last * _FIRST_RISE)
    return np.asarray(np.clip(wanted, F32(summed.floor), F32(MOST)))


@np.errstate(over="ignore")
def _of_use(moments: Sequence[Array], to_a_term: float, cap: int) -> tuple[Array, Array]:
    """The finest and the coarsest quantum that serve each row's optimizer.

    A gradient that the moments remember may come again, and needs room. AdamW scales each weight
    by itself, so it needs the smallest too.
    """
    moment = moments[-1].reshape(len(moments[-1]), -1)
    if len(moments) == 1:  # a velocity
        largest = np.abs(moment).max(1)
        smallest = np.full_like(largest, np.inf)
    else:
        largest = np.sqrt(moment.max(1))
        smallest = np.sqrt(moment.min(1))
    return largest * F32(to_a_term * _ROOM / cap), smallest * F32(to_a_term * _COARSEST)


def _expected(graph: Graph, peaks: Peaks) -> dict[str, float]:
    top = max((x for name, x in peaks.items() if name not in graph.router_biases), default=0.0)
    if not 0 < top < math.inf:
        return {}
    return {use.parameter: peaks.get(use.parameter) or top * _WAKING for use in graph.uses}
