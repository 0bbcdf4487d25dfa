"""The table "The other operations" of docs/canonical-order/operations.md, in its order."""

import numpy as np

from samebits.arithmetic import elementary, kernels
from samebits.arithmetic.floats import F32, Array
from samebits.errors import Refused
from samebits.reference.plain.layers import document_spans
from samebits.reference.plain.primitives import (
    by_rows,
    empty,
    matrix,
    plus,
    product,
    row_sums,
    sum_over,
)
from samebits.reference.plain.rule import Context, Gradient, Result, indices, input_as_read

_ZERO = F32(0)


def add(c: Context, a: Array, b: Array) -> Result:
    return plus(a, b) if a.dtype == F32 else a + b, lambda dy: [dy, dy]


def subtract(c: Context, a: Array, b: Array) -> Result:
    return a - b, lambda dy: [dy, -dy]


def multiply(c: Context, a: Array, b: Array) -> Result:
    return a * b, lambda dy: [dy * b, dy * a]


def divide(c: Context, a: Array, b: Array) -> Result:
    y = a / b
    return y, lambda dy: [dy / b, -(dy / b * y)]


def _pow(a: Array, b: Array) -> Array:
    size = np.where(np.abs(a) == 1, 1.0, elementary.power(np.abs(a), b))
    signed = np.where(np.signbit(a) & (b % 2 == 1), -size, size)
    return np.where(np.isfinite(a) & (a < 0) & (np.floor(b) != b), np.nan, signed)


def power(c: Context, a: Array, b: Array) -> Result:
    a, b = a.astype(np.float64), b.astype(np.float64)

    def backward(dy: Array) -> list[Gradient]:
        by_a = np.where((b == 0) | ((a == 0) & (b > 0) & (b < 1)), 0.0, b * _pow(a, b - 1))
        by_b = np.where((a == 0) & (b >= 0), 0.0, _pow(a, b) * elementary.log(a))
        return [dy * by_a.astype(F32), dy * by_b.astype(F32)]

    return _pow(a, b).astype(F32), backward


def as_int32(c: Context, exact: Array) -> Array:
    narrow = exact.astype(np.int32)
    if (lost := narrow != exact).any():
        raise Refused(
            f"In {c.node.layer or 'the model'}: an integer {c.node.name or c.node.op} gives "
            f"{exact[lost][0]}, which doesn't fit in 32 bits. Call .float() on its input first."
        )
    return narrow


def integer(c: Context, a: Array, b: Array) -> Result:
    a, b = a.astype(np.int64), b.astype(np.int64)
    return as_int32(c, {"add": a + b, "subtract": a - b, "multiply": a * b}[c.node.name]), None


def index(c: Context, x: Array) -> Result:
    return indices(c, x, c.node.ints[0]), None


def less(c: Context, a: Array, b: Array) -> Result:
    return a < b, None


def less_equal(c: Context, a: Array, b: Array) -> Result:
    return a <= b, None


def equal(c: Context, a: Array, b: Array) -> Result:
    return a == b, None


def where(c: Context, condition: Array, a: Array, b: Array) -> Result:
    def backward(dy: Array) -> list[Gradient]:
        return [None, np.where(condition, dy, _ZERO), np.where(condition, _ZERO, dy)]

    return np.where(condition, a, b), backward


def detach(c: Context, x: Array) -> Result:
    return x.astype(F32), None


def activation(c: Context, x: Array, *up: Array) -> Result:
    kind = c.node.name
    rows, *gated = (matrix(input_as_read(c, each)) for each in (x, *up))

    def backward(dy: Array) -> list[Gradient]:
        dx, *dup = (empty(*x.shape) for _ in c.node.inputs)
        dy = input_as_read(c, dy)
        kernels.activation_backward(matrix(dx), matrix(dy), rows, kind, *gated, *map(matrix, dup))
        return [dx, *dup]

    return by_rows(kernels.activation, x.shape, rows, kind, *gated), backward


def function(c: Context, x: Array) -> Result:
    match c.node.name:
        case "sqrt":
            y = np.sqrt(x)
            return y, lambda dy: [dy / (y + y)]
        case "log":
            return elementary.log(x).astype(F32), lambda dy: [dy / x]
        case "log1p":
            u = 1 + x.astype(np.float64)
            y = np.where((u == 1) | (u == np.inf), x, elementary.log(u) * (x / (u - 1)))
            return y.astype(F32), lambda dy: [dy / (x + F32(1))]
        case "sin":
            return elementary.sin(x).astype(F32), lambda dy: [dy * elementary.cos(x).astype(F32)]
        case "cos":
            return elementary.cos(x).astype(F32), lambda dy: [dy * -elementary.sin(x).astype(F32)]
    raise NotImplementedError(f"The plain interpreter has no function {c.node.name!r}.")


def sum_(c: Context, x: Array) -> Result:
    if x.dtype != F32:
        return as_int32(c, x.sum(c.node.ints, np.int64, keepdims=True)), None
    y = sum_over(x, c.node.ints, c.input_types[0].split, c.grain)
    return y, lambda dy: [np.broadcast_to(dy, x.shape)]


def max_(c: Context, x: Array) -> Result:
    y = x.max(c.node.ints, keepdims=True) + 0

    def backward(dy: Array) -> list[Gradient]:
        hit = (x == y).astype(F32)
        return [hit * (dy / sum_over(hit, c.node.ints))]

    return y, backward


def softmax(c: Context, x: Array) -> Result:
    y = by_rows(kernels.softmax, x.shape, matrix(x), c.softmax_floor)
    return y, lambda dy: [y * (dy - row_sums(dy, y))]


def matmul(c: Context, a: Array, b: Array) -> Result:
    leading = c.shape[:-2]

    def products(left: Array, right: Array) -> Array:
        left, right = (np.broadcast_to(x, (*leading, *x.shape[-2:])) for x in (left, right))
        out = empty(*leading, left.shape[-2], right.shape[-1])
        for at in np.ndindex(leading):
            out[at] = product(matrix(left[at]), matrix(right[at]), c.precision.matmul)
        return out

    return products(a, b), lambda dy: [products(dy, b.mT), products(a.mT, dy)]


def reshape(c: Context, x: Array) -> Result:
    return x.reshape(c.shape), lambda dy: [dy.reshape(x.shape)]


def transpose(c: Context, x: Array) -> Result:
    first, second = c.node.ints
    return x.swapaxes(first, second), lambda dy: [dy.swapaxes(first, second)]


def slice_(c: Context, x: Array) -> Result:
    axis, start, stop, step = c.node.ints
    chosen = (slice(None),) * axis + (slice(start, stop, step),)

    def backward(dy: Array) -> list[Gradient]:
        dx = np.zeros(x.shape, F32)
        dx[chosen] = dy
        return [dx]

    return x[chosen], backward


def concatenate(c: Context, *parts: Array) -> Result:
    (axis,) = c.node.ints
    ends = np.cumsum([part.shape[axis] for part in parts])
    return np.concatenate(parts, axis), lambda dy: np.split(dy, ends[:-1], axis)


def unchanged(c: Context, x: Array) -> Result:
    """`gather` and `split`, which say only which rank holds what."""
    return x, lambda dy: [dy]


def positions(c: Context, x: Array, documents: Array | None = None) -> Result:
    starts, _ = document_spans(c.shape, documents)
    return np.arange(x.shape[1], dtype=np.int32) - starts, None
