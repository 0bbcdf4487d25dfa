"""Collects the kernel calls that one rank of a TP group makes for one micro-batch.

Every value here has one axis more than its tensor: a first axis over the micro-batch's leaves.
A parameter or constant is repeated along it with stride 0. So the gradient of anything is kept
leaf by leaf until it reaches a parameter, and only there is the tree over the batch taken.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format, Precision
from samebits.calls.caches import CachePool
from samebits.calls.gradients import Accumulator
from samebits.calls.group import Alone, Group, GroupRank
from samebits.calls.switches import Passes
from samebits.calls.views import Buffer, View
from samebits.graph.nodes import Shape, Type, padded_size

Function = Callable[..., Any]
Accesses = dict[Buffer, list[tuple[int, View]]]


class Crossing(NamedTuple):
    """What one half of a pipeline stage's pass gets from a neighbour, and how it sends on."""

    received: bytes | bytearray | memoryview = b""
    send: Callable[[list[Array]], None] = lambda parts: None


UNCUT = Crossing()


@dataclass(slots=True)
class Run:
    """What calls read that is known only when the program runs, and what they report."""

    group: Group = field(default_factory=Alone)
    seed: int = 0
    batch: Mapping[str, Array] = field(default_factory=dict)
    step: int = 0
    first_row: int = 0
    accumulator: Accumulator | None = None
    before_use: Callable[[str], None] | None = None
    crossing: Crossing = UNCUT
    results: list[Array] = field(default_factory=list)
    metrics: list[tuple[str, Array]] = field(default_factory=list)


@dataclass(eq=False, slots=True)
class Call:
    """A function and its arguments. One that writes no view is there for its effect."""

    function: Function
    args: tuple[Any, ...]
    options: dict[str, Any]
    divisible: bool = False  # every rank would make this same call, and may do only some rows
    weight_gradient: bool = False  # it hands one to the accumulator, and no call depends on it
    fusable: bool = False  # an addition, which the call that makes one of its terms may take over
    rounding: bool = False  # from `Builder.rounded`, so needless if its source is in bfloat16
    last_reader: bool = False  # it saves a copy only if its source's other readers come before it
    attention_of: int | None = None  # the node whose forward pass it is

    def bind(self, *first: Any, **more: Any) -> Callable[[], object]:
        """Once its views are real arrays: the call, with these arguments too, ready to repeat."""
        bind = getattr(self.function, "bind", None) or partial(partial, self.function)
        return bind(*first, *self.args, **self.options, **more)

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

    def mapped(self, change: Callable[[View], Any]) -> "Call":
        """This call with `change(view)` in place of each of its views."""

        def changed(item: Any) -> Any:
            if type(item) is View:
                return change(item)
            if type(item) is list:
                return [changed(each) for each in item]
            return item.mapped(change) if type(item) is Call else item

        options = {key: changed(value) for key, value in self.options.items()}
        return replace(self, args=tuple(map(changed, self.args)), options=options)


def accesses(calls: Sequence[Call]) -> Accesses:
    """For each buffer in the arena, the calls that use it, in order, and how."""
    found: Accesses = defaultdict(list)
    for index, each in enumerate(calls):
        for view in each.views():
            if view.buffer.outside is None:
                found[view.buffer.root].append((index, view))
    return found


def call(function: Function, *args: Any, **options: Any) -> Call:
    return Call(function, args, options)


class Decoding(NamedTuple):
    """A row of so many new `tokens`, of sequences whose past is in the `pool`."""

    tokens: int
    pool: CachePool
    angles: dict[bytes, tuple[View, View]]  # the tokens' cosines and sines, by rotary frequencies


