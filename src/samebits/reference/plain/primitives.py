"""The primitives of docs/canonical-order/arithmetic.md, as functions that return new arrays.

They call the kernels, so that a real model's step takes seconds and not hours. With
`layout.isa = "numpy"` those are the NumPy definitions. See journal/plain-interpreter.md.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import F32, Array
from samebits.arithmetic.precision import Format
from samebits.graph.nodes import ParameterInfo, Shape


def empty(*shape: int) -> Array:
    return np.empty(shape, F32)


def matrix(x: Array) -> Array:
    """`x` with its last axis as columns."""
    x = np.ascontiguousarray(x)
    return x.reshape(-1, x.shape[-1])


def pad(x: Array, axis: int, multiple: int) -> Array:
    """`x` with zeros after it, so that the length of `axis` is a multiple of `multiple`."""
    if not (missing := -x.shape[axis] % multiple):
        return x
    return np.pad(x, [(0, missing if each == axis else 0) for each in range(x.ndim)])


def plus(a: Array, b: Array) -> Array:
    """The page's a ⊕ b."""
    return np.asarray((a + b) + F32(0))


def tree(values: Sequence[Array]) -> Array:
    if len(values) == 1:
        return values[0]
    middle = (len(values) + 1) // 2
    return np.asarray(tree(values[:middle]) + tree(values[middle:]))


def row_sums(x: Array, y: Array | None = None) -> Array:
    """The row sum of `x`, or of `x * y`, over the last axis, which stays with size 1."""
    out = empty(*x.shape[:-1], 1)
    kernels.row_sums(out.reshape(-1), matrix(x), None if y is None else matrix(y))
    return out


def sum_over(x: Array, axes: Sequence[int], split: int | None = None, grain: int = 1) -> Array:
    """One row sum over `axes`, or the tree over `grain` of them if the split axis is summed."""
    if split is not None and split in axes:
        return tree([sum_over(part, axes) for part in np.split(x, grain, split)])
    shape = [1 if axis in axes else size for axis, size in enumerate(x.shape)]
    summed_last = np.moveaxis(x, axes, range(-len(axes), 0))
    return row_sums(summed_last.reshape(math.prod(shape), -1)).reshape(shape)


def columns(x: Array) -> Array:
    """One chain of additions down each column."""
    total = np.zeros(x.shape[-1], F32)
    for row in matrix(x):
        total += row
    return total


def bf(x: Array) -> Array:
    """`x` rounded to bfloat16, and still in float32."""
    return kernels.widened(kernels.to_bf16(x))


def weight_as_read(info: ParameterInfo, master: Array) -> Array:
    """A parameter as operations see it: without padding, and rounded if the precision says so."""
    weight = master[: info.rows]
    return bf(weight) if info.downcast else weight


def joint_product(pairs: Sequence[tuple[Array, Array]], operands: Format, leaves: int) -> Array:
    """Leaf g is one chain through slice g of each pair in turn, and the tree adds the leaves."""
    lefts, rights = [a for a, _ in pairs], [b for _, b in pairs]
    out = empty(lefts[0].shape[0], rights[0].shape[1])
    kernels.matmul(out, lefts, rights, leaves, operands=operands)
    return out


def product(a: Array, b: Array, operands: Format, leaves: int = 1) -> Array:
    return joint_product([(a, b)], operands, leaves)


def attend(q: Array, k: Array, v: Array, operands: Format, **settings: Any) -> Array:
    """Every array is [sequences, length, heads, features]: each query head has its own keys."""
    out = empty(*v.shape)
    kernels.attention(out, q, k, v, operands=operands, **settings)
    return out


def attend_backward(
    dout: Array, q: Array, k: Array, v: Array, operands: Format, **settings: Any
) -> tuple[Array, Array, Array]:
    dq, dk, dv = empty(*q.shape), empty(*k.shape), empty(*v.shape)
    dout = np.ascontiguousarray(dout)
    kernels.attention_backward(dq, dk, dv, dout, q, k, v, operands=operands, **settings)
    return dq, dk, dv


def by_rows(kernel: Callable[..., None], shape: Shape, *arguments: Any, **settings: Any) -> Array:
    """The one result of a kernel that takes matrices."""
    out = empty(*shape)
    kernel(matrix(out), *arguments, **settings)
    return out
