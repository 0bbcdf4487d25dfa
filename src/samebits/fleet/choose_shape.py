"""A host's shape for the fleet's step, as a pure function of the spec, the host and the fleet."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from samebits.config import LayoutWishes
from samebits.errors import NoMemory
from samebits.fleet import parcels
from samebits.fleet.compute.memory import MOST_ROUNDED, RING_BYTES, scratch_values
from samebits.fleet.compute.replicas import MOST_WAITING_BYTES
from samebits.fleet.host.acquire import AHEAD_VALUES
from samebits.fleet.host.fetches import WINDOW_BYTES
from samebits.fleet.host.memory import CODED_TOTALS, PLAIN_TOTAL
from samebits.fleet.shape import MOST_DISK_BYTES, Shape
from samebits.layout.layout import HostShape, Layout
from samebits.optim import matrices, newton_schulz, optimizer
from samebits.optim.state_shards import shards_of
from samebits.planning import overhead
from samebits.planning.choose import FLOPS_A_THREAD, RECOMPUTE_TRIES, TIE
from samebits.planning.costs import CODED_BYTES, THREAD_SCALING, checkpoint_bytes
from samebits.runtime.program import activation_bytes
from samebits.runtime.recomputed_blocks import Level
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec
from samebits.transport.intake import INTAKE_BYTES

SURVIVING = 0.5  # of the fleet, whose hosts must still have room for all shards
STATES = 2  # of each shard: the committed one, and the next. A full save's can wait on a disk.
# For each value of the largest shard, in a rebuild: the directions, the gradient and coded sums.
PREPARING_BYTES = 2 + 4 + 3
LEAST_RESULTS = 2  # of attention, that a replica has in memory on their way to a disk or back
FEWEST_SHORTENED = 2
ALL_BLOCKS = 1.01  # recomputed, with the leanest output layer, but no second forward pass
HOST_PROCESS_BYTES = 128 << 20  # beside its tensors
LEAVES_FOR_A_COPY = 8  # a host in a step. Parcels then save several times what one copy costs.
LEAST_FRAMES = 4  # of the largest matrix, that a spool holds in memory


class Memory(NamedTuple):
    """Bytes on one host."""

    weights: int
    activations: int
    streaming: int  # the ranks' rounded terms, their sums, and their codes on the way to the spool
    attention: int  # its spooled results
    owner: int  # states and totals
    update: int  # scratch for the largest shard's, or after a commit for the weights that arrive
    transfers: int  # frames that have yet to be added
    spool: int
    processes: int

    @property
    def total(self) -> int:
        return sum(self)


def choose_shape(spec: Spec, host: HostShape, wishes: LayoutWishes, hosts: int) -> Shape:
    """The fastest shape that fits one of so many `hosts`, even if half of them are lost."""
    sizes, usable = _Sizes(spec, hosts), overhead.usable_bytes(host)

    def room(shape: Shape) -> int:
        return usable - sizes.memory(shape).total

    for ranks in _by_speed(spec, host, wishes, hosts):
        for shape in _leaner(ranks, sizes, host, wishes):
            if room(shape) >= 0:
                shape = shape if wishes.recompute else _recomputing_less(shape, room)
                shape = _with_a_sum(shape, sizes, host, room)
                return _with_disk(_with_spare(shape, sizes, room(shape)), sizes, host)
    raise NoMemory(
        f"The job doesn't fit in memory without stages. Each of {hosts} hosts needs "
        f"{(usable - room(shape)) / 2**30:.2f} GiB, and this one can use {usable / 2**30:.2f} GiB."
    )


def memory_of(spec: Spec, shape: Shape, hosts: int) -> Memory:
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
        threads = wishes.threads or max(1, useful)
        return Shape(tp, replicas, threads, copies=spec.open_steps, isa=wishes.isa)

    def speed(shape: Shape) -> float:
        return min(shape.ranks, host.cores) * math.pow(shape.threads, THREAD_SCALING)

    with_a_leaf = math.ceil(spec.open_steps * graph.leaves / hosts)
    wished = [tp for tp in degrees if tp == wishes.tp] or degrees
    shapes = [
        shape_of(tp, replicas)
        for tp in wished
        for replicas in range(1, min(host.ranks // tp, with_a_leaf) + 1)
    ]
    fastest = max(map(speed, shapes))
    best = [shape for shape in shapes if TIE * speed(shape) >= fastest][-1]
    yield from (shape_of(best.tp, replicas) for replicas in range(best.replicas, 0, -1))


def _leaner(
    shape: Shape, sizes: "_Sizes", host: HostShape, wishes: LayoutWishes
) -> Iterator[Shape]:
    """Each gives up one more thing for memory, the cheapest first."""
    owner_bytes = sizes.owner_of_survivors if host.diskless else sizes.owner
    shape = replace(shape, spool_bytes=sizes.least_spool, owner_bytes=owner_bytes)
    yield (shape := replace(shape, recompute=float(bool(wishes.recompute))))
    yield (shape := replace(shape, copies=1))
    if not host.diskless:
        owner_bytes = max(sizes.coded_totals, sizes.owner - host.disk)
        yield (shape := replace(shape, owner_bytes=owner_bytes))
    passing = LEAST_RESULTS * max(sizes.attention, default=0) * shape.replicas
    yield (shape := replace(shape, recompute=ALL_BLOCKS, attention_bytes=passing))
    yield (shape := replace(shape, shortened=FEWEST_SHORTENED))
    for eighths in range(1, 5):  # of the blocks. With more, the peak would be among the first.
        yield (shape := replace(shape, recompute=1 + eighths / 8))
    yield replace(shape, attention_bytes=0)


def _recomputing_less(shape: Shape, room: Callable[[Shape], int]) -> Shape:
    """Past the level that keeps attention's results, to spool them takes less memory."""
    if shape.recompute > ALL_BLOCKS:
        less = replace(shape, recompute=shape.recompute - 1 / 16)
        return less if room(less) >= 0 else shape
    less = replace(shape, recompute=Level.ATTENTION_OPERANDS / Level.ATTENTION, attention_bytes=0)
    if shape.recompute != ALL_BLOCKS or room(less) < 0:
        return shape
    shape, too_little = less, 0.0
    for _ in range(RECOMPUTE_TRIES):
        less = replace(shape, recompute=(too_little + shape.recompute) / 2)
        if room(less) >= 0:
            shape = less
        else:
            too_little = less.recompute
    return shape


