"""Programs: a graph's calls, bound to memory and ready to run many times."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from operator import indexOf
from typing import NamedTuple

import numpy as np

from samebits import text
from samebits.arithmetic.floats import Array
from samebits.calls.builder import UNCUT, Builder, Call, Crossing
from samebits.calls.gradients import Accumulator
from samebits.calls.group import Group, GroupRank, Sharing
from samebits.calls.views import View
from samebits.errors import Refused
from samebits.graph.cuts import Segment, whole
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.lowering import Lowering
from samebits.runtime.passes import ALL, Passes, spool_attention
from samebits.runtime.passes.scheduling import ONLY_SLOT, Slot, backward_begins, schedule
from samebits.runtime.passes.spool_attention import ResultSpool
from samebits.runtime.weights import ReadCounts
from samebits.system import pages
from samebits.tensor_parallel.barriers import unless_abandoned
from samebits.tensor_parallel.collectives import bytes_to_a_peer


def private_arena(nbytes: int) -> Array:
    """Memory for activations. Programs that never run at the same time can share an arena."""
    try:
        return pages.zeros(nbytes)
    except (OSError, OverflowError):
        raise Refused(
            f"This machine can't give {text.size(nbytes)} for activations. Set a smaller "
            "layout.micro_batch, or layout.recompute = true."
        ) from None


class Bound:
    """A builder's calls on real arrays. `outside` gives those that are not in the arena."""

    def __init__(
        self,
        b: Builder,
        group: Group,
        outside: Callable[[str, View], Array],
        arena: Array | None,
        slot: Slot = ONLY_SLOT,
        spool: ResultSpool | None = None,
        reads: ReadCounts | None = None,
    ) -> None:
        calls, own, shared = schedule(b, slot)
        if spool:
            calls = spool_attention.through(spool, calls)
        self._offsets = own.offsets | shared.offsets
        self.arena_bytes, shared_bytes = own.nbytes(slot.of), shared.nbytes(slot.of)
        # A smaller pass can outgrow the arena: each rank keeps whole what is too small to share.
        if arena is None or len(arena) < self.arena_bytes:
            arena = private_arena(self.arena_bytes)
        self._memory = arena
        self._shared = group.memory(shared_bytes) if isinstance(group, Sharing) else self._memory
        self._outside = outside
        self.run = b.run
        self.run.group = group
        self.calls = [call.mapped(self._array).bind() for call in calls]
        if reads:
            self.calls = [*map(reads.around, self.calls, map(_weights_of, calls))]

    def __call__(self, calls: Iterable[Callable[[], object]] | None = None) -> list[Array]:
        """Make all the calls, or else the first of them."""
        self.run.results, self.run.metrics = [], []
        _make(self.calls if calls is None else calls)
        return self.run.results

    def _array(self, view: View) -> Array:
        buffer = view.buffer.root
        if buffer.outside is None:
            memory = self._shared if buffer.shared else self._memory
            return view.on(memory[self._offsets[buffer] :][: buffer.nbytes])
        if isinstance(buffer.outside, str):
            return view.on(self._outside(buffer.outside, view))
        return view.on(buffer.outside)


def _weights_of(call: Call) -> set[str]:
    keys = (view.buffer.root.outside for view in call.views())
    return {key.removeprefix("weight/") for key in keys if isinstance(key, str)}


def _make(calls: Iterable[Callable[[], object]]) -> None:
    with np.errstate(all="ignore"):  # a step that isn't finite is the optimizer's to decide
        for call in calls:
            call()


def working_copy(weights: Mapping[str, Array], key: str, view: View) -> Array:
    name, buffer = key.removeprefix("weight/"), view.buffer
    weight = weights[name]
    if (weight.size, weight.dtype) != (buffer.size, buffer.dtype) or not weight.flags.c_contiguous:
        raise ValueError(
            f"{name} must be {buffer.size} contiguous {buffer.dtype}, "
            f"not {weight.dtype} of shape {weight.shape}"
        )
    return weight


def _for_training(
    graph: Graph,
    rows: int,
    rank: GroupRank,
    recompute: float,
    passes: Passes = ALL,
    segment: Segment | None = None,
) -> Lowering:
    segment = segment or whole(graph)
    lowering = Lowering(graph, rows, rank, training=True, passes=passes, recompute=recompute)
    lowering.forward_through(segment)
    if segment.is_last:
        lowering.report_loss()
    lowering.b.call(backward_begins)
    lowering.backward_through(segment)
    return lowering


