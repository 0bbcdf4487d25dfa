"""The cost model: a layout's memory, traffic, balance and time, from the spec alone."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from samebits.arithmetic import tree
from samebits.arithmetic.precision import PRECISIONS
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.layout.assignment import BatchAssignment, leaves_in
from samebits.layout.layout import HostShape, Layout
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

# For `rough_seconds`, which only ranks layouts: ratios matter, and absolute values don't.
CORE_FLOPS = 1e11  # in float32, and twice that in bfloat16
# Without layout.link_gbit, on the fast side: a slow link is a guess, and what it buys a sure cost.
LINK_BYTES = 3e9
PASS_SECONDS_AN_ELEMENT = 0.6e-9  # reading and packing a weight twice, and adding its gradient
MERGE_SECONDS_AN_ELEMENT = 0.6e-9  # handing a replica's gradient to its owner
PASS_SECONDS_A_USE = 20e-6  # calls and waits around one layer
# Each doubling of a TP group adds this over the root of the model's width: for narrower products,
# traffic between cores, and waiting for the slowest rank in every layer.
COST_OF_DOUBLING_TP = 1.4
COST_OF_SPANNING_HOSTS = 3.0
COST_OF_RECOMPUTING = 4 / 3
THREAD_SCALING = 0.82  # a rank's speed grows as this power of its threads


class Memory(NamedTuple):
    """Bytes on one host, all its ranks together."""

    weights: int  # the one working copy
    state: int  # owned master weights, moments and summed gradients
    snapshot: int  # shards being written; more are copied ahead only into memory that is free
    gradients: int  # the replicas' stacks and rings
    exchange: int  # weights on their way out, and subtrees that wait for their siblings
    activations: int
    processes: int

    @property
    def total(self) -> int:
        return sum(self)


class Balance(NamedTuple):
    most: int  # leaves on the busiest replica
    mean: float
    subtrees: int  # gradient values that hosts ship, in each data-parallel group

    @property
    def efficiency(self) -> float:
        return self.mean / self.most


class CostModel:
    """One layout, with the batch assigned evenly. Making it is the slow part: ask it a lot."""

    def __init__(self, spec: Spec, layout: Layout) -> None:
        self.spec, self.layout = spec, layout
        self.assignment = BatchAssignment(layout, spec.graph.leaves)
        self._buckets = Buckets(spec.graph, layout)
        hosts = range(len(layout.ranks))
        self.hosts = [host for host in hosts if layout.ranks[host]]  # those in use
        self._tp_ranks = [{rank % layout.tp for rank in layout.ranks_on(host)} for host in hosts]
        self._shipped = [
            [self.assignment.shipped_by(host, tp_rank) for tp_rank in tp_ranks]
            for host, tp_ranks in enumerate(self._tp_ranks)
        ]
        self._subtrees = sum(len(nodes) for shipped in self._shipped for nodes in shipped)
        self._waiting: dict[int, int] = {}
        self._dense = sum(dense_sizes(spec.graph, tp=1))

    def memory(self, host: int) -> Memory:
        spec, layout, buckets = self.spec, self.layout, self._buckets
        ranks, local = layout.ranks_on(host), layout.local_groups_on(host)
        owned = len(ranks) / layout.size

        def summed(info: ParameterInfo) -> bool:
            return info.trainable and info.name not in buckets.in_place

        state = sum(
            _size(info) * (optimizer.slots(spec, info) - (not info.downcast) + summed(info))
            for info in spec.graph.parameters
        )
        gradients = activations = 0
        for rank in ranks:
            passes = self.assignment.micro_batches(rank // layout.tp)
            gradients += sum(buckets.written_by(passes).values())
            if passes:
                leaves = max(each.leaves.size for each in passes)
                activations += self._pass_bytes(leaves, rank in local)
        waiting = max(map(self._most_waiting, self._tp_ranks[host]), default=0)
        exchange = buckets.dtype.itemsize * self._dense * owned * waiting
        if owned < 1:
            exchange += owned * sum(info.copy_bytes for info in spec.graph.parameters)
        being_written = len(ranks) * writers(max(1, len(ranks))) * SHARD_BYTES
        return Memory(
            weights=self._copy_bytes(host, trainable_only=False),
            state=int(4 * state * owned),
            snapshot=min(int(checkpoint_bytes(spec) * owned), being_written),
            gradients=buckets.dtype.itemsize * gradients,
            exchange=int(exchange),
            activations=activations,
            processes=HOST_BYTES + RANK_BYTES * len(ranks),
        )

    def level_bytes(self, host: int) -> int:
        """What one more stack level for every replica would take."""
        return self._buckets.dtype.itemsize * self._buckets.dense_size * self.layout.ranks[host]

    def traffic(self, host: int, *, early: bool = True) -> int:
        """Bytes that `host` sends in a step, but for embeddings' sparse gradients and for the
        activations of a replica that spans hosts. Without `early`, less the gradients that
        leave before the final passes."""
        layout = self.layout
        nodes = sum(map(len, self._shipped[host]))
        if not early:
            nodes -= sum(
                len(self.assignment.shipped_early(host, each)) for each in self._tp_ranks[host]
            )
        owned = layout.ranks[host] / layout.size
        gradients = self._buckets.dtype.itemsize * self._dense / layout.tp * nodes * (1 - owned)
        others = (other for other in range(len(layout.ranks)) if other != host)
        weights = owned * sum(self._copy_bytes(other, trainable_only=True) for other in others)
        return int(gradients + weights)

    def balance(self) -> Balance:
        replicas = self.layout.replicas
        most = max(map(self.assignment.leaves_of, range(replicas)))
        return Balance(most, self.spec.graph.leaves / replicas, self._subtrees // self.layout.tp)

    def replica_seconds(self, leaf: float, byte: float) -> Iterator[float]:
        """Each replica's step, from the seconds of a `leaf` of compute and a `byte` on the link.

        The all-gather hides behind its first forward pass, and the reduce-scatter behind its last
        backward pass. Nothing hides embeddings, or one bucket of each.
        """
        graph, layout = self.spec.graph, self.layout
        hosts, buckets = len(self.hosts), len(self._buckets.buckets)
        copies = {
            info.name: info.copy_bytes * byte * (hosts - 1) / hosts
            for info in graph.parameters
            if info.trainable
        }
        weights = sum(copies.values())
        embeddings = sum(copies.get(use.parameter, 0) for use in graph.uses if use.sparse)
        forward = leaf / 3 / slowdown(layout, cores=1)
        late = max(self.traffic(host, early=False) for host in self.hosts) * byte
        gradients = max(0, late - weights)
        for replica in range(layout.replicas):
            if sizes := [each.leaves.size for each in self.assignment.micro_batches(replica)]:
                before = max(embeddings + weights / buckets, weights - sizes[0] * forward)
                after = max(gradients / buckets, gradients - sizes[-1] * (leaf - forward))
                yield before + sum(sizes) * leaf + after

    def _most_waiting(self, tp_rank: int) -> int:
        """The most subtrees that an owner can hold for want of their siblings, if hosts drift apart
        in the worst way. Hosts that keep in step hold a few buckets of each."""
        if tp_rank not in self._waiting:
            nodes = {n for host in self.hosts for n in self.assignment.shipped_by(host, tp_rank)}

            def unfinished(node: tree.Span) -> int:
                if node in nodes:
                    return 0
                left, right = map(unfinished, node.halves())
                return max(left + max(1, right), max(1, left) + right)

            self._waiting[tp_rank] = unfinished(self.assignment.root)
        return self._waiting[tp_rank]

    def _pass_bytes(self, leaves: int, pooled: bool) -> int:
        """One rank's arena, and its part of its group's memory, for a pass of so many leaves."""
        graph, tp = self.spec.graph, self.layout.tp
        rows = leaves * graph.leaf_rows
        own, shared = activation_bytes(graph, rows, tp, self.layout.recompute, pooled)
        return own + shared // tp + COMPUTING_BYTES

    def _copy_bytes(self, host: int, trainable_only: bool) -> int:
        tp_ranks = len(self._tp_ranks[host])
        return sum(
            info.copy_bytes * (tp_ranks if info.split else self.layout.tp) // self.layout.tp
            for info in self.spec.graph.parameters
            if tp_ranks and (info.trainable or not trainable_only)
        )


def leaf_seconds(graph: Graph, layout: Layout, core_flops: float) -> float:
    """One leaf's arithmetic on a replica, at one core a rank."""
    return max(1, graph.flops) * graph.leaf_rows / layout.tp / core_flops


