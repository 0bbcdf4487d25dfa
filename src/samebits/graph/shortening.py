"""Rewrites a graph so that it leaves out padding. The result is only lowered, and never stored.

It takes the same batch. Whatever is computed from the data alone keeps its length, and is sliced
where a shortened node reads it. A metric gets zeros for the tokens that were left out.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from samebits.graph import ops
from samebits.graph.graph import Graph
from samebits.graph.nodes import Constant, Node
from samebits.graph.padding import Skippable


class Extent(NamedTuple):
    """A pass computes each row's tokens before `stop`, and their logits from `first_logit` on."""

    stop: int
    first_logit: int = 0


def shortened(graph: Graph, skippable: Skippable, extent: Extent) -> Graph:
    """The same losses, metrics and gradients, for rows whose targets all lie in `extent`."""
    return _Shortener(graph, skippable, extent).graph()


class _Shortener:
    def __init__(self, graph: Graph, skippable: Skippable, extent: Extent) -> None:
        self._graph, self._skippable, self._extent = graph, skippable, extent
        self._nodes: list[Node] = []
        self._constants = list(graph.constants)
        self._moved: list[int] = []  # each node's new index

    def graph(self) -> Graph:
        graph, moved = self._graph, self._moved
        for index, node in enumerate(graph.nodes):
            if index in self._skippable.nodes or index in self._skippable.counts:
                moved.append(self._add(self._short(index)))
            else:
                inputs = tuple(self._whole(source, node.layer) for source in node.inputs)
                moved.append(self._add(replace(node, inputs=inputs)))
        return replace(
            graph,
            nodes=tuple(self._nodes),
            constants=tuple(self._constants),
            loss=moved[graph.loss],
            mask=self._nodes[moved[graph.loss]].inputs[0],
            output=None,
            metrics=tuple(replace(each, node=moved[each.node]) for each in graph.metrics),
        )

    def _add(self, node: Node) -> int:
        self._nodes.append(node)
        return len(self._nodes) - 1

    def _tokens(self, index: int) -> range:
        """The tokens that a node has in the new graph."""
        if index not in self._skippable.nodes:
            return range(self._skippable.length)
        start = self._extent.first_logit if index in self._skippable.head else 0
        return range(start, self._extent.stop)

    def _short(self, index: int) -> Node:
        node = self._graph.nodes[index]
        if node.op == "add_gradient" and node.inputs[1] not in self._skippable.nodes:
            x, *whole = node.inputs  # A router's bias and its counts have no tokens.
            return replace(node, inputs=(self._sliced(x, index), *(self._moved[i] for i in whole)))
        # Backward visits the last slice first, and must add the first input's gradient first.
        slices = [self._sliced(source, index) for source in reversed(node.inputs)]
        node = replace(node, inputs=tuple(reversed(slices)))
        if node.op == "reshape":
            return replace(node, ints=(node.ints[0], len(self._tokens(index)), *node.ints[2:]))
        if node.op == "dropout":
            return replace(node, ints=(self._skippable.length,))
        return node

    def _sliced(self, source: int, reader: int) -> int:
        """`source` with the tokens that `reader` has.

        Each reader has a slice of its own just before it, so gradients are added in the same order.
        """
        graph, is_count = self._graph, reader in self._skippable.counts
        wanted = range(self._extent.stop) if is_count else self._tokens(reader)
        node, kind = graph.nodes[reader], graph.types[source]
        if isinstance(ops.OPS[node.op], ops.elementwise.Elementwise):
            axis = 1 + len(kind.shape) - len(graph.types[reader].shape)
            has_tokens = axis >= 0 and kind.shape[axis] > 1
        else:
            axis, has_tokens = 1, bool(kind.batch) and kind.shape[1] > 1
        if not has_tokens or self._tokens(source) == wanted:
            return self._moved[source]
        ints = axis, wanted.start, wanted.stop, 1
        return self._add(Node("slice", (self._moved[source],), ints, layer=node.layer))

    def _whole(self, source: int, layer: str) -> int:
        """`source` with zeros for any tokens that it lacks. No result reads those."""
        kind, short = self._graph.types[source], self._moved[source]
        lacking = self._skippable.length - len(self._tokens(source))
        if not lacking:
            return short

        def add(op: str, *inputs: int, ints: tuple[int, ...] = ()) -> int:
            return self._add(Node(op, inputs, ints, layer=layer))

        zeros = np.zeros((1, lacking), kind.dtype)
        self._constants.append(Constant(zeros.shape, kind.dtype, zeros.tobytes()))
        one_row = add("constant", ints=(len(self._constants) - 1,))
        first = add("slice", short, ints=(1, 0, 1, 1))
        every_row = add("where", add("equal", first, first), one_row, one_row)
        return add("concatenate", short, every_row, ints=(1,))
