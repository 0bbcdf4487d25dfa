"""Operations that move elements without changing them."""

import math
from collections.abc import Sequence

from samebits.graph.nodes import Node, Shape, Type
from samebits.graph.ops.base import WithoutProducts, require, require_dtype, require_inner_axis


class Reshape(WithoutProducts):
    backward_alone = True

    @staticmethod
    def _new_split(x: Type, shape: Shape) -> int | None:
        """The axis of `shape` whose equal slices hold the same elements as those of `x`."""
        if x.split is None:
            return None
        for axis in range(1 if x.batch else 0, len(shape)):
            aligned = math.prod(shape[:axis]) == math.prod(x.shape[: x.split])
            same = shape[axis:] == x.shape[x.split :]
            if aligned and (same or (shape[axis] > 1 and not x.padded)):
                return axis
        return None

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        (x,) = types
        return [None if self._new_split(x, node.ints) is None else x.split]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,), shape = types, node.ints
        require(math.prod(shape) == x.size, f"Can't reshape {x.shape} to {shape}.")
        require(
            not x.batch or (shape and shape[0] % x.batch == 0),
            f"Reshaping {x.shape} to {shape} would mix rows of the batch. Axis 0 must stay a "
            f"multiple of the batch size, {x.batch}.",
        )
        return Type(shape, x.dtype, x.batch, self._new_split(x, shape), x.padded)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return True


class Transpose(WithoutProducts):
    """Swaps two axes."""

    backward_alone = True

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [kind.split for kind in types]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,), (first, second) = types, node.ints
        for axis in node.ints:
            require_inner_axis("Moving", x, axis)
        order = list(range(len(x.shape)))
        order[first], order[second] = second, first
        split = None if x.split is None else order[x.split]
        return Type(tuple(x.shape[axis] for axis in order), x.dtype, x.batch, split, x.padded)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return 1 not in node.ints


class Slice(WithoutProducts):
    backward_alone = True

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [None if kind.split == node.ints[0] else kind.split for kind in types]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,), (axis, start, stop, step) = types, node.ints
        require_inner_axis("Slicing", x, axis)
        require(
            0 <= start < stop <= x.shape[axis] and step > 0,
            f"The slice {start}:{stop}:{step} of axis {axis} of shape {x.shape} must run forward "
            "and not be empty.",
        )
        shape = (*x.shape[:axis], len(range(start, stop, step)), *x.shape[axis + 1 :])
        return Type(shape, x.dtype, x.batch, x.split, x.padded)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1


class Concatenate(WithoutProducts):
    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        split = types[0].even_split
        alike = all(kind.even_split == split for kind in types) and split != node.ints[0]
        return [split if alike else None] * len(types)

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        first, (axis,) = types[0], node.ints
        require_dtype("Concatenated tensors", first.dtype, *types)
        for kind in types:
            require_inner_axis("Concatenating along", kind, axis)
        rest = {(kind.batch, kind.shape[:axis], kind.shape[axis + 1 :]) for kind in types}
        require(
            len(rest) == 1,
            f"Can't concatenate shapes {[kind.shape for kind in types]} along axis {axis}. The "
            "other axes must agree; expand_as gives a parameter the batch's rows.",
        )
        size = sum(kind.shape[axis] for kind in types)
        shape = (*first.shape[:axis], size, *first.shape[axis + 1 :])
        return Type(shape, first.dtype, first.batch, first.split)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1


class Gather(WithoutProducts):
    """Gives every TP rank the whole of a split tensor, without its padding."""

    backward_alone = True

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [kind.split for kind in types]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        require(x.split is not None, "Only a split tensor can be gathered.")
        return Type(x.shape, x.dtype, x.batch)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return True


class Split(WithoutProducts):
    """Leaves each TP rank its own slice of one axis."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,), (axis,) = types, node.ints
        require_inner_axis("Splitting", x, axis)
        return Type(x.shape, x.dtype, x.batch, axis)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1

    def must_divide(self, node: Node, result: Type) -> tuple[int, str] | None:
        return result.shape[node.ints[0]], "inputs"


class Positions(WithoutProducts):
    """For a tensor of shape [batch, length, ...], each token's index along axis 1.

    With documents as a second input, the index starts again at each of them.
    """

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [types[0].split, None][: len(types)]

    def decoded(self, node: Node, types: Sequence[Type]) -> tuple[int, ...]:
        return node.inputs[:1]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, *documents = types
        require(
            x.batch and len(x.shape) >= 2,
            f"positions needs a tensor of shape [batch, length, ...], not {x.shape}.",
        )
        for each in documents:
            require(
                (each.dtype, each.batch, each.shape) == ("int32", x.batch, x.shape[:2]),
                f"documents must be integers from the batch, of shape {x.shape[:2]}, "
                f"not {each.dtype} of shape {each.shape}.",
            )
        return Type(x.shape[:2], "int32", x.batch)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return True
