"""Computes a graph on a few rows, and compares the results with others.

No whole gradient is kept, only its product with a few random vectors. The numbers are from
journal/import-check.md.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.calls.gradients import Writer
from samebits.calls.group import Alone
from samebits.graph.graph import Graph, needed_nodes
from samebits.graph.nodes import ParameterInfo
from samebits.interop.pytorch.calls import sample
from samebits.job.segment_passes import passes_by_segment
from samebits.results import metrics
from samebits.runtime.program import Forward
from samebits.runtime.targets import any_target, has_weight

Results = dict[str, Array]  # by their names in the log, or by what a message calls them

GRADIENT, EVAL = "gradient of ", " after eval()"
CHOICES = "choices of node "
ROWS_SEARCHED = 256  # for one with a target
# Relative differences that always pass. For gradients and metrics the caller says.
_TOLERANCES = {"loss": 1e-4, "output": 1e-3}
_TIMES_ROUNDING = 20  # This multiple of what rounding alone changes in PyTorch passes too.
_VECTORS = 4
_MOST_ROWS, _MOST_FLOPS = 16, 2.5e11


def most_rows(graph: Graph, wanted: int | None = None) -> int:
    """How many rows a comparison can afford, by default of one batch. It is at least one."""
    wanted = wanted or min(graph.batch, _MOST_ROWS)
    return min(wanted, int(_MOST_FLOPS / (graph.flops + 1)) or 1)


def in_float32(graph: Graph) -> Graph:
    """The graph as a comparison runs it: in float32, and one row at a time."""
    parameters = tuple(replace(info, downcast=False) for info in graph.parameters)
    return replace(graph, precision="fp32", gradients="fp32", leaf_rows=1, parameters=parameters)


def rows_with_a_target(
    graph: Graph, read: Callable[[Array], dict[str, Array]], order: Array, count: int
) -> dict[str, Array]:
    """The first `count` neighbours in `order` that have one and some weight, or else its start."""
    for at in range(0, ROWS_SEARCHED, count):
        rows = order[at : at + count]
        if any_target(graph, read, rows) and has_weight(graph, read(rows)):
            return read(rows)
    return read(order[:count])


def sketch(gradient: Array) -> Array:
    """Differences between such products are about as large as those between the gradients."""
    matrix = gradient.reshape(len(gradient), -1)
    vectors = np.random.default_rng(0).standard_normal((matrix.shape[1], _VECTORS), np.float32)
    return np.asarray(np.einsum("ij,kj->ik", matrix, np.ascontiguousarray(vectors.T)))


class _Sketches:
    """An accumulator that adds up each parameter's sketch."""

    def __init__(self, graph: Graph) -> None:
        infos = {info.name: info for info in graph.parameters}
        self._uses = [infos[use.parameter] for use in graph.uses]
        self.sums = {info.name: np.zeros((info.shape[0], _VECTORS)) for info in self._uses}
        sizes = [math.prod(info.shape) for info in self._uses]
        self._scratch = np.zeros(max(sizes, default=0), np.float32)

    def dense(self, use: int, writer: Writer) -> None:
        info = self._uses[use]
        gradient = self._scratch[: math.prod(info.shape)].reshape(info.shape)
        writer(gradient, ())()
        self.sums[info.name] += sketch(gradient)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        if len(rows):
            self.sums[self._uses[use].name][rows] += sketch(values)


def results_of(
    graph: Graph,
    rows_of: Callable[[ParameterInfo], Array],
    batch: Mapping[str, Array],
    with_output: bool,
) -> Results:
    """The loss, metrics and gradient sketches of a float32 graph whose leaves have one row.

    `rows_of` gives each parameter's values.
    """
    count = len(next(iter(batch.values())))
    rows = [{name: batch[name][at : at + 1] for name in batch} for at in range(count)]
    names = {at: f"{CHOICES}{at}" for at in _tops(graph, [graph.loss])}
    if with_output and graph.output is not None:
        names[graph.output] = "output"
    by_row: dict[str, list[Array]] = {name: [] for name in names.values()}

    def take(node: int, row: int, value: Array) -> None:
        kept = sample(value, row, count) if node == graph.output else value.copy()
        by_row[names[node]].append(kept)

    sketches = _Sketches(graph)
    totals, named = passes_by_segment(graph, rows_of, rows, sketches, names, take)
    sums = metrics.add_by_name(named)
    targets = metrics.divisor(graph, sums, sum(count for _, count in totals)) or 1
    results = {"loss": np.array(sum(float(loss) for loss, _ in totals) / targets)}
    results |= {name: np.nan_to_num(np.array(x)) for name, x in metrics.means(graph, sums).items()}
    results |= {name: np.concatenate(values) for name, values in by_row.items()}
    trained = (x for x in graph.parameters if x.trainable)
    return results | {GRADIENT + x.name: sketches.sums[x.name][: x.rows] / targets for x in trained}


def _tops(graph: Graph, results: Sequence[int]) -> list[int]:
    """The `top` nodes that choose experts for these results."""
    nodes = (graph.nodes[at] for at in needed_nodes(graph.nodes, results))
    chosen = [node.inputs[2] for node in nodes if node.op == "expert_linear"]
    behind = needed_nodes(graph.nodes, chosen) if chosen else []
    return [at for at in behind if graph.nodes[at].op == "top"]


def choices_of(
    graph: Graph, weights: Mapping[str, Array], row: Mapping[str, Array], results: Sequence[int]
) -> dict[int, Array]:
    """For one row, the value of each `top` node that chooses experts for these results."""
    if not (tops := _tops(graph, results)):
        return {}
    return dict(zip(tops, Forward(graph, tops, 1, Alone(), weights).run(row), strict=True))


def _norm(array: Any) -> float:
    return math.sqrt(np.square(array, dtype=np.float64).sum())


def difference(tolerance: float, theirs: Results, ours: Results, jittered: Results) -> str | None:
    """What is further from `theirs` than rounding explains. What we don't have counts as zero."""
    norms = [_norm(x) for name, x in theirs.items() if name.startswith(GRADIENT)]
    largest = max(filter(math.isfinite, norms), default=0)
    for name in theirs:
        kind = name.removesuffix(EVAL)
        sides = ours.get(kind, 0.0), theirs[name], jittered.get(name, 0.0)
        found, wanted, other = np.broadcast_arrays(*sides)
        known = np.isfinite(wanted)
        size, gap = _norm(wanted[known]), _norm((found - wanted)[known])
        if kind in _TOLERANCES:
            allowed = _TOLERANCES[kind] * size + 1e-6
        elif kind.startswith(GRADIENT):  # Some, as of the keys' bias, are nothing but rounding.
            allowed = tolerance * size + 1e-5 * largest + 1e-7
        else:  # A metric such as an accuracy jumps where rounding breaks a tie.
            allowed = tolerance * max(size, 1)
        if not gap <= allowed + _TIMES_ROUNDING * _norm(np.nan_to_num(other - wanted)[known]):
            name = name.replace("train/", "metric ", 1)
            if wanted.ndim == 0:
                return f"{name} is {found:.6g}, where PyTorch has {wanted:.6g}"
            return f"{name} is off by {gap / max(size, _norm(found[known])):.1%}"
    return None
