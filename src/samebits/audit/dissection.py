"""One step's values, from the plain interpreter. Only one leaf's activations exist at a time."""

import difflib
import math
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property, partial
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.tree import Span
from samebits.compat import capped_quanta
from samebits.errors import Refused
from samebits.graph.blocks import Block, blocks_of
from samebits.graph.graph import needed_nodes
from samebits.job import Job
from samebits.optim import clipping, optimizer
from samebits.reference.integer_sums import IntegerSums, first_quanta, sum_until_it_fits
from samebits.reference.plain.interpreter import Interpreter, Leaf, Take
from samebits.results import metrics
from samebits.spec import Spec


class Statistics(Struct, frozen=True):
    """A summary of an array's finite values. `largest` is a magnitude."""

    count: int = 0
    non_finite: int = 0
    mean: float = 0.0
    rms: float = 0.0
    largest: float = 0.0

    @staticmethod
    def of(values: Array) -> "Statistics":
        finite = values.reshape(-1)
        if not _is_finite(finite):
            finite = finite[np.isfinite(finite)]
        if not (count := finite.size):
            return Statistics(0, values.size)
        mean = float(finite.mean(dtype=np.float64))
        squares = float(np.einsum("i,i", finite, finite, dtype=np.float64))
        largest = max(abs(float(finite.max())), abs(float(finite.min())))
        return Statistics(count, values.size - count, mean, math.sqrt(squares / count), largest)

    def joined(self, other: "Statistics") -> "Statistics":
        count = self.count + other.count
        ours, theirs = self.count / max(count, 1), other.count / max(count, 1)
        return Statistics(
            count,
            self.non_finite + other.non_finite,
            ours * self.mean + theirs * other.mean,
            math.sqrt(ours * self.rms**2 + theirs * other.rms**2),
            max(self.largest, other.largest),
        )

    def divided(self, by: float) -> "Statistics":
        return replace(self, mean=self.mean / by, rms=self.rms / by, largest=self.largest / by)


class BadValue(Struct, frozen=True):
    """Where a step stopped being finite.

    `row` is a place in the batch, and `index` one in that row's part of the array. Without a row,
    the index is in the whole array.
    """

    kind: Literal["input", "weight", "activation", "gradient", "sum"]
    name: str
    value: str
    row: int | None = None
    index: tuple[int, ...] = ()


class Sums(NamedTuple):
    """A subtree's summed loss, its targets, the gradient of each use, and its metrics."""

    loss: np.float32
    targets: int
    by_use: list[Array]
    named: metrics.Sums


class StateBefore:
    """What a step's passes read of the state: weights, and for integer sums each row's quantum."""

    def __init__(self, spec: Spec) -> None:
        self._spec, self._infos = spec, {info.name: info for info in spec.graph.parameters}
        self.weights = {name: np.empty(x.shape, np.float32) for name, x in self._infos.items()}
        self.quanta = {name: np.empty(len(x), np.float32) for name, x in self.weights.items()}

    def put(self, block: Block, arrays: list[Array]) -> None:
        info, rows = self._infos[block.parameter], slice(block.start, block.stop)
        self.weights[info.name][rows] = optimizer.weights_read(self._spec, info, arrays)
        if optimizer.has_quanta(self._spec, info):
            self.quanta[info.name][rows] = arrays[-1][:, 0]


Visit = Callable[[int, Leaf, list[Array]], None]  # gets a leaf's number, itself and its gradients