def slowdown(layout: Layout, cores: float) -> float:
    """What recomputing, and having so many `cores` a rank, multiply the time of compute by."""
    speed = min(cores, math.pow(cores, THREAD_SCALING))
    return (COST_OF_RECOMPUTING if layout.recompute else 1) / speed


def rough_seconds(
    spec: Spec,
    layout: Layout,
    hosts: Sequence[HostShape],
    busiest: list[tree.Span],
    link_gbit: float | None,
) -> float:
    """The `busiest` replica's step, without a `CostModel`, so that every layout can be ranked.

    It adds the overheads that tell layouts apart, which a rate measured over whole steps includes.
    """
    graph, tp = spec.graph, layout.tp
    passes = sum(len(tree.split(node, layout.micro_batch)) for node in busiest)
    seconds = leaves_in(busiest) * leaf_seconds(graph, layout, CORE_FLOPS)
    seconds *= PRECISIONS[graph.precision].linear.dtype.itemsize / 4
    width = max(math.prod(info.shape[1:]) for info in graph.parameters)
    seconds *= 1 + COST_OF_DOUBLING_TP * math.log2(tp) / math.sqrt(width)
    elements = sum(dense_sizes(graph, tp))
    seconds += passes * (elements * PASS_SECONDS_AN_ELEMENT + len(graph.uses) * PASS_SECONDS_A_USE)
    seconds += elements * MERGE_SECONDS_AN_ELEMENT * (layout.replicas > 1)
    seconds *= 1 if all(map(layout.groups_fit_on, range(len(hosts)))) else COST_OF_SPANNING_HOSTS
    cores = [
        min(threads, max(1, host.cores // used))
        for threads, host, used in zip(layout.threads, hosts, layout.ranks, strict=True)
        if used
    ]
    seconds *= slowdown(layout, min(cores))
    # Transfers hide behind one pass only: the last backward, and the next step's first forward.
    # They are capped, or on a link that is the limit every layout would tie.
    link = LINK_BYTES if link_gbit is None else link_gbit * 1e9 / 8
    transfer = least_traffic(spec, len(cores)) / link
    return seconds + max(0, min(transfer, seconds) - seconds / passes)


def least_traffic(spec: Spec, hosts: int) -> int:
    """ZeRO's minimum for one of `hosts` equal hosts: others' gradients, and its own weights."""
    trained = [info for info in spec.graph.parameters if info.trainable]
    size = spec.graph.gradient_format.dtype.itemsize
    return sum(size * _size(info) + info.copy_bytes for info in trained) * (hosts - 1) // hosts


def checkpoint_bytes(spec: Spec) -> int:
    return sum(4 * _size(info) * optimizer.slots(spec, info) for info in spec.graph.parameters)


def _size(info: ParameterInfo) -> int:
    return math.prod(info.shape)
