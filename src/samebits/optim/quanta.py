"""The quanta of integer sums. docs/canonical-order/step.md defines each rounding.

A term is one leaf's gradient from one use of a parameter. It is rounded to whole multiples of a
quantum, one for each row of the parameter.
Sums of integers are exact, so they are the same in any order. A quantum follows the size of its
row's last gradient. If the terms saturate, or a sum is too noisy, the step is computed again.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from samebits.arithmetic import kernels, random
from samebits.arithmetic.floats import F32, Array
from samebits.compat.fixed_offsets import fixed_places
from samebits.graph.graph import Graph
from samebits.optim.clipping import UNITS
from samebits.optim.noise import Noise
from samebits.spec import Spec

SATURATED, NOT_FINITE, LARGEST = 1, 2, 0x7F800000  # the flags of `kernels.add_rounded`

LEAST, MOST = 2.0**-100, 2.0**100  # quanta

_FRACTION = 0.25  # of a term's usual value. The sum then errs by 7% of its size.
_OF_ADAPTERS = _FRACTION / 8  # Their gradients vary far more, and their sums are few bytes.
_MOST_RISE = F32(2)  # in a step, or a spike would leave the next gradient coarse
_FIRST_RISE = F32(32)  # in step 1, whose quanta are finer than most rows need
_HEADROOM = 32  # A term may be this many times the last step's largest.
_UNKNOWN = 2.0**-13  # of the largest term, for a row whose size no sum has shown
_AGREEING = 2.0**-4  # of the largest term, at most, though terms that agree have a large sum
_RESTING = 2.0**-8  # of the largest term: a row of zeros falls no further
_COARSEST = 2  # times the smallest term that AdamW remembers, whose weight then moves at 85% pace
_MOST_SINKING = F32(2**-4)  # in a step, under the floor or for a row of zeros
_NOISIEST = 3  # A gradient's norm must be this many times its error's.
_FEW_VALUES = 16
_IMPROVABLE = 2.0**-10  # of the largest term: a second try's quanta are then 8 times finer
_MOST_TERMS = 2**14  # The floor alone is then up to a thousandth of the largest term.

Peaks = Mapping[str, float]  # the largest magnitude for each parameter


class Try(NamedTuple):
    """One computation of a step. Its quanta are the state's, raised to any parameter's floor.

    If it begins `afresh`, every row of a parameter with a floor has that floor.
    """

    number: int = 1
    floors: Mapping[str, float] = {}
    afresh: bool = False

    def quanta(self, name: str, of_state: Array) -> Array:
        if not (floor := self.floors.get(name)):
            return of_state
        return np.full_like(of_state, floor) if self.afresh else np.maximum(of_state, F32(floor))


FIRST_TRY = Try()  # of every step that doesn't `measure`


class Summary(NamedTuple):
    """What the sums of a try have shown, over all leaves and rows."""

    attempt: Try
    saturated: Set[str]
    terms: Peaks  # as `term_peaks` gives them. They don't depend on the quanta.
    coarsest: Peaks  # of the try's quanta
    peaks: Mapping[str, float] = {}  # of the sums, which only an earlier spec reads
    noise: Mapping[str, Noise] = {}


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
    return {name: cap_of(graph, count) for name, count in uses.items()}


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
        places = _drawn_places if spec.unbiased_sums else fixed_places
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


def measures(spec: Spec, step: int) -> bool:
    """Whether no update has set a step's quanta, so that its first try only finds their size."""
    return spec.uncapped_sums and step <= 1 + spec.train.delay


def first_try(spec: Spec, step: int) -> Try:
    """One that measures rounds every term to zero, so its sums take no room."""
    return Try(1, dict.fromkeys(caps(spec.graph), MOST)) if measures(spec, step) else FIRST_TRY


def next_try(spec: Spec, step: int, summary: Summary) -> Try | None:
    """How to compute a step again, if it must be. The terms then fit, so there is no third try."""
    graph, terms = spec.graph, summary.terms
    if not spec.uncapped_sums or summary.attempt.number > 1 or math.inf in terms.values():
        return None
    if measures(spec, step) or (not spec.judged_sums and _is_too_coarse(graph, summary)):
        floors = {name: bounded(terms.get(name, 0) * _UNKNOWN) for name in caps(graph)}
        return Try(2, floors | dict.fromkeys(graph.router_biases, 1.0), afresh=True)
    if spec.judged_sums and (noisy := _too_noisy(spec, step, summary)):
        names = sorted(noisy | summary.saturated)
        return Try(2, {name: bounded(terms[name] * _UNKNOWN) for name in names}, afresh=True)
    if not summary.saturated:
        return None
    limits = caps(graph)
    return Try(2, {name: _floor(terms[name], limits[name]) for name in sorted(summary.saturated)})


