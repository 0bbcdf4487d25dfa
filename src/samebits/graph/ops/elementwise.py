"""Operations on each element alone, with broadcasting."""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic import kernels
from samebits.errors import Refused
from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import WithoutProducts, require, require_dtype, same_at_every_position


def broadcast_splits(types: Sequence[Type], keep: int = 0) -> list[int | None]:
    """All inputs follow the first split one, unless its axis is among the last `keep`."""
    ends = (len(kind.shape) - kind.even_split for kind in types if kind.even_split is not None)
    end = next((end for end in ends if end > keep), None)
    splits: list[int | None] = []
    for kind in types:
        axis = -1 if end is None else len(kind.shape) - end
        stretched = axis < 0 or (kind.shape[axis] == 1 and kind.split != axis)
        splits.append(None if stretched else axis)
    # Padding must be dropped, and rows of the batch are never divided among the group.
    clash = any(
        axis is not None and (kind.padded or (axis == 0 and kind.batch))
        for kind, axis in zip(types, splits, strict=True)
    )
    return [None] * len(types) if clash else splits


def broadcast(types: Sequence[Type]) -> Type:
    shapes = " and ".join(str(kind.shape) for kind in types)
    try:
        shape = np.broadcast_shapes(*(kind.shape for kind in types))
    except ValueError:
        raise Refused(f"Shapes {shapes} don't broadcast.") from None
    batch = max(kind.batch for kind in types)
    split = None
    for kind in types:
        missing = len(shape) - len(kind.shape)
        if kind.batch:
            require(
                not missing and kind.shape[0] == shape[0],
                f"Broadcasting {shapes} would mix rows of the batch. Keep the batch on axis 0, "
                "adding axes with unsqueeze.",
            )
        elif batch:
            require(
                missing or kind.shape[0] == 1,
                f"Broadcasting {shapes} would give each row of the batch its own row of a "
                "parameter or constant. Give that tensor size 1 on axis 0.",
            )
        if kind.split is not None:
            require(kind.shape[kind.split] == shape[kind.split + missing], f"Can't split {shapes}.")
            split = kind.split + missing
    return Type(shape, types[0].dtype, batch, split)


class Elementwise(WithoutProducts):
    backward_alone = True

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return broadcast_splits(types)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return same_at_every_position(types, result)


class Arithmetic(Elementwise):
    """add, subtract, multiply and divide."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        whole = x.dtype == "int32" and node.op != "divide"
        require_dtype(f"The inputs of {node.op}", "int32" if whole else "float32", x, y)
        return broadcast(types)


class Compare(Elementwise):
    """less, less_equal and equal."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        require_dtype(f"The inputs of {node.op}", x.dtype, y)
        return broadcast(types)._replace(dtype="bool")


class Where(Elementwise):
    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        condition, x, y = types
        require_dtype("A condition or mask", "bool", condition)
        require_dtype("The choices of where", x.dtype, y)
        return broadcast(types)._replace(dtype=x.dtype)


class Detach(Elementwise):
    """The same numbers as float32, with no gradient."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        return Type(x.shape, "float32", x.batch, x.split)

    def learns(self, node: Node, types: Sequence[Type]) -> bool:
        return False


class Function(Elementwise):
    """Functions that have no kernel. They are taken in float64, and rounded once."""

    NAMES = ("sqrt", "log", "log1p", "sin", "cos")

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        require(node.name in self.NAMES, f"There is no function {node.name!r}.")
        require_dtype(f"The input of {node.name}", "float32", x)
        return broadcast(types)


class Activation(Elementwise):
    """f(x), or f(x) * up with a second input."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        known = node.name in kernels.ACTIVATIONS
        require(known and len(types) <= 2, f"There is no {node.name!r}.")
        require_dtype(f"The input of {node.name}", "float32", *types)
        first, last = types[0], types[-1]
        require(
            (first.shape, first.batch) == (last.shape, last.batch),
            f"A gate of shape {first.shape} can't gate a tensor of shape {last.shape}.",
        )
        return broadcast(types)


class Dropout(Elementwise):
    """Each element's draw depends on the node's name, the step and its index in the whole batch."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,), (rate,) = types, node.floats
        require_dtype("The input of dropout", "float32", x)
        require(0 <= rate < 1, f"A dropout rate must be at least 0 and under 1, not {rate}.")
        return broadcast(types)


class Power(Elementwise):
    """x ** y."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        require_dtype("The inputs of power", "float32", x, y)
        return broadcast(types)


class Integer(Elementwise):
    """add, subtract or multiply on int32, which refuses a result that int32 can't hold."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        require(node.name in ("add", "subtract", "multiply"), f"There is no {node.name!r}.")
        require_dtype(f"The inputs of {node.name}", "int32", x, y)
        return broadcast(types)


class Index(Elementwise):
    """The same numbers as int32. It refuses any that is no index into `ints[0]` things."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,), (_count,) = types, node.ints
        return broadcast([x])._replace(dtype="int32")
