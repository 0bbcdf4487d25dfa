"""What every operation provides: a type rule, and its calls forward and backward."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from typing import NamedTuple

from samebits.errors import Refused
from samebits.graph.nodes import DType, Node, Type
from samebits.runtime.builder import Builder, Call
from samebits.runtime.views import View


class Site(NamedTuple):
    """A node that is being lowered, with its type and its inputs' types and values."""

    number: int
    node: Node
    type: Type
    types: list[Type]
    inputs: list[View]
    gradient: View | None = None  # the result's, if it is already known to be this mask of 1 and 0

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


class Op(ABC):
    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        """The axis on which each input must be split. Tracing gathers or splits it to match."""
        return [None] * len(types)

    @abstractmethod
    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        """The result's type, apart from `learns`. Raises Refused if the inputs don't suit."""

    @abstractmethod
    def lower(self, b: Builder, site: Site) -> Lowered:
        """Make the forward calls. Returns the value, and a function that makes the backward ones.

        That function may make calls for every input: those that nothing needs are dropped later.
        """

    def learns(self, node: Node, types: Sequence[Type]) -> bool:
        """Whether a gradient of the result would reach a trainable parameter."""
        return any(kind.learns for kind in types)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        """Whether a [batch, length, ...] result can be computed one position at a time.

        Decoding refuses every operation that doesn't say so.
        """
        return False


def same_at_every_position(types: Sequence[Type], result: Type) -> bool:
    """Whether no broadcast parameter or constant varies along axis 1 of the result."""
    along = 1 - len(result.shape)
    return all(x.batch or len(x.shape) < -along or x.shape[along] == 1 for x in types)


def require(condition: object, message: str) -> None:
    if not condition:
        raise Refused(message)


def require_dtype(what: str, dtype: DType, *types: Type) -> None:
    for kind in types:
        require(kind.dtype == dtype, f"{what} must be {dtype}, not {kind.dtype}.")


def require_inner_axis(what: str, kind: Type, axis: int) -> None:
    require(0 <= axis < len(kind.shape), f"A tensor of shape {kind.shape} has no axis {axis}.")
    require(
        axis or not kind.batch,
        f"{what} axis 0 of a tensor of shape {kind.shape} would mix rows of the batch, and a rank "
        "holds only some of them. Work on each row alone, "
        "and return x.mean(), or nn.Loss(x, mask) for a masked mean.",
    )
