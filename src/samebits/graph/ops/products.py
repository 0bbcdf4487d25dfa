"""Matrix products, and the lookup that stands for one."""

from collections.abc import Sequence

from samebits.errors import Refused
from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import (
    Op,
    WithoutProducts,
    require,
    require_dtype,
    require_inner_axis,
    same_at_every_position,
)
from samebits.graph.ops.elementwise import broadcast, broadcast_splits


class _Product(Op):
    def flops(self, node: Node, types: Sequence[Type], result: Type) -> int:
        return 6 * result.size * types[0].shape[-1]


def _require_linear(types: Sequence[Type], inputs_axis: int) -> int:
    """Checks the input, weight and bias of a linear layer. Returns the number of outputs."""
    x, weight, *bias = types
    require(weight.parameter and len(weight.shape) == 2, "A layer's weight must be a matrix.")
    inputs, outputs = weight.shape[inputs_axis], weight.shape[1 - inputs_axis]
    require_dtype("The input of a linear layer", "float32", x)
    require(
        x.shape[-1:] == (inputs,),
        f"The layer takes {inputs} inputs on the last axis, but got a tensor of shape {x.shape}.",
    )
    require_inner_axis("A product over", x, len(x.shape) - 1)
    require(
        len(bias) <= 1 and all(kind.parameter and kind.shape == (outputs,) for kind in bias),
        f"The bias must be a parameter of shape ({outputs},), split like the layer's outputs.",
    )
    return outputs


class Linear(_Product):
    """`x @ weight.T + bias`. If the weight's rows are split, so is the result's last axis."""

    weight = 1

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [None, *[types[1].split] * (len(types) - 1)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, weight, *bias = types
        shape = (*x.shape[:-1], _require_linear(types, 1))
        require(
            all(kind.padded == weight.padded for kind in bias),
            "A layer's weight and bias must both be padded, or neither.",
        )
        split = None if weight.split is None else len(shape) - 1
        return Type(shape, x.dtype, x.batch, split, weight.padded)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2

    def must_divide(self, node: Node, result: Type) -> tuple[int, str] | None:
        return result.shape[-1], "outputs"


class RowLinear(_Product):
    """`x @ weight + bias`, where the summed axis is split. The bias comes once, after the tree."""

    weight = 1

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [len(types[0].shape) - 1, 0, None][: len(types)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, weight, *_ = types
        shape = (*x.shape[:-1], _require_linear(types, 0))
        require(not weight.padded, "A row-parallel layer's weight can't be padded.")
        if x.padded:
            raise Refused("A row-parallel layer can't take a padded input. Use nn.gather first.")
        return Type(shape, x.dtype, x.batch)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2


class Matmul(_Product):
    """Products over the last two axes, each one chain. The axes before them broadcast."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return broadcast_splits(types, keep=2)

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        require_dtype("The inputs of matmul", "float32", x, y)
        require(
            min(len(x.shape), len(y.shape)) >= 2 and x.shape[-1] == y.shape[-2],
            f"Can't multiply matrices of shapes {x.shape} and {y.shape}.",
        )
        require_inner_axis("A product over", y, len(y.shape) - 2)
        rows = x._replace(shape=(*x.shape[:-1], 1))
        return broadcast([rows, y._replace(shape=(*y.shape[:-2], 1, y.shape[-1]))])

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        if len(result.shape) > 3:
            return same_at_every_position(types, result)
        return len(result.shape) == 3 and bool(types[0].batch) and not types[1].batch


class Embedding(WithoutProducts):
    weight = 1
    sparse = True

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [None, types[1].split]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        ids, table = types
        require_dtype("The ids of an embedding", "int32", ids)
        require(table.parameter and len(table.shape) == 2, "An embedding must be a matrix.")
        return Type((*ids.shape, table.shape[1]), "float32", ids.batch)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return True
