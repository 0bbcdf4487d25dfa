"""The cost model: a layout's memory and traffic, from the spec alone."""

import math
from collections import Counter
from collections.abc import Container, Sequence
from copy import copy
from functools import cache, cached_property, partial
from typing import NamedTuple

from msgspec.structs import replace

from samebits.arithmetic import tree
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.layout.assignment import BatchAssignment
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage, stages_of
from samebits.layout.timing import Traffic
from samebits.optim import optimizer
from samebits.planning import overhead
from samebits.planning.sampler import sampler_bytes
from samebits.runtime.crossing import frame_bytes
from samebits.runtime.program import activation_bytes, exchanged_bytes
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec
from samebits.store.checkpoints.shards import SHARD_BYTES
from samebits.store.checkpoints.snapshot import shards_at_once
from samebits.store.checkpoints.sums import SHARED_INCREMENT_BYTES
from samebits.zero import whole_matrices
from samebits.zero.all_gather import sent_bytes
from samebits.zero.buckets import Buckets, dense_sizes
from samebits.zero.integer.memory import WAITING_BYTES, accumulator_bytes
from samebits.zero.sharded_optimizer import state_bytes
from samebits.zero.summed_gradients import summed_bytes
from samebits.zero.tree import exponents
from samebits.zero.tree.owner_sums import pooled_bytes
from samebits.zero.tree.space import GradientSpace
from samebits.zero.working_copy import bytes_of_copies

# An embedding's gradient has a row for each token. Summing and sending it makes so many copies.
SPARSE_COPIES = 3
CODED_BYTES = 0.7  # of each value of a host's integer sums
LOGGED_BYTES = 1.0  # of each value of the batch's sums, in an increment
# An owner codes one increment while it has another and its shards, or in a load reads the next.
INCREMENTS_HELD = 3
FRAMES_LEAVING = 2  # of activations or their gradients, from a replica at once
COST_OF_RECOMPUTING = 4 / 3
COST_OF_SHARING_CORES = 1.12  # where ranks outnumber them
THREAD_SCALING = 0.82  # a rank's speed grows as this power of its threads


class Memory(NamedTuple):
    """Bytes on one host, all its ranks together."""

    weights: int  # the working copy, and with a delay a second
    state: int  # owned master weights, moments and summed gradients
    snapshot: int  # shards being written; `CostModel.most_memory` has those copied ahead
    increments: int  # each step's coded sums, until they are saved
    gradients: int  # the replicas' stacks and rings, or their integer sums
    exchange: int  # weights and gradients on their way, and Muon's matrices
    activations: int
    processes: int  # interpreters, their tables and programs, sockets and page tables

    @property
    def total(self) -> int:
        return sum(self)


class _StageBytes(NamedTuple):
    """The bytes of a stage's parameters."""

    copies: int  # all working copies on one host
    split: float  # the part of those that TP divides
    held_tables: int
    accumulator: int  # one rank's, for integer sums
    summed: int  # the values of one replica's sums
    # The rest are for all its owners together.
    owned_copy: int
    state: int
    totals: int  # of integer sums: one for each stage that adds to a parameter's gradient
    trained: int  # values, and not bytes
    owned_tables: int


def _stage_bytes(
    spec: Spec, tp: int, stage: Stage, stages: Sequence[Stage], summed_elsewhere: Container[str]
) -> _StageBytes:
    held, owned, names = stage.held, stage.owned, {info.name for info in stage.owned}
    blocks = partial(overhead.block_count, spec.graph)
    return _StageBytes(
        copies=bytes_of_copies(held, spec.train.delay),
        split=copy_bytes([info for info in held if info.split]) / max(1, copy_bytes(held)),
        held_tables=overhead.HELD_BYTES_A_BLOCK * sum(map(blocks, held)),
        accumulator=accumulator_bytes(spec.graph, stage.summed, tp),
        summed=sum(map(_size, stage.summed)),
        owned_copy=copy_bytes(owned),
        state=state_bytes(spec, owned) + summed_bytes(owned, summed_elsewhere),
        totals=summed_bytes([x for each in stages for x in each.summed if x.name in names]),
        trained=sum(_size(info) for info in owned if info.trainable),
        owned_tables=overhead.OWNED_BYTES_A_BLOCK * sum(map(blocks, owned)),
    )


