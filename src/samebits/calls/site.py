"""What an operation's lowering is given, and the kinds of gradient that it may return."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from samebits.arithmetic.precision import Format
from samebits.calls.builder import Call
from samebits.calls.views import View
from samebits.graph.nodes import Node, Shape, Type


class Site(NamedTuple):
    """A node that is being lowered, with its type and its inputs' types and values."""

    number: int
    node: Node
    type: Type
    types: list[Type]
    inputs: list[View]
    format: Format  # of its products, if it is a linear layer, or of attention's backward
    exact_peaks: bool  # see `Graph.has_exact_peaks`
    softmax_floor: float

    @property
    def label(self) -> str:
        return self.node.label(self.number)


class ColumnTerm(NamedTuple):
    """`dy @ weight` for a column-parallel layer, held back until all its siblings are known."""

    dy: View
    weight: View


class DenseGradient(NamedTuple):
    """A call that takes a parameter's tree over the leaves itself, given `out` and `addends`."""

    call: Call


class SparseGradient(NamedTuple):
    """A call that returns a parameter's tree over the leaves, as rows and their values."""

    call: Call


class SliceTerm(NamedTuple):
    """A gradient that is `dy` in one slice of an axis, and zero elsewhere."""

    dy: View
    axis: int
    where: tuple[int, ...]


def joined(gradients: Sequence["Gradient"], shape: Shape) -> View | None:
    """The whole gradient, if it is two halves of the last axis that were written side by side."""
    match gradients:
        case [SliceTerm() as last, SliceTerm() as first] if first.dy.buffer.size == math.prod(
            shape
        ):
            whole, axis, half = View.of(first.dy.buffer, shape), len(shape) - 1, shape[-1] // 2
            places = (0, half, 1), (half, shape[-1], 1)
            if [first, last] == [SliceTerm(whole.cut(axis, *at), axis, at) for at in places]:
                return whole
    return None


class ProductTerm(NamedTuple):
    """A matrix's gradient `by_leaf`, which is `left.T @ right` over each leaf's rows.

    If it goes straight to a parameter, one product takes the tree, and `by_leaf` is never made.
    """

    by_leaf: View
    left: View
    right: View

    def transposed(self) -> "ProductTerm":
        return ProductTerm(self.by_leaf.T, self.right, self.left)


Gradient = View | SliceTerm | ProductTerm | ColumnTerm | DenseGradient | SparseGradient | None
Backward = Callable[[View], Sequence[Gradient]]
Lowered = tuple[View, Backward | None]
