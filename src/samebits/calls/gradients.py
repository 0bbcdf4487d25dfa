"""Where a program delivers its parameters' gradients."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Protocol

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format

if TYPE_CHECKING:
    from samebits.calls.builder import Call

Sparse = tuple[Array, Array]


class Writer(Protocol):
    """Makes calls that deliver one use's gradient in every pass of its program.

    It is hashable, so that its calls can be kept.
    """

    def __call__(self, out: Array, addends: Sequence[Array]) -> Callable[[], object]:
        """Writes it to `out`, with each addend added in turn. `out` may be one of them."""

    @property
    def gradient(self) -> "Call":
        """The product or the column sums, without `out`."""


class Accumulator(Protocol):
    """Takes one micro-batch's gradient of the summed loss, for each use in `Graph.uses` in turn."""

    def dense(self, use: int, writer: Writer) -> None:
        """Have `writer` write the gradient somewhere."""

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        """Take the gradient of these sorted, distinct local rows. The other rows' is zero."""


def add_sparse(left: Sparse, right: Sparse, sums: Format) -> Sparse:
    """The sum of two sparse gradients, each a pair of sorted rows and their values."""
    if not len(left[0]) or not len(right[0]):
        return left if len(left[0]) else right
    rows = np.union1d(left[0], right[0])
    values = np.zeros((len(rows), *left[1].shape[1:]), np.float32)
    for own, terms in (left, right):  # no term is -0, so 0 + x is x
        kernels.scatter_add(values, np.searchsorted(rows, own).astype(np.int32), terms)
    return rows, kernels.rounded(values, sums)