class CostModel:
    """One layout, with the batch assigned evenly. Making it is the slow part: ask it a lot."""

    def __init__(self, spec: Spec, layout: Layout) -> None:
        self.spec, self.layout = spec, layout
        self.buckets = Buckets(spec.graph, layout)
        self._space = GradientSpace(spec.graph, layout, self.buckets)
        elsewhere = self._space.in_place.keys() | self._space.looked_up
        elsewhere = set() if spec.graph.integer_sums else elsewhere
        self.stages = stages = self.buckets.stages
        self._checkpoint_bytes = [checkpoint_bytes(spec, stage.owned) for stage in stages]
        self.assignment = BatchAssignment.even(layout, spec.graph.leaves)
        self._ramp = [BatchAssignment.even(layout, leaves) for leaves in spec.ramp_leaves]
        self.homes = whole_matrices.homes(spec, layout, stages)
        self._known_homes: dict[tuple[object, ...], int] = {}
        self._matrix_bytes = [2 * sum(math.prod(x.shape) for x in each) for each in self.homes]
        hosts = range(len(layout.ranks))
        self.hosts = [host for host in hosts if layout.ranks[host]]  # those in use
        self._tp_ranks = [{rank % layout.tp for rank in layout.ranks_on(host)} for host in hosts]
        self.links = [traffic_of(spec.graph, layout, self.buckets, stage) for stage in stages]
        self._logged_bytes = most_logged_bytes(spec.graph)
        self._overhead = overhead.Overhead(spec.graph, layout)
        self._sizes = [_stage_bytes(spec, layout.tp, stage, stages, elsewhere) for stage in stages]
        self.memory = cache(self._estimate_memory)
        self._most_waiting = cache(self._count_waiting)

    def with_slots(self, stages: Sequence[Stage]) -> "CostModel":
        """For the same stages, but for their slots and what they recompute."""
        pairs = zip(self.layout.stages, stages, strict=True)
        placed = (replace(x, slots=stage.slots, recompute=stage.recompute) for x, stage in pairs)
        changed = copy(self)
        changed.layout = replace(self.layout, stages=tuple(placed))
        changed.stages = list(stages)
        changed.memory = cache(changed._estimate_memory)
        return changed

    def stage_of(self, host: int) -> Stage:
        return self.stages[self.layout.stage_of(host)]

    def checkpoint_part(self, host: int) -> int:
        """The bytes of a checkpoint that a host's ranks own."""
        stage = self.stage_of(host)
        return self._checkpoint_bytes[stage.number] * self.layout.ranks[host] // len(stage.ranks)

    def _owned_share(self, host: int) -> float:
        """Of what the host's stage owns."""
        return self.layout.ranks[host] / len(self.stage_of(host).ranks)

    def _estimate_memory(self, host: int) -> Memory:
        spec, layout, stage = self.spec, self.layout, self.stage_of(host)
        owned, sizes = self._owned_share(host), self._sizes[stage.number]
        for_sums = self._for_integer_sums if spec.graph.integer_sums else self._for_the_tree
        gradients, activations, exchange = for_sums(host)
        if owned < 1:
            exchange += owned * sizes.owned_copy
        exchange += self._home_bytes(host)
        exchange += self.matrix_traffic(host)[0]
        # A host touches only its own ranks' slices of the weights.
        unread = sizes.split * (1 - len(self._tp_ranks[host]) / layout.tp)
        being_written = shards_at_once(len(layout.ranks)) * SHARD_BYTES
        tensors = Memory(
            weights=int(sizes.copies * (1 - unread)),
            state=int(owned * sizes.state),
            snapshot=min(self.checkpoint_part(host), being_written),
            increments=int(self._logged_bytes * owned * sizes.trained),
            gradients=gradients,
            exchange=int(exchange),
            activations=activations,
            processes=0,
        )
        tables = sizes.held_tables + int(owned * sizes.owned_tables)
        page_tables = tensors.total // overhead.PAGE_TABLES
        return tensors._replace(processes=self._overhead.on(host) + tables + page_tables)

    def _home_bytes(self, host: int) -> int:
        """Many hosts have the same shapes, and with experts each has hundreds."""
        layout, matrices = self.layout, self.homes[host]
        key = layout.ranks[host], layout.threads[host], *(matrix.shape for matrix in matrices)
        if key not in self._known_homes:
            self._known_homes[key] = whole_matrices.home_bytes(matrices, layout, host)
        return self._known_homes[key]

    def _for_integer_sums(self, host: int) -> tuple[int, int, float]:
        """The bytes of the host's gradients, of its activations, and of sums on their way."""
        layout, stage = self.layout, self.stage_of(host)
        ranks, local = layout.ranks_on(host), layout.local_groups_on(host)
        rank_bytes = self._sizes[stage.number].accumulator
        rank_bytes += self._sparse_bytes(1, stage.number) * SPARSE_COPIES
        if layout.stages:
            replica = self.replica_activations(stage, self.stages[stage.number - 1])
            activations = replica * len(ranks) // layout.tp
        else:
            activations = sum(self._pass_bytes(1, rank in local) for rank in ranks)
        totals = self._sizes[stage.number].totals
        in_flight = (1 + self.spec.train.delay) * totals * self._owned_share(host)
        coded = self.links[stage.number].gradient
        if self.spec.train.delay and not layout.on_one_host:
            values = self._sizes[stage.number].summed * len(self._tp_ranks[host]) / layout.tp
            coded = WAITING_BYTES * values
        return rank_bytes * len(ranks), activations, in_flight + coded

    def replica_activations(self, stage: Stage, before: Stage) -> int:
        """The bytes of a pipeline stage's passes on one replica, and of the frames that may wait
        there: one for each leaf that is open in the stage `before`, and for each that returns."""
        graph, tp, segment = self.spec.graph, self.layout.tp, stage.segment
        rows, start, end = graph.leaf_rows, segment.start, segment.end
        own, shared = activation_bytes(graph, rows, tp, stage.recompute, True, segment, stage.slots)
        arriving = math.ceil(before.slots * len(before.ranks) / len(stage.ranks))
        waiting = arriving * frame_bytes(graph, start.values)
        waiting += stage.slots * frame_bytes(graph, end.gradients)
        return own * tp + shared + waiting + FRAMES_LEAVING * self.sent_for_a_leaf(stage)

    def sent_for_a_leaf(self, stage: Stage) -> int:
        """The bytes of activations and of their gradients that a replica of the stage sends."""
        return frame_bytes(
            self.spec.graph, stage.segment.end.values + stage.segment.start.gradients
        )

    def _for_the_tree(self, host: int) -> tuple[int, int, float]:
        """The same. A smaller batch's tree may have larger passes, or need more levels."""
        layout, space = self.layout, self._space
        owned_bytes = space.dtype.itemsize / layout.replicas  # of each value of a rank's slice
        needs = (self._for_passes(each, host) for each in (self.assignment, *self._ramp))
        gradients, activations = max(needs, key=sum)
        waiting = max(map(self._most_waiting, self._tp_ranks[host]), default=0)
        exchange = owned_bytes * space.dense_size * waiting * layout.ranks[host]
        if not layout.on_one_host:  # the coded exponents of all that waits in the rings
            exchange += (1 - exponents.SAVED_BYTES) * space.ring_size * layout.ranks[host]
        if layout.waves and waiting:
            # The subtree that arrives takes an array of the pool, which keeps one of each size.
            sizes = map(space.size_of, range(len(space.buckets)))
            exchange += layout.size * sum({pooled_bytes(int(owned_bytes * x)) for x in sizes})
        return gradients, activations, exchange

    def _for_passes(self, assignment: BatchAssignment, host: int) -> tuple[int, int]:
        """The bytes of the host's gradients, and of its activations."""
        layout, local = self.layout, self.layout.local_groups_on(host)
        gradients = activations = 0
        for rank in layout.ranks_on(host):
            passes = assignment.micro_batches(rank // layout.tp)
            written = self._space.written_by(passes)
            gradients += self._space.dtype.itemsize * sum(written.values())
            if passes:
                sizes = [each.leaves.size for each in passes]
                activations += max(self._pass_bytes(size, rank in local) for size in set(sizes))
                gradients += self._sparse_bytes(sum(sizes))
                gradients += self._sparse_bytes(max(sizes)) * (len(written) - 1 + SPARSE_COPIES)
        return gradients, activations

    def _sparse_bytes(self, leaves: int, stage: int = 0) -> int:
        """One rank's part of the embeddings' gradients, if every lookup is of another row."""
        graph = self.spec.graph
        tokens = max((math.prod(field.shape) for field in graph.fields.values()), default=1)
        lookups = leaves * graph.leaf_rows * tokens
        uses = self.stages[stage].segment.uses
        tables = (self.buckets.shapes[use] for use in uses if graph.uses[use].sparse)
        return sum(4 * min(rows, lookups // self.layout.tp) * width for rows, width in tables)

    def matrix_traffic(self, host: int) -> tuple[float, float]:
        """For Muon, the bytes that `host` sends as an owner, and those that it sends as a home."""
        owned, own = self._owned_share(host), self._matrix_bytes[host]
        in_stage = sum(self._matrix_bytes[each] for each in self.stage_of(host).hosts)
        return (in_stage - own) * owned, own * (1 - owned)

    def moving_bytes(self, host: int, levels: int) -> int:
        """What the host takes more, if each replica gets a full micro-batch and so many levels."""
        layout, memory, space = self.layout, self.memory(host), self._space
        leaves = min(layout.micro_batch, self.spec.graph.leaves)
        rank = self._pass_bytes(leaves, layout.groups_fit_on(host))
        rank += space.size_with(levels) * space.dtype.itemsize
        rank += self._sparse_bytes(leaves) * (1 + levels + SPARSE_COPIES)
        return max(0, rank * layout.ranks[host] - memory.activations - memory.gradients)

    def most_memory(self, host: int) -> int:
        """With all that moving rows may take, a slow save's copies, and a sampler."""
        layout = self.layout
        moving = 0 if layout.stack_levels is None else self.moving_bytes(host, layout.stack_levels)
        copies = self.save_bytes(host) if layout.save_bytes is None else layout.save_bytes
        return self.memory(host).total + moving + copies + self.sampler_bytes

    @cached_property
    def sampler_bytes(self) -> int:
        return sampler_bytes(self.spec)

    def save_bytes(self, host: int) -> int:
        """What a copy of the host's whole part of a checkpoint would add."""
        return max(0, self.checkpoint_part(host) - self.memory(host).snapshot)

    def traffic(self, host: int) -> int:
        """Bytes that `host` sends in a step, but for embeddings' sparse gradients."""
        subtrees = max(len(self.assignment.shipped_by(host, at)) for at in self._tp_ranks[host])
        graph, stage = self.spec.graph, self.stage_of(host)
        link = self.links[stage.number]
        gradients = link.gradient * (1 if graph.integer_sums else subtrees)
        crossing = self.sent_for_a_leaf(stage) * graph.leaves * self._owned_share(host)
        crossing += self.tp_traffic(host) * graph.leaves / self.layout.replicas
        return int(gradients + link.weights + crossing + sum(self.matrix_traffic(host)))

    def tp_traffic(self, host: int) -> int:
        """Bytes that `host` sends for TP groups that span hosts, while each takes one leaf."""
        tp = self.layout.tp
        here = Counter(rank // tp for rank in self.layout.ranks_on(host))
        pairs = sum(count * (tp - count) for count in here.values())
        return pairs and pairs * self._bytes_between_ranks

    @cached_property
    def _bytes_between_ranks(self) -> int:
        graph, layout = self.spec.graph, self.layout
        return exchanged_bytes(graph, graph.leaf_rows, layout.tp, layout.recompute)

    def _count_waiting(self, tp_rank: int) -> int:
        """The most subtrees that an owner can hold for want of their siblings, if hosts drift apart
        in the worst way. Hosts that keep in step hold a few buckets of each."""
        steps = (self.assignment, *self._ramp) if self.layout.waves else (self.assignment,)
        return max(_most_waiting(each, self.hosts, tp_rank) for each in steps)

    def _pass_bytes(self, leaves: int, pooled: bool) -> int:
        """One rank's arena, and its part of its group's memory, for a pass of so many leaves."""
        graph, tp = self.spec.graph, self.layout.tp
        rows = leaves * graph.leaf_rows
        own, shared = activation_bytes(graph, rows, tp, self.layout.recompute, pooled)
        return own + shared // tp


def traffic_of(graph: Graph, layout: Layout, buckets: Buckets, stage: Stage) -> Traffic:
    """Between a stage's equal hosts. Nothing hides the embeddings, or one bucket of weights."""
    slices, owned = min(max(layout.ranks), layout.tp) / layout.tp, {x.name for x in stage.owned}

    def away(info: ParameterInfo) -> float:
        return max(0, slices - (info.name in owned) / len(stage.hosts))

    copies = {info.name: sent_bytes(info) * away(info) for info in stage.held if info.trainable}
    weights, last = sum(copies.values()), _last_bucket(buckets, stage)
    uses = (graph.uses[use] for use in stage.segment.uses)
    embeddings = sum(copies.get(use.parameter, 0) for use in uses if use.sparse)
    if graph.integer_sums:
        gradient = CODED_BYTES * sum(_size(info) * away(info) for info in stage.summed)
    else:  # whose embeddings are sparse, and left out
        value = graph.gradient_format.dtype.itemsize - exponents.SAVED_BYTES
        gradient = value * sum(dense_sizes(graph, tp=1)) * away(stage.owned[0])
    return Traffic(
        gradient=gradient,
        last_bucket=gradient * last,
        weights=weights,
        first_weights=embeddings + (weights - embeddings) * last,
        forward=1 / 3 / slowdown(layout, cores=1),
    )


def _last_bucket(buckets: Buckets, stage: Stage) -> float:
    """The part of a gradient that backward finishes last, and whose weights forward needs first."""
    own = (buckets.buckets[at] for at in buckets.of_stage[stage.number])
    dense = (each.uses for each in own if not each.sparse)
    sizes = [sum(math.prod(buckets.shapes[use]) for use in uses) for uses in dense]
    return sizes[-1] / sum(sizes) if sizes else 1.0


def _most_waiting(assignment: BatchAssignment, hosts: Sequence[int], tp_rank: int) -> int:
    """Subtrees may come in any order, unless each is a whole wave, for which all replicas work."""
    root, nodes = assignment.root, [x for h in hosts for x in assignment.shipped_by(h, tp_rank)]
    if assignment.layout.waves and len(nodes) == len(assignment.waves_on(hosts[0], tp_rank)):
        return max(len(tree.join(root, nodes[:count])) for count in range(len(nodes)))
    shipped = set(nodes)

    def unfinished(node: tree.Span) -> int:
        if node in shipped:
            return 0
        left, right = map(unfinished, node.halves())
        return max(left + max(1, right), max(1, left) + right)

    return unfinished(root)


def most_logged_bytes(graph: Graph) -> float:
    """What an owner's increments take for each of its values. Small steps can share one."""
    if not graph.integer_sums:
        return 0.0
    values = max(1, sum(_size(info) for info in graph.parameters if info.trainable))
    step = LOGGED_BYTES * values
    increment = max(step, SHARED_INCREMENT_BYTES + min(step, SHARED_INCREMENT_BYTES))
    return INCREMENTS_HELD * increment / values


def leaf_seconds(graph: Graph, layout: Layout, core_flops: float) -> float:
    """One leaf's arithmetic on a replica, at one core a rank."""
    return max(1, graph.flops) * graph.leaf_rows / layout.tp / core_flops


def slowdown(layout: Layout, cores: float) -> float:
    """What recomputing, and having so many `cores` a rank, multiply the time of compute by."""
    speed = math.pow(cores, THREAD_SCALING) if cores >= 1 else cores / COST_OF_SHARING_CORES
    return (1 + (COST_OF_RECOMPUTING - 1) * layout.recompute) / speed


def least_traffic(spec: Spec, hosts: int) -> int:
    """ZeRO's minimum for one of `hosts` equal hosts: others' gradients, and its own weights."""
    trained = [info for info in spec.graph.parameters if info.trainable]
    size = spec.graph.gradient_format.dtype.itemsize
    return sum(size * _size(info) + info.copy_bytes for info in trained) * (hosts - 1) // hosts


def checkpoint_bytes(spec: Spec, parameters: Sequence[ParameterInfo] | None = None) -> int:
    """Of these parameters, or else of all."""
    infos = spec.graph.parameters if parameters is None else parameters
    shapes = (optimizer.state_shapes(spec, info, info.shape[0]) for info in infos)
    return 4 * sum(math.prod(shape) for each in shapes for shape in each)


def checkpoint_part(spec: Spec, layout: Layout, host: int) -> int:
    """`CostModel.checkpoint_part`, without the cost of making one."""
    stage = stages_of(spec.graph, layout)[layout.stage_of(host)]
    return checkpoint_bytes(spec, stage.owned) * layout.ranks[host] // len(stage.ranks)


def _size(info: ParameterInfo) -> int:
    return math.prod(info.shape)
