"""The kernels, each callable at once or bound to its buffers for many calls."""

from collections.abc import Callable
from functools import partial
from typing import Generic, ParamSpec

import numpy as np

from samebits.arithmetic import oracle
from samebits.arithmetic.floats import BF16 as BF16
from samebits.arithmetic.floats import Array as Array
from samebits.arithmetic.floats import rounded as rounded
from samebits.arithmetic.floats import widened as widened

Call = Callable[[], None]
P = ParamSpec("P")


class Kernel(Generic[P]):
    def __init__(self, function: Callable[P, None]) -> None:
        self._function = function

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> None:
        self._function(*args, **kwargs)

    def bind(self, *args: P.args, **kwargs: P.kwargs) -> Call:
        return partial(self._function, *args, **kwargs)


def configure(isa: str | None = None, threads: int = 1) -> None:
    """The oracle has one instruction set and one thread."""


def instruction_set() -> str:
    return "numpy"


def instruction_sets() -> tuple[str, ...]:
    return ("numpy",)


def sum_squares(x: Array) -> np.float32:
    out = np.empty(1, np.float32)
    oracle.row_sums(out, x.reshape(-1), x.reshape(-1))
    return np.float32(out[0])


matmul = Kernel(oracle.matmul)
add = Kernel(oracle.add)
convert = Kernel(oracle.convert)
column_sums = Kernel(oracle.column_sums)
row_sums = Kernel(oracle.row_sums)
scatter_add = Kernel(oracle.scatter_add)
activation = Kernel(oracle.activation)
activation_backward = Kernel(oracle.activation_backward)
norm = Kernel(oracle.norm)
norm_backward = Kernel(oracle.norm_backward)
rotary = Kernel(oracle.rotary)
attention = Kernel(oracle.attention)
attention_backward = Kernel(oracle.attention_backward)
softmax = Kernel(oracle.softmax)
cross_entropy_leaves = Kernel(oracle.cross_entropy_leaves)
cross_entropy = Kernel(oracle.cross_entropy)
cross_entropy_backward = Kernel(oracle.cross_entropy_backward)
adamw = Kernel(oracle.adamw)
sgd = Kernel(oracle.sgd)