class Builder:
    def __init__(
        self,
        *,
        leaves: int,
        leaf_rows: int,
        grain: int,
        precision: Precision,
        passes: Passes,
        rank: GroupRank,
        training: bool,
        decoding: Decoding | None = None,
    ) -> None:
        self.leaves = leaves
        self.leaf_rows = leaf_rows
        self.grain = grain
        self.precision = precision
        self.passes = passes
        self.tp_size, self.tp_rank = rank.tp_size, rank.tp_rank
        self.shares = rank.shares and rank.tp_size > 1
        self.common = False  # whether what is being lowered is the same on every rank
        self.training = training
        self.decoding = decoding
        self.share = grain // self.tp_size
        self.run = Run()
        self.calls: list[Call] = []
        self.weights: dict[str, View] = {}
        self.never_packed: set[Buffer] = set()  # whose panels would take too much memory

    def leaf_shape(self, kind: Type) -> Shape:
        """The shape of one leaf's part of a tensor, with its split axis whole."""
        if not kind.batch:
            return kind.shape
        if self.decoding:
            return (1, self.decoding.tokens, *kind.shape[2:])
        return (kind.shape[0] // kind.batch * self.leaf_rows, *kind.shape[1:])

    def shape(self, kind: Type) -> Shape:
        """The shape of this rank's value of a tensor."""
        shape = list(self.leaf_shape(kind))
        if kind.split is not None:
            shape[kind.split] = padded_size(shape[kind.split], self.grain) // self.tp_size
        return (self.leaves, *shape)

    def new(self, shape: Shape, dtype: DTypeLike = np.float32) -> View:
        return self.outside(None, shape, dtype)

    def shared(self, shape: Shape, dtype: DTypeLike = np.float32) -> View:
        """A value of which each rank writes its own part, and may then read all."""
        out = self.new(shape, dtype)
        out.buffer.shared = True
        return out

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

    def rowwise(self, function: Function, *args: Any, **options: Any) -> None:
        """A call that treats each row alone. See `passes.divide` for how ranks may divide it."""
        self.calls.append(Call(function, args, options, self.shares and self.common))

    @contextmanager
    def in_common(self, common: bool = True) -> Iterator[None]:
        before, self.common = self.common, common
        yield
        self.common = before

    @contextmanager
    def one_leaf(self) -> Iterator[None]:
        leaves, self.leaves = self.leaves, 1
        yield
        self.leaves = leaves

    @contextmanager
    def aside(self) -> Iterator[list[Call]]:
        """Collects calls for another call to make. Each rank does all of their work."""
        before = self.calls, self.shares
        self.calls, self.shares = [], False
        yield self.calls
        self.calls, self.shares = before

    def copy(self, x: View) -> View:
        out = self.new(x.shape, x.buffer.dtype)
        self.rowwise(np.copyto, out.written, x)
        return out

    def rounded(self, x: View, to_overwrite: bool = False) -> View:
        """A copy of a matrix in bfloat16, which `passes.downcast` drops where it can."""
        out = self.new(x.shape, Format.BF16.dtype)
        self.rowwise(kernels.convert, out.written, x.operand(Format.BF16))
        self.calls[-1] = replace(self.calls[-1], rounding=True, last_reader=to_overwrite)
        return out

    def rows_for(self, kind: str, x: View) -> View:
        """`x` as the matrix that a norm or an activation of this kind reads."""
        rows = self.rows(x)
        return self.rounded(rows) if kind in self.precision.rounds_inputs_of else rows

    def packed(self, x: View) -> View:
        return x if x.packed else self.copy(x)

    def rows(self, x: View) -> View:
        """`x` as a matrix with the same last axis."""
        return self.packed(x).reshape(-1, x.shape[-1])

    def map(self, function: Function, *inputs: View | float, dtype: DTypeLike = np.float32) -> View:
        """`function(*inputs, out)`, a NumPy ufunc or the like, on views of one shape."""
        out = self.new(next(x.shape for x in inputs if isinstance(x, View)), dtype)
        self.rowwise(function, *inputs, out.written)
        return out

    def add(self, x: View, y: View) -> View:
        """(x + y) + 0."""
        out = self.new(x.shape)
        if x.packed and y.packed:
            self.rowwise(kernels.add, self.rows(out).result, [self.rows(x), self.rows(y)])
            # Ranks may finish a term's rows for each other, so the addend must be common too.
            self.calls[-1].fusable = self.common or self.tp_size == 1
        else:
            self.rowwise(np.add, x, y, out.written)
            self.rowwise(np.add, out, 0.0, out.written)
        return out

    def own(self, x: View, axis: int) -> View:
        """This rank's slice of `axis`."""
        size = x.shape[axis] // self.tp_size
        return x.cut(axis, self.tp_rank * size, (self.tp_rank + 1) * size)

    def row_sums(self, x: View, y: View | None = None) -> View:
        out = self.new((x.shape[0], 1))
        self.rowwise(kernels.row_sums, out.written, x, y)
        return out.reshape(-1)

    def positions(self, sequences: int, length: int) -> View:
        """Each token's position in its sequence."""
        if self.decoding:
            return self.outside("positions", (sequences, length), np.int32)
        return self.fixed(np.tile(np.arange(length, dtype=np.int32), (sequences, 1)))
