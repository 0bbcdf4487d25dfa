"""The nodes of a finished tape, on the tape that copies it."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from samebits.graph.origins import data_nodes, takes_only_a_shape
from samebits.nn.functional import constant
from samebits.nn.masks import spread
from samebits.nn.tape import Tape, current
from samebits.nn.tensor import Tensor, record


class EarlyData:
    """Those of the data can be had before the copy reaches them."""

    def __init__(self, old: Tape, moved: Sequence[int]) -> None:
        self._old, self._moved = old, moved
        self._copies: dict[int, Tensor] = {}
        self.nodes = data_nodes(old.nodes)

    def __getitem__(self, index: int) -> Tensor:
        if index < len(self._moved):
            return Tensor(current(), self._moved[index])
        if index not in self._copies:
            self._copies[index] = self._copy(index)
        return self._copies[index]

    def _copy(self, index: int) -> Tensor:
        on, node, kind = current(), self._old.nodes[index], self._old.types[index]
        if node.op == "constant":
            return constant(list(self._old.constants)[node.ints[0]].array())
        if not takes_only_a_shape(self._old.nodes, node):
            inputs = tuple(self[i].node(on) for i in node.inputs)
            return Tensor(on, on.append(replace(node, inputs=inputs), kind))
        shaped = spread(None, kind.shape) if kind.batch else constant(np.ones(kind.shape, bool))
        copy = record(node.op, shaped, *(self[i] for i in node.inputs[1:]))
        return copy if kind.split is None else record("split", copy, ints=(kind.split,))
