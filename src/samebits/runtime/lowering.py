"""Turns a graph into one rank's calls: the tape forward, and then the tape backward."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import cast

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import PRECISIONS
from samebits.calls.builder import Builder, Call, Decoding, Function, Run, call
from samebits.calls.gradients import Accumulator
from samebits.calls.group import GroupRank
from samebits.calls.site import (
    Backward,
    ColumnTerm,
    DenseGradient,
    Gradient,
    ProductTerm,
    Site,
    SliceTerm,
    SparseGradient,
    joined,
)
from samebits.calls.views import View
from samebits.errors import Refused
from samebits.graph.cuts import Segment
from samebits.graph.graph import Graph
from samebits.graph.nodes import Field, Shape
from samebits.runtime import crossing
from samebits.runtime.ops import LOWERINGS
from samebits.runtime.passes import ALL, Passes, chunk_loss, penalties
from samebits.runtime.passes.dead_calls import needed_calls
from samebits.runtime.recomputed_blocks import Block, recomputed_blocks, second_forward
from samebits.tensor_parallel.collectives import all_gather
from samebits.tensor_parallel.linear import joint_product, tree_of_products


class Lowering:
    def __init__(
        self,
        graph: Graph,
        rows: int,
        rank: GroupRank,
        training: bool = False,
        decoding: Decoding | None = None,
        passes: Passes = ALL,
        recompute: float = 0,
    ) -> None:
        graph.check_degree(rank.tp_size)
        leaf_rows = 1 if decoding else graph.leaf_rows
        if rows <= 0 or rows % leaf_rows:
            raise Refused(f"{rows} rows are not whole leaves of train.leaf_rows = {leaf_rows}.")
        self.graph = graph
        self._recompute = recompute
        self._nodes = graph.decoded_nodes if decoding else graph.nodes
        self.b = Builder(
            leaves=rows // leaf_rows,
            leaf_rows=leaf_rows,
            grain=graph.grain,
            precision=PRECISIONS[graph.precision],
            passes=passes,
            rank=rank,
            training=training,
            decoding=decoding,
        )
        self._parameters = {info.name: info for info in graph.parameters}
        self._penalties = penalties.find(graph) if passes.penalties else {}
        self._values: dict[int, View] = {}
        self._backwards: dict[int, Backward | None] = {}
        self._pending: dict[int, list[Gradient]] = defaultdict(list)
        self._seeds: dict[int, View] = {}  # each penalty's gradient

    def forward_through(self, segment: Segment) -> None:
        """Lowers a stage's forward pass, from the values that it gets to those that it sends."""
        self._values.update(self._receive(segment.start.values))
        self.forward(segment.nodes)
        if segment.end.values:
            crossing.send(self.b, [self._values[i] for i in segment.end.values])

    def _receive(self, indices: Sequence[int]) -> dict[int, View]:
        kinds = [self.graph.types[index] for index in indices]
        return dict(zip(indices, crossing.receive(self.b, kinds), strict=True))

    def report_loss(self) -> None:
        """Makes the program report the summed loss, each row's, and the mask of what counts."""
        b, graph = self.b, self.graph
        for each in graph.metrics:
            b.call(_report_metric, b.run, each.name, self._values[each.node])
        losses = b.packed(self._values[graph.loss])
        by_row = by_leaf = b.row_sums(losses.reshape(b.leaves, -1))
        if graph.leaf_rows > 1:
            by_row = b.row_sums(losses.reshape(b.leaves * graph.leaf_rows, -1))
        total = b.new((1,))
        b.call(kernels.column_sums, total.written, by_leaf.reshape(-1, 1), leaves=b.leaves)
        b.call(_report, b.run, total)
        b.call(_report, b.run, by_row)
        b.call(_report, b.run, self._values[graph.mask])

    def report(self, index: int) -> None:
        """Makes the program report the whole value of a node, whose calls are already made."""
        b, kind, value = self.b, self.graph.types[index], self._values[index]
        if kind.split is not None:
            value = all_gather(b, "output", value, kind.split + 1)
            value = value.cut(kind.split + 1, 0, kind.shape[kind.split])
        b.call(_report, b.run, value)

    def give(self, index: int, value: View) -> None:
        """Sets a node's value, in place of the calls that would compute it."""
        self._values[index] = value

    def forward(self, indices: Iterable[int]) -> None:
        b, graph = self.b, self.graph
        for index in indices:
            node, kind = self._nodes[index], graph.types[index]
            if node.op == "input":
                value = b.new(b.shape(kind), kind.dtype)
                b.call(_load, value.written, b.run, node.name, graph.fields[node.name])
            elif node.op == "constant":
                value = b.repeated(b.fixed(graph.constants[node.ints[0]].array()))
            elif node.op == "parameter":
                value = b.repeated(self._weight(node.name))
            elif kind.batch or (kind.learns and index not in self._penalties):
                value = self._operation(index, [self._values[i] for i in node.inputs])
            else:  # the same in every leaf, and no gradient needs a copy for each
                with b.one_leaf():
                    inputs = [self._values[i].cut(0, 0, 1) for i in node.inputs]
                    value = self._operation(index, inputs)
                value = b.repeated(value.at(0, 0))
            self._values[index] = value

    def _operation(self, index: int, inputs: list[View]) -> View:
        b, node, kind = self.b, self._nodes[index], self.graph.types[index]
        types = [self.graph.types[i] for i in node.inputs]
        format = self.graph.layer_format(index)
        exact_peaks = self.graph.has_exact_peaks(node.inputs[0], format)
        site = Site(index, node, kind, types, inputs, format, exact_peaks, self.graph.softmax_floor)
        with b.in_common(self._is_unsplit(index, *node.inputs)):
            chunked = b.passes.chunk_loss and chunk_loss.lower(
                b, self.graph, site, self._values, self._backwards, self._recompute
            )
            value, self._backwards[index] = chunked or LOWERINGS[node.op](b, site)
        return value

    def _is_unsplit(self, *indices: int) -> bool:
        return all(self.graph.types[index].split is None for index in indices)

    def _weight(self, name: str) -> View:
        """The parameter as float32. Products read the working copy itself, from `b.weights`."""
        b, info = self.b, self._parameters[name]
        if name not in b.weights:
            # A rank that decodes on a host of its own holds only its own rows.
            holders = b.tp_size if info.split and b.decoding and not b.shares else 1
            shape = (info.shape[0] // holders, *info.shape[1:]) if holders > 1 else info.shape
            held = b.outside(f"weight/{name}", shape, info.copy_dtype)
            b.weights[name] = b.own(held, 0) if info.split and holders == 1 else held
            b.call(_announce, b.run, name)
        if not info.downcast:
            return b.weights[name]
        widened = b.new(b.weights[name].shape)
        b.call(kernels.convert, widened.written, b.weights[name])
        return widened

    def backward_through(self, segment: Segment) -> None:
        """Lowers a stage's backward pass, from the gradients that it gets to those it sends.

        A block is recomputed just before its first backward call.
        """
        b, graph, pending = self.b, self.graph, self._pending
        for index, gradient in self._receive(segment.end.gradients).items():
            pending[index].append(gradient)
        blocks = recomputed_blocks(graph, segment, self._recompute)
        use, waiting = segment.uses.start, [block for block in blocks if block.repeated]
        early = second_forward(graph, segment, self._recompute)
        for index in segment.learning:
            if index == graph.loss:
                pending[index].append(b.filled(b.shape(graph.types[index]), 1.0))
            if early and index < early[-1].stop:
                self.forward(x for x in segment.nodes if early[0].start <= x < early[-1].start)
                early = []
            while waiting and index <= waiting[-1].repeated[-1]:
                self._repeat(waiting.pop())
            penalty = self._penalties.get(index)
            if graph.nodes[index].op == "parameter":
                if penalty:
                    self._deliver_penalty(use, index, penalty, self._seeds[penalty[0]])
                else:
                    self._deliver(use, index, pending.pop(index))
                use += 1
            elif not penalty:
                self._pass_back(index, pending)
            elif index == penalty[0]:
                self._seeds[index] = b.packed(self._sum(index, pending.pop(index)))
        if segment.start.values:  # With no gradients, the empty frame still ends the leaf there.
            gradients = [self._sum(index, pending.pop(index)) for index in segment.start.gradients]
            crossing.send(b, gradients)

    def _repeat(self, block: Block) -> None:
        """The backward calls will read these new values, so the first ones needn't be kept."""
        for index in block.repeated:
            first = self._values[index]
            self.forward([index])
            if index in block.kept:
                self._values[index] = first

    def _pass_back(self, index: int, pending: dict[int, list[Gradient]]) -> None:
        """Turns a node's pending gradients into its inputs'."""
        node, gradients = self.graph.nodes[index], pending.pop(index)
        results: Sequence[Gradient]
        match gradients:
            case [ProductTerm() as term] if node.op == "transpose" and len(set(node.ints)) == 2:
                results = [term.transposed()]
            case _:
                dy = self._sum(index, gradients)
                with self.b.in_common(self._is_unsplit(index, *node.inputs)):
                    results = cast(Backward, self._backwards[index])(dy)
        for source, gradient in zip(node.inputs, results, strict=True):
            if self.graph.types[source].learns:
                pending[source].append(gradient)

    def _sum(self, index: int, gradients: Sequence[Gradient]) -> View:
        """One product for all column-parallel readers, then the others' gradients as they came."""
        b, label = self.b, f"{self.graph.nodes[index].label(index)}.backward"
        shape = b.shape(self.graph.types[index])
        if (total := joined(gradients, shape)) is not None:
            return total
        if columns := [each for each in reversed(gradients) if isinstance(each, ColumnTerm)]:
            format = self.graph.linear_format(index)
            exact_peaks = self.graph.has_exact_peaks(index, format)
            total = joint_product(b, label, columns, format, exact_peaks).reshape(*shape)
        in_place = False
        for each in gradients:
            if isinstance(each, SliceTerm):
                if total is None or not in_place:
                    before = 0.0 if total is None else total
                    total, in_place = b.new(shape), True
                    b.call(np.add, before, 0.0, total.written)
                # The rest would only get +0, which changes nothing that has had +0 added.
                b.call(_add_to, total.cut(each.axis, *each.where).written, each.dy)
            elif isinstance(each, View | ProductTerm):
                term = each if isinstance(each, View) else each.by_leaf
                with b.in_common(self._is_unsplit(index)):
                    total, in_place = term if total is None else b.add(total, term), False
        return cast(View, total)

    def _deliver_penalty(
        self, use: int, index: int, penalty: penalties.Penalty, seeds: View
    ) -> None:
        b = self.b
        seed = b.new((1, *seeds.shape[1:]))
        pending: dict[int, list[Gradient]] = defaultdict(list, {penalty[0]: [seed]})
        with b.one_leaf(), b.aside() as calls:
            for other in penalty:
                if other > index and self.graph.nodes[other].op != "parameter":
                    self._pass_back(other, pending)
            gradient = self._sum(index, pending[index])
        *calls, _ = needed_calls([*calls, call(_report, b.run, gradient)])
        total = b.new(gradient.shape)
        arguments = total.written, seeds, seed.written, calls, gradient
        b.call(penalties.tree_of_leaves, *arguments, sums=self.graph.gradient_format)
        self._hand_over(_deliver_dense, use, _tree_of_rows(total), (-1,))

    def _deliver(self, use: int, index: int, gradients: Sequence[Gradient]) -> None:
        b, first, shape = self.b, gradients[0], self._values[index].shape[1:]
        if isinstance(first, ProductTerm):  # a use has one reader
            first = DenseGradient(tree_of_products(b, first.left, first.right, b.precision.matmul))
        if isinstance(first, SparseGradient):
            self._hand_over(_deliver_sparse, use, first.call)
            return
        if not isinstance(first, DenseGradient):
            gradient, shape = _tree_of_rows(b.packed(self._sum(index, gradients))), (-1,)
        elif b.shares and self._is_unsplit(index):
            total, summing = b.new(shape), self._over_the_batch(first.call)
            with b.in_common():
                b.rowwise(summing.function, total.written, *summing.args, **summing.options)
            gradient, shape = _tree_of_rows(total.insert(0)), (-1,)
        else:
            gradient = first.call
        self._hand_over(_deliver_dense, use, gradient, shape)

    def _hand_over(self, deliver: Function, use: int, gradient: Call, *more: object) -> None:
        args = self.b.run, use, self._over_the_batch(gradient), *more
        self.b.calls.append(Call(deliver, args, {}, weight_gradient=True))

    def _over_the_batch(self, tree: Call) -> Call:
        """A call that takes a tree over the batch's leaves, told what its nodes are rounded to."""
        return replace(tree, options={**tree.options, "sums": self.graph.gradient_format})


def _load(out: Array, run: Run, name: str, field: Field) -> None:
    given, shape = run.batch.get(name), (out.shape[0] * out.shape[1], *field.shape)
    if given is None or given.shape != shape or given.dtype != field.dtype:
        found = "none" if given is None else f"{given.dtype} of shape {given.shape}"
        raise Refused(f"The model needs {name} as {field.dtype} of shape {shape}, but got {found}.")
    out[...] = given.reshape(out.shape)


def _add_to(total: Array, term: Array) -> None:
    total += term


def _announce(run: Run, name: str) -> None:
    if run.before_use:
        run.before_use(name)


def _report(run: Run, value: Array) -> None:
    run.results.append(np.array(value, order="C"))


def _report_metric(run: Run, name: str, value: Array) -> None:
    run.metrics.append((name, np.array(value, order="C")))


def _tree_of_rows(x: View) -> Call:
    return call(kernels.column_sums, x.reshape(x.shape[0], -1), leaves=x.shape[0])


@dataclass(frozen=True, slots=True)
class _Writer:
    gradient: Call
    shape: Shape

    def __call__(self, out: Array, addends: Sequence[Array]) -> Callable[[], object]:
        addends = [addend.reshape(self.shape) for addend in addends]
        return self.gradient.bind(out.reshape(self.shape), addends=addends)


def _accumulator(run: Run) -> Accumulator:
    if run.accumulator is None:
        raise TypeError("a training program needs an accumulator for its gradients")
    return run.accumulator


def _deliver_dense(run: Run, use: int, gradient: Call, shape: Shape) -> None:
    _accumulator(run).dense(use, _Writer(gradient, shape))


def _deliver_sparse(run: Run, use: int, gradient: Call) -> None:
    _accumulator(run).sparse(use, *gradient.function(*gradient.args, **gradient.options))
