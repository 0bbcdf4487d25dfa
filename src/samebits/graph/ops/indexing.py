"""Operations that pick, rank or add up the elements along one axis of each row of the batch."""

from collections.abc import Sequence

from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import WithoutProducts, require, require_dtype, require_inner_axis
from samebits.graph.ops.elementwise import broadcast


def _resized(kind: Type, axis: int, size: int) -> Type:
    return Type((*kind.shape[:axis], size, *kind.shape[axis + 1 :]), kind.dtype, kind.batch)


class Take(WithoutProducts):
    """The elements of the first input at the indices in the second. The other axes broadcast."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x, index), (axis,) = types, node.ints
        require_dtype("An index", "int32", index)
        require(len(x.shape) == len(index.shape), "An index needs as many axes as its tensor.")
        for kind in types:
            require_inner_axis("Indexing", kind, axis)
        line = _resized(x, axis, 1)
        both = broadcast([line, _resized(index, axis, 1)])
        require(not x.learns or both == line, "A tensor that learns can't broadcast to its index.")
        return _resized(both, axis, index.shape[axis])

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        """Along axis 1, it can only look positions up in a table."""
        if node.ints[0] == 1:
            return not types[0].batch and bool(types[1].batch)
        return all(kind.batch or kind.shape[1] == 1 for kind in types)


class _AlongAnAxis(WithoutProducts):
    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1

    def _checked(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        require(x.dtype != "bool", f"The input of {node.op} must be float32 or int32, not bool.")
        require_inner_axis(f"A {node.op} along", x, node.ints[0])
        return x


class Cumsum(_AlongAnAxis):
    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, (axis,) = self._checked(node, types), node.ints
        return _resized(x, axis, x.shape[axis])


class Top(_AlongAnAxis):
    """The indices of the first elements in order. Ints: the axis, how many, and 1 if descending."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, (axis, count, _) = self._checked(node, types), node.ints
        require(0 < count <= x.shape[axis], f"Can't take the top {count} of {x.shape[axis]}.")
        return _resized(x, axis, count)._replace(dtype="int32")
