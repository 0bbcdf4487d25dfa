"""A host's shape for the fleet's step, as a pure function of the spec, the host and the fleet."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from samebits.config import LayoutWishes
from samebits.errors import NoMemory
from samebits.fleet.compute.memory import RING_BYTES, scratch_values
from samebits.fleet.compute.replicas import MOST_WAITING_BYTES
from samebits.fleet.shape import Shape
from samebits.layout.layout import HostShape, Layout
from samebits.optim import matrices, newton_schulz, optimizer
from samebits.optim.state_shards import shards_of
from samebits.planning import overhead
from samebits.planning.choose import FLOPS_A_THREAD, RECOMPUTE_TRIES, TIE
from samebits.planning.costs import CODED_BYTES, SPARSE_COPIES, THREAD_SCALING, checkpoint_bytes
from samebits.runtime.program import activation_bytes
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec

SURVIVING = 0.5  # of the fleet, whose hosts must still have room for all shards
OPEN_STEPS = 2
STATES = 2  # of each shard: the committed one, and the next. A full save's can wait on a disk.
# For the shard that an owner updates or takes over: its gradient and directions, or its payload.
PREPARING_BYTES = 16  # for each value
LEAST_FRAMES = 4  # of the largest shard, that a spool holds in memory


class Memory(NamedTuple):
    """Bytes on one host."""

    weights: int
    activations: int
    streaming: int  # the ranks' rounded terms, and their codes on the way to the spool
    state: int
    totals: int
    update: int  # scratch for the largest shard's
    spool: int
    processes: int

    @property
    def total(self) -> int:
        return sum(self)


def choose_shape(spec: Spec, host: HostShape, wishes: LayoutWishes, hosts: int) -> Shape:
    """The fastest shape that fits one of so many `hosts`. Its spool gets spare memory first."""
    sizes, usable = _Sizes(spec, hosts), overhead.usable_bytes(host)

    def room(shape: Shape) -> int:
        return usable - sizes.memory(shape).total

    for ranks in _by_speed(spec, host, wishes, hosts):
        for shape in _leaner(replace(ranks, spool_bytes=sizes.least_spool), host, wishes):
            if room(shape) < 0:
                continue
            too_little = 0.0
            for _ in range(RECOMPUTE_TRIES if shape.recompute and not wishes.recompute else 0):
                less = replace(shape, recompute=(too_little + shape.recompute) / 2)
                if room(less) >= 0:
                    shape = less
                else:
                    too_little = less.recompute
            shape = replace(shape, spool_bytes=min(shape.spool_bytes + room(shape), sizes.spool))
            memory = sizes.memory(shape)
            return replace(shape, owner_bytes=memory.state + memory.totals + room(shape))
    raise NoMemory(
        f"The job doesn't fit in memory without stages. Each of {hosts} hosts needs "
        f"{(usable - room(shape)) / 2**30:.2f} GiB, and this one can use {usable / 2**30:.2f} GiB."
    )


def memory_of(spec: Spec, shape: Shape, hosts: int) -> Memory:
    """With room for the shards of half of the `hosts`, should those be lost."""
    return _Sizes(spec, hosts).memory(shape)


def _by_speed(spec: Spec, host: HostShape, wishes: LayoutWishes, hosts: int) -> Iterator[Shape]:
    """Ranks and threads: the fastest, and then ever fewer replicas, which take less memory.

    Of equally fast shapes it takes the largest TP degree, whose leaves end soonest.
    """
    graph = spec.graph
    degrees = [tp for tp in graph.degrees if tp <= host.ranks]

    def shape_of(tp: int, replicas: int) -> Shape:
        flops = graph.flops * graph.leaf_rows / tp / max(1, len(graph.uses))
        useful = min(host.cores // (tp * replicas), int(flops / FLOPS_A_THREAD))
        return Shape(tp, replicas, wishes.threads or max(1, useful), isa=wishes.isa)

    def speed(shape: Shape) -> float:
        return min(shape.ranks, host.cores) * math.pow(shape.threads, THREAD_SCALING)

    with_a_leaf = math.ceil(OPEN_STEPS * graph.leaves / hosts)
    wished = [tp for tp in degrees if tp == wishes.tp] or degrees
    shapes = [shape_of(tp, min(host.ranks // tp, with_a_leaf)) for tp in wished]
    fastest = max(map(speed, shapes))
    best = [shape for shape in shapes if TIE * speed(shape) >= fastest][-1]
    yield from (shape_of(best.tp, replicas) for replicas in range(best.replicas, 0, -1))


def _leaner(shape: Shape, host: HostShape, wishes: LayoutWishes) -> Iterator[Shape]:
    """Each gives up one more thing for memory, the cheapest first."""
    yield (shape := replace(shape, recompute=float(bool(wishes.recompute))))
    yield (shape := replace(shape, copies=1))
    yield (shape := replace(shape, state_in_a_file=not host.diskless))
    yield replace(shape, recompute=1.0)


class _Sizes:
    def __init__(self, spec: Spec, hosts: int) -> None:
        self._graph = graph = spec.graph
        self._hosts, shards = hosts, [shard for shard in shards_of(spec) if shard.uses]
        trainable = [info for info in graph.parameters if info.trainable]
        self._all_weights, self._trained_weights = map(copy_bytes, (graph.parameters, trainable))
        values = sum(shard.size for shard in shards)
        self._largest = max(shard.size for shard in shards)

        def owned(hosts: int) -> float:
            """The least loaded host takes the next shard, so hosts differ by about half of one."""
            return min(1.0, 1 / hosts + self._largest / 2 / values)

        survivors = math.ceil(SURVIVING * hosts)
        self._state = int(owned(survivors) * STATES * checkpoint_bytes(spec))
        self._totals = int(owned(survivors) * OPEN_STEPS * 4 * values)
        self._busy_totals = int(owned(hosts) * 4 * values)  # which a file must have in its cache
        hidden = (info for info in trainable if optimizer.is_muon(spec, info))
        shapes = {matrix.shape for info in hidden for matrix in matrices.matrices_of(graph, info)}
        self._muon = 2 * max(map(newton_schulz.scratch_elements, shapes), default=0)
        self.least_spool = max(int(LEAST_FRAMES * CODED_BYTES * self._largest), 1 << 26)
        # For a lone host's frames of both open steps. A run's first ones are several times larger.
        self.spool = max(OPEN_STEPS * graph.leaves * 4 * values, self.least_spool)

    def memory(self, shape: Shape) -> Memory:
        graph = self._graph
        own, shared = activation_bytes(graph, graph.leaf_rows, shape.tp, shape.recompute)
        rounding = 4 * sum(scratch_values(graph, shape.tp))
        waiting = min(MOST_WAITING_BYTES, self._trained_weights)
        waiting += shape.replicas * (self._largest + SPARSE_COPIES * self._looked_up())
        tensors = Memory(
            weights=self._all_weights + (shape.copies - 1) * self._trained_weights,
            activations=shape.ranks * own + shape.replicas * shared,
            streaming=shape.ranks * (rounding + RING_BYTES) + waiting,
            state=0 if shape.state_in_a_file else self._state,
            totals=self._busy_totals if shape.state_in_a_file else self._totals,
            update=PREPARING_BYTES * self._largest + self._muon,
            spool=shape.spool_bytes,
            processes=0,
        )
        layout = Layout((shape.ranks + 1,), shape.tp, (shape.threads,), 1)  # with the host process
        processes = overhead.Overhead(graph, layout).on(0) + overhead.CONNECTION_BYTES * self._hosts
        return tensors._replace(processes=processes + tensors.total // overhead.PAGE_TABLES)

    def _looked_up(self) -> int:
        """The bytes of a leaf's largest sparse gradient, if every lookup is of another row."""
        graph = self._graph
        lookups = graph.leaf_rows * max(math.prod(field.shape) for field in graph.fields.values())
        tables = {use.parameter for use in graph.uses if use.sparse}
        shapes = (info.shape for info in graph.parameters if info.name in tables)
        return max((4 * min(rows, lookups) * width for rows, width in shapes), default=0)
