"""Rough costs of every segment between two of a graph's cuts, for the search in `pipelines`.

Lowering each would take minutes. So the whole graph is lowered, and what it keeps for backward is
spread over the nodes by the sizes of their values. `CostModel` has the last word on what is chosen.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.graph import ops
from samebits.graph.cuts import Cut, Cuts, Segment, leaf_size, whole
from samebits.graph.graph import LINEAR, Graph
from samebits.graph.nodes import ParameterInfo, Shape
from samebits.optim import newton_schulz
from samebits.optim.matrices import matrices_of
from samebits.optim.optimizer import is_muon
from samebits.planning.costs import CODED_BYTES, most_logged_bytes
from samebits.planning.overhead import HELD_BYTES_A_BLOCK, OWNED_BYTES_A_BLOCK, block_count
from samebits.runtime.crossing import frame_bytes
from samebits.runtime.passes.lean_logits import large_output_layers
from samebits.runtime.program import activation_bytes
from samebits.runtime.recomputed_blocks import Level, blocks_of, computed_twice, product_flops
from samebits.spec import Spec
from samebits.zero.all_gather import sent_bytes
from samebits.zero.integer.memory import WAITING_BYTES, scratch_sizes
from samebits.zero.sharded_optimizer import state_bytes
from samebits.zero.working_copy import bytes_of_copies

Table = NDArray[np.float64]  # [i, j] is of the segment from cut i to cut j

MOST_CUTS = 200
FIRST_CUTS = 9  # span every kind of block in a usual model
FLOPS_AN_ELEMENT = 10  # for what isn't a product, so that no node is free
# The time of a product's operation, against one in int8. See journal/balancing-stages.md.
COST_OF_FORMAT = {Format.INT8: 1.0, Format.BF16: 1.7, Format.FP32: 3.4}
COST_OF_SMALL_PRODUCTS = 1.6  # in attention and recurrences, with the work between them
# A cut that costs more bytes is considered only if it leaves this much less between two cuts.
FINER = 1.25
LEVELS = tuple(level / Level.ATTENTION for level in Level)  # as values of `recompute`


def node_flops(graph: Graph, index: int) -> float:
    """A node's time for one leaf, forward and backward, in FLOP of the model's linear layers."""
    node, kind = graph.nodes[index], graph.types[index]
    if node.op not in ops.OPS:
        return 0.0
    usual = COST_OF_FORMAT[PRECISIONS[graph.precision].linear]
    products = product_flops(graph, index) * _cost_of_a_flop(graph, index) / usual
    return (products + FLOPS_AN_ELEMENT * kind.size * bool(kind.batch)) / graph.leaves


def matrix_flops(graph: Graph, shape: Shape) -> float:
    """Muon's time for one matrix, in FLOP of its products in bfloat16."""
    cost = COST_OF_FORMAT[PRECISIONS[graph.precision].muon] / COST_OF_FORMAT[Format.BF16]
    return newton_schulz.flops(shape) * cost


def _cost_of_a_flop(graph: Graph, index: int) -> float:
    op, precision = graph.nodes[index].op, PRECISIONS[graph.precision]
    if op in (*LINEAR, "expert_linear"):
        return COST_OF_FORMAT[graph.layer_format(index)]
    formats = {"attention": precision.attention, "matmul": precision.matmul}
    return COST_OF_FORMAT[formats.get(op, Format.FP32)] * COST_OF_SMALL_PRODUCTS


