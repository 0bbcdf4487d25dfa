"""The integer accumulators of a host's ranks, and how they tell each other of finished buckets."""

import math
from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.graph.graph import LINEAR, Graph
from samebits.graph.nodes import ParameterInfo, padded_size
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage
from samebits.optim.quanta import merged
from samebits.system import shared
from samebits.system.shared import Barriers
from samebits.zero.buckets import local_shape

BY_ROWS = (*LINEAR, "embedding")
_LINE = 16  # values in a cache line
_SCRATCH_ROWS = 256
# With a delay, the room for each value's code while it waits for the link. Usual sums all fit.
WAITING_BYTES = 1


def accumulator_bytes(graph: Graph, summed: Sequence[ParameterInfo], tp: int) -> int:
    """One rank's: its sums, and scratch for a float32 gradient."""
    sizes = [math.prod(local_shape(info, tp)) for info in summed]
    scratch = max(scratch_sizes(graph, summed, tp).values(), default=0)
    return 4 * sum(padded_size(size, _LINE) for size in (*sizes, scratch))


def scratch_sizes(
    graph: Graph, infos: Sequence[ParameterInfo], tp: int, by_rows: Sequence[str] = BY_ROWS
) -> dict[str, int]:
    """How many values of each one's gradient a rank must have room for at once.

    A split matrix's can be made some rows at a time, if only operations `by_rows` read it.
    """
    needed_whole, sizes = _read_by_other_operations(graph, by_rows), {}
    for info in infos:
        rows, *rest = local_shape(info, tp)
        if info.split and info.name not in needed_whole:
            rows = min(rows, _SCRATCH_ROWS)
        sizes[info.name] = rows * math.prod(rest)
    return sizes


def _read_by_other_operations(graph: Graph, by_rows: Sequence[str]) -> set[str]:
    """The parameters that are read otherwise than as the matrix of one of those."""
    return {
        graph.nodes[source].name
        for node in graph.nodes
        for place, source in enumerate(node.inputs)
        if graph.nodes[source].op == "parameter" and not (place == 1 and node.op in by_rows)
    }


class Sums:
    """One rank's sums `of` each parameter, and how many `leaves` each bucket's are of.

    The rounding's `offset` and `flags` are shared too, so that other ranks can help with it. So
    are the `raised` quanta, of a try that doesn't use the working copy's as they are.
    """

    def __init__(
        self, summed: Sequence[ParameterInfo], tp: int, buckets: int, memory: Array
    ) -> None:
        self._memory = memory
        self.leaves = shared.array(max(1, buckets), np.int64)
        self.of: dict[str, Array] = {}
        self.offset = shared.array(1, np.float32)
        self.flags: dict[str, Array] = {}
        self.raised: dict[str, Array] = {}
        shapes = {info.name: local_shape(info, tp) for info in summed}
        space = memory.view(np.int32)
        flags = shared.array(sum(shape[0] for shape in shapes.values()), np.int32)
        raised = shared.array(len(flags), np.float32)
        for name, shape in shapes.items():
            self.raised[name], raised = np.split(raised, [shape[0]])
            self.flags[name], flags = np.split(flags, [shape[0]])
            self.of[name] = space[: math.prod(shape)].reshape(shape)
            space = space[padded_size(math.prod(shape), _LINE) :]
        self.scratch = space.view(np.float32)

    def will_use(self) -> None:
        shared.will_use(self._memory)

    def raised_flags(self) -> dict[str, int]:
        """The flags of each parameter that has any."""
        flags = {name: merged(rows) for name, rows in self.flags.items()}
        return {name: each for name, each in flags.items() if each}


class IntegerMemory:
    """`spaces` has `accumulator_bytes` of shared memory for each of the host's ranks.

    For each `tp_rank` and bucket, `written` opens in each step once every replica here has added
    its last leaf, and `read` once their sums may be written over.
    """

    def __init__(
        self, stage: Stage, layout: Layout, host: int, buckets: int, spaces: list[Array]
    ) -> None:
        ranks = layout.ranks_on(host)
        self.sums = {
            rank: Sums(stage.summed, layout.tp, buckets, space)
            for rank, space in zip(ranks, spaces, strict=True)
        }
        groups = {rank % layout.tp: layout.dp_group_on(host, rank % layout.tp) for rank in ranks}
        self.written = {at: Barriers([len(group)] * buckets) for at, group in groups.items()}
        self.read = {at: Barriers([len(group)] * buckets) for at, group in groups.items()}