class Program:
    """One rank's forward and backward pass for micro-batches of `rows` rows.

    `weights` are the whole working copies, which must stay where they are. `recompute` says how
    much backward computes again: see `recomputed_blocks`. Attention isn't
    repeated where a `spool` has kept its result.

    A pipeline stage runs only its `segment`. It has a program for each `slot`, all in one arena, so
    that several passes can be open at once.
    """

    def __init__(
        self,
        graph: Graph,
        rows: int,
        group: Group,
        weights: Mapping[str, Array],
        seed: int = 0,
        recompute: float = 0,
        arena: Array | None = None,
        passes: Passes = ALL,
        segment: Segment | None = None,
        slot: Slot = ONLY_SLOT,
        spool: ResultSpool | None = None,
        reads: ReadCounts | None = None,
    ) -> None:
        lowering = _for_training(graph, rows, GroupRank.of(group), recompute, passes, segment)
        lowering.b.run.seed = seed
        outside = partial(working_copy, weights)
        self._bound = Bound(lowering.b, group, outside, arena, slot, spool, reads)
        self.arena_bytes, calls = self._bound.arena_bytes, self._bound.calls
        middle = indexOf((getattr(call, "func", None) for call in calls), backward_begins)
        self._forward, self._backward = calls[:middle], calls[middle:]
        # Once this says so, the rest of a pass computes nothing. See `barriers.unless_abandoned`.
        self.is_abandoned: Callable[[], object] | None = None

    def run(
        self,
        batch: Mapping[str, Array],
        step: int,
        first_row: int,
        accumulator: Accumulator | None = None,
        before_use: Callable[[str], None] | None = None,
    ) -> tuple[np.float32, int]:
        """The summed loss and the number of targets, of rows that are one subtree of the batch."""
        self.forward(batch, step, first_row, before_use)
        self.backward(accumulator)
        return self.loss()

    def forward(
        self,
        batch: Mapping[str, Array],
        step: int,
        first_row: int,
        before_use: Callable[[str], None] | None,
        crossing: Crossing = UNCUT,
    ) -> None:
        """The first half of `run`."""
        run = self._bound.run
        run.batch, run.step, run.first_row, run.before_use = batch, step, first_row, before_use
        run.crossing = crossing
        self._bound(unless_abandoned(self._forward, self.is_abandoned))
        run.crossing = UNCUT  # which frees the frame

    def backward(self, accumulator: Accumulator | None, crossing: Crossing = UNCUT) -> None:
        self._bound.run.accumulator, self._bound.run.crossing = accumulator, crossing
        _make(unless_abandoned(self._backward, self.is_abandoned))
        self._bound.run.crossing = UNCUT

    def loss(self) -> tuple[np.float32, int]:
        """The last run's summed loss, and its number of targets."""
        loss, _, mask = self._bound.run.results
        return loss[0], int(np.count_nonzero(mask))

    def by_row(self) -> tuple[Array, Array]:
        """Each row's summed loss in the last run, and its number of targets."""
        _, sums, mask = self._bound.run.results
        return sums, np.count_nonzero(mask.reshape(len(sums), -1), axis=1)

    def metrics(self) -> list[tuple[str, Array]]:
        """The last run's value of each metric node."""
        return self._bound.run.metrics


class Forward:
    """The forward pass without dropout, as far as the graph's `nodes` need it.

    With a `segment`, it is a pipeline stage's part of that, and only the last has any `nodes`.
    """

    def __init__(
        self,
        graph: Graph,
        nodes: Sequence[int],
        rows: int,
        group: Group,
        weights: Mapping[str, Array],
        arena: Array | None = None,
        segment: Segment | None = None,
    ) -> None:
        # Logits that the caller wants exist whole anyway, and chunks would compute them again.
        logits = {node.inputs[0] for node in graph.nodes if node.op == "cross_entropy"}
        passes = replace(ALL, chunk_loss=logits.isdisjoint(nodes))
        lowering = Lowering(graph, rows, GroupRank.of(group), passes=passes)
        if segment:
            lowering.forward_through(segment)
        else:
            lowering.forward(needed_nodes(graph.nodes, nodes))
        for index in nodes:
            lowering.report(index)
        self._bound = Bound(lowering.b, group, partial(working_copy, weights), arena)

    def run(
        self,
        batch: Mapping[str, Array],
        before_use: Callable[[str], None] | None = None,
        crossing: Crossing = UNCUT,
    ) -> list[Array]:
        """Each node's whole value, which the next run may overwrite."""
        run = self._bound.run
        run.batch, run.before_use, run.crossing = batch, before_use, crossing
        return [by_leaf.reshape(-1, *by_leaf.shape[2:]) for by_leaf in self._bound()]


class PassBytes(NamedTuple):
    own: int  # the arena that any rank's training program needs
    shared: int  # once for the group


class SizeKey(NamedTuple):
    """A key of `Graph.known_sizes`."""

    rows: int
    tp: int
    shares: int
    recompute: int  # in millionths
    start: int
    end: int
    has_slots: int
    is_slot: int  # or else it is the scratch


def activation_bytes(
    graph: Graph,
    rows: int,
    tp: int,
    recompute: float = 0,
    shares: bool = True,
    segment: Segment | None = None,
    slots: int = 1,
) -> PassBytes:
    """The activations' memory for `slots` open passes. The graph remembers the sizes."""
    start, end = (segment.start.node, segment.end.node) if segment else (0, len(graph.nodes))
    key = rows, tp, int(shares), round(recompute * 1e6), start, end, int(slots > 1)
    of_scratch, of_slot = SizeKey(*key, is_slot=0), SizeKey(*key, is_slot=1)
    known = graph.known_sizes
    if of_scratch not in known:
        ranks = (GroupRank(tp, i, shares) for i in range(tp if graph.ranks_differ(tp) else 1))
        lowered = (_for_training(graph, rows, rank, recompute, ALL, segment) for rank in ranks)
        plans = [schedule(each.b, Slot(0, slots)) for each in lowered]
        shared = plans[0].shared
        known[of_slot] = max(x.arena.slot_bytes for x in plans), shared.slot_bytes
        known[of_scratch] = max(x.arena.scratch_bytes for x in plans), shared.scratch_bytes
    sizes = zip(known[of_scratch], known[of_slot], strict=True)
    return PassBytes(*(scratch + slots * slot for scratch, slot in sizes))


def exchanged_bytes(graph: Graph, rows: int, tp: int, recompute: float) -> int:
    """What a training pass sends from one rank to each other, in a TP group that spans hosts."""
    lowered = _for_training(graph, rows, GroupRank(tp, 0, False), recompute)
    return bytes_to_a_peer(schedule(lowered.b).calls, tp)
