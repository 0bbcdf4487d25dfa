"""The forward pass without dropout, with each row's loss kept apart."""

import math
from collections.abc import Callable, Iterator, Mapping

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.group import Group
from samebits.graph.graph import Graph
from samebits.runtime.likelihood import Mask, Masked
from samebits.runtime.program import Forward
from samebits.runtime.targets import main_likelihood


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
        self._losses = [Masked(graph.loss, [Mask(graph.mask)])]
        if entropy and (found := main_likelihood(graph)):
            self._losses.append(found)
        wanted = []
        for loss in self._losses:
            wanted += [loss.node, *(mask.node for mask in loss.masks)]
        if metrics:
            wanted += [each.node for each in graph.metrics]
        self._forward = Forward(graph, wanted, rows, group, weights, arena)

    def run(
        self, batch: Mapping[str, Array], before_use: Callable[[str], None] | None = None
    ) -> list[tuple[Array, Array]]:
        """Each row's sum and count: for the model's loss, and then for what else was asked for."""
        values = iter(self._forward.run(batch, before_use))
        losses = [self._by_row(loss, values) for loss in self._losses]
        return losses + [(metric[:, 0], metric[:, 1]) for metric in values]

    def _by_row(self, loss: Masked, results: Iterator[Array]) -> tuple[Array, Array]:
        values = next(results)
        counted = np.ones(values.shape, bool)
        for each in loss.masks:
            mask = (next(results) == 0) == each.keeps_zeros
            if each.row:  # A program may give it once for each row.
                once = mask.ravel()[: math.prod(each.shape)].reshape(each.shape)
                mask = np.broadcast_to(once, (values.size // math.prod(each.row), *each.row))
            same_size = mask.size == values.size
            counted &= mask.reshape(values.shape) if same_size else mask
        sums = np.empty(self._rows, np.float32)
        kernels.row_sums(sums, np.where(counted, values, np.float32(0)).reshape(self._rows, -1))
        return sums, counted.reshape(self._rows, -1).sum(1)