def _too_noisy(spec: Spec, step: int, summary: Summary) -> set[str]:
    """The parameters whose gradients err by far more than usual, and needn't."""
    counts, noisy = term_counts(spec, step), set()
    small = {x.name for x in spec.graph.parameters if math.prod(x.shape) <= _FEW_VALUES}
    for name in summary.terms.keys() - spec.graph.router_biases.keys():
        term, coarsest = summary.terms[name], summary.coarsest[name]
        if coarsest <= bounded(term * _IMPROVABLE):
            continue
        gradient, error = map(int, summary.noise.get(name, Noise()))
        # A few values' terms often cancel by chance, so they are held to the size of a usual sum.
        usual = int(term * term * UNITS) * counts[name] // 16 if name in small else 0
        if coarsest > term or error * _NOISIEST**2 > max(gradient, usual):
            noisy.add(name)
    return noisy


def term_counts(spec: Spec, step: int) -> dict[str, int]:
    """How many terms each parameter's sums have in a step."""
    uses = Counter(use.parameter for use in spec.graph.uses)
    leaves = spec.leaves(step)
    return {name: count * leaves for name, count in uses.items()}


def _is_too_coarse(graph: Graph, summary: Summary) -> bool:
    """For a spec without `judged_sums`: whether some quantum is over every term of the model."""
    names = summary.terms.keys() - graph.router_biases.keys()
    largest = max([LEAST, *(summary.terms[name] for name in names)])
    return any(summary.coarsest[name] > largest for name in names)


def retried(spec: Spec, step: int, attempt: Try) -> list[str]:
    """The parameters whose quanta didn't fit, so that a step took this try."""
    return [] if measures(spec, step) else [*attempt.floors.keys() - spec.graph.router_biases]


def least(graph: Graph, name: str) -> float:
    """A parameter's quantum until it has had a term. A router's counts stay exact with 1."""
    return 1.0 if name in graph.router_biases else LEAST


class Summed(NamedTuple):
    """What a step's decision says of one parameter's sums."""

    step: int
    uses: int
    term: float  # the largest
    scale: float  # by which the optimizer multiplied them


def following(
    spec: Spec, used: Array, last: Array, gradient: Array, moments: Sequence[Array], summed: Summed
) -> Array:
    """The quanta after the `last` ones, from these rows' gradient and their updated `moments`.

    The gradient was rounded with the `used` quanta, which with a delay are a step older.
    """
    rows = np.abs(gradient).reshape(len(gradient), -1)
    totals = np.empty(len(rows), F32)
    kernels.row_sums(totals, rows)
    root = math.sqrt(spec.leaves(summed.step) * summed.uses)
    adapts = spec.judged_sums and (spec.lora or spec.graph.is_mostly_frozen)
    wanted = totals * F32((_OF_ADAPTERS if adapts else _FRACTION) / rows.shape[1] / root)
    if len(moments) == 2:  # AdamW scales each weight by itself, so it needs the smallest too.
        smallest = np.sqrt(moments[1].reshape(rows.shape).min(1))
        to_a_term = bounded(1 / max(abs(summed.scale) * root, LEAST))
        with np.errstate(over="ignore"):
            wanted = np.minimum(wanted, smallest * F32(to_a_term * _COARSEST))
    wanted = np.minimum(wanted, F32(bounded(summed.term * _AGREEING)))
    resting = np.minimum(last, F32(bounded(summed.term * _RESTING)))
    wanted = np.where(totals == 0, resting, wanted)
    # Under a quantum that no term reached, a row's sum is noise, and says nothing of its size.
    wanted = np.where(used > F32(summed.term), F32(bounded(summed.term * _UNKNOWN)), wanted)
    wanted = np.minimum(wanted, last * (_MOST_RISE if summed.step > 1 else _FIRST_RISE))
    floor = _floor(summed.term, cap_of(spec.graph, summed.uses))
    return np.asarray(np.clip(wanted, F32(floor), F32(MOST)))


def sunk(spec: Spec, quanta: Array, last: Array, squares: Array, summed: Summed) -> Array:
    """The following `quanta`, where AdamW's `squares` show rows that need far finer ones.

    All of such a row's terms may have rounded to zero, so it sinks until they show.
    """
    root = math.sqrt(spec.leaves(summed.step) * summed.uses)
    largest = np.sqrt(squares.reshape(len(quanta), -1).max(1))
    to_a_term = bounded(1 / max(abs(summed.scale) * root, LEAST))
    with np.errstate(over="ignore"):
        own = np.maximum(largest, F32(spec.optimizer.eps)) * F32(to_a_term * _FRACTION)
    lowest = np.maximum(last * _MOST_SINKING, F32(LEAST))
    return np.asarray(np.minimum(quanta, np.maximum(own, lowest)))


def _floor(term: float, cap: int) -> float:
    return bounded(term * _HEADROOM / cap)


def cap_of(graph: Graph, uses: int) -> int:
    return 2**31 >> (graph.leaves * uses).bit_length()


def bounded(quantum: float) -> float:
    return float(F32(min(max(quantum, LEAST), MOST)))
