"""Operations that look along one axis of each row of the batch."""

from collections.abc import Sequence

from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import WithoutProducts, require, require_dtype, require_inner_axis


def _reduced(what: str, node: Node, types: Sequence[Type]) -> Type:
    (x,), (axis,) = types, node.ints
    require(x.dtype != "bool", f"The input of {node.op} must be float32 or int32, not bool.")
    require_inner_axis(what, x, axis)
    shape = (*x.shape[:axis], 1, *x.shape[axis + 1 :])
    return Type(shape, x.dtype, x.batch, None if x.split == axis else x.split)


def _split_unless(kind: Type, axis: int) -> int | None:
    return None if kind.split == axis else kind.even_split


class Sum(WithoutProducts):
    """The axis stays, with size 1."""

    backward_alone = True

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        (x,) = types
        return [x.even_split if x.dtype == "float32" else _split_unless(x, node.ints[0])]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        return _reduced("Summing over", node, types)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1


class Max(WithoutProducts):
    """The axis stays, with size 1. Equal largest elements share the gradient."""

    backward_alone = True

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [_split_unless(kind, node.ints[0]) for kind in types]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        return _reduced("The maximum over", node, types)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1


class Softmax(WithoutProducts):
    """Softmax over the last axis."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [_split_unless(kind, len(kind.shape) - 1) for kind in types]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        require_dtype("The input of softmax", "float32", x)
        require_inner_axis("A softmax over", x, len(x.shape) - 1)
        return Type(x.shape, x.dtype, x.batch, x.split)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2


class Norm(WithoutProducts):
    """RMSNorm or LayerNorm over the last axis. A gain and then a bias, if given, are parameters."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        x, *affine = types
        return [None] * len(types) if affine else [_split_unless(x, len(x.shape) - 1)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x, *affine), (eps,) = types, node.floats
        require(node.name in ("rms", "layer") and len(affine) <= 2, "There is no such norm.")
        require(eps >= 0, f"A norm's eps must be at least 0, not {eps}.")
        require_dtype("The input of a norm", "float32", x)
        require_inner_axis("Normalizing", x, len(x.shape) - 1)
        for kind in affine:
            require(
                kind.parameter and kind.shape == x.shape[-1:],
                f"A norm with parameters of shape {kind.shape} can't take an input of {x.shape}.",
            )
        return Type(x.shape, x.dtype, x.batch, x.split)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2


class CrossEntropy(WithoutProducts):
    """-log softmax(logits)[target], for each target."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        logits, _ = types
        return [logits.split if logits.split == len(logits.shape) - 1 else None, None]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        logits, targets = types
        require_dtype("Logits", "float32", logits)
        require_dtype("The targets of cross_entropy", "int32", targets)
        require(
            (logits.shape[:-1], logits.batch) == (targets.shape, targets.batch),
            f"Logits of shape {logits.shape} need targets of shape {logits.shape[:-1]} from the "
            f"batch, not {targets.shape}. Classes are on the last axis.",
        )
        require_inner_axis("A softmax over", logits, len(logits.shape) - 1)
        return Type(targets.shape, "float32", targets.batch)
