"""Chooses how much of a micro-batch's rows a pass computes, from their masks."""

from collections.abc import Iterable, Mapping
from functools import cache

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.graph import ops
from samebits.graph.graph import Graph
from samebits.graph.nodes import padded_size
from samebits.graph.padding import Skippable
from samebits.graph.shortening import Extent, shortened
from samebits.runtime.program import Forward

# Each extent needs a program, which takes time and memory to make. So there are few.
_STOPS = (1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 28, 32)  # in 32nds of a row
_FIRST_LOGITS = (0.75, 0.5)  # as shares of the stop
MOST_SHORTENED = 8  # programs that a rank makes for training, and half as many for scoring
_LEAST_SAVING = 0.05  # of a pass's products, for which logits are worth leaving out
_CHUNK = 1 << 17  # elements that stay in cache


class Extents:
    """The extents of one graph's passes, and the graph for each."""

    def __init__(self, graph: Graph, skippable: Skippable) -> None:
        self._graph, self._skippable = graph, skippable
        self.weight_limit = skippable.weight_limit
        length, unit = skippable.length, skippable.unit
        self._stops = [min(padded_size(-(-length * n // 32), unit), length) for n in _STOPS]
        self._head_share = _flops(graph, skippable.head) / max(graph.flops * graph.batch, 1)
        self._masks_and_ids = cache(self._new_forward)

    def graph(self, extent: Extent) -> Graph:
        return shortened(self._graph, self._skippable, extent)

    def of(self, batch: Mapping[str, Array], rows: int) -> Extent | None:
        """The extent that these rows need, or None for the whole pass.

        Rows that the whole pass would refuse get None too.
        """
        skippable = self._skippable
        values = self._masks_and_ids(rows).run(batch)
        masks, ids = values[: len(skippable.masks)], values[len(skippable.masks) :]
        counted = np.flatnonzero(np.concatenate(masks).any(axis=0))
        first, last = counted[[0, -1]].tolist() if len(counted) else (0, 0)
        stop = next(each for each in self._stops if each > last)
        extent = Extent(stop, self._first_logit(first, stop))
        if extent == Extent(skippable.length):
            return None
        for each, found in zip(skippable.ids, ids, strict=True):
            if found.min() < 0 or found.max() >= each.classes:
                return None
        floats = (x for x in batch.values() if x.dtype == np.float32)
        return extent if all(is_within(x, self.weight_limit) for x in floats) else None

    def _first_logit(self, first_target: int, stop: int) -> int:
        unit = self._skippable.head_unit
        for share in _FIRST_LOGITS:
            start = int(stop * share) // unit * unit
            if start <= first_target and share * self._head_share >= _LEAST_SAVING:
                return start
        return 0

    def _new_forward(self, rows: int) -> Forward:
        nodes = [*self._skippable.masks, *(each.node for each in self._skippable.ids)]
        return Forward(self._graph, nodes, rows, Alone(), {})


def shortest_covering(extent: Extent, known: Iterable[Extent | None]) -> Extent | None:
    """The shortest of the `known` extents that includes this one, or None for the whole pass."""
    covering = (
        x for x in known if x and x.stop >= extent.stop and x.first_logit <= extent.first_logit
    )
    return min(covering, key=lambda each: (each.stop, -each.first_logit), default=None)


def _flops(graph: Graph, indices: frozenset[int]) -> int:
    total = 0
    for index in indices:
        node = graph.nodes[index]
        types = [graph.types[i] for i in node.inputs]
        total += ops.OPS[node.op].flops(node, types, graph.types[index])
    return total


def is_within(values: Array, limit: float) -> bool:
    """Whether no float32 or bfloat16 value is NaN, or larger in magnitude than a power of two."""
    size, flat = values.itemsize, values.reshape(-1)
    positive, negative = np.array([limit, -limit], np.float32).view(np.uint32) >> (32 - 8 * size)
    for start in range(0, len(flat), _CHUNK):
        # As signed integers the positive numbers are the largest, and as unsigned the negative.
        chunk = flat[start : start + _CHUNK]
        if chunk.view(f"i{size}").max() > positive or chunk.view(f"u{size}").max() > negative:
            return False
    return True
