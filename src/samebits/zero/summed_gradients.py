"""An owner's rows of the whole batch's gradient, from the reduce-scatter until the update."""

import math
from collections.abc import Callable, Sequence
from itertools import accumulate

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.graph.graph import Graph
from samebits.runtime.gradients import Sparse
from samebits.zero.buckets import Buckets
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece


def summed_bytes(graph: Graph, buckets: Buckets) -> int:
    """What all owners allocate together."""
    shapes = {info.name: info.shape for info in graph.parameters}
    return 4 * sum(math.prod(shapes[name]) for name in _with_room(graph, buckets))


def _with_room(graph: Graph, buckets: Buckets) -> list[str]:
    names = dict.fromkeys(use.parameter for use in graph.uses)
    elsewhere = buckets.looked_up | buckets.in_place.keys()
    return [name for name in names if name not in elsewhere]


class SummedGradients:
    """By parameter. An embedding's may be `sparse`, since a step looks up few of its rows."""

    def __init__(
        self, graph: Graph, tp: int, rank: int, memory: ZeroMemory, pieces: Sequence[Piece]
    ) -> None:
        buckets, owned = memory.buckets, {piece.info.name: piece for piece in pieces}
        self.dense: dict[str, Array] = {}
        self.sparse: dict[str, Sparse] = {}
        self._shapes = {name: piece.shape for name, piece in owned.items()}
        for name in owned.keys() & buckets.in_place:
            whole = memory.gradients[rank].dense(buckets.in_place[name], 0)
            self.dense[name] = whole[owned[name].local_rows(tp)]

        # The rest lie in the order of their first uses, as in a bucket.
        sizes = {x: math.prod(owned[x].shape) for x in _with_room(graph, buckets) if x in owned}
        self._space = np.zeros(sum(sizes.values()), np.float32)
        self._starts = dict(zip(sizes, accumulate(sizes.values(), initial=0), strict=False))
        for name in sizes:
            self.dense[name] = self.end_to_end([name]).reshape(self._shapes[name])

    def end_to_end(self, names: Sequence[str]) -> Array:
        """Those of parameters whose first uses follow each other, as one array."""
        size = sum(math.prod(self._shapes[name]) for name in names)
        return self._space[self._starts[names[0]] :][:size]

    def reader(self, name: str, rows: slice) -> Callable[[], Array]:
        """What gives these of the owned rows, in any step."""
        if name in self.dense:
            view = self.dense[name][rows]
            return lambda: view

        def filled_in() -> Array:
            out = np.zeros((rows.stop - rows.start, *self._shapes[name][1:]), np.float32)
            if name in self.sparse:  # or the loss doesn't depend on it
                present, values = self.sparse[name]
                start, stop = present.searchsorted((rows.start, rows.stop))
                out[present[start:stop] - rows.start] += values[start:stop]
            return out

        return filled_in