def _with_a_sum(
    shape: Shape, sizes: "_Sizes", host: HostShape, room: Callable[[Shape], int]
) -> Shape:
    """If parcels would have several leaves. Only older frames and differences go to the disk.

    A long step is worth a lone replica's second copy. Several would wait for each other's parcels.
    """
    more = replace(
        shape,
        has_sum=True,
        attention_bytes=sizes.all_results(shape),
        owner_bytes=max(shape.owner_bytes, sizes.owner),
        spool_bytes=max(shape.spool_bytes, sizes.frames_of_a_parcel),
    )
    leaves = sizes.leaves_a_host / shape.replicas
    is_long = leaves >= LEAVES_FOR_A_COPY and host.disk >= sizes.frames_of_a_parcel
    if room(more) < 0 and is_long and shape.replicas == 1 and not host.diskless:
        more = replace(more, copies=1)
    return more if parcels.SHARE * leaves >= 2 and room(more) >= 0 else shape


def _with_spare(shape: Shape, sizes: "_Sizes", room: int) -> Shape:
    """Memory that is left keeps things off the disk, first those that would go there most often."""
    spare = room - room // overhead.PAGE_TABLES - 1
    for field, wanted, share in (
        ("attention_bytes", sizes.all_results(shape), 1.0),
        ("owner_bytes", sizes.owner, 1.0),
        ("owner_bytes", sizes.owner_of_survivors, 0.5),
        ("spool_bytes", sizes.spool, 1.0),
        ("owner_bytes", sizes.owner_of_all, 1.0),
    ):
        has = getattr(shape, field)
        more = max(0, min(wanted - has, int(share * spare)))
        shape, spare = replace(shape, **{field: has + more}), spare - more
    return shape


def _with_disk(shape: Shape, sizes: "_Sizes", host: HostShape) -> Shape:
    """Attention's results get what states leave. The host process divides the rest."""
    disk = 0 if host.diskless else min(host.disk, MOST_DISK_BYTES)
    left = max(disk - max(sizes.owner - shape.owner_bytes, 0), 0)
    results = sum(sizes.attention) * shape.replicas
    attention = min(results, left) if 0 < shape.attention_bytes < results else 0
    capacity = sizes.capacity(shape.owner_bytes + disk - attention)
    return replace(
        shape, disk_bytes=disk - attention, attention_disk_bytes=attention, capacity=capacity
    )


