"""The quanta of integer sums. docs/canonical-order/step.md defines each rounding.

A term is one leaf's gradient from one use of a parameter. It is rounded to whole multiples of a
quantum, one for each row of the parameter.
Sums of integers are exact, so they are the same in any order. A quantum follows the size of its
row's last gradient, and is never so fine that a leaf near the parameter's peak would saturate.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import islice
from statistics import median_low
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from samebits.arithmetic import kernels, random
from samebits.arithmetic.floats import F32, Array
from samebits.graph.graph import Graph
from samebits.spec import Spec

SATURATED, NOT_FINITE, LARGEST = 1, 2, 0x7F800000  # the flags of `kernels.add_rounded`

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
_GOLDEN = 0.618033988749895
_LEAST, _MOST = 2.0**-100, 2.0**100
_MOST_TERMS = 2**14  # The floor alone then makes a sum err by up to 0.5% of the parameter's peak.

Peaks = Mapping[str, float]  # the largest magnitude in each parameter's gradient


def flagged(flags: Mapping[str, int], flag: int) -> frozenset[str]:
    return frozenset(name for name, raised in flags.items() if raised & flag)


def merged(flags: ArrayLike) -> int:
    """The flags of several rows, or of several ranks, as one."""
    each = np.asarray(flags, np.int32)
    return int((each & LARGEST).max(initial=0) | np.bitwise_or.reduce(each & ~LARGEST))


def term_peaks(flags: Mapping[str, int]) -> dict[str, float]:
    """The largest value of a term, rounded up, for each parameter whose terms aren't all zero."""
    bits = {name: np.int32(raised & LARGEST) for name, raised in flags.items()}
    return {name: float(each.view(F32)) for name, each in bits.items() if each}


def caps(graph: Graph) -> dict[str, int]:
    """The most quanta that a leaf may add to a value, so that no sum can overflow an int32."""
    uses = Counter(use.parameter for use in graph.uses)
    return {name: _cap(graph, count) for name, count in uses.items()}


def uses_apart(spec: Spec) -> dict[str, int]:
    """How many offsets of its own each leaf has for each parameter."""
    uses = Counter(use.parameter for use in spec.graph.uses)
    return dict(uses) if spec.use_offsets else dict.fromkeys(uses, 1)


class Offsets:
    """What a step's terms add before they round. Terms that agree would otherwise err the same way.

    A parameter's offsets are evenly spaced from -0.5 to 0.5, so they cancel. Each step shuffles and
    shifts them, so each term's own is uniform: it rounds without bias, whichever others are zero.
    """

    def __init__(self, spec: Spec, step: int) -> None:
        earlier = Counter[str]()
        self._uses = []
        for use in spec.graph.uses:
            self._uses.append((use.parameter, earlier[use.parameter]))
            earlier[use.parameter] += 1
        places = _drawn_places if spec.unbiased_sums else _fixed_places
        by_count = {uses: places(spec, step, uses) for uses in set(earlier.values())}
        self._places = {name: by_count[uses] for name, uses in earlier.items()}

    def of(self, use: int, leaf: int) -> float:
        name, number = self._uses[use]
        return float(self._places[name][number, leaf]) - 0.5


def _drawn_places(spec: Spec, step: int, uses: int) -> Array:
    """A number from 0 to 1 for each use of a parameter and each leaf."""
    terms = uses * spec.leaves(step)
    words = random.words(spec.train.seed, "offsets", step, 0, 1 + terms)
    shift = (int(words[0]) + 0.5) * 2.0**-32
    return (np.argsort(words[1:], kind="stable").reshape(uses, -1) + shift) / terms


def _fixed_places(spec: Spec, step: int, uses: int) -> Array:
    """Those of a run of release 0.5.0 or earlier, which are the same in every step."""
    leaves = spec.leaves(step)
    turns = np.arange(uses)[:, None] * (_GOLDEN if spec.use_offsets else 0.0)
    return np.asarray(((np.arange(leaves) + 0.5) / leaves + turns) % 1)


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


def floors(spec: Spec, peaks: Peaks) -> dict[str, float]:
    """Each parameter's finest quantum after a step. One without a floor keeps its quanta.

    Routers' biases have none. Nor has a gradient of zeros, which says nothing of the next one.
    """
    graph = spec.graph
    sizes = _expected(graph, peaks)
    return {
        name: _bounded(sizes.get(name, 0) * _HEADROOM / cap)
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
        name: _bounded(terms[name] * _HEADROOM / cap)
        for name, cap in (caps(spec.graph) if spec.unbiased_sums else {}).items()
        if terms.get(name, 0) > peaks.get(name, 0) * _HEADROOM
        and name not in spec.graph.router_biases
    }


def with_room(wanted: Array, last: Array, term_floor: float) -> Array:
    return np.asarray(np.maximum(wanted, np.minimum(last * _MOST_RISE, F32(term_floor))))


def drifting(last: Array) -> Array:
    """The quanta after a gradient that was rounded away."""
    return np.maximum(last * _DRIFT, F32(_LEAST))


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
        cap = _cap(spec.graph, summed.uses)
        to_a_term = _bounded(1 / max(abs(summed.scale) * root, _LEAST))
        finest, coarsest = _of_use(moments, to_a_term, cap)
        peak = summed.floor * cap / _HEADROOM
        rest = np.where(totals == 0, F32(_bounded(peak * _RESTING)), F32(0))
        wanted = np.minimum(wanted, coarsest)
        wanted = np.maximum(wanted, np.minimum(last, np.maximum(finest, rest)))
    wanted = np.maximum(wanted, last * _MOST_FALL)
    if summed.step > 1:
        wanted = np.minimum(wanted, last * _MOST_RISE)
    elif spec.median_quanta:
        wanted = np.minimum(wanted, last * _FIRST_RISE)
    return np.asarray(np.clip(wanted, F32(summed.floor), F32(_MOST)))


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


def _cap(graph: Graph, uses: int) -> int:
    return 2**31 >> (graph.leaves * uses).bit_length()


def _expected(graph: Graph, peaks: Peaks) -> dict[str, float]:
    top = max((x for name, x in peaks.items() if name not in graph.router_biases), default=0.0)
    if not 0 < top < math.inf:
        return {}
    return {use.parameter: peaks.get(use.parameter) or top * _WAKING for use in graph.uses}


def _bounded(quantum: float) -> float:
    return float(F32(min(max(quantum, _LEAST), _MOST)))
