"""What the function for one operation is given, and what it returns."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Precision
from samebits.errors import Refused
from samebits.graph.nodes import Node, Shape, Type
from samebits.reference.plain.primitives import bf


class Context(NamedTuple):
    """One node in one leaf. Values are whole and unpadded: a split only decides a sum's order."""

    node: Node
    shape: Shape  # of the result, in this leaf
    start: int  # the index of the result's first element in the global batch's tensor
    input_types: Sequence[Type]
    grain: int
    precision: Precision
    exact_peaks: bool  # see `Graph.has_exact_peaks`
    softmax_floor: float
    seed: int
    step: int | None  # None in evaluation, which has no dropout


class ColumnTerm(NamedTuple):
    """A column-parallel layer's part of the joint product that is its input's gradient."""

    dy: Array
    weight: Array
    addends: Sequence[Array]


Gradient = Array | ColumnTerm | None
# From the result's gradient to each input's. The interpreter sums over broadcast axes.
Backward = Callable[[Array], Sequence[Gradient]]
Result = tuple[Array, Backward | None]
# Takes a context, and then the value of each input.
Rule = Callable[..., Result]


def input_as_read(c: Context, x: Array) -> Array:
    """What a norm or an activation makes of an input."""
    return bf(x) if c.node.name in c.precision.rounds_inputs_of else x


def indices(c: Context, x: Array, count: int) -> Array:
    """`x` as int32. Refuses anything but whole numbers from 0 to `count - 1`."""
    if (bad := ~((x >= 0) & (x < count) & (x == np.floor(x)))).any():
        raise Refused(
            f"In {c.node.layer or 'the model'}: {c.node.name or c.node.op} takes whole numbers "
            f"from 0 to {count - 1}, but the batch gives it {x[bad][0]}."
        )
    return x.astype(np.int32)