class _Sizes:
    def __init__(self, spec: Spec, hosts: int) -> None:
        self._graph = graph = spec.graph
        self._hosts, shards = hosts, [shard for shard in shards_of(spec) if shard.uses]
        trainable = [info for info in graph.parameters if info.trainable]
        self._all_weights, self._trained_weights = map(copy_bytes, (graph.parameters, trainable))
        values = sum(shard.size for shard in shards)
        self._terms = sum(shard.size * len(shard.uses) for shard in shards)
        self.frames_of_a_parcel = int(CODED_BYTES * values)
        self.leaves_a_host = graph.leaves / hosts
        self._largest = max(shard.size for shard in shards)

        def owned(hosts: int) -> float:
            """The least loaded host takes the next shard, so hosts differ by about half of one."""
            return min(1.0, 1 / hosts + self._largest / 2 / values)

        self._all_values = sum(shard.size for shard in shards_of(spec))
        self._least_of_all = STATES * checkpoint_bytes(spec) + CODED_TOTALS * values
        self.owner_of_all = self._least_of_all + spec.open_steps * PLAIN_TOTAL * values
        self.owner = int(owned(hosts) * self.owner_of_all)
        of_survivors = owned(math.ceil(SURVIVING * hosts))
        self.owner_of_survivors = int(of_survivors * self.owner_of_all)
        self.coded_totals = int(of_survivors * CODED_TOTALS * values)
        results = (
            kind for x, kind in zip(graph.nodes, graph.types, strict=True) if x.op == "attention"
        )
        self.attention = [4 * kind.size // graph.leaves for kind in results]  # at most
        hidden = (info for info in trainable if optimizer.is_muon(spec, info))
        shapes = {matrix.shape for info in hidden for matrix in matrices.matrices_of(graph, info)}
        self._muon = 2 * max(map(newton_schulz.scratch_elements, shapes), default=0)
        self._largest_plain = max(x.size * (not optimizer.is_muon(spec, x.info)) for x in shards)
        # A matrix's frames come all at once, however many shards it has.
        at_once = (x.real_size for x in trainable if x.name in graph.hidden_matrices)
        burst = max(self._largest, min(max(at_once, default=0), MOST_ROUNDED))
        self.least_spool = max(int(LEAST_FRAMES * CODED_BYTES * burst), 1 << 26)
        # For a lone host's frames of all open steps. A run's first ones are several times larger.
        self.spool = max(spec.open_steps * graph.leaves * 4 * values, self.least_spool)

    def all_results(self, shape: Shape) -> int:
        """The bytes of attention's results that would be recomputed."""
        return sum(self.attention) * shape.replicas if shape.recompute >= 1 else 0

    def capacity(self, nbytes: int) -> int | None:
        """The values that an owner can hold in so many bytes, unless that is all of them."""
        fitting = self._all_values * nbytes // self._least_of_all
        return fitting if fitting < self._all_values else None

    def memory(self, shape: Shape) -> Memory:
        graph = self._graph
        own, shared = activation_bytes(graph, graph.leaf_rows, shape.tp, shape.recompute)
        rounding = 4 * sum(scratch_values(graph, shape.tp))
        waiting = min(MOST_WAITING_BYTES, self._trained_weights)
        waiting += shape.replicas * (self._largest + self._looked_up())
        sums = shape.has_sum * shape.replicas * 4 * self._terms
        fetched = min(WINDOW_BYTES, self._trained_weights)
        # Every core rebuilds one of the shards that Muon doesn't update, and reads its sums ahead.
        plain = PREPARING_BYTES * self._largest_plain + min(AHEAD_VALUES, self._all_values)
        plain *= shape.ranks * shape.threads
        tensors = Memory(
            weights=self._all_weights + (shape.copies - 1) * self._trained_weights,
            activations=shape.ranks * own + shape.replicas * shared,
            streaming=shape.ranks * (rounding + RING_BYTES) + sums + waiting,
            attention=shape.attention_bytes,
            owner=shape.owner_bytes,
            update=max(PREPARING_BYTES * self._largest + self._muon, plain, fetched),
            transfers=min(INTAKE_BYTES, self._trained_weights) + self._largest,
            spool=shape.spool_bytes,
            processes=0,
        )
        layout = Layout((shape.ranks,), shape.tp, (shape.threads,), 1)
        processes = overhead.Overhead(graph, layout, shape.shortened, owners=False).on(0)
        processes += HOST_PROCESS_BYTES + overhead.CONNECTION_BYTES * self._hosts
        return tensors._replace(processes=processes + tensors.total // overhead.PAGE_TABLES)

    def _looked_up(self) -> int:
        """The bytes of a leaf's largest sparse gradient, if every lookup is of another row."""
        graph = self._graph
        lookups = graph.leaf_rows * max(math.prod(field.shape) for field in graph.fields.values())
        tables = {use.parameter for use in graph.uses if use.sparse}
        shapes = (info.shape for info in graph.parameters if info.name in tables)
        return max((4 * min(rows, lookups) * width for rows, width in shapes), default=0)
