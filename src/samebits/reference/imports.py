"""Checks a model from `from_torch` against PyTorch, before a run's first step.

Both compute in float32 and without dropout: the loss, the metrics and every gradient in the
module's own mode, and the loss, the metrics and the output after `eval()`.
"""

import copy
import warnings
from collections.abc import Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from samebits import nn
from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import using_threads
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import Node, ParameterInfo
from samebits.interop.pytorch.calls import ONE_MODE
from samebits.interop.pytorch.model import Imported
from samebits.job.comparison import (
    CHOICES,
    EVAL,
    GRADIENT,
    ROWS_SEARCHED,
    Results,
    difference,
    most_rows,
    results_of,
    rows_with_a_target,
    sketch,
)
from samebits.job.definition import Job
from samebits.nn.tape import REMEMBERS
from samebits.reference.short_rows import cut_to, differ_only_in_length, short_fields
from samebits.runtime.decoding import vocabulary
from samebits.system import machine

# The relative difference of gradients and metrics that passes depends on the model's size.
_SMALL_FLOPS, _SMALL_TOLERANCE, _LARGE_TOLERANCE = 1e9, 3e-3, 2e-2


def require_as_in_pytorch(job: Job) -> None:
    """Refuses an imported model that computes something else. A job is checked only once."""
    if (model := job.unchecked.model) is None:
        return
    model = model.without_balancing(job.graph.batch)
    if model.packs_rows(job.data.fields):
        _require_documents_apart(job.graph)
    with model.eager.as_captured():
        model.capture.require_steady_constants()
    try:
        _compare(job, model)
    except Exception:
        _require_any_batch(job, model)  # Its refusal would name the cause.
        raise
    _require_any_batch(job, model)  # It comes late, since another process may be at it.
    with model.eager.as_captured():
        model.eager.require_one_mode(model.capture)
    job.unchecked.model = None


def _require_any_batch(job: Job, model: Imported) -> None:
    with model.eager.as_captured():
        model.capture.require_any_batch(job.graph.batch)


def _compare(job: Job, model: Imported) -> None:
    if job.draft.train.ramp:
        with model.eager.as_captured():
            _require_mean(job, model)
    compared, graph = _for_short_rows(job, model) or (model, job.graph)
    threads = using_threads(machine.core_count())
    with model.eager.as_captured(), model.capture.in_linear_time(), threads:
        check = partial(_check, job, compared, model.eager.set_weights(job.draft.train.precision))
        most = most_rows(graph)
        for rows in sorted({min(most, 2), most}):
            try:
                check(rows)
            except Refused:
                if rows > 1 or job.graph.batch == 1:
                    raise
                check(2)  # Code with squeeze(), say, may need more than one row.


def _for_short_rows(job: Job, model: Imported) -> tuple[Imported, Graph] | None:
    """A large model of transformers on shorter rows, with its graph, if only the length differs."""
    if not model.on_tokens or model.has_own_code():
        return None
    if not (fields := short_fields(job.graph, model.fields)):
        return None
    try:
        short = model.with_fields(fields, job.graph.batch)
        graph = _plain_graph(job, short, job.graph.batch)
    except Refused:
        return None
    if not differ_only_in_length(_plain_graph(job, model, job.graph.batch), graph):
        return None
    lengths = [each["inputs"].shape[0] for each in (fields, model.fields)]
    warnings.warn(
        f"The model is large, so it is compared with PyTorch on {lengths[0]:,} of a row's "
        f"{lengths[1]:,} tokens. Both lengths give the same operations and constants.",
        stacklevel=2,
    )
    return short, graph


def _require_documents_apart(graph: Graph) -> None:
    """The layers that decoding lets look across positions are those that take `documents`."""
    try:
        vocabulary(graph)
    except Refused as error:
        raise Refused(
            "Only a model that can generate can keep packed documents apart, so give this one "
            f"data without `documents`. {error}"
        ) from None


def _require_mean(job: Job, model: Imported) -> None:
    """A graph has the number of rows among its constants if a sum was scaled by it."""

    def numbers(rows: int) -> list[Array]:
        graph = _plain_graph(job, _resized(model, rows), rows)
        return [graph.constants[x.ints[0]].array() for x in graph.nodes if x.op == "constant"]

    small, large = numbers(job.graph.batch), numbers(2 * job.graph.batch)
    # What keeps a sum of weights from being 0 is spread over the rows, and is too small to matter.
    close = partial(np.allclose, atol=1e-6, equal_nan=True)
    if [x.shape for x in small] != [x.shape for x in large] or not all(map(close, small, large)):
        raise Refused(
            "The module's loss or one of its metrics depends on the number of rows, as a sum "
            "does, and train.ramp changes that number. Use a mean over the batch, or no ramp."
        )


