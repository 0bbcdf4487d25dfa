"""Arrays that have a shape and strides, but no memory yet."""

import math
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.graph.nodes import Shape


@dataclass(eq=False, slots=True)
class Buffer:
    """A run of elements in the arena, or outside it if `outside` is an array or the key of one."""

    size: int
    dtype: np.dtype[Any]
    outside: Array | str | None = None
    same_as: "Buffer | None" = None
    shared: bool = False  # held once for the whole group, each rank writing a part

    @property
    def root(self) -> "Buffer":
        return self if self.same_as is None else self.same_as.root

    @property
    def nbytes(self) -> int:
        return self.size * self.dtype.itemsize


@lru_cache(maxsize=1024)
def packed_strides(shape: Shape) -> Shape:
    strides, step = [], 1
    for size in reversed(shape):
        strides.append(step)
        step *= size
    return tuple(reversed(strides))


class View(NamedTuple):
    """Part of a buffer. Offset and strides count elements, so that the dtype can still change."""

    buffer: Buffer
    shape: Shape
    strides: Shape
    offset: int = 0
    writes: bool = False
    format: Format = Format.FP32  # in which the buffer may be stored, for all this call cares

    @classmethod
    def of(cls, buffer: Buffer, shape: Shape) -> "View":
        return cls(buffer, shape, packed_strides(shape))

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def packed(self) -> bool:
        if self.strides == packed_strides(self.shape):
            return True
        pairs = zip(self.shape, self.strides, packed_strides(self.shape), strict=True)
        return all(size == 1 or stride == wanted for size, stride, wanted in pairs)

    @property
    def whole(self) -> bool:
        return self.packed and self.size == self.buffer.size

    @property
    def matrix(self) -> "View | None":
        """With its leading axes merged into one, if that needs no copy."""
        axes = [each for each in zip(self.shape, self.strides[:-1], strict=False) if each[0] > 1]
        if any(outer != size * inner for (_, outer), (size, inner) in pairwise(axes)):
            return None
        shape = math.prod(self.shape[:-1]), self.shape[-1]
        step = axes[-1][1] if axes else shape[1]
        return self._replace(shape=shape, strides=(step, self.strides[-1] if shape[1] > 1 else 1))

    @property
    def written(self) -> "View":
        """This view as an argument that the call writes."""
        return View(self.buffer, self.shape, self.strides, self.offset, True)

    @property
    def result(self) -> "View":
        """This view as an argument that the call writes, and can write as bfloat16."""
        return View(self.buffer, self.shape, self.strides, self.offset, True, Format.BF16)

    def operand(self, format: Format) -> "View":
        """This view as an argument that the call converts to `format` before using."""
        return View(self.buffer, self.shape, self.strides, self.offset, False, format)

    @property
    def T(self) -> "View":
        return self.swap(-1, -2)

    def reshape(self, *shape: int) -> "View":
        if -1 in shape:
            rest = self.size // -math.prod(shape)
            shape = tuple(rest if size == -1 else size for size in shape)
        if not self.packed or math.prod(shape) != self.size:
            raise ValueError(f"{self.shape} with strides {self.strides} is no view of {shape}")
        return View(self.buffer, shape, packed_strides(shape), self.offset)

    def permute(self, *axes: int) -> "View":
        shape = tuple(self.shape[axis] for axis in axes)
        return View(self.buffer, shape, tuple(self.strides[axis] for axis in axes), self.offset)

    def swap(self, first: int, second: int) -> "View":
        axes = list(range(len(self.shape)))
        axes[first], axes[second] = axes[second], axes[first]
        return self.permute(*axes)

    def cut(self, axis: int, start: int, stop: int, step: int = 1) -> "View":
        shape, strides = list(self.shape), list(self.strides)
        offset = self.offset + start * strides[axis]
        shape[axis] = len(range(start, stop, step))
        strides[axis] *= step
        return View(self.buffer, tuple(shape), tuple(strides), offset)

    def at(self, axis: int, index: int) -> "View":
        shape, strides = list(self.shape), list(self.strides)
        del shape[axis]
        offset = self.offset + index * strides.pop(axis)
        return View(self.buffer, tuple(shape), tuple(strides), offset)

    def insert(self, axis: int, count: int = 1) -> "View":
        """With `count` new axes of size 1 before `axis`."""
        shape = self.shape[:axis] + (1,) * count + self.shape[axis:]
        strides = self.strides[:axis] + (0,) * count + self.strides[axis:]
        return View(self.buffer, shape, strides, self.offset)

    def stretch(self, shape: Shape) -> "View":
        """Broadcast to `shape`. Missing axes go after the first, which counts leaves."""
        view = self.insert(1, len(shape) - len(self.shape))
        pairs = zip(view.shape, shape, view.strides, strict=True)
        strides = tuple(stride if old == new else 0 for old, new, stride in pairs)
        return View(self.buffer, shape, strides, self.offset)

    def on(self, memory: Array) -> Array:
        """The real array, given the buffer's memory."""
        dtype = self.buffer.root.dtype
        strides = tuple(stride * dtype.itemsize for stride in self.strides)
        return np.ndarray(self.shape, dtype, memory, self.offset * dtype.itemsize, strides)
