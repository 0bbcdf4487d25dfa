"""Looks inside any step of a run, by computing it again."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import reduce
from os import PathLike
from statistics import median
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import asdict

from samebits import config
from samebits import job as jobs
from samebits.arithmetic import selftest
from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import using_threads
from samebits.audit.computers import Computers, undecided
from samebits.audit.dissection import BadValue, Dissection, Found, StateBefore, Statistics
from samebits.audit.given_inputs import brought_inputs
from samebits.audit.inputs import Mismatch
from samebits.audit.recomputing import Recomputer, compare_steps
from samebits.audit.rows import Row, last_step, own_step, rows_of, tokenizer_for
from samebits.audit.scratch import Request, agree_on_head
from samebits.audit.status import Run
from samebits.audit.stretches import Stretch, forget_passing_checkpoints, go_back
from samebits.cluster.events import Notice, Started
from samebits.compat import old_skips
from samebits.data.text.tokenizer import Tokenizer
from samebits.errors import NoMemory, Refused
from samebits.graph.graph import Graph
from samebits.job.data_finder import eras_of
from samebits.reference.footprint import gradient_bytes, interpreter_bytes
from samebits.reference.plain.interpreter import Leaf
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.log.settling import open_settled
from samebits.store.log.steps import committed
from samebits.system import machine, shared
from samebits.text import count, duration, size


class ScoredRow(Row, frozen=True):
    """`grad_norm` is the norm of what the row's leaf adds to the step's gradient."""

    targets: int
    grad_norm: float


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
        tokenizer: Tokenizer | None,
        threads: int,
        on_progress: Callable[[int, int], None],
    ) -> None:
        self._parts, self._weights, self._threads = parts, parts.weights, threads
        self.step, self.logged = parts.step, False
        seen = _Survey(parts, on_progress)
        with using_threads(threads):
            sums, self._gradients = parts.gradients(seen.add)
        squares = parts.squares(self._gradients)
        decision = parts.decide(sums, squares)
        self.loss, self.grad_norm, self.tokens = decision.loss, decision.grad_norm, sums.targets
        self._divisor = parts.divisor(sums) or 1
        self.rows = seen.rows(tokenizer, self._divisor)
        self.layers = seen.layers(self._divisor)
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
        """A parameter as the step's passes read it, before any rounding to their precision."""
        rows = {info.name: info.rows for info in self._parts.graph.parameters}
        if name not in rows:
            raise Refused(f"The model has no parameter {name!r}. `parameters` lists them.")
        return self._weights[name][: rows[name]].copy()

    def activation(self, name: str, rows: int | Sequence[int] | None = None) -> Array:
        """A named value, for these places in the batch, or for all. They are computed again."""
        index = self._parts.node(name)
        return self._of_rows(index, rows, lambda leaf: leaf.values[index])

    def gradient(self, name: str, rows: int | Sequence[int] | None = None) -> Array:
        """The gradient of a parameter, or of a value that `activation` gives."""
        targets = np.float32(self._divisor)
        no_gradient = Refused(
            f"{name} has no gradient: it is frozen, or nothing trains through it."
        )
        if info := next((x for x in self._parts.graph.parameters if x.name == name), None):
            if rows is not None:
                raise Refused(f"{name} is a parameter, whose gradient is over the whole batch.")
            if name not in self._gradients:
                raise no_gradient
            return self._gradients[name][: info.rows] / targets
        index = self._parts.node(name, self._weights)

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

    def rows(self, tokenizer: Tokenizer | None, targets: float) -> list[ScoredRow]:
        means = {place: loss / count for place, (loss, count, _) in enumerate(self._rows) if count}
        listed = rows_of(self._parts.job, self._parts.step, tokenizer, means)
        return [
            ScoredRow(**asdict(row), targets=count, grad_norm=norm / targets)
            for row, (_, count, norm) in zip(listed, self._rows, strict=True)
        ]