def _resized(model: Imported, rows: int) -> Imported:
    resized = copy.copy(model)
    resized.read(rows)
    return resized


def _check(job: Job, model: Imported, weights: Mapping[str, ArrayLike], rows: int) -> None:
    train, order = job.draft.train, job.draft.order(job.data, Span(0, ROWS_SEARCHED + rows))
    batch = rows_with_a_target(job.graph, job.data.read, order, rows)
    if model.fields != job.data.fields:
        batch = cut_to(model.fields["inputs"].shape[0], batch)
    if model.packs_rows(job.data.fields):  # PyTorch takes each row as one document.
        batch = {**batch, "documents": np.zeros_like(batch["documents"])}
    graph = _plain_graph(job, model, train.batch)
    ours = _in_samebits(graph, model, weights, batch)
    model.eager.choices = [x for name, x in ours.items() if name.startswith(CHOICES)]
    remembers = model.eager.remembers(batch)  # before any pass has filled a cache
    theirs = _in_pytorch(graph, model, batch, jitter=False)  # It refuses a counter by its name.
    if remembers:
        raise Refused(REMEMBERS)
    model.eager.require_any_integers(batch)
    model.eager.require_plain_loss(batch)
    if not np.isfinite(theirs["loss"]):
        return  # as for rows without targets. What isn't finite is for the step to report.
    tolerance = _SMALL_TOLERANCE if graph.flops < _SMALL_FLOPS else _LARGE_TOLERANCE
    differs = partial(difference, tolerance, theirs)
    if (fault := differs(ours, theirs)) and rows < train.batch:
        # A sum over the batch is scaled for the job's batch, so it needs a graph for these rows.
        resized = _resized(model, rows)
        ours = _in_samebits(_plain_graph(job, resized, rows), resized, weights, batch)
        fault = differs(ours, theirs)
    if fault and (fault := differs(ours, _in_pytorch(graph, model, batch, jitter=True))):
        advice = (
            ONE_MODE
            if EVAL in fault
            else "Look in forward for what torch.export can't see, such as hooks or changing "
            "state, and for unusual arguments of operations."
        )
        raise Refused(f"The import differs from PyTorch on {rows} rows: the {fault}. {advice}")


def _plain_graph(job: Job, model: Imported, batch: int) -> Graph:
    """The model's graph in float32, for one row at a time, without dropout or adapters."""
    plain = {"precision": "fp32", "gradients": "fp32", "delay": 0, "leaf_rows": 1, "ramp": ()}
    graph = nn.trace(model, model.fields, replace(job.draft.train, batch=batch, **plain))
    return replace(graph, nodes=tuple(map(_without_dropout, graph.nodes)))


def _without_dropout(node: Node) -> Node:
    if node.op == "attention":
        return replace(node, floats=(node.floats[0], 0.0, *node.floats[2:]))
    return replace(node, floats=(0.0,)) if node.op == "dropout" else node


def _as_stored(model: Imported, info: ParameterInfo, source: Array) -> Array:
    return model.places[info.name].rows_in(source)[: info.rows]


def _in_samebits(
    graph: Graph, model: Imported, weights: Mapping[str, ArrayLike], batch: Mapping[str, Array]
) -> Results:
    """The import's results. It has no dropout here, so one pass stands for both modes."""

    def rows_of(info: ParameterInfo) -> Array:
        return _as_stored(model, info, np.asarray(weights[model.places[info.name].tensor]))

    return results_of(graph, rows_of, batch, with_output=bool(model.predicted))


def _in_pytorch(graph: Graph, model: Imported, batch: Mapping[str, Array], jitter: bool) -> Results:
    sketches: Results = {GRADIENT + x.name: np.zeros(()) for x in graph.parameters if x.trainable}

    def take(name: str, gradient: Array) -> None:
        parts = [info for info in graph.parameters if model.places[info.name].tensor == name]
        pieces = {info.name: _as_stored(model, info, gradient) for info in parts}
        for part, piece in (pieces or {name: np.atleast_1d(gradient)}).items():
            sketches[GRADIENT + part] = sketches.get(GRADIENT + part, 0) + sketch(piece)

    trained = model.eager.train(batch, take, jitter)
    predicted = model.predicted if graph.output is not None else None
    evaluated = model.eager.evaluate(batch, predicted, jitter)
    return trained | sketches | {name + EVAL: x for name, x in evaluated.items()}
