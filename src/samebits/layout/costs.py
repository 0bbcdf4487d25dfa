"""What a layout will cost, from the spec alone: memory, traffic and balance."""

import math
from typing import NamedTuple

from samebits.graph.nodes import ParameterInfo
from samebits.layout.assignment import BatchAssignment
from samebits.layout.layout import Layout
from samebits.optim import optimizer
from samebits.runtime.program import activation_bytes
from samebits.spec import Spec
from samebits.store.shards import SHARD_BYTES
from samebits.zero.buckets import Buckets, dense_sizes
from samebits.zero.snapshot import writers

# Measured: an interpreter with NumPy and samebits loaded, and what each fork of it comes to own.
HOST_BYTES = 40 << 20
RANK_BYTES = 7 << 20
# A rank that computes also has the kernels' scratch space, its programs, and part-used huge pages.
COMPUTING_BYTES = 7 << 20


class Memory(NamedTuple):
    """Bytes on one host, all its ranks together."""

    weights: int  # the one working copy
    state: int  # owned master weights, moments and summed gradients
    snapshot: int  # shards being written; more are copied ahead only into memory that is free
    gradients: int  # the replicas' stacks and rings
    exchange: int  # on the way to or from other hosts
    activations: int
    processes: int

    @property
    def total(self) -> int:
        return sum(self)


class Balance(NamedTuple):
    most: int  # leaves on the busiest replica
    mean: float
    subtrees: int  # gradient values that hosts ship, in each column

    @property
    def efficiency(self) -> float:
        return self.mean / self.most


class CostModel:
    """The costs of one layout, with even shares. Making it is the slow part: ask it many things."""

    def __init__(self, spec: Spec, layout: Layout) -> None:
        self.spec, self.layout = spec, layout
        self.shares = BatchAssignment(layout, spec.graph.leaves)
        self._buckets = Buckets(spec.graph, layout)
        hosts = range(len(layout.ranks))
        self._columns = [{rank % layout.tp for rank in layout.ranks_on(host)} for host in hosts]
        self._shipped = [
            [self.shares.shipped_by(host, column) for column in columns]
            for host, columns in enumerate(self._columns)
        ]
        self._subtrees = sum(len(nodes) for shipped in self._shipped for nodes in shipped)
        self._dense = sum(dense_sizes(spec.graph, tp=1))

    def memory(self, host: int) -> Memory:
        spec, layout, buckets = self.spec, self.layout, self._buckets
        ranks, sharing = layout.ranks_on(host), layout.sharing_on(host)
        share = len(ranks) / layout.size

        def summed(info: ParameterInfo) -> bool:
            return info.trainable and info.name not in buckets.in_place

        state = sum(
            _size(info) * (optimizer.slots(spec, info) - (not info.rounded) + summed(info))
            for info in spec.graph.parameters
        )
        gradients = activations = 0
        for rank in ranks:
            passes = self.shares.passes(rank // layout.tp)
            for place in set(map(buckets.place, passes)):
                gradients += buckets.ring_size if place is None else buckets.dense_size
            if passes:
                leaves = max(each.leaves.size for each in passes)
                activations += self._pass_bytes(leaves, rank in sharing)
        merged = 0
        for column, nodes in zip(self._columns[host], self._shipped[host], strict=True):
            merged += len(set(nodes) - {part.leaves for part in self.shares.parts_on(host, column)})
        received = self._subtrees - sum(map(len, self._shipped[host]))
        exchange = 4 * self._dense / layout.tp * (merged * (1 - share) + received * share)
        if share < 1:
            exchange += share * sum(info.copy_bytes for info in spec.graph.parameters)
        being_written = len(ranks) * writers(max(1, len(ranks))) * SHARD_BYTES
        return Memory(
            weights=self._copy_bytes(host, trainable_only=False),
            state=int(4 * state * share),
            snapshot=min(int(checkpoint_bytes(spec) * share), being_written),
            gradients=4 * gradients,
            exchange=int(exchange),
            activations=activations,
            processes=HOST_BYTES + RANK_BYTES * len(ranks),
        )

    def level_bytes(self, host: int) -> int:
        """What one more stack level for every replica would take."""
        return 4 * self._buckets.dense_size * self.layout.ranks[host]

    def traffic(self, host: int, *, early: bool = True) -> int:
        """Bytes that `host` sends in a step, but for embeddings' sparse gradients and for the
        activations of a replica that spans hosts. Without `early`, less the gradients that
        leave before the final passes."""
        layout = self.layout
        nodes = sum(map(len, self._shipped[host]))
        if not early:
            nodes -= sum(len(self.shares.shipped_early(host, each)) for each in self._columns[host])
        share = layout.ranks[host] / layout.size
        gradients = 4 * self._dense / layout.tp * nodes * (1 - share)
        others = (other for other in range(len(layout.ranks)) if other != host)
        weights = share * sum(self._copy_bytes(other, trainable_only=True) for other in others)
        return int(gradients + weights)

    def balance(self) -> Balance:
        replicas = self.layout.replicas
        most = max(map(self.shares.leaves_of, range(replicas)))
        return Balance(most, self.spec.graph.leaves / replicas, self._subtrees // self.layout.tp)

    def _pass_bytes(self, leaves: int, shares: bool) -> int:
        """One rank's arena, and its part of its group's memory, for a pass of so many leaves."""
        graph, tp = self.spec.graph, self.layout.tp
        rows = leaves * graph.leaf_rows
        own, shared = activation_bytes(graph, rows, tp, self.layout.recompute, shares)
        return own + shared // tp + COMPUTING_BYTES

    def _copy_bytes(self, host: int, trainable_only: bool) -> int:
        columns = len(self._columns[host])
        return sum(
            info.copy_bytes * (columns if info.split else self.layout.tp) // self.layout.tp
            for info in self.spec.graph.parameters
            if columns and (info.trainable or not trainable_only)
        )


def least_traffic(spec: Spec, hosts: int) -> int:
    """ZeRO's minimum for one of `hosts` equal hosts: others' gradients, and its own weights."""
    trained = [info for info in spec.graph.parameters if info.trainable]
    return sum(4 * _size(info) + info.copy_bytes for info in trained) * (hosts - 1) // hosts


def checkpoint_bytes(spec: Spec) -> int:
    return sum(4 * _size(info) * optimizer.slots(spec, info) for info in spec.graph.parameters)


def _size(info: ParameterInfo) -> int:
    return math.prod(info.shape)
