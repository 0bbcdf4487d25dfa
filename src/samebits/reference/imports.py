"""Checks a model from `from_torch` against PyTorch, before a run's first step.

Both compute in float32 and without dropout: the loss, the metrics and every gradient in the
module's own mode, and the loss, the metrics and the output after `eval()`. No whole gradient is
kept, only its product with a few random vectors. The numbers are from journal/import-check.md.
"""

import copy
import math
from collections.abc import Mapping
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from samebits import nn
from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import using_threads
from samebits.arithmetic.tree import Span
from samebits.calls.gradients import Writer
from samebits.calls.group import Alone
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.job.definition import Job
from samebits.models.pytorch.calls import ONE_MODE
from samebits.models.pytorch.model import Imported
from samebits.results import metrics
from samebits.runtime.program import Forward, Program
from samebits.runtime.targets import any_target
from samebits.system import machine

Results = dict[str, Array]  # by their names in the log, or by what a message calls them

_GRADIENT, _EVAL = "gradient of ", " after eval()"
# Relative differences that always pass. For gradients and metrics it depends on the model's size.
_TOLERANCES = {"loss": 1e-4, "output": 1e-3}
_SMALL_FLOPS, _SMALL_TOLERANCE, _LARGE_TOLERANCE = 1e9, 3e-3, 2e-2
_TIMES_ROUNDING = 20  # This multiple of what rounding alone changes in PyTorch passes too.
_VECTORS = 4
_MOST_ROWS, _MOST_FLOPS = 16, 2.5e11  # for a batch, which has at least one row
_ROWS_SEARCHED = 256  # for one with a target


def require_as_in_pytorch(job: Job) -> None:
    """Refuses an imported model that computes something else. A job is checked only once."""
    if (model := job.unchecked.model) is None:
        return
    _require_masks_read(job)
    batch = job.graph.batch
    with model.eager.as_captured():
        model.capture.require_any_batch(batch)
    with model.eager.as_captured(), using_threads(machine.core_count()):
        check = partial(_check, job, model, model.eager.set_weights(job.draft.train.precision))
        most = min(batch, _MOST_ROWS, int(_MOST_FLOPS / (job.graph.flops + 1)) or 1)
        for rows in sorted({min(most, 2), most}):
            try:
                check(rows)
            except Refused:
                if rows > 1 or batch == 1:
                    raise
                check(2)  # Code with squeeze(), say, may need more than one row.
    with model.eager.as_captured():
        model.capture.require_one_mode()
    job.unchecked.model = None


def _require_masks_read(job: Job) -> None:
    """Tokens say by two fields which targets count, and which tokens see each other."""
    unread = job.data.fields.keys() - job.graph.fields.keys()
    if not {"inputs", "targets"} <= job.data.fields.keys() or not unread & {"mask", "documents"}:
        return
    name = "documents" if "documents" in unread else "mask"
    rows = job.draft.order(job.data, Span(0, _ROWS_SEARCHED))
    if name == "documents" or not job.data.read(rows)["mask"].all():
        raise Refused(
            f"The data has a field named {name}, but the module's loss doesn't read it. Take "
            f"`{name}` as an argument of forward and use it, or give data without it."
        )


def _check(job: Job, model: Imported, weights: Mapping[str, Array], rows: int) -> None:
    batch, train = _rows_with_a_target(job, rows), job.draft.train
    graph = _plain_graph(job, model, train.batch)
    ours = _in_samebits(graph, model, weights, batch)
    theirs = _in_pytorch(graph, model, batch, jitter=False)
    if not np.isfinite(theirs["loss"]):
        return  # as for rows without targets. What isn't finite is for the step to report.
    tolerance = _SMALL_TOLERANCE if graph.flops < _SMALL_FLOPS else _LARGE_TOLERANCE
    difference = partial(_difference, tolerance, theirs)
    if (fault := difference(ours, theirs)) and rows < train.batch:
        # A sum over the batch is scaled for the job's batch, so it needs a graph for these rows.
        resized = copy.copy(model)
        resized.read(rows)
        scaled = _in_samebits(_plain_graph(job, resized, rows), resized, weights, batch)
        if train.ramp and not difference(scaled, theirs):
            raise Refused(
                "The module's loss or one of its metrics depends on the number of rows, as a sum "
                "does, and train.ramp changes that number. Use a mean over the batch, or no ramp."
            )
        ours = ours if train.ramp else scaled
        fault = difference(ours, theirs)
    if fault and (fault := difference(ours, _in_pytorch(graph, model, batch, jitter=True))):
        advice = (
            ONE_MODE
            if _EVAL in fault
            else "Look in forward for what torch.export can't see, such as hooks or changing "
            "state, and for unusual arguments of operations."
        )
        raise Refused(f"The import differs from PyTorch on {rows} rows: the {fault}. {advice}")


def _rows_with_a_target(job: Job, count: int) -> dict[str, Array]:
    """The first that the run will train on."""
    spec = job.draft
    rows = spec.order(job.data, Span(0, _ROWS_SEARCHED + count))
    starts = range(0, _ROWS_SEARCHED, count)
    useful = (at for at in starts if any_target(job.graph, job.data.read, rows[at : at + count]))
    return job.data.read(rows[next(useful, 0) :][:count])