class Dissection:
    """The passes of `step`, on the `weights` that they read. Integer sums need its `quanta`."""

    def __init__(
        self, job: Job, weights: Mapping[str, Array], step: int, quanta: Mapping[str, Array] = {}
    ) -> None:
        self.job, self.graph, self.step = job, job.spec.graph, step
        self.rows, self.weights, self._quanta = job.spec.rows(step).size, weights, quanta
        self._interpreter = Interpreter(self.graph, weights, job.spec.train.seed)

    def leaf(self, number: int) -> Leaf:
        batch = self.job.batch(self.step, Span(number, number + 1))
        return self._interpreter.leaf(batch, self.step, number * self.graph.leaf_rows)

    @np.errstate(all="ignore")
    def gradients(self, visit: Visit) -> tuple[Sums, dict[str, Array]]:
        """The batch's sums, and each parameter's gradient, added as the run added them."""
        if not self.graph.integer_sums:
            sums = self.sums(visit)
            return sums, self._by_parameter(sums.by_use)
        if capped_quanta.needs_first(self.job.spec, self.step):
            for name, quantum in first_quanta(self.job.spec, self._run_leaf).items():
                self._quanta[name].fill(quantum)
        unvisited = set(range(self.rows // self.graph.leaf_rows))

        def add(integers: IntegerSums, number: int, leaf: Leaf, by_use: list[Array]) -> None:
            if number in unvisited:  # A second try has the same leaves.
                unvisited.remove(number)
                visit(number, leaf, by_use)
            for use, gradient in enumerate(by_use):
                integers.add(number, use, gradient)
            by_use.clear()  # The tree then adds only the losses.

        sums, integers = sum_until_it_fits(
            self.job.spec, self._quanta, self.step, lambda each: self.sums(partial(add, each))
        )
        return sums, integers.into_gradients()

    def _run_leaf(self, number: int, take: Take) -> None:
        for use, gradient in enumerate(self.leaf(number).backward()):
            take(use, gradient)

    @np.errstate(all="ignore")
    def sums(self, visit: Visit, span: Span | None = None) -> Sums:
        """The batch's tree."""
        span = span or Span(0, self.rows // self.graph.leaf_rows)
        if span.size > 1:
            left, right = (self.sums(visit, half) for half in span.halves())
            for total, value in zip(left.by_use, right.by_use, strict=True):
                total += value
            loss, targets = left.loss + right.loss, left.targets + right.targets
            by_use, named = left.by_use, [*left.named.items(), *right.named.items()]
        else:
            leaf = self.leaf(span.lo)
            loss, targets, by_use = leaf.loss, leaf.targets, [x.copy() for x in leaf.backward()]
            visit(span.lo, leaf, by_use)
            named = metrics.of_pass(leaf.metrics)
        rounded = [kernels.rounded(x, self.graph.gradient_format) for x in by_use]
        return Sums(loss, targets, rounded, metrics.add_by_name(named))

    def divisor(self, sums: Sums) -> float:
        return metrics.divisor(self.graph, sums.named, sums.targets)

    @np.errstate(all="ignore")
    def _by_parameter(self, by_use: Iterable[Array]) -> dict[str, Array]:
        gradients: dict[str, Array] = {}
        for use, value in zip(self.graph.uses, by_use, strict=True):
            gradients[use.parameter] = gradients.get(use.parameter, np.float32(0)) + value
        return gradients

    def squares(self, gradients: Mapping[str, Array]) -> dict[str, int | None]:
        """Each parameter's part of the squared norm, or None if it is not finite."""
        blocks = blocks_of(self.graph)
        return {
            name: clipping.add_squares(clipping.squares(x[b.start : b.stop]) for b in blocks[name])
            for name, x in gradients.items()
        }

    def decide(self, sums: Sums, squares: Mapping[str, int | None]) -> optimizer.Decision:
        """The optimizer's decision as the run took it, but with no error if it isn't finite."""
        spec = replace(self.job.spec, train=replace(self.job.spec.train, non_finite="skip"))
        in_norm = (x for name, x in squares.items() if name not in self.graph.router_biases)
        total = clipping.add_squares(in_norm)
        return optimizer.decide(spec, self.step, sums.loss, self.divisor(sums), total)

    @cached_property
    def outputs(self) -> dict[str, int]:
        """Each module's output: the last node that it, or a module in it, adds towards the loss."""
        outputs: dict[str, int] = {}
        for index in needed_nodes(self.graph.nodes, [self.graph.loss]):
            node, kind = self.graph.nodes[index], self.graph.types[index]
            if node.layer and kind.batch and kind.dtype == "float32" and node.op != "input":
                parts = node.layer.split(".")
                outputs |= {".".join(parts[: n + 1]): index for n in range(len(parts))}
        return outputs

    @cached_property
    def names(self) -> dict[str, int]:
        """The node of each module's output, of each field of the batch, and of each label."""
        nodes = list(enumerate(self.graph.nodes))
        batched = [(i, node) for i, node in nodes if self.graph.types[i].batch]
        named = {node.label(i): i for i, node in batched}
        named |= {node.name: i for i, node in batched if node.op == "input"}
        if self.graph.output is not None:
            named["output"] = self.graph.output
        return named | {"loss": self.graph.loss} | self.outputs

    def node(self, name: str, others: Iterable[str] = ()) -> int:
        if name not in self.names:
            close = difflib.get_close_matches(name, [*self.names, *others], cutoff=0.3)
            hint = f" The closest: {', '.join(close)}." if close else ""
            raise Refused(f"The model has no value named {name!r}.{hint}")
        return self.names[name]

    def first_bad_value(self, number: int, leaf: Leaf, by_use: list[Array]) -> "Found | None":
        """Values that are masked out before the loss, as -inf before a softmax is, don't count."""
        graph = self.graph
        if not np.isfinite(leaf.loss):
            bad, reached = [], {graph.loss}
            for index in range(graph.loss, -1, -1):
                if index in reached and not _is_finite(leaf.values[index]):
                    reached.update(graph.nodes[index].inputs)
                    bad.append(index)
            # A table of masks is infinite in every step, so it is blamed last.
            varying = [i for i in bad if (t := graph.types[i]).batch or t.learns or t.parameter]
            if bad:
                index = min(varying or bad)
                return Found(index, self._located(number, index, leaf.values[index], False))
        elif not all(map(_is_finite, by_use)):
            index = max(i for i, x in leaf.gradients.items() if not _is_finite(x))
            found = self._located(number, index, leaf.gradients[index], True)
            return Found(2 * len(graph.nodes) - index, found)
        return None

    def _located(self, number: int, index: int, values: Array, backward: bool) -> BadValue:
        graph, node = self.graph, self.graph.nodes[index]
        name = node.name if node.op in ("input", "parameter") else node.label(index)
        at = tuple(map(int, np.unravel_index(np.isfinite(values).argmin(), values.shape)))
        value, row = str(values[at]), None
        if graph.types[index].batch:
            row, within = divmod(at[0], len(values) // graph.leaf_rows)
            at = at[1:] if len(values) == graph.leaf_rows else (within, *at[1:])
            row += number * graph.leaf_rows
        if backward:
            return BadValue("gradient", name, value, row, at)
        if node.op == "parameter":
            return BadValue("weight", name, value, row, at)
        return BadValue("input" if node.op == "input" else "activation", name, value, row, at)


class Found(NamedTuple):
    """`when` orders bad values as the forward and the backward pass reach them."""

    when: int
    value: BadValue


def _is_finite(values: Array) -> bool:
    return bool(np.isfinite(values).all())
