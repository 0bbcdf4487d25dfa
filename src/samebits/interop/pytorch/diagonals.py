"""Keeps a large mask as a view of its diagonals, so that its memory follows the rows' length."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from samebits.arithmetic.floats import Array

_BLOCK = 256  # rows that are worked out at once


def is_large(shape: tuple[int, ...]) -> bool:
    return len(shape) > 1 and min(shape[-2:]) > _BLOCK


def diagonals(array: Array) -> Array:
    """The first element of each diagonal, from the lowest on."""
    return np.concatenate([array[..., :0:-1, 0], array[..., 0, :]], -1)


def _matrix(values: Array, columns: int) -> Array:
    return sliding_window_view(values, columns, -1)[..., ::-1, :]


def lower_triangle(rows: int, columns: int, offset: int = 0) -> Array:
    """True on the diagonal `offset` and below it."""
    return _matrix(np.arange(1 - rows, columns) <= offset, columns)


def all_of(array: Array) -> bool:
    return bool((array if sum(array.strides[-2:]) or array.ndim < 2 else diagonals(array)).all())


def elementwise(function: Callable[..., Any], *operands: Any) -> Any:
    """Applies a function of each element. A large result with constant diagonals is their view."""
    shape = np.broadcast_shapes(*map(np.shape, operands))
    if not is_large(shape):
        return function(*operands)
    rows, columns = shape[-2:]
    arrays = [np.broadcast_to(x, shape) if np.ndim(x) else x for x in operands]

    def on(part: Callable[[Array], Array]) -> Any:
        return function(*(part(x) if np.ndim(x) else x for x in arrays))

    result = _matrix(on(diagonals), columns)
    if any(np.ndim(x) and sum(x.strides[-2:]) for x in arrays):  # then it must be checked
        for start in range(0, rows, _BLOCK):
            block = np.s_[..., start : start + _BLOCK, :]
            if not np.array_equal(on(lambda x, block=block: x[block]), result[block]):  # type: ignore[misc]
                return function(*operands)
    return result