class SegmentCosts:
    """`cuts` begins with the graph's start and ends with its end. It has the narrow ones, and
    `also` any legal ones at those nodes."""

    def __init__(self, spec: Spec, least_cuts: int, also: Iterable[int] = ()) -> None:
        graph = self._graph = spec.graph
        self._whole, found = whole(graph), Cuts(graph)
        blocks = blocks_of(graph, self._whole)
        self._in_blocks = set(self._whole.nodes) & set().union(*blocks)
        flops = self._by_node(self._whole.nodes, lambda index: node_flops(graph, index))
        inner = set(_narrow(graph, list(found.legal.values()), np.cumsum(flops), least_cuts))
        inner.update(found.legal[node] for node in also if node in found.legal)
        self.cuts = [found.start, *sorted(inner), found.end]
        self._first_blocks = found.between(found.start, self.cuts[:FIRST_CUTS][-1])
        self._block_flops = self._by_node(self._in_blocks, flops.__getitem__)
        self._block_ends = [block.stop for block in blocks]
        self._output_layers = large_output_layers(graph)
        twice = [
            self._block_flops[computed_twice(graph, self._whole, level)].sum() for level in LEVELS
        ]
        self._work_by_level = np.array(twice) / max(self._block_flops.sum(), 1)
        # These are for one leaf.
        self.flops = self._table(flops)
        self.block_flops = self._table(self._block_flops)
        self.output_flops = self._table(self._by_node(self._output_layers, flops.__getitem__))
        self.crossing = np.array([frame_bytes(graph, cut.values) for cut in self.cuts], float)
        self.frames: Table = self.crossing[:, None] + self.crossing[None, :]
        self.blocks = self._over_parts([(block, 1) for block in blocks])
        self._add_parameters(spec)

    def _add_parameters(self, spec: Spec) -> None:
        graph, delay = spec.graph, spec.train.delay
        readers: dict[str, list[int]] = defaultdict(list)
        for index in self._whole.nodes:
            if graph.nodes[index].op == "parameter":
                readers[graph.nodes[index].name].append(index)

        def total(of: Callable[[ParameterInfo], float], combine: np.ufunc = np.add) -> Table:
            return self._over_parts([(readers[x.name], of(x)) for x in graph.parameters], combine)

        def muon_flops(info: ParameterInfo) -> float:
            matrices = matrices_of(graph, info) if is_muon(spec, info) else []
            return len(matrices) and len(matrices) * matrix_flops(graph, matrices[0].shape)

        scratch = scratch_sizes(graph, graph.parameters, 1)
        trained = total(lambda info: info.real_size * info.trainable)
        largest = total(lambda info: scratch[info.name] * info.trainable, np.maximum)
        in_matrices = total(lambda info: info.real_size * is_muon(spec, info))
        blocks = total(partial(block_count, graph))
        # These bytes are on each host, on each replica, and on all the owners together.
        self.of_a_host = total(lambda x: bytes_of_copies([x], delay)) + HELD_BYTES_A_BLOCK * blocks
        self.coded_sums = (WAITING_BYTES if delay else CODED_BYTES) * trained
        self.of_a_replica = 4 * (trained + largest)
        self.state = total(lambda info: state_bytes(spec, [info]))
        sums = (4 * (2 + delay) + most_logged_bytes(graph)) * trained
        self.of_owners = self.state + sums + 2 * in_matrices + OWNED_BYTES_A_BLOCK * blocks
        self.between_owners = total(lambda info: info.copy_bytes) + 2 * in_matrices
        # These are for one step.
        self.sums_and_weights = CODED_BYTES * trained + total(sent_bytes)  # from or to each host
        self.muon_bytes = 4 * in_matrices
        self.muon_flops = total(muon_flops)

    def _over_parts(
        self, parts: Iterable[tuple[Sequence[int], float]], combine: np.ufunc = np.add
    ) -> Table:
        """A part is some nodes and a number, which counts once for a segment with any of them."""
        edges = [cut.node for cut in self.cuts]
        by_gaps: dict[frozenset[int], list[float]] = defaultdict(list)  # between neighbouring cuts
        for nodes, number in parts:
            by_gaps[frozenset(bisect_right(edges, node) - 1 for node in nodes)].append(number)
        table = np.zeros_like(self.flops)
        for gaps, numbers in by_gaps.items():
            before = np.searchsorted(sorted(gaps), np.arange(len(edges)))
            table = combine(table, combine.reduce(numbers) * (before[None, :] > before[:, None]))
        return table

    def activations(self, tp: int) -> tuple[Table, Table, Table, Table]:
        """A replica's bytes of scratch, of a slot, of a slot if all blocks are recomputed, and
        those that recomputing the logits frees."""
        graph = self._graph
        most_scratch, kept = self._scratch_and_slot(tp, self._whole, 0)
        learning = [index for index in self._whole.learning if graph.types[index].batch]
        sizes = self._by_node(learning, lambda index: leaf_size(graph, index))
        sizes *= kept / max(sizes.sum(), 1)
        slot = self._table(sizes)
        saved = self._table(self._by_node(self._in_blocks, sizes.__getitem__))
        inputs = self.blocks * np.median(self.crossing[1:-1])
        # The largest values, such as the logits, need the most scratch. The first blocks show what
        # the rest need.
        usual_scratch, _ = self._scratch_and_slot(tp, self._first_blocks, 1)
        has_largest = self._table((sizes == sizes.max()).astype(float)) > 0
        scratch = np.where(has_largest, most_scratch, usual_scratch).astype(float)
        logits = self._table(self._by_node(self._output_layers, sizes.__getitem__))
        return scratch, slot, np.minimum(slot - saved + inputs, slot), logits

    def savings(self, tp: int) -> Table:
        """For each of `LEVELS`, the part that it frees of what the highest does. They rise."""
        slots = np.array([self._scratch_and_slot(tp, self._first_blocks, x)[1] for x in LEVELS])
        saved = np.maximum.accumulate(slots[0] - slots) + np.arange(len(LEVELS))
        parts: Table = saved / saved[-1]
        return parts

    def repeated_work(self, recompute: Table | float) -> Table:
        """The part of the blocks' forward pass that is done again, if all blocks are alike."""
        return np.asarray(np.interp(recompute, LEVELS, self._work_by_level))

    def as_if_alike(self, at: tuple[int, int], recompute: float) -> float:
        """A segment's `recompute`, with its blocks weighed by their work: a cut may halve one."""
        count = int(self.blocks[at])
        if not count:
            return recompute
        level, higher = divmod(round(recompute * Level.ATTENTION * count), count)
        start, end = (self.cuts[place].node for place in at)
        ends = [min(each, end) for each in self._block_ends if each > start]
        higher_flops = self._block_flops[start : ends[higher - 1]].sum() if higher else 0
        return float(level + higher_flops / max(self.block_flops[at], 1)) / Level.ATTENTION

    def _scratch_and_slot(self, tp: int, segment: Segment, recompute: float) -> tuple[int, int]:
        graph = self._graph
        of = partial(activation_bytes, graph, graph.leaf_rows, tp, recompute, True, segment)
        two, three = (own * tp + shared for own, shared in (of(2), of(3)))
        return 3 * two - 2 * three, three - two

    def _by_node(self, nodes: Iterable[int], value: Callable[[int], float]) -> Table:
        values = np.zeros(len(self._graph.nodes))
        for index in nodes:
            values[index] = value(index)
        return values

    def _table(self, by_node: Table) -> Table:
        before = np.concatenate([[0], np.cumsum(by_node)])[[cut.node for cut in self.cuts]]
        table: Table = np.maximum(before[None, :] - before[:, None], 0)
        return table


def _narrow(graph: Graph, legal: Sequence[Cut], flops_through: Table, least: int) -> list[Cut]:
    """The cuts that few bytes cross: in a transformer, those with the residual stream alone."""

    def longest_gap(cuts: Sequence[Cut]) -> float:
        places = [0, *(flops_through[cut.node - 1] for cut in cuts), flops_through[-1]]
        return float(np.diff(places).max())

    sizes = [frame_bytes(graph, cut.values) for cut in legal]
    allowed, chosen = FINER * longest_gap(legal), list(legal)
    for most in sorted(set(sizes)):
        chosen = [cut for cut, size in zip(legal, sizes, strict=True) if size <= FINER * most]
        if len(chosen) >= least and longest_gap(chosen) <= allowed:
            break
    return chosen[:: math.ceil(len(chosen) / max(MOST_CUTS, 2 * least)) or 1]
