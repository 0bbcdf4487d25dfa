"""Looks inside any step of a run, by computing it again."""

import math
import operator
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import reduce
from os import PathLike
from typing import Any

import numpy as np
from msgspec import Struct

from samebits import config
from samebits import job as jobs
from samebits.arithmetic import selftest
from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import using_threads
from samebits.audit import replay
from samebits.audit.dissection import BadValue, Dissection, Found, Statistics
from samebits.audit.inputs import Mismatch
from samebits.audit.receipts import Difference
from samebits.audit.status import Run
from samebits.audit.stretches import Stretch
from samebits.data import tokenizer_of
from samebits.data.tokenizer import Tokenizer, load_tokenizer
from samebits.errors import Refused, SamebitsError
from samebits.reference.plain.interpreter import Leaf
from samebits.state.record import StepRecord
from samebits.store import RunLog
from samebits.store.log import committed
from samebits.system import machine, processes, shared
from samebits.text import printable
from samebits.training.local import Start


class Row(Struct, frozen=True):
    """Row `place` of the batch, which is row `number` of its `source`, or of all the data.

    `loss` is the mean over its `targets`. `grad_norm` is the norm of what its leaf adds to the
    step's gradient. `tokens` are a language model's inputs and last target, and `text` is theirs.
    """

    place: int
    source: str | None
    number: int
    loss: float | None
    targets: int
    grad_norm: float
    tokens: tuple[int, ...] | None
    text: str | None


class Layer(Struct, frozen=True):
    """A module's output or a parameter, and its gradient if it has one."""

    name: str
    values: Statistics
    gradient: Statistics | None


