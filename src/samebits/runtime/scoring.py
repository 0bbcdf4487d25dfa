"""The forward pass without dropout, with each row's loss kept apart."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.builder import UNCUT, Crossing
from samebits.calls.group import Group
from samebits.graph.cuts import Segment
from samebits.graph.graph import Graph
from samebits.runtime.likelihood import Mask, Term
from samebits.runtime.program import Forward


class Scorer:
    """Scores micro-batches of `rows` rows.

    With a `term` it gives that cross-entropy alone too, and with `metrics` the graph's metrics.
    With `misses`, it also counts the term's targets that are not the likeliest token.
    With a pipeline stage's `segment`, it only sends its values on, unless that is the last.
    """

    def __init__(
        self,
        graph: Graph,
        rows: int,
        group: Group,
        weights: Mapping[str, Array],
        arena: Array | None = None,
        term: Term | None = None,
        metrics: bool = False,
        segment: Segment | None = None,
        misses: bool = False,
    ) -> None:
        self._rows = rows
        self._losses: list[tuple[int, Sequence[Mask]]] = [(graph.loss, [Mask(graph.mask)])]
        if term and term.masks is not None:
            self._losses.append((term.node, term.masks))
        wanted = []
        for node, masks in self._losses:
            wanted += [node, *(mask.node for mask in masks)]
        self._missed = term.masks if term and misses else None
        if term and self._missed is not None:
            wanted += [*graph.nodes[term.node].inputs, *(mask.node for mask in self._missed)]
        if metrics:
            wanted += [each.node for each in graph.metrics]
        if segment and not segment.is_last:
            self._losses, wanted = [], []
        self._forward = Forward(graph, wanted, rows, group, weights, arena, segment)

    def run(
        self,
        batch: Mapping[str, Array],
        before_use: Callable[[str], None] | None = None,
        crossing: Crossing = UNCUT,
    ) -> list[tuple[Array, Array]]:
        """Each row's sum and count: for the model's loss, and then for what else was asked for."""
        values = iter(self._forward.run(batch, before_use, crossing))
        losses = [self._by_row(next(values), masks, values) for _, masks in self._losses]
        if self._missed is not None:
            logits, targets = next(values), next(values)
            wrong = (logits.argmax(-1) != targets).astype(np.float32)
            losses.append(self._by_row(wrong, self._missed, values))
        return losses + [(metric[:, 0], metric[:, 1]) for metric in values]

    def _by_row(
        self, values: Array, masks: Sequence[Mask], results: Iterator[Array]
    ) -> tuple[Array, Array]:
        counted = np.ones(values.shape, bool)
        for each in masks:
            mask = (next(results) == 0) == each.keeps_zeros
            if each.row:  # A program may give it once for each row.
                once = mask.ravel()[: math.prod(each.shape)].reshape(each.shape)
                mask = np.broadcast_to(once, (values.size // math.prod(each.row), *each.row))
            same_size = mask.size == values.size
            counted &= mask.reshape(values.shape) if same_size else mask
        sums = np.empty(self._rows, np.float32)
        kernels.row_sums(sums, np.where(counted, values, np.float32(0)).reshape(self._rows, -1))
        return sums, counted.reshape(self._rows, -1).sum(1)
