"""A PyTorch tensor in terms of one of ours, whose axis 0 must be the batch.

PyTorch code moves the batch about, and merges it with other axes. So a value is one row's share of
the tensor, and its views only note where each axis went. Nothing moves until an operation needs it.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from samebits import nn
from samebits.graph.nodes import Shape
from samebits.graph.ops.base import require
from samebits.interop.pytorch.calls import MIXES_ROWS, ROWS, Call
from samebits.interop.pytorch.diagonals import diagonals, is_large


@dataclass(frozen=True)
class Value:
    """`tensor` holds the axes of `shape` that are longer than 1 in this `order`, in any shape.

    Before them come the batch's rows, unless all rows are alike. In PyTorch, axis `batch` is
    [`outer`, rows, the rest], merged.
    """

    tensor: nn.Tensor
    shape: Shape
    order: tuple[int, ...]
    batch: int | None
    outer: int = 1

    @staticmethod
    def of(tensor: nn.Tensor, order: Sequence[int], call: Call, outer: int = 1) -> "Value":
        shape = call.row_shape
        require(tensor.numel() == (tensor.type.batch or 1) * math.prod(shape), MIXES_ROWS)
        tensor = tensor.float() if call.dtype == "float32" else tensor
        require(tensor.dtype == call.dtype, "It is not supported for operands of this type.")
        return Value(tensor, shape, tuple(a for a in order if shape[a] > 1), call.batch, outer)

    @property
    def axes(self) -> range:
        return range(len(self.shape))

    def axis(self, dim: int) -> int:
        """An axis that an operation looks along, which can't be the batch's."""
        require(dim % len(self.shape) != self.batch, MIXES_ROWS)
        return dim % len(self.shape)

    def ending(self, *last: int) -> list[int]:
        """The order of this value's axes, but with the `last` ones at the end."""
        return [*(axis for axis in self.order if axis not in last), *last]

    def having(self, *axes: int) -> list[int]:
        """The order of this value's axes, followed by any of these `axes` that it lacks."""
        return [*self.order, *(axis for axis in axes if axis not in self.order)]

    def laid(self, order: Sequence[int], *merged: int) -> nn.Tensor:
        """The tensor as [rows or 1, these axes], or with those merged into the given sizes."""
        x, rows = self.tensor, self.tensor.type.batch or 1
        wanted = [self.order.index(axis) + 1 for axis in order if self.shape[axis] > 1]
        if wanted != sorted(wanted):
            x = x.reshape(rows, *(self.shape[axis] for axis in self.order)).permute(0, *wanted)
        return x.reshape(rows, *(merged or (self.shape[axis] for axis in order)))

    def widened(self, rank: int) -> "Value":
        """With axes of size 1 in front, as for broadcasting."""
        more = rank - len(self.shape)
        batch = None if self.batch is None else self.batch + more
        order = tuple(axis + more for axis in self.order)
        return replace(self, shape=(1,) * more + self.shape, order=order, batch=batch)

    def permuted(self, dims: Sequence[int]) -> "Value":
        batch = None if self.batch is None else dims.index(self.batch)
        shape, order = tuple(self.shape[d] for d in dims), tuple(map(dims.index, self.order))
        return replace(self, shape=shape, order=order, batch=batch)

    def reshaped(self, shape: Shape, batch: int | None) -> "Value":
        require((batch is None) == (self.batch is None), MIXES_ROWS)
        outer = 1
        if batch is not None:
            before = math.prod(self.shape[: self.batch]) * self.outer
            outer, rest = divmod(before, math.prod(shape[:batch]))
            require(outer and not rest and shape[batch] % outer == 0, MIXES_ROWS)
        old, new = sorted(self.order), [axis for axis, size in enumerate(shape) if size > 1]
        if [self.shape[axis] for axis in old] == [shape[axis] for axis in new]:
            order = tuple(new[old.index(axis)] for axis in self.order)
            return Value(self.tensor, shape, order, batch, outer)
        # The axes before the first that changes can stay where they are.
        same = next(i for i, (a, b) in enumerate(zip(self.shape, shape, strict=False)) if a != b)
        kept = [axis for axis in self.order if axis < same]
        moved = [*kept, *old[len(kept) :]]
        tensor = self.tensor if list(self.order) == moved else self.laid(moved)
        return Value(tensor, shape, (*kept, *new[len(kept) :]), batch, outer)

    def along(
        self, dim: int, call: Call, function: Callable[[nn.Tensor, int], nn.Tensor]
    ) -> "Value":
        """Applies a function that changes at most the size of one axis."""
        order = self.having(axis := self.axis(dim))
        return Value.of(function(self.laid(order), order.index(axis) + 1), order, call, self.outer)


def spread(x: nn.Tensor, shape: Sequence[int]) -> nn.Tensor:
    """`x`, broadcast to a shape after axis 0. One axis at a time needs the smallest constants."""
    for axis, size in enumerate(shape, 1):
        if x.shape[axis] != size:
            x = x.expand(*x.shape[:axis], size, *x.shape[axis + 1 :])
    return x


def constant(call: Call) -> Value:
    array, outer = call["value"], 1
    if (axis := call.batch) is not None:
        size, before, after = call.row_shape[axis], array.shape[:axis], array.shape[axis + 1 :]
        for outer in (1, size):
            rows = np.moveaxis(array.reshape(*before, outer, ROWS, -1, *after), axis + 1, 0)
            if alike := np.array_equal(rows[0], rows[1], equal_nan=array.dtype.kind == "f"):
                break
        require(alike, MIXES_ROWS)
        array = rows[0].reshape(call.row_shape)
    for axis in range(array.ndim):
        if (array == (first := array.take([0], axis))).all():
            array = first
    tensor = spread(_stored(array[None]), call.row_shape)
    return Value.of(tensor, range(array.ndim), call, outer)


def _stored(array: Any) -> nn.Tensor:
    """A large mask is kept as its diagonals, since the spec has little room for constants."""
    if not is_large(array.shape[1:]) or (array[..., 1:, 1:] != array[..., :-1, :-1]).any():
        return nn.constant(array)
    rows, columns = array.shape[-2:]
    index = nn.constant(np.arange(columns)) + np.arange(rows)[::-1, None]
    index = index.reshape(*[1] * (array.ndim - 2), -1)
    return nn.take_along_dim(nn.constant(diagonals(array)), index, -1).reshape(array.shape)


def common(call: Call, values: Sequence[Value]) -> tuple[list[Value], list[int], int]:
    """Values with the rank of `call`, an order of axes that suits them all, and their `outer`."""
    shape = call.row_shape
    values = [value.widened(len(shape)) for value in values]
    batched = [value for value in values if value.batch is not None]
    require(len({(v.batch, v.outer) for v in batched}) <= 1, MIXES_ROWS)
    largest = max(values, key=lambda value: (math.prod(value.shape), value.tensor.type.batch))
    needed = [axis for axis, size in enumerate(shape) if size > 1]
    order = list(largest.order) if sorted(largest.order) == needed else needed
    return values, order, batched[0].outer if batched else 1
