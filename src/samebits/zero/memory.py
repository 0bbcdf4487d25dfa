"""What the ranks of one host share: the partition, one copy of the weights, and their gradients."""

import math
from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.layout.assignment import BatchAssignment, MicroBatch
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system import shared
from samebits.zero.buckets import Buckets, sparse_header
from samebits.zero.partition import Partition, relay_for
from samebits.zero.shipments import ShipmentQueue
from samebits.zero.working_copy import working_copies


class GradientBuffers:
    """One rank's gradients, which its data-parallel peers on this host read.

    A dense use lies at its offset from a place. A sparse use's place is a level, and there is one
    level more for those that leave at once.
    """

    def __init__(self, buckets: Buckets, levels: int) -> None:
        self._buckets, self.levels = buckets, levels
        self._dense = shared.array(self.at_level(levels) + buckets.ring_size, buckets.dtype)
        self._sparse_levels = shared.array((levels + 1, buckets.sparse_offsets[-1]), np.float32)
        self._used: dict[int | None, int] = {}

    def at_level(self, level: int) -> int:
        return level * self._buckets.dense_size

    def in_ring(self, start: int, use: int) -> int:
        """The place of a bucket whose first `use` lies at `start` of the ring."""
        return self.at_level(self.levels) + start - self._buckets.offsets[use]

    @property
    def ring(self) -> Array:
        return self._dense[self.at_level(self.levels) :].view(np.uint8)

    def will_use(self, micro_batches: Sequence[MicroBatch]) -> None:
        """Ask for huge pages where these micro-batches write, and give back what the last ones
        used elsewhere. Sparse uses stay mostly empty."""
        before, self._used = self._used, self._buckets.written_by(micro_batches)

        def space(level: int | None) -> Array:
            return self._dense[self.at_level(self.levels if level is None else level) :]

        for level in before.keys() - self._used.keys():
            shared.release(space(level)[: before[level]])
        for level, size in self._used.items():
            shared.will_use(space(level)[:size])

    def dense(self, use: int, place: int) -> Array:
        shape, start = self._buckets.shapes[use], place + self._buckets.offsets[use]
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
        shape = self._buckets.shapes[use]
        space = self._sparse_levels[level, self._buckets.sparse_offsets[use] :]
        header = sparse_header(shape)
        return space[:header].view(np.int32), space[header:][: math.prod(shape)].reshape(shape)


class ZeroMemory:
    """There is a queue for each `tp_rank`.

    `weight_bytes` are shared zeros for the working copies.
    """

    def __init__(self, spec: Spec, layout: Layout, host: int, weight_bytes: Array) -> None:
        graph = spec.graph
        graph.check_degree(layout.tp)
        ranks = layout.ranks_on(host)
        self.host = host
        self.buckets = Buckets(graph, layout)
        self.partition = Partition(graph, layout, self.buckets)
        self.even_assignment = BatchAssignment.even(layout, graph.leaves)
        smaller = (BatchAssignment.even(layout, leaves) for leaves in spec.ramp_leaves)
        needed = max(each.stack_levels() for each in (self.even_assignment, *smaller))
        self.levels = max(1, needed, layout.stack_levels or 0)
        self.relayed: dict[int, list[int]] = {rank: [] for rank in ranks}
        owners = {owner for runs in self.partition.runs for owner in runs}
        for other in layout.hosts_after(host) if ranks else ():
            for owner in sorted(owners.intersection(layout.ranks_on(other))):
                self.relayed[relay_for(layout, owner, host)].append(owner)

        # A host touches only the slices of its own ranks' `tp_rank`s.
        self.weight_bytes = weight_bytes
        senders = [
            sum(bool(self.partition.needed_on(host, bucket, owner)) for owner in runs)
            for bucket, runs in enumerate(self.partition.runs)
        ]
        self.copies = working_copies(graph, spec.train.delay, weight_bytes, senders, len(ranks))

        self.gradients = {rank: GradientBuffers(self.buckets, self.levels) for rank in ranks}
        self.queues = {
            tp_rank: ShipmentQueue(
                len(layout.dp_group_on(host, tp_rank)), len(self.buckets.buckets), graph.leaves
            )
            for tp_rank in {rank % layout.tp for rank in ranks}
        }

    def turn_of(self, step: int) -> int:
        """Which of the working copies a step reads."""
        return step % len(self.copies)
