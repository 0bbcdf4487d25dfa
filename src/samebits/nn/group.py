"""What a program needs from the rank that runs it: its TP group, and a place for gradients."""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic.tree import Span

Array = NDArray[Any]
Sparse = tuple[Array, Array]
Fill = Callable[[Span, Array], None]


class Group(Protocol):
    """The ranks that split one model between them. All call the same collectives in order."""

    @property
    def size(self) -> int: ...

    @property
    def index(self) -> int: ...

    def reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        """Write the tree over `leaves`, and then each addend in turn, into `out` on every member.

        The members hold equal runs of leaves, in order. `fill(span, buffer)` writes the value of
        one of this member's subtrees. Addends are the same on every member.
        """

    def scatter(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        """Like `reduce`, but each member gets only its own equal run of the sum's first axis.

        `out` and the addends are that run, so the buffers to fill are `size` times as long.
        """

    def gather(self, op: str, part: Array, out: Array) -> None:
        """Set `out[i]` to member i's `part`, on every member."""


class Alone:
    """The group of one."""

    size = 1
    index = 0

    def reduce(
        self, op: str, leaves: int, out: Array, fill: Fill, addends: Sequence[Array] = ()
    ) -> None:
        fill(Span(0, leaves), out)
        for addend in addends:
            out += addend

    scatter = reduce

    def gather(self, op: str, part: Array, out: Array) -> None:
        out[0] = part


class GradientSink(Protocol):
    """Takes one micro-batch's gradient of the summed loss, for each use in `Graph.uses` in turn."""

    def dense(self, use: int) -> tuple[Array, Sequence[Array]]:
        """Where to write the gradient, and what to add to it in turn. `out` may be an addend."""

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        """Take the gradient of these sorted, distinct local rows. The other rows' is zero."""

    def done(self, use: int) -> None:
        """The gradient of this use has been written."""


def add_sparse(left: Sparse, right: Sparse) -> Sparse:
    """The sum of two sparse gradients, each a pair of sorted rows and their values."""
    rows = np.union1d(left[0], right[0])
    values = np.zeros((len(rows), *left[1].shape[1:]), np.float32)
    values[np.searchsorted(rows, left[0])] = left[1]
    values[np.searchsorted(rows, right[0])] += right[1]
    return rows, values
