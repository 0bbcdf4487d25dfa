"""The forward pass without dropout, with each row's loss kept apart."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.group import Group, GroupRank
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.lowering import Lowering
from samebits.runtime.program import Bound, working_copy


class RowLosses(NamedTuple):
    """For each row, its summed loss and its number of targets."""

    sums: Array
    counts: Array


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
        self._terms = [[graph.loss, graph.mask]]
        if entropy and (nodes := _entropy_nodes(graph)):
            self._terms.append(nodes)
        lowering = Lowering(graph, rows, GroupRank.of(group))
        results = graph.results if metrics else [graph.loss, graph.mask]
        lowering.forward(needed_nodes(graph.nodes, results))
        lowering.report_metrics()
        for nodes in self._terms:
            for index in nodes:
                lowering.report(index)
        self._bound = Bound(lowering.b, group, partial(working_copy, weights), arena)

    def run(
        self, batch: Mapping[str, Array], before_use: Callable[[str], None] | None = None
    ) -> list[RowLosses]:
        """The model's whole loss, and then what else was asked for and exists."""
        self._bound.run.batch, self._bound.run.before_use = batch, before_use
        results = iter(self._bound())
        losses = [self._by_row(*(next(results) for _ in nodes)) for nodes in self._terms]
        return losses + [RowLosses(*rows.reshape(-1, 2).T) for _, rows in self._bound.run.metrics]

    def _by_row(self, values: Array, *masks: Array) -> RowLosses:
        counted = np.ones(values.shape, bool)
        for mask in masks:
            same_size = mask.size == values.size
            counted &= mask.reshape(values.shape) if same_size else mask
        sums = np.empty(self._rows, np.float32)
        kernels.row_sums(sums, np.where(counted, values, np.float32(0)).reshape(self._rows, -1))
        return RowLosses(sums, counted.reshape(self._rows, -1).sum(1))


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
