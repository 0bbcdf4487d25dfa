"""Works out which elements of a node the data alone makes zero, false or hidden from a softmax.

Each answer is a bool tensor of the data that broadcasts to the node, and is false only there. None
stands for one that is true everywhere.
"""

from collections.abc import Callable
from functools import cache
from typing import Literal

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.graph.nodes import Node, Shape
from samebits.graph.origins import takes_only_a_shape
from samebits.nn.early_data import EarlyData
from samebits.nn.functional import gather
from samebits.nn.masks import Mask, aligned, both, reshaped, spread
from samebits.nn.tape import Tape
from samebits.nn.tensor import Tensor, record

_HIDDEN = -1000.0  # A score that is lowered by this much has no weight in float32.
_VAST = -1e8  # which hides a score whatever its row holds
_LOW = -100.0  # A mask leaves the others above this, even with a prior for positions.

_Reader = Literal["exp", "softmax", "max"]


class Support:
    def __init__(self, old: Tape, data: EarlyData) -> None:
        self._old, self._data = old, data
        self.nonzero, self.false = cache(self._nonzero), cache(self._false)
        self.visible = cache(self._visible)
        # `log_softmax` and `topk` read a sum again after its maximum, which so masks all readers.
        self.masked_sums: dict[Node, Mask] = {}

    def _nonzero(self, index: int) -> Mask:
        nodes, types = self._old.nodes, self._old.types
        node = nodes[index]
        tables = (nodes[i].op == "constant" and types[i].size > 1 for i in node.inputs)
        is_one_hot = node.op == "equal" and any(tables)
        if is_one_hot or (node.op == "where" and takes_only_a_shape(nodes, node)):
            return None
        if node.op == "constant" and self._values(index).all():
            return None
        if node.op in ("detach", "divide", "split", "gather", "dropout"):
            return self.nonzero(node.inputs[0])
        if node.op == "multiply":
            return both(*map(self.nonzero, node.inputs))
        if index in self._data.nodes:
            return gather(self._data[index]).bool()
        if node.op in ("softmax", "activation"):
            return self.weighed(node)
        return self._of_moved(index, self.nonzero)

    def _false(self, index: int) -> Mask:
        if index in self._data.nodes:
            return ~gather(self._data[index])
        return self._of_moved(index, self.false)

    def weighed(self, node: Node) -> Mask:
        """Where a node that ignores low scores may read its first input."""
        if node.op == "activation" and node.name in ("exp", "sigmoid"):
            return self.visible(node.inputs[0], 1.0, "exp")
        if node.op in ("softmax", "cross_entropy"):
            return self.visible(node.inputs[0], 1.0, "softmax")
        if node.op == "max" or (node.op == "top" and node.ints[2]):
            return self.visible(node.inputs[0], 1.0, "max")
        return None

    def _visible(self, index: int, factor: float, to: _Reader) -> Mask:
        """Where a score may get a weight, if it is `factor` times this node."""
        node = self._old.nodes[index]
        if node.op == "constant" and (np.float64(self._values(index)) * factor > _HIDDEN).all():
            return None
        if index in self._data.nodes:
            return _shown(gather(self._data[index]) * factor, to)
        if node.op in ("add", "subtract"):
            x, y = node.inputs
            sign = 1 if node.op == "add" else -1
            found = both(self.visible(x, factor, to), self.visible(y, sign * factor, to))
            if to == "max":
                self.masked_sums[node] = _either(self.masked_sums.get(node, found), found)
            return found
        if scaled := self._scaled(node):
            return self.visible(scaled[0], factor * scaled[1], to)
        return self._of_moved(index, lambda source: self.visible(source, factor, to))

    def _scaled(self, node: Node) -> tuple[int, float] | None:
        """The input that a node multiplies by one number, and that number."""
        orders = {"multiply": (1, -1), "divide": (1,)}.get(node.op, ())
        for source, other in (node.inputs[::order] for order in orders):
            is_a_number = self._old.nodes[other].op == "constant" and self._values(other).size == 1
            if is_a_number and (number := self._values(other).item()):
                return source, number if node.op == "multiply" else 1 / number
        return None

    def _of_moved(self, index: int, of: Callable[[int], Mask]) -> Mask:
        """The answer for a node that only picks or moves its inputs' elements."""
        nodes, types = self._old.nodes, self._old.types
        node = nodes[index]
        if node.op == "where":
            condition, chosen, other = node.inputs
            if takes_only_a_shape(nodes, nodes[condition]):  # as in `expand_as`
                return of(chosen if self._values(nodes[condition].inputs[1]).all() else other)
            first = both(self.nonzero(condition), of(chosen))
            second = both(self.false(condition), of(other))
            return _either(first, second)
        if node.op not in ("reshape", "transpose", "slice", "detach", "split", "gather"):
            return None
        if (found := of(node.inputs[0])) is None:
            return None
        source = types[node.inputs[0]].shape
        found = aligned(found, source)
        if node.op == "reshape":
            return _reshaped(found, source, types[index].shape) if types[index].batch else None
        if node.op == "transpose" or (node.op == "slice" and found.shape[node.ints[0]] > 1):
            return record(node.op, found, ints=node.ints)
        return found

    def _values(self, index: int) -> Array:
        return list(self._old.constants)[self._old.nodes[index].ints[0]].array()


def _either(x: Mask, y: Mask) -> Mask:
    return None if x is None or y is None else x | y


def _shown(x: Tensor, to: _Reader) -> Mask:
    """Where a term hides no score. A row with values just short of that is no mask."""
    if not (rows := x.type.batch):
        return x > _HIDDEN
    if x.numel() == rows:  # It tells no tokens apart.
        return None
    by_row = x.reshape(rows, -1)
    if to != "exp":
        by_row = by_row - by_row.amax(1, keepdim=True).clamp(_VAST)
    is_high = by_row > _HIDDEN
    return (is_high | (is_high & (by_row < _LOW)).amax(1, keepdim=True)).reshape(x.shape)


def _reshaped(x: Tensor, source: Shape, result: Shape) -> Tensor:
    axes = max([1, *(axis + 1 for axis, size in enumerate(x.shape) if size > 1)])
    mask = reshaped(spread(None, source[:axes]) & x.reshape(x.shape[:axes]), result)
    return mask.reshape(*mask.shape, *[1] * (len(result) - mask.ndim))
