"""The forward pass without dropout, with each row's loss kept apart."""

from collections.abc import Callable, Mapping
from itertools import islice

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.group import Group
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.program import Forward


class Scorer:
    """Scores micro-batches of `rows` rows.

    With `entropy` it gives the cross-entropy alone too, and with `metrics` the graph's metrics.
    """

    def __init__(
        self,
        graph: Graph,
        rows: int,
        group: Group,
        weights: Mapping[str, Array],
        arena: Array | None = None,
        entropy: bool = False,
        metrics: bool = False,
    ) -> None:
        self._rows = rows
        self._losses = [[graph.loss, graph.mask]]  # the nodes of each one's values and masks
        if entropy and (nodes := _entropy_nodes(graph)):
            self._losses.append(nodes)
        wanted = [index for nodes in self._losses for index in nodes]
        if metrics:
            wanted += [each.node for each in graph.metrics]
        self._forward = Forward(graph, wanted, rows, group, weights, arena)

    def run(
        self, batch: Mapping[str, Array], before_use: Callable[[str], None] | None = None
    ) -> list[tuple[Array, Array]]:
        """Each row's sum and count: for the model's loss, and then for what else was asked for."""
        values = iter(self._forward.run(batch, before_use))
        losses = [self._by_row(*islice(values, len(nodes))) for nodes in self._losses]
        return losses + [(metric[:, 0], metric[:, 1]) for metric in values]

    def _by_row(self, values: Array, *masks: Array) -> tuple[Array, Array]:
        counted = np.ones(values.shape, bool)
        for mask in masks:
            same_size = mask.size == values.size
            counted &= mask.reshape(values.shape) if same_size else mask
        sums = np.empty(self._rows, np.float32)
        kernels.row_sums(sums, np.where(counted, values, np.float32(0)).reshape(self._rows, -1))
        return sums, counted.reshape(self._rows, -1).sum(1)


def _entropy_nodes(graph: Graph) -> list[int]:
    """The first cross-entropy of the model's output, and then the masks of its targets."""
    nodes, types = graph.nodes, graph.types
    for index, node in enumerate(nodes):
        if node.op == "cross_entropy" and graph.output in needed_nodes(nodes, node.inputs[:1]):
            masks = [graph.mask] if types[graph.mask].size == types[index].size else []
            targets = nodes[node.inputs[1]]
            # nn.cross_entropy puts a constant in place of each target that it leaves out.
            if targets.op == "where" and nodes[targets.inputs[2]].op == "constant":
                mask = targets.inputs[0]
                masks += [mask] if types[mask].batch else []
            return [index, *masks]
    return []