def _plain_graph(job: Job, model: Imported, batch: int) -> Graph:
    """The model's graph in float32, for one row at a time, without dropout or adapters."""
    plain = {"precision": "fp32", "gradients": "fp32", "delay": 0, "leaf_rows": 1, "ramp": ()}
    graph = nn.trace(model, job.data.fields, replace(job.draft.train, batch=batch, **plain))
    nodes = [
        replace(node, floats=(*node.floats[:-1], 0.0))
        if node.op in ("dropout", "attention")
        else node
        for node in graph.nodes
    ]
    return replace(graph, nodes=tuple(nodes))


def _as_stored(model: Imported, info: ParameterInfo, source: Array) -> Array:
    place, array = model.places[info.name], np.atleast_1d(source)
    return (array.T if place.transposed else array)[place.start :][: info.rows]


def _sketch(gradient: Array) -> Array:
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
        self.sums[info.name] += _sketch(gradient)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        if len(rows):
            self.sums[self._uses[use].name][rows] += _sketch(values)


def _in_samebits(
    graph: Graph, model: Imported, weights: Mapping[str, Array], batch: Mapping[str, Array]
) -> Results:
    """Without dropout, one pass gives the results of both modes."""
    working = {}
    for info in graph.parameters:
        rows = _as_stored(model, info, weights[model.places[info.name].tensor])
        if info.shape != rows.shape:
            rows = np.concatenate([rows, np.zeros_like(rows, shape=info.shape)[info.rows :]])
        working[info.name] = np.ascontiguousarray(rows, np.float32)
    count = len(next(iter(batch.values())))
    each = [{name: batch[name][at : at + 1] for name in batch} for at in range(count)]
    sketches = _Sketches(graph)
    program = Program(graph, 1, Alone(), working, recompute=True)
    totals, named = [], []
    for row in each:
        totals.append(program.run(row, 0, 0, sketches))
        named += metrics.of_pass(program.metrics())
    del program
    sums = metrics.add_by_name(named)
    targets = metrics.divisor(graph, sums, sum(count for _, count in totals)) or 1
    results = {"loss": np.array(sum(float(loss) for loss, _ in totals) / targets)}
    results |= {name: np.array(x.mean if x.targets else 0.0) for name, x in sums.items()}
    if model.predicted and graph.output is not None:
        from samebits.models.pytorch.eager import sample

        forward = Forward(graph, [graph.output], 1, Alone(), working)
        samples = [sample(forward.run(row)[0], at, count) for at, row in enumerate(each)]
        results["output"] = np.concatenate(samples)
    trained = (x for x in graph.parameters if x.trainable)
    return results | {
        _GRADIENT + x.name: sketches.sums[x.name][: x.rows] / targets for x in trained
    }


def _in_pytorch(graph: Graph, model: Imported, batch: Mapping[str, Array], jitter: bool) -> Results:
    sketches: Results = {_GRADIENT + x.name: np.zeros(()) for x in graph.parameters if x.trainable}

    def take(name: str, gradient: Array) -> None:
        parts = [info for info in graph.parameters if model.places[info.name].tensor == name]
        pieces = {info.name: _as_stored(model, info, gradient) for info in parts}
        for part, piece in (pieces or {name: np.atleast_1d(gradient)}).items():
            sketches[_GRADIENT + part] = sketches.get(_GRADIENT + part, 0) + _sketch(piece)

    trained = model.eager.train(batch, take, jitter)
    predicted = model.predicted if graph.output is not None else None
    evaluated = model.eager.evaluate(batch, predicted, jitter)
    return trained | sketches | {name + _EVAL: x for name, x in evaluated.items()}


def _norm(array: Any) -> float:
    return math.sqrt(np.square(array, dtype=np.float64).sum())


def _difference(tolerance: float, theirs: Results, ours: Results, jittered: Results) -> str | None:
    """What is further from PyTorch's than rounding explains. What we don't have counts as zero."""
    norms = [_norm(x) for name, x in theirs.items() if name.startswith(_GRADIENT)]
    largest = max(filter(math.isfinite, norms), default=0)
    for name in theirs:
        kind = name.removesuffix(_EVAL)
        sides = ours.get(kind, 0.0), theirs[name], jittered.get(name, 0.0)
        found, wanted, other = np.broadcast_arrays(*sides)
        known = np.isfinite(wanted)
        size, gap = _norm(wanted[known]), _norm((found - wanted)[known])
        if kind in _TOLERANCES:
            allowed = _TOLERANCES[kind] * size + 1e-6
        elif kind.startswith(_GRADIENT):  # Some, as of the keys' bias, are nothing but rounding.
            allowed = tolerance * size + 1e-5 * largest + 1e-7
        else:  # A metric such as an accuracy jumps where rounding breaks a tie.
            allowed = tolerance * max(size, 1)
        if not gap <= allowed + _TIMES_ROUNDING * _norm(np.nan_to_num(other - wanted)[known]):
            name = name.replace("train/", "metric ", 1)
            if wanted.ndim == 0:
                return f"{name} is {found:.6g}, where PyTorch has {wanted:.6g}"
            return f"{name} is off by {gap / max(size, _norm(found[known])):.1%}"
    return None
