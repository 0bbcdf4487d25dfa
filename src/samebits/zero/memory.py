"""What the ranks of one host share: the partition, one copy of the weights, and their gradients."""

import math
from collections.abc import Sequence
from itertools import groupby

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.graph.graph import Graph
from samebits.layout.assignment import BatchAssignment, MicroBatch
from samebits.layout.layout import Layout
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.system import shared
from samebits.system.shared import Barriers
from samebits.zero.buckets import Buckets, sparse_header
from samebits.zero.partition import Partition, relay_for


class GradientBuffers:
    """One rank's gradients, which its data-parallel peers on this host read."""

    def __init__(self, buckets: Buckets, levels: int) -> None:
        self._buckets = buckets
        self._levels = shared.array((levels, max(1, buckets.level_size)), np.float32)
        self._ring = shared.array((max(1, buckets.ring_size),), np.float32)

    def will_use(self, micro_batches: Sequence[MicroBatch]) -> None:
        """Ask for huge pages where these micro-batches write. Sparse uses stay mostly empty."""
        buckets = self._buckets
        levels = {buckets.place(each) for each in micro_batches}
        edges = [*buckets.level_offsets, buckets.level_size]
        for level in levels:
            if level is None:
                shared.will_use(self._ring)
                continue
            for sparse, run in groupby(buckets.buckets, lambda bucket: bucket.sparse):
                uses = [use for bucket in run for use in bucket.uses]
                if not sparse:
                    shared.will_use(self._levels[level, edges[uses[0]] : edges[uses[-1] + 1]])

    def dense(self, use: int, level: int | None) -> Array:
        """The gradient at `level`, or in the ring if that is None."""
        shape = self._buckets.shapes[use]
        if level is None:
            space = self._ring[self._buckets.ring_offsets[use] :]
        else:
            space = self._levels[level, self._buckets.level_offsets[use] :]
        return space[: math.prod(shape)].reshape(shape)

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
        space = self._levels[level, self._buckets.level_offsets[use] :]
        header = sparse_header(shape)
        return space[:header].view(np.int32), space[header:][: math.prod(shape)].reshape(shape)


class ZeroMemory:
    """Each set of barriers has one for each bucket. Those of gradients are kept by `tp_rank`."""

    def __init__(self, graph: Graph, layout: Layout, host: int) -> None:
        graph.check_degree(layout.tp)
        ranks = layout.ranks_on(host)
        self.host = host
        self.buckets = Buckets(graph, layout)
        self.partition = Partition(graph, layout, self.buckets)
        self.even_assignment = BatchAssignment(layout, graph.leaves)
        self.levels = self.even_assignment.depth() + layout.spare_levels
        self.relayed: dict[int, list[int]] = {rank: [] for rank in ranks}
        owners = {owner for runs in self.partition.runs for owner in runs}
        for other in layout.hosts_after(host) if ranks else ():
            for owner in sorted(owners.intersection(layout.ranks_on(other))):
                self.relayed[relay_for(layout, owner, host)].append(owner)

        # A host touches only the slices of its own ranks' `tp_rank`s.
        self.weight_bytes = shared.array(copy_bytes(graph), np.uint8)
        self.weights = lay_out(graph, self.weight_bytes)
        self.weights_arrived = Barriers(
            [
                sum(bool(self.partition.needed_on(host, bucket, owner)) for owner in runs)
                for bucket, runs in enumerate(self.partition.runs)
            ]
        )
        self.weights_used = Barriers([len(ranks)])

        self.gradients = {rank: GradientBuffers(self.buckets, self.levels) for rank in ranks}
        parties = {
            tp_rank: [len(layout.dp_group_on(host, tp_rank))] * len(self.buckets.buckets)
            for tp_rank in {rank % layout.tp for rank in ranks}
        }
        self.early_written = {tp_rank: Barriers(each) for tp_rank, each in parties.items()}
        self.gradients_written = {tp_rank: Barriers(each) for tp_rank, each in parties.items()}
        self.gradients_read = {tp_rank: Barriers(each) for tp_rank, each in parties.items()}
