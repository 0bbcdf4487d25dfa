"""The table "Indexing" of docs/canonical-order/operations.md, in its order."""

from itertools import accumulate

import numpy as np

from samebits.arithmetic.floats import F32, Array
from samebits.reference.plain.operations import as_int32
from samebits.reference.plain.rule import Context, Gradient, Result


def take(c: Context, x: Array, index: Array) -> Result:
    (axis,) = c.node.ints

    def backward(dy: Array) -> list[Gradient]:
        dx, places = np.zeros(x.shape, F32), np.broadcast_to(index, dy.shape)
        for j in range(dy.shape[axis]):
            at = places.take([j], axis)
            np.put_along_axis(dx, at, np.take_along_axis(dx, at, axis) + dy.take([j], axis), axis)
        return [dx, None]

    return np.take_along_axis(x, index, axis), backward


def cumsum(c: Context, x: Array) -> Result:
    (axis,) = c.node.ints

    def running(x: Array) -> Array:
        return np.stack(list(accumulate(np.moveaxis(x, axis, 0))), axis)

    if x.dtype != F32:
        return as_int32(c, running(x.astype(np.int64))), None
    return running(x), lambda dy: [np.flip(running(np.flip(dy, axis)), axis)]


def top(c: Context, x: Array) -> Result:
    axis, count, descending = c.node.ints
    sign, nan = -1 if descending else 1, np.isnan(x)
    keys = sign * np.where(nan, 0, x).astype(np.float64), sign * nan
    return np.lexsort(keys, axis).take(range(count), axis).astype(np.int32), None
