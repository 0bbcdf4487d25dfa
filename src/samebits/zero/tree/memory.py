"""The gradient buffers of a host's ranks, and the queues in which they tell each other of them."""

import math
from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.layout.assignment import BatchAssignment, MicroBatch
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system import shared
from samebits.zero.buckets import Buckets
from samebits.zero.partition import Piece
from samebits.zero.summed_gradients import SummedGradients
from samebits.zero.tree.shipments import ShipmentQueue
from samebits.zero.tree.space import GradientSpace, sparse_header


class GradientBuffers:
    """One rank's gradients, which its data-parallel peers on this host read.

    A dense use lies at its offset from a place. A sparse use's place is a level, and there is one
    level more for those that leave at once.
    """

    def __init__(self, space: GradientSpace, levels: int) -> None:
        self._space, self.levels = space, levels
        self._dense = shared.array(space.size_with(levels), space.dtype)
        self._sparse_levels = shared.array((levels + 1, space.sparse_offsets[-1]), np.float32)
        self._used: dict[int | None, int] = {}

    def at_level(self, level: int) -> int:
        return level * self._space.dense_size

    def in_ring(self, start: int, use: int) -> int:
        """The place of a bucket whose first `use` lies at `start` of the ring."""
        return self.at_level(self.levels) + start - self._space.offsets[use]

    def will_use(self, micro_batches: Sequence[MicroBatch]) -> None:
        """Ask for huge pages where these micro-batches write, and give back what the last ones
        used elsewhere. Sparse uses stay mostly empty."""
        before, self._used = self._used, self._space.written_by(micro_batches)

        def start_of(level: int | None) -> Array:
            return self._dense[self.at_level(self.levels if level is None else level) :]

        for level in before.keys() - self._used.keys():
            shared.release(start_of(level)[: before[level]])
        for level, size in self._used.items():
            shared.will_use(start_of(level)[:size])

    def dense(self, use: int, place: int) -> Array:
        shape, start = self._space.shapes[use], place + self._space.offsets[use]
        return self._dense[start : start + math.prod(shape)].reshape(shape)

    def write_sparse(self, use: int, level: int, rows: Array, values: Array) -> None:
        header, space = self._sparse(use, level)
        header[0] = len(rows)
        header[1 : 1 + len(rows)] = rows
        space[: len(rows)] = values

    def read_sparse(self, use: int, level: int, rows: slice) -> tuple[Array, Array]:
        """The rows within `rows`, counted from its start, and their values."""
        header, space = self._sparse(use, level)
        present = header[1 : 1 + header[0]]
        start, stop = present.searchsorted((rows.start, rows.stop))
        return present[start:stop] - rows.start, space[start:stop]

    def _sparse(self, use: int, level: int) -> tuple[Array, Array]:
        shape = self._space.shapes[use]
        space = self._sparse_levels[level, self._space.sparse_offsets[use] :]
        header = sparse_header(shape)
        return space[:header].view(np.int32), space[header:][: math.prod(shape)].reshape(shape)


class TreeMemory:
    """A host's memory for tree sums: `gradients` for each rank, and a queue for each `tp_rank`."""

    def __init__(self, spec: Spec, layout: Layout, host: int, buckets: Buckets) -> None:
        self._graph, self._tp = spec.graph, layout.tp
        self.space = GradientSpace(spec.graph, layout, buckets)
        batches = spec.graph.leaves, *spec.ramp_leaves
        needed = max(BatchAssignment.even(layout, each).stack_levels() for each in batches)
        levels = max(1, needed, layout.stack_levels or 0)
        ranks = layout.ranks_on(host)
        self.gradients = {rank: GradientBuffers(self.space, levels) for rank in ranks}
        self.queues = {
            tp_rank: ShipmentQueue(
                len(layout.dp_group_on(host, tp_rank)), len(buckets.buckets), spec.graph.leaves
            )
            for tp_rank in {rank % layout.tp for rank in ranks}
        }

    def summed_gradients(self, rank: int, pieces: Sequence[Piece]) -> SummedGradients:
        """For the `pieces` that `rank` owns."""
        in_place = {}
        for piece in pieces:
            if (use := self.space.in_place.get(piece.info.name)) is not None:
                whole = self.gradients[rank].dense(use, 0)
                in_place[piece.info.name] = whole[piece.local_rows(self._tp)]
        return SummedGradients(self._graph, pieces, in_place, self.space.looked_up)
