"""What the ranks of one host share: the plan, one copy of the weights, and their gradients."""

import math
from collections.abc import Sequence
from itertools import groupby

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.layout.assignment import BatchAssignment, MicroBatch
from samebits.layout.layout import Layout
from samebits.runtime.program import activation_bytes
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.spec import Spec
from samebits.system import shared
from samebits.system.shared import Barriers
from samebits.tensor_parallel.collectives import GroupMemory
from samebits.zero.buckets import Buckets, sparse_header
from samebits.zero.partition import Partition, relay_for

# Room for a ballot: the digest's lanes, the losses of a rank's subtrees, and a time for each host.
BALLOT_BYTES = 8192
BALLOT_BYTES_A_HOST = 16


class GradientBuffers:
    """One rank's gradients, which the other ranks of its column on this host read."""

    def __init__(self, buckets: Buckets, levels: int) -> None:
        self._buckets = buckets
        self._levels = shared.array((levels, max(1, buckets.level_size)), np.float32)
        self._ring = shared.array((max(1, buckets.ring_size),), np.float32)

    def will_use(self, passes: Sequence[MicroBatch]) -> None:
        """Ask for huge pages where these passes write. Most of a sparse use's room stays empty."""
        buckets = self._buckets
        levels = {buckets.place(each) for each in passes}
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


class HostMemory:
    """Made once for each host, before its ranks are forked. Pages cost nothing until touched."""

    def __init__(self, spec: Spec, layout: Layout, host: int) -> None:
        graph = spec.graph
        graph.check_degree(layout.tp)
        ranks = layout.ranks_on(host)
        self.host = host
        self.spec_hash = spec.hash
        self.buckets = Buckets(graph, layout)
        self.ownership = Partition(graph, layout, self.buckets)
        self.even_shares = BatchAssignment(layout, graph.leaves)
        self.levels = self.even_shares.depth() + layout.spare_levels
        self.relayed: dict[int, list[int]] = {rank: [] for rank in ranks}
        owners = {owner for runs in self.ownership.runs for owner in runs}
        for other in layout.hosts_after(host) if ranks else ():
            for owner in sorted(owners.intersection(layout.ranks_on(other))):
                self.relayed[relay_for(layout, owner, host)].append(owner)

        # A host touches only its own columns' slices.
        self.weight_bytes = shared.array(copy_bytes(graph), np.uint8)
        self.weights = lay_out(graph, self.weight_bytes)
        self.weights_arrived = Barriers(
            [
                sum(bool(self.ownership.needed_on(host, bucket, owner)) for owner in runs)
                for bucket, runs in enumerate(self.ownership.runs)
            ]
        )
        self.weights_used = Barriers([len(ranks)])

        self.stacks = {rank: GradientBuffers(self.buckets, self.levels) for rank in ranks}
        parties = {
            column: [len(layout.column_on(host, column))] * len(self.buckets.buckets)
            for column in {rank % layout.tp for rank in ranks}
        }
        self.early_written = {column: Barriers(each) for column, each in parties.items()}
        self.gradients_written = {column: Barriers(each) for column, each in parties.items()}
        self.gradients_read = {column: Barriers(each) for column, each in parties.items()}

        room = BALLOT_BYTES + BALLOT_BYTES_A_HOST * len(layout.ranks)
        self.ballots = shared.array((len(ranks) + 1, room), np.uint8)
        self.ballots_in = Barriers([len(ranks)])
        self.result_out = Barriers([1])

        rows = min(layout.micro_batch, graph.leaves) * graph.leaf_rows
        firsts = layout.sharing_on(host)[:: layout.tp]
        self.groups = {first: GroupMemory(layout.tp) for first in firsts if layout.tp > 1}
        shares = layout.all_share_on(host)
        self.arena_bytes = activation_bytes(graph, rows, layout.tp, layout.recompute, shares).own
