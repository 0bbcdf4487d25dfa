"""All that the host process and its compute ranks share."""

import math
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.fleet.shape import Shape
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.graph.ops.experts import Settings
from samebits.layout.layout import Layout
from samebits.layout.stages import stages_of
from samebits.runtime.program import activation_bytes
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.spec import Spec
from samebits.system import shared
from samebits.system.ring import Ring
from samebits.tensor_parallel.shared_memory import GroupMemory
from samebits.zero.buckets import local_shape
from samebits.zero.integer.memory import BY_ROWS, scratch_sizes

# That a replica rounds before it codes them. A product that is cut packs its operands again, so
# this is more than most hidden matrices have.
MOST_ROUNDED = 1 << 26
RING_BYTES = 8 << 20  # for a rank's codes
_ORDER_BYTES = 1 << 16
_LINE_VALUES = 16


class Copy(NamedTuple):
    """A working copy. Every copy has the same array for a frozen parameter, and no quanta."""

    weights: dict[str, Array]
    quanta: dict[str, Array]


class ScratchValues(NamedTuple):
    sums: int
    gradient: int  # for a term that is no product


def scratch_values(graph: Graph, tp: int) -> ScratchValues:
    """The most that one rank rounds at once."""
    used = {use.parameter for use in graph.uses}
    infos = [info for info in graph.parameters if info.name in used]
    largest = max(math.prod(local_shape(info, tp)) for info in infos)
    uncut = max(scratch_sizes(graph, infos, tp, (*BY_ROWS, "expert_linear")).values())
    layers = (node for node in graph.nodes if node.op == "expert_linear")
    experts = [graph.types[x.inputs[1]].size // Settings(*x.ints).experts for x in layers]
    return ScratchValues(max(min(largest, MOST_ROUNDED // tp), uncut, *experts), uncut)


def sum_values(shape: tuple[int, ...]) -> int:
    """For a sum of that shape and its rows' flags, in whole cache lines."""
    return -(-(math.prod(shape) + shape[0]) // _LINE_VALUES) * _LINE_VALUES


class Scratch:
    """Where one rank rounds its terms. It is shared so that other ranks can help with that.

    If it `has_sum`, `parcel` has room for every use.
    """

    def __init__(self, graph: Graph, tp: int, has_sum: bool) -> None:
        shapes = {info.name: local_shape(info, tp) for info in graph.parameters}
        of_uses = sum(sum_values(shapes[use.parameter]) for use in graph.uses)
        self.parcel = shared.array(of_uses if has_sum else 0, np.int32)
        values = scratch_values(graph, tp)
        self.most_values = min(values.sums, MOST_ROUNDED // tp)
        self.sums = shared.array(values.sums, np.int32)
        self.gradient = shared.array(values.gradient, np.float32)
        rows = max(shape[0] for shape in shapes.values())
        self.flags, self.quanta = shared.array(rows, np.int32), shared.array(rows, np.float32)
        self.offset = shared.array(1, np.float32)


class RankMemory(NamedTuple):
    arena: Array
    scratch: Scratch
    orders: Ring
    pieces: Ring


class ReplicaMemory(NamedTuple):
    """Of the `counters`, `NEWS` grows with each message, and `ABANDONED` is an order's number.

    `PAUSES` is odd while the ranks are to wait. `reads` has each rank's counts for `ReadCounts`.
    """

    ranks: list[RankMemory]
    group: GroupMemory
    counters: shared.Counters
    reads: Array


NEWS, ABANDONED, PAUSES = range(3)


class ComputeMemory:
    """Made before any of those processes is forked. Pages cost nothing until they are touched."""

    def __init__(self, spec: Spec, shape: Shape) -> None:
        self.spec, self.shape, graph = spec, shape, spec.graph
        layout = Layout((shape.ranks,), shape.tp, (shape.threads,), 1, shape.recompute)
        (self.stage,) = stages_of(graph, layout)
        self.board = shared.WorkBoard(shape.ranks)
        self.tested = shared.Counters(1)  # the ranks that have passed their self-tests
        trainable = [info for info in graph.parameters if info.trainable]
        frozen = [info for info in graph.parameters if not info.trainable]
        with self.board.recording():
            groups = [frozen, *[trainable] * shape.copies]
            self.weight_spaces = [shared.array(copy_bytes(each), np.uint8) for each in groups]
            once, *weights = map(lay_out, groups, self.weight_spaces)
            self.copies = [Copy(once | each, _quanta(trainable)) for each in weights]
            self.replicas = [self._for_a_replica() for _ in range(shape.replicas)]

    def _for_a_replica(self) -> ReplicaMemory:
        graph, tp = self.spec.graph, self.shape.tp
        room = activation_bytes(graph, graph.leaf_rows, tp, self.shape.recompute)
        ranks = [
            RankMemory(
                shared.array(room.own, np.uint8),
                Scratch(graph, tp, self.shape.has_sum),
                Ring(_ORDER_BYTES),
                Ring(RING_BYTES),
            )
            for _ in range(tp)
        ]
        group = GroupMemory(tp, shared.Region(room.shared))
        reads = shared.array(tp * len(graph.parameters), np.int64).reshape(tp, -1)
        return ReplicaMemory(ranks, group, shared.Counters(3), reads)


def _quanta(trainable: list[ParameterInfo]) -> dict[str, Array]:
    edges = np.cumsum([info.shape[0] for info in trainable])
    parts = np.split(shared.array(int(edges[-1]), np.float32), edges[:-1])
    return {info.name: part for info, part in zip(trainable, parts, strict=True)}
