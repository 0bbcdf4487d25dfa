"""All that is computed on integer sums between a replica's and the gradient.

These are no kernels of native/job.h, but spot checks take pieces of them as if they were.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import _native, kernels
from samebits.arithmetic.kernels import Array, NativeCall
from samebits.optim import quanta

ADD, ENCODE, ADD_CODED, SCALE = "add_sums", "encode_sums", "add_coded_sums", "scale_sums"


class Operation(NamedTuple):
    """`signature` has its arrays, and the axes along which it may be cut, as in native/job.h."""

    signature: tuple[str, str]
    run: Callable[..., None]


def _add(sums: Array, more: Array) -> None:
    np.add(sums, more, out=sums)


def _encode(room: Array, count: Array, values: Array) -> None:
    count[0] = _native.encode_integers(values, room)


def _add_coded(sums: Array, count: Array, code: Array) -> None:
    count[0] = _native.add_integers(sums, code.data)


OPERATIONS = {
    ADD: Operation(("!i:RC i:RC", "RC"), _add),
    ENCODE: Operation(("!u:B !i:E i:C", ""), _encode),
    ADD_CODED: Operation(("!i:C !i:E u:B", ""), _add_coded),
    SCALE: Operation(("!f:RC i:RC f:R", "RC"), quanta.gradient),
}


def add(sums: Array, more: Array) -> Array:
    """Adds to `sums`, which is contiguous, and returns it."""
    _run(ADD, by_row(sums), by_row(more))
    return sums


def encode(room: Array, values: Array) -> int:
    """Returns how many bytes it wrote."""
    count = np.empty(1, np.int32)
    _run(ENCODE, room, count, values)
    return int(count[0])


def add_coded(sums: Array, code: Array) -> int:
    """Returns how many bytes it read."""
    count = np.empty(1, np.int32)
    _run(ADD_CODED, sums, count, code)
    return int(count[0])


def scale(gradient: Array, sums: Array, sizes: Array) -> None:
    """`quanta.gradient`, into a contiguous array."""
    _run(SCALE, by_row(gradient), by_row(sums), sizes)


def _run(name: str, *arrays: Array) -> None:
    kernels.watched(NativeCall(name, arrays, (), ()), partial(OPERATIONS[name].run, *arrays))()


def by_row(array: Array) -> Array:
    return array.reshape(len(array), math.prod(array.shape[1:]))
