"""The operations that give a view of a tensor: the same elements, or some, in another shape."""

import math
from collections.abc import Iterator, Sequence
from itertools import accumulate
from types import EllipsisType
from typing import TYPE_CHECKING

import numpy as np

from samebits.graph.ops.base import require
from samebits.nn.traced import Traced

if TYPE_CHECKING:
    from samebits.nn.tensor import Tensor

Index = int | slice | EllipsisType | None
_INDEXES = (int, np.integer, slice, EllipsisType)


def whole(numbers: object) -> list[int]:
    """Sizes or axes, given as a number, a sequence, or a sequence that holds one sequence."""
    flat = np.ravel(np.asarray(numbers))
    require(not flat.size or flat.dtype.kind in "iu", f"{numbers} must be whole numbers.")
    return [int(number) for number in flat]


class Shaped(Traced):
    """The half of `Tensor` that moves elements."""

    def _view(self, op: str | None = None, ints: Sequence[int] = ()) -> "Tensor":
        """The result of `op`, or with none this tensor as it is."""
        raise NotImplementedError

    def __iter__(self) -> Iterator["Tensor"]:
        return (self[i] for i in range(self.size(0)))

    def __getitem__(self, key: Index | tuple[Index, ...]) -> "Tensor":
        items = list(key) if isinstance(key, tuple) else [key]
        require(
            all(item is None or isinstance(item, _INDEXES) for item in items),
            "Index with numbers, slices, None and `...`. To pick by a tensor, use an Embedding, "
            "or multiply by nn.one_hot.",
        )
        require(
            items.count(...) <= 1 and not any(isinstance(item, bool) for item in items),
            f"An index can't hold True, False or two of `...`, as {key} does.",
        )
        x, axis = self._view(), 0
        for item in items:
            if item is ...:
                axis += self.ndim - sum(each is not None for each in items) + 1
            elif item is None:
                x, axis = x.unsqueeze(axis), axis + 1
            elif isinstance(item, slice):
                bounds = item.indices(x.size(axis))
                if bounds != (0, x.shape[axis], 1):
                    x = x._view("slice", (axis, *bounds))
                axis += 1
            else:
                start = item + x.size(axis) if item < 0 else item
                x = x._view("slice", (axis, start, start + 1, 1)).squeeze(axis)
        return x

    def reshape(self, *shape: int | Sequence[int]) -> "Tensor":
        sizes = whole(shape)
        if sizes.count(-1) == 1 and 0 not in sizes:
            sizes[sizes.index(-1)] = self.type.size // -math.prod(sizes)
        return self._view(None if tuple(sizes) == self.shape else "reshape", sizes)

    view = reshape

    def flatten(self, start_dim: int = 0, end_dim: int = -1) -> "Tensor":
        first, last = self.axis(start_dim), self.axis(end_dim)
        require(first <= last, f"Can't flatten from axis {start_dim} back to axis {end_dim}.")
        return self.reshape(*self.shape[:first], -1, *self.shape[last + 1 :])

    def unsqueeze(self, dim: int) -> "Tensor":
        axis = dim + self.ndim + 1 if dim < 0 else dim
        require(0 <= axis <= self.ndim, f"Shape {self.shape} can't get a new axis {dim}.")
        require(axis or not self.type.batch, "A new axis 0 would mix rows of the batch.")
        return self.reshape(*self.shape[:axis], 1, *self.shape[axis:])

    def squeeze(self, dim: int) -> "Tensor":
        axis = self.axis(dim)
        if self.shape[axis] != 1:
            return self._view()
        return self.reshape(*self.shape[:axis], *self.shape[axis + 1 :])

    def transpose(self, dim0: int, dim1: int) -> "Tensor":
        axes = self.axis(dim0), self.axis(dim1)
        return self._view(None if axes[0] == axes[1] else "transpose", axes)

    @property
    def T(self) -> "Tensor":
        """With all axes in reverse order."""
        require(not self.type.batch or self.ndim == 1, "x.T would mix rows of the batch. Try x.mT.")
        if self.ndim == 2:
            return self.mT
        return self.permute(range(self.ndim)[::-1])

    @property
    def mT(self) -> "Tensor":
        """With the last two axes swapped."""
        return self.transpose(-2, -1)

    def permute(self, *dims: int | Sequence[int]) -> "Tensor":
        x, order = self._view(), list(range(self.ndim))
        wanted = [self.axis(dim) for dim in whole(dims)]
        require(sorted(wanted) == order, f"{dims} is no order of the axes of shape {self.shape}.")
        for axis, source in enumerate(wanted):
            at = order.index(source)
            x = x.transpose(axis, at)
            order[axis], order[at] = source, order[axis]
        return x

    def split(self, sizes: int | Sequence[int], dim: int = 0) -> tuple["Tensor", ...]:
        axis = self.axis(dim)
        parts, length = whole(sizes), self.shape[axis]
        require(min(parts, default=0) > 0, f"Can't split into parts of size {sizes}.")
        edges = [0, *accumulate(parts)] if np.ndim(sizes) else [*range(0, length, parts[0]), length]
        require(edges[-1] == self.shape[axis], f"{sizes} don't add up to {self.shape[axis]}.")
        before = (slice(None),) * axis
        return tuple(self[(*before, slice(*edges[i : i + 2]))] for i in range(len(edges) - 1))

    def chunk(self, chunks: int, dim: int = 0) -> tuple["Tensor", ...]:
        require(chunks > 0, f"Can't split into {chunks} chunks.")
        return self.split(-(-self.size(dim) // chunks), dim)

    def unbind(self, dim: int = 0) -> tuple["Tensor", ...]:
        return tuple(part.squeeze(dim) for part in self.split(1, dim))