def inspect(
    run: Run,
    step: int | None = None,
    *,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    hosts: int = 1,
    scratch: Run | None = None,
    min_hosts: int | None = None,
    address: str | None = None,
    job: jobs.Job | str | PathLike[str] | None = None,
    data: Any = None,
    overrides: config.Overrides = (),
    tokenizer: str | PathLike[str] | None = None,
    on_step: Callable[[StepRecord], None] = lambda record: None,
    on_event: Callable[[Started | Notice], None] = lambda event: None,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
) -> Inspection:
    """Redoes the steps from the checkpoint before `step`, as `replay` does, and takes it apart.

    `step` is by default the one at which the run stopped, or the last of a finished run. The first
    `on_event` says what that will cost. `on_step` gets each step that was redone, and `on_progress`
    counts the rows of `step`. It writes nothing to the run.
    """
    computers = Computers(
        overrides, ranks, tp, threads, hosts, scratch, min_hosts, address, on_event
    )
    ranks, meeting = computers.ranks, computers.scratch
    log = open_settled(open_store(run))
    last = min(log.state.step + 1, last_step(log))
    step = own_step(log, last if step is None else step, last)
    loaded, records = tokenizer_for(log, step, tokenizer), list(log.history())
    if meeting:
        request = Request(log.head, log.spec_after(()).hash, step, step, None, None)
        head = agree_on_head(meeting, request, [log.store.url]).head
        records = go_back(log, records, head, step)
        forget_passing_checkpoints(log)
    logged = {record.step: record for record in committed(records)}
    stretch = Stretch(log, logged, step, step - 1, log.state.amendments_before(step))
    spec = log.spec_after(stretch.amendments)
    _require_memory(spec.graph, step)
    on_event(Notice(_cost(stretch, ranks, (min_hosts or 1) if meeting else 1)))
    before = StateBefore(spec)
    try:
        inputs = brought_inputs(log, eras_of(log), job, data, computers.overrides)
        recomputer = Recomputer(inputs, computers.compute, on_step, on_event, meeting)
        stored = recomputer.recompute(stretch, before.put)
        if computers.undecided:
            raise undecided(min(computers.undecided))
        selftest.check()
        cores = ranks * (computers.wishes.threads or max(1, machine.core_count() // ranks))
        parts = Dissection(stored, before.weights, step, before.quanta)
        seen = Inspection(parts, loaded, min(cores, machine.core_count()), on_progress)
        if (record := logged.get(step)) and not _was_skipped_only_then(record, seen, stored):
            ours = StepRecord(step, seen.loss, seen.grad_norm, seen.tokens, 0.0, record.digest)
            compare_steps(record, ours)
            seen.logged = True
    except Mismatch as error:
        raise error.difference.error() from None
    return seen


def _require_memory(graph: Graph, step: int) -> None:
    """Refuses before any step is redone, if the inspected one could not be held afterwards."""
    weights = 4 * sum(math.prod(info.shape) for info in graph.parameters)
    leafs_copy = 4 * sum(math.prod(info.shape) for info in graph.parameters if info.trainable)
    needed = weights + interpreter_bytes(graph) + leafs_copy + gradient_bytes(graph, 1)
    if needed > (free := machine.available_memory()):
        raise NoMemory(
            f"Inspecting holds all weights and gradients, and every value of one leaf. That needs "
            f"about {size(needed)} of memory, and this machine has {size(free)} free. Use a larger "
            f"one. In less memory, `samebits replay --from {step} --to {step}` checks the step, "
            "`samebits rows` names its worst rows, and `samebits report` shows each layer's norms."
        )


def _was_skipped_only_then(record: StepRecord, seen: Inspection, job: jobs.Job) -> bool:
    """Whether an earlier release may have skipped a step that is finite now.

    The log then has no numbers to compare with. A replay checks the cause.
    """
    is_finite = seen.loss is not None and seen.grad_norm is not None
    return is_finite and old_skips.may_be_one(record, job.graph)


def _cost(stretch: Stretch, ranks: int, machines: int) -> str:
    """A projection from the logged times, as if a rank here were as fast as one of the run's."""
    step, current = stretch.first, stretch.log.state.current
    checkpoint = next(iter(stretch.starts()), None)
    first = checkpoint.step if checkpoint else 0
    start = f"the checkpoint of step {first}" if checkpoint else "the start"
    words = f"This redoes {count(step - 1 - first, 'step')} from {start}, and then step {step}."
    times = [record.seconds for n, record in stretch.steps.items() if first <= n <= step]
    if not (times and current):
        return words
    theirs = sum(host.ranks for host in current.hosts)
    each = median(times) * theirs / ranks
    return (
        f"{words} A step took {median(times):.3g} s on the run's {count(theirs, 'rank')}. Expect "
        f"about {duration(each * (step - 1 - first) / machines)} on {ranks * machines:,}, and then "
        f"{duration(each)} or more on this machine alone. `samebits rows` names the worst rows now."
    )
