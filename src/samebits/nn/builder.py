"""Collects the kernel calls that one member of a TP group makes for one micro-batch.

Every value here has one axis more than its tensor: a first axis over the micro-batch's leaves.
A parameter or constant is repeated along it with stride 0. So the gradient of anything is kept
leaf by leaf until it reaches a parameter, and only there is the tree over the batch taken.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.tree import Span
from samebits.nn.group import Alone, Array, GradientSink, Group
from samebits.nn.nodes import Shape, Type, padded_size
from samebits.nn.views import Buffer, View

Function = Callable[..., Any]


@dataclass(slots=True)
class Run:
    """What calls read that is known only when the program runs, and what they report."""

    group: Group = field(default_factory=Alone)
    seed: int = 0
    batch: Mapping[str, Array] = field(default_factory=dict)
    step: int = 0
    first_row: int = 0
    sink: GradientSink | None = None
    before_use: Callable[[str], None] | None = None
    results: list[Array] = field(default_factory=list)


@dataclass(eq=False, slots=True)
class Call:
    """A function and its arguments. One that writes no view is there for its effect."""

    function: Function
    args: tuple[Any, ...]
    options: dict[str, Any]

    def views(self) -> Iterator[View]:
        pending = [*self.args, *self.options.values()]
        while pending:
            item = pending.pop()
            if type(item) is View:
                yield item
            elif type(item) is list:
                pending += item
            elif type(item) is Call:
                pending += [*item.args, *item.options.values()]


def call(function: Function, *args: Any, **options: Any) -> Call:
    return Call(function, args, options)


class Decoding(NamedTuple):
    """Each row is `tokens` new positions of a sequence whose past is in a key/value cache."""

    tokens: int
    capacity: int


class Builder:
    def __init__(
        self,
        *,
        leaves: int,
        leaf_rows: int,
        grain: int,
        bf16: bool,
        members: int,
        member: int,
        training: bool,
        decoding: Decoding | None = None,
    ) -> None:
        self.leaves = leaves  # of the node being lowered: all of them, or this member's run
        self.all_leaves = leaves
        self.leaf_rows = leaf_rows
        self.grain = grain
        self.bf16 = bf16
        self.members = members
        self.member = member
        self.training = training
        self.decoding = decoding
        self.share = grain // members
        self.run = Run()
        self.calls: list[Call] = []
        self.weights: dict[str, View] = {}
        self._cheap: dict[Buffer, Call] = {}
        self._remade: dict[Buffer, Buffer] = {}

    @property
    def first_row(self) -> int:
        """Where in the micro-batch the rows of the node being lowered begin."""
        return self.member * self.leaves * self.leaf_rows if self.leaves < self.all_leaves else 0

    def leaf_shape(self, kind: Type) -> Shape:
        """The shape of one leaf's part of a tensor, with its split axis whole."""
        if not kind.batch:
            return kind.shape
        if self.decoding:
            return (1, self.decoding.tokens, *kind.shape[2:])
        return (kind.shape[0] // kind.batch * self.leaf_rows, *kind.shape[1:])

    def shape(self, kind: Type) -> Shape:
        """The shape of this member's value of a tensor."""
        shape = list(self.leaf_shape(kind))
        if kind.split is not None:
            shape[kind.split] = padded_size(shape[kind.split], self.grain) // self.members
        return (self.leaves, *shape)

    def new(self, shape: Shape, dtype: DTypeLike = np.float32) -> View:
        return self.outside(None, shape, dtype)

    def outside(self, source: Array | str | None, shape: Shape, dtype: DTypeLike) -> View:
        return View.of(Buffer(math.prod(shape), np.dtype(dtype), source), shape)

    def fixed(self, array: Array) -> View:
        return self.outside(np.ascontiguousarray(array).reshape(-1), array.shape, array.dtype)

    def filled(self, shape: Shape, value: float) -> View:
        return self.fixed(np.array([value], np.float32)).stretch(shape)

    def repeated(self, x: View) -> View:
        """`x` as the value of every leaf."""
        return x.insert(0).stretch((self.leaves, *x.shape))

    def call(self, function: Function, *args: Any, **options: Any) -> None:
        self.calls.append(Call(function, args, options))

    def cheap_call(self, function: Function, out: View, *args: Any, **options: Any) -> None:
        """A call whose inputs backward keeps anyway, and whose result isn't worth keeping too."""
        self.call(function, out, *args, **options)
        self._cheap[out.buffer] = self.calls[-1]

    def remade(self, x: View) -> View:
        """`x` for the backward pass: computed again if a cheap call made it."""
        if (maker := self._cheap.pop(x.buffer, None)) is not None:
            out = self.new(maker.args[0].shape)
            self.call(maker.function, out.result, *maker.args[1:], **maker.options)
            self._remade[x.buffer] = out.buffer
        return x._replace(buffer=self._remade.get(x.buffer, x.buffer))

    def copy(self, x: View) -> View:
        out = self.new(x.shape, x.buffer.dtype)
        self.call(np.copyto, out.written, x)
        return out

    def packed(self, x: View) -> View:
        return x if x.packed else self.copy(x)

    def rows(self, x: View) -> View:
        """`x` as a matrix with the same last axis."""
        return self.packed(x).reshape(-1, x.shape[-1])

    def map(self, function: Function, *inputs: View | float, dtype: DTypeLike = np.float32) -> View:
        """`function(*inputs, out)`, a NumPy ufunc or the like, on views of one shape."""
        out = self.new(next(x.shape for x in inputs if isinstance(x, View)), dtype)
        self.call(function, *inputs, out.written)
        return out

    def add(self, x: View, y: View) -> View:
        """(x + y) + 0. The call that makes one of them may later be given this job too."""
        out = self.new(x.shape)
        if x.packed and y.packed:
            self.call(kernels.add, self.rows(out).result, [self.rows(x), self.rows(y)])
        else:
            self.call(np.add, x, y, out.written)
            self.call(np.add, out, 0.0, out.written)
        return out

    def tree(self, op: str, shape: Shape, part: Callable[[Span], Call]) -> View:
        """The tree over the grain's leaves, on every member.

        `part(span)` is a call, less its first argument, that writes the value of one subtree. The
        span counts from this member's first leaf.
        """
        out = self.new(shape)
        if self.members == 1:
            whole = part(Span(0, self.grain))
            target = out.result if whole.function is kernels.matmul else out.written
            self.call(whole.function, target, *whole.args, **whole.options)
            return out
        first = self.member * self.share
        spans = tree.cover(Span(0, self.grain), Span(first, first + self.share))
        parts = [part(Span(span.lo - first, span.hi - first)) for span in spans]
        self.call(reduce, out.written, self.run, op, self.grain, tuple(spans), parts)
        return out

    def scattered(self, x: View) -> View:
        """If the last call was the tree that made `x`, has it finish only this member's leaves."""
        last = self.calls[-1] if self.calls else None
        if last is None or last.function is not reduce or last.args[0].buffer is not x.buffer:
            return x
        whole, *rest = last.args
        out = self.new(self.own(whole, 0).shape)
        addends = [self.own(addend, 0) for addend in last.options.get("addends", [])]
        self.calls[-1] = call(scatter, out.written, *rest, addends=addends)
        return out.reshape(-1, *x.shape[1:])

    def stacked(self, op: str, x: View) -> View:
        """Every member's `x`, along a new first axis."""
        if self.members == 1:
            return x.insert(0)
        out = self.new((self.members, *x.shape), x.buffer.dtype)
        self.call(gather, out.result, self.run, op, x)
        return out

    def gathered(self, op: str, x: View, axis: int) -> View:
        """Every member's `x`, joined along `axis`."""
        if self.members == 1:
            return x
        order = [*range(1, axis + 1), 0, *range(axis + 1, len(x.shape) + 1)]
        joined = self.packed(self.stacked(op, x).permute(*order))
        return joined.reshape(*x.shape[:axis], -1, *x.shape[axis + 1 :])

    def own(self, x: View, axis: int) -> View:
        """This member's slice of `axis`."""
        size = x.shape[axis] // self.members
        return x.cut(axis, self.member * size, (self.member + 1) * size)

    def total(self, op: str, x: View, axes: Sequence[int], split: int | None = None) -> View:
        """The sum over `axes`, which stay with size 1.

        The summed elements, in row-major order, are one row sum. If the axis `split` is among
        them, each of its grain slices is a row sum, and the tree adds those.
        """
        shape = tuple(1 if axis in axes else size for axis, size in enumerate(x.shape))
        count = math.prod(shape)
        x = x.permute(*(axis for axis in range(len(shape)) if axis not in axes), *axes)
        if split is None or split not in axes:
            return self.row_sums(self.packed(x).reshape(count, -1)).reshape(*shape)
        before = math.prod(x.shape[: len(shape) - len(axes) + axes.index(split)]) // count
        slices = self.packed(x).reshape(count, before, self.share, -1).permute(2, 0, 1, 3)
        sums = self.row_sums(self.packed(slices).reshape(self.share * count, -1))
        sums = sums.reshape(self.share, count)

        def part(span: Span) -> Call:
            return call(kernels.column_sums, sums.cut(0, *span), leaves=span.size)

        return self.tree(op, (count,), part).reshape(*shape)

    def row_sums(self, x: View, y: View | None = None) -> View:
        out = self.new(x.shape[:1])
        self.call(kernels.row_sums, out.written, x, y)
        return out

    def positions(self, sequences: int, length: int) -> View:
        """Each token's position in its sequence."""
        if self.decoding:
            return self.outside(f"positions/{length}", (sequences, length), np.int32)
        return self.fixed(np.tile(np.arange(length, dtype=np.int32), (sequences, 1)))


def reduce(
    out: Array,
    run: Run,
    op: str,
    leaves: int,
    spans: Sequence[Span],
    parts: Sequence[Call],
    addends: Sequence[Array] = (),
) -> None:
    run.group.reduce(op, leaves, out, partial(_fill, spans, parts), addends)


def scatter(
    out: Array,
    run: Run,
    op: str,
    leaves: int,
    spans: Sequence[Span],
    parts: Sequence[Call],
    addends: Sequence[Array] = (),
) -> None:
    run.group.scatter(op, leaves, out, partial(_fill, spans, parts), addends)


def _fill(spans: Sequence[Span], parts: Sequence[Call], span: Span, out: Array) -> None:
    part = parts[spans.index(span)]
    part.function(out, *part.args, **part.options)


def gather(out: Array, run: Run, op: str, part: Array) -> None:
    run.group.gather(op, part if part.dtype == out.dtype else kernels.rounded(part), out)
