"""Walks the graph for one leaf: forward from the first node, and then backward from the last."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import reduce
from types import MappingProxyType

import numpy as np

from samebits.arithmetic.floats import F32, Array
from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.graph.graph import Graph
from samebits.reference.plain import experts, indexing, layers, operations, recurrences
from samebits.reference.plain.primitives import (
    joint_product,
    pad,
    plus,
    row_sums,
    sum_over,
    weight_as_read,
)
from samebits.reference.plain.rule import Backward, ColumnTerm, Context, Rule
from samebits.results import worst_rows

# Gets the index of each of `Graph.uses` in turn, and its gradient, which it may overwrite.
Take = Callable[[int, Array], None]

RULES: Mapping[str, Rule] = MappingProxyType(
    {
        "linear": layers.linear,
        "row_linear": layers.row_linear,
        "expert_linear": experts.expert_linear,
        "count": experts.count,
        "add_gradient": experts.add_gradient,
        "embedding": layers.embedding,
        "norm": layers.norm,
        "attention": layers.attention,
        "causal_conv": recurrences.causal_conv,
        "delta_rule": recurrences.delta_rule,
        "cross_entropy": layers.cross_entropy,
        "dropout": layers.dropout,
        "add": operations.add,
        "subtract": operations.subtract,
        "multiply": operations.multiply,
        "divide": operations.divide,
        "power": operations.power,
        "integer": operations.integer,
        "index": operations.index,
        "less": operations.less,
        "less_equal": operations.less_equal,
        "equal": operations.equal,
        "where": operations.where,
        "detach": operations.detach,
        "activation": operations.activation,
        "function": operations.function,
        "take": indexing.take,
        "cumsum": indexing.cumsum,
        "top": indexing.top,
        "sum": operations.sum_,
        "max": operations.max_,
        "softmax": operations.softmax,
        "matmul": operations.matmul,
        "reshape": operations.reshape,
        "transpose": operations.transpose,
        "slice": operations.slice_,
        "concatenate": operations.concatenate,
        "gather": operations.unchanged,
        "split": operations.unchanged,
        "positions": operations.positions,
    }
)


class Interpreter:
    """The passes of the reference trainer, on its master weights, for one leaf at a time."""

    def __init__(self, graph: Graph, masters: Mapping[str, Array], seed: int) -> None:
        self._graph, self._masters, self._seed = graph, masters, seed
        self.metrics: list[tuple[str, Array]] = []  # of the last `gradients`
        self.worst: worst_rows.Worst = ()
        self.read_weights()

    def read_weights(self) -> None:
        """Call this after the master weights have changed."""
        self._weights = {
            info.name: weight_as_read(info, self._masters[info.name])
            for info in self._graph.parameters
        }

    def leaf(
        self, batch: Mapping[str, Array], step: int | None = None, first_row: int = 0
    ) -> "Leaf":
        return Leaf(self._graph, self._weights, batch, self._seed, step, first_row)

    def gradients(
        self, batch: Mapping[str, Array], step: int, first_row: int, take: Take
    ) -> tuple[np.float32, int]:
        """Gives `take` the gradients. Returns the summed loss, and the number of targets."""
        leaf = self.leaf(batch, step, first_row)
        self.metrics = leaf.metrics
        self.worst = worst_rows.of_pass(first_row, *leaf.by_row())
        for use, gradient in enumerate(leaf.backward()):
            take(use, gradient.copy())
        return leaf.loss, leaf.targets

    def scorer(self, rows: int) -> "Interpreter":
        return self

    def run(
        self, batch: Mapping[str, Array], before_use: Callable[[str], None] | None = None
    ) -> list[tuple[Array, Array]]:
        """Scores held-out rows, as a `RowScorer` does. There are no weights to wait for."""
        leaf = self.leaf(batch)
        return [leaf.by_row(), *((rows[:, 0], rows[:, 1]) for _, rows in leaf.metrics)]


class Leaf:
    """The forward pass of the `leaf_rows` rows in `batch`, which begin at `first_row` of a step's.

    `values[i]` is node i's value. After `backward`, `gradients[i]` is the summed loss's gradient
    with respect to it, for every node between a trainable parameter and the loss. Both are whole
    and without padding. Without a `step` there is no dropout.
    """

    def __init__(
        self,
        graph: Graph,
        weights: Mapping[str, Array],
        batch: Mapping[str, Array],
        seed: int = 0,
        step: int | None = None,
        first_row: int = 0,
    ) -> None:
        self.graph = graph
        self.values: list[Array] = []
        self.gradients: dict[int, Array] = {}
        self._backwards: dict[int, Backward | None] = {}
        for index, node in enumerate(graph.nodes):
            if node.op == "input":
                value = batch[node.name]
            elif node.op == "parameter":
                value = weights[node.name]
            elif node.op == "constant":
                value = graph.constants[node.ints[0]].array()
            else:
                context = self._context(index, seed, step, first_row)
                inputs = [self.values[source] for source in node.inputs]
                with np.errstate(all="ignore"):
                    value, self._backwards[index] = RULES[node.op](context, *inputs)
            self.values.append(np.asarray(value))

    @property
    def loss(self) -> np.float32:
        return F32(row_sums(self.values[self.graph.loss].reshape(-1))[0])

    @property
    def targets(self) -> int:
        return int(np.count_nonzero(self.values[self.graph.mask]))

    @property
    def metrics(self) -> list[tuple[str, Array]]:
        return [(each.name, self.values[each.node]) for each in self.graph.metrics]

    def by_row(self) -> tuple[Array, Array]:
        """Each row's summed loss, and its number of targets."""
        graph = self.graph
        losses, mask = (
            self.values[index].reshape(graph.leaf_rows, -1) for index in (graph.loss, graph.mask)
        )
        return row_sums(losses)[:, 0], mask.sum(1)

    @np.errstate(all="ignore")
    def backward(self) -> list[Array]:
        """Each use's gradient in its parameter's stored shape, in the order that they finish."""
        graph, uses = self.graph, []
        pending: dict[int, list[Array | ColumnTerm]] = defaultdict(list)
        if graph.types[graph.loss].learns:
            pending[graph.loss].append(np.ones(self.values[graph.loss].shape, F32))
        for index, node in reversed(list(enumerate(graph.nodes))):
            if index not in pending:
                continue
            dy = self.gradients[index] = self._add_readers(index, pending.pop(index))
            if node.op == "parameter":
                uses.append(pad(dy, 0, graph.grain) if graph.types[index].padded else dy)
            elif backward := self._backwards[index]:
                for source, gradient in zip(node.inputs, backward(dy), strict=True):
                    if gradient is not None and graph.types[source].learns:
                        pending[source].append(self._unbroadcast(index, source, gradient))
        return uses

    def _context(self, index: int, seed: int, step: int | None, first_row: int) -> Context:
        graph, node, kind = self.graph, self.graph.nodes[index], self.graph.types[index]
        shape, start = kind.shape, 0
        if kind.batch:
            shape = (kind.shape[0] // graph.leaves, *kind.shape[1:])
            start = kind.size // graph.batch * first_row
        types = [graph.types[source] for source in node.inputs]
        precision = PRECISIONS[graph.precision]
        if node.op == "attention":
            precision = replace(precision, attention_backward=graph.layer_format(index))
        elif node.inputs:
            precision = replace(precision, linear=graph.layer_format(index))
        if node.unrounded:
            precision = replace(precision, matmul=Format.FP32)
        exact_peaks = graph.has_exact_peaks(node.inputs[0], precision.linear)
        settings = graph.grain, precision, exact_peaks, graph.softmax_floor
        return Context(node, shape, start, types, *settings, seed, step)

    def _add_readers(self, index: int, terms: Sequence[Array | ColumnTerm]) -> Array:
        """`terms` has the last reader's first. Column-parallel layers go ahead of them all."""
        others = [term for term in terms if not isinstance(term, ColumnTerm)]
        if layers := [term for term in reversed(terms) if isinstance(term, ColumnTerm)]:
            pairs = [(layer.dy, layer.weight) for layer in layers]
            joint = joint_product(pairs, self.graph.linear_format(index), self.graph.grain)
            joint = reduce(plus, [each for layer in layers for each in layer.addends], joint)
            others.insert(0, joint.reshape(self.values[index].shape))
        return np.asarray(reduce(plus, others))

    def _unbroadcast(
        self, reader: int, source: int, gradient: Array | ColumnTerm
    ) -> Array | ColumnTerm:
        """Sums over the axes along which `reader` repeated its input."""
        if isinstance(gradient, ColumnTerm):
            return gradient
        shape = self.values[source].shape
        own = (1,) * (gradient.ndim - len(shape)) + shape
        if axes := [axis for axis, size in enumerate(own) if size != gradient.shape[axis]]:
            gradient = sum_over(gradient, axes, self.graph.types[reader].split, self.graph.grain)
        return gradient.reshape(shape)