class Inspection:
    """One step. Gradients are those of its mean loss, before clipping.

    `loss` and `grad_norm` are as in a `StepRecord`. `logged` says that the log has the same ones.
    """

    def __init__(
        self,
        parts: Dissection,
        masters: dict[str, Array],
        tokenizer: Tokenizer | None,
        threads: int,
        on_progress: Callable[[int, int], None],
    ) -> None:
        self._parts, self._masters, self._threads = parts, masters, threads
        self.step, self.logged = parts.step, False
        seen = _Survey(parts, on_progress)
        with using_threads(threads):
            sums = parts.sums(seen.add)
        self._gradients = parts.by_parameter(sums.by_use)
        squares = parts.squares(self._gradients)
        decision = parts.decide(sums, squares)
        self.loss, self.grad_norm, self.tokens = decision.loss, decision.grad_norm, sums.targets
        targets = parts.divisor(sums) or 1
        self.rows, self.layers = seen.rows(tokenizer, targets), seen.layers(targets)
        self.parameters = [
            Layer(
                info.name,
                Statistics.of(self.weight(info.name)),
                Statistics.of(self.gradient(info.name)) if info.trainable else None,
            )
            for info in parts.graph.parameters
        ]
        overflows = [] if np.isfinite(sums.loss) else ["the loss"]
        overflows += [f"the gradient of {name}" for name, x in squares.items() if x is None]
        self.non_finite: BadValue | None = None
        if seen.bad:
            self.non_finite = min(seen.bad, key=lambda found: found.when).value
        elif overflows:
            self.non_finite = BadValue("sum", overflows[0], "inf")

    @property
    def names(self) -> list[str]:
        """Every name that `activation` takes."""
        return list(self._parts.names)

    def weight(self, name: str) -> Array:
        """A parameter's master weights as the step found them."""
        rows = {info.name: info.rows for info in self._parts.graph.parameters}
        if name not in rows:
            raise Refused(f"The model has no parameter {name!r}. `parameters` lists them.")
        return self._masters[name][: rows[name]].copy()

    def activation(self, name: str, rows: int | Sequence[int] | None = None) -> Array:
        """A named value, for these places in the batch, or for all. They are computed again."""
        index = self._parts.node(name)
        return self._of_rows(index, rows, lambda leaf: leaf.values[index])

    def gradient(self, name: str, rows: int | Sequence[int] | None = None) -> Array:
        """The gradient of a parameter, or of a value that `activation` gives."""
        targets = np.float32(max(self.tokens, 1))
        no_gradient = Refused(
            f"{name} has no gradient: it is frozen, or nothing trains through it."
        )
        if info := next((x for x in self._parts.graph.parameters if x.name == name), None):
            if rows is not None:
                raise Refused(f"{name} is a parameter, whose gradient is over the whole batch.")
            if name not in self._gradients:
                raise no_gradient
            return self._gradients[name][: info.rows] / targets
        index = self._parts.node(name, self._masters)

        def of(leaf: Leaf) -> Array:
            leaf.backward()
            if index not in leaf.gradients:
                raise no_gradient
            return leaf.gradients[index] / targets

        return self._of_rows(index, rows, of)

    def _of_rows(
        self, index: int, rows: int | Sequence[int] | None, of: Callable[[Leaf], Array]
    ) -> Array:
        parts, graph = self._parts, self._parts.graph
        places = np.arange(parts.rows) if rows is None else np.atleast_1d(rows)
        if places.dtype.kind not in "iu" or not 0 <= places.min() <= places.max() < parts.rows:
            raise Refused(f"rows must be places from 0 to {parts.rows - 1}, not {rows!r:.60}.")
        kind = graph.types[index]
        shared.require_memory(4 * kind.size // graph.batch * len(places), "Holding so many rows")
        out = np.empty((len(places), kind.shape[0] // graph.batch, *kind.shape[1:]), kind.dtype)
        leaves, within = np.divmod(places, graph.leaf_rows)
        with using_threads(self._threads):
            for number in np.unique(leaves).tolist():
                by_row = of(parts.leaf(number)).reshape(graph.leaf_rows, *out.shape[1:])
                out[leaves == number] = by_row[within[leaves == number]]
        return out.reshape(-1, *kind.shape[1:])


class _Survey:
    """What is kept of each leaf."""

    def __init__(self, parts: Dissection, on_progress: Callable[[int, int], None]) -> None:
        self._parts, self._on_progress = parts, on_progress
        self.bad: list[Found] = []
        self._rows: list[tuple[float, int, float]] = []
        # Of the modules that end with one node, the innermost names it.
        self._names = {i: name for name, i in sorted(parts.outputs.items(), key=lambda x: x[::-1])}
        self._values: dict[int, Statistics] = defaultdict(Statistics)
        self._gradients: dict[int, Statistics] = defaultdict(Statistics)

    def add(self, number: int, leaf: Leaf, by_use: list[Array]) -> None:
        if found := self._parts.first_bad_value(number, leaf, by_use):
            self.bad.append(found)
        for index in self._names:
            self._values[index] = self._values[index].joined(Statistics.of(leaf.values[index]))
            if (gradient := leaf.gradients.get(index)) is not None:
                self._gradients[index] = self._gradients[index].joined(Statistics.of(gradient))
        terms = defaultdict(list)  # Only a parameter with several uses needs a new array.
        for use, value in zip(self._parts.graph.uses, by_use, strict=True):
            terms[use.parameter].append(value.reshape(-1))
        gradients = (reduce(np.add, each) for each in terms.values())
        norm = math.sqrt(sum(float(np.einsum("i,i", x, x)) for x in gradients))
        self._rows += [(float(x), int(n), norm) for x, n in zip(*leaf.by_row(), strict=True)]
        self._on_progress(len(self._rows), self._parts.rows)

    def layers(self, targets: float) -> list[Layer]:
        gradients = {index: each.divided(targets) for index, each in self._gradients.items()}
        return [Layer(name, self._values[i], gradients.get(i)) for i, name in self._names.items()]

    def rows(self, tokenizer: Tokenizer | None, targets: float) -> list[Row]:
        job, rows = self._parts.job, []
        order = job.spec.order(job.data, job.spec.rows(self._parts.step))
        for place, (loss, count, norm) in enumerate(self._rows):
            tokens = _tokens(job.data.read(order[place : place + 1]))
            text = tokenizer.decode(tokens) if tokenizer and tokens else None
            origin, mean = job.data.origin(int(order[place])), loss / count if count else None
            rows.append(Row(place, *origin, mean, count, norm / targets, tokens, text))
        return rows


def inspect(
    run: Run,
    step: int | None = None,
    *,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    job: jobs.Job | str | PathLike[str] | None = None,
    data: Any = None,
    overrides: config.Overrides = (),
    tokenizer: str | PathLike[str] | None = None,
    on_step: Callable[[StepRecord], None] = lambda record: None,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
) -> Inspection:
    """Redoes the steps from the checkpoint before `step`, as `replay` does, and takes it apart.

    `step` is by default the one at which the run stopped, or the last of a finished run. `on_step`
    gets each step that was redone, and `on_progress` counts the rows of `step`. It writes nothing.
    """
    wishes, overrides = replay.split_layout(overrides, tp=tp, threads=threads)
    ranks = processes.default_ranks(wishes.tp, wishes.threads) if ranks is None else ranks
    processes.require_ranks(ranks)
    log = RunLog.open(run)
    step, loaded = _checked_step(log, step), _tokenizer(log, tokenizer)
    logged = {record.step: record for record in committed(log.history())}
    masters: dict[str, Array] = {}
    found: list[jobs.Job] = []

    def compute(job: jobs.Job, last: int, start: Start, each: Callable[[StepRecord], None]) -> None:
        found.append(job)
        masters.update({x.name: np.empty(x.shape, np.float32) for x in job.spec.graph.parameters})
        replay.on_ranks(ranks, wishes, job, last, start, each, masters)

    try:
        inputs = replay.brought_inputs(log, job, data, overrides)
        stretch = Stretch(log, logged, step, step - 1, log.state.amendments_before(step))
        replay.recompute(stretch, inputs, False, compute, on_step)
        selftest.check()
        cores = ranks * (wishes.threads or max(1, machine.core_count() // ranks))
        parts = Dissection(found[-1], masters, step)
        seen = Inspection(parts, masters, loaded, min(cores, machine.core_count()), on_progress)
        if record := logged.get(step):
            ours = StepRecord(step, seen.loss, seen.grad_norm, seen.tokens, 0.0, record.digest)
            replay.compare_steps(record, ours)
            seen.logged = True
    except Mismatch as error:
        raise Difference(error.kind, error.step, error.detail).error() from None
    return seen


def _checked_step(log: RunLog, step: int | None) -> int:
    state = log.state
    last = min(state.step + 1, log.spec_after(state.all_amendments).train.steps)
    step = last if step is None else operator.index(step)
    if state.start and state.start.parent and 1 <= step <= state.first_step:
        raise Refused(
            f"This run was forked at step {state.first_step}, so step {step} is its parent's. "
            f"Inspect {printable(state.start.parent.url)}."
        )
    if not 1 <= step <= last:
        raise Refused(
            f"Can't inspect step {step}: the run is at step {state.step}, so choose one from "
            f"{state.first_step + 1} to {last}."
        )
    return step


def _tokenizer(log: RunLog, chosen: str | PathLike[str] | None) -> Tokenizer | None:
    """The run's own may be out of reach, and the rows are then shown as tokens."""
    if chosen:
        return load_tokenizer(chosen)
    with suppress(SamebitsError):
        if named := tokenizer_of(log.sources()):
            return load_tokenizer(*named)
    return None


def _tokens(row: dict[str, Array]) -> tuple[int, ...] | None:
    inputs, targets = row.get("inputs"), row.get("targets")
    if inputs is None or inputs.ndim != 2 or inputs.dtype.kind != "i":
        return None
    if targets is not None and targets.shape == inputs.shape and targets[0, -1] >= 0:
        shifted = np.array_equal(inputs[0, 1:], targets[0, :-1])
        inputs = np.append(inputs, targets[:, -1:], 1) if shifted else inputs
    return tuple(inputs[0].tolist())
