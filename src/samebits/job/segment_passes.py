"""Forward and backward on a few rows, with the weights of only a few layers in memory at a time."""

import gc
from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.builder import Crossing
from samebits.calls.gradients import Accumulator
from samebits.calls.group import Alone
from samebits.graph.cuts import Cuts, Segment
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.models.arrays import in_c_order
from samebits.nn.purity import without_collections
from samebits.results import metrics
from samebits.runtime.program import Forward, Program

SEGMENT_BYTES = 1 << 29  # of weights, after which a segment ends at the next legal cut

RowsOf = Callable[[ParameterInfo], Array]  # gives a parameter's values, without padding


def passes_by_segment(
    graph: Graph,
    rows_of: RowsOf,
    rows: Sequence[Mapping[str, Array]],
    accumulator: Accumulator,
    watched: Collection[int],
    take: Callable[[int, int, Array], None],
) -> tuple[list[tuple[np.float32, int]], list[tuple[str, metrics.Total]]]:
    """Each row's summed loss with its number of targets, and the metrics of all.

    `take` gets each `watched` node, a row's number, and the node's value for that row.
    """
    segments = _segments(graph)
    is_cut = len(segments) > 1
    # What has crossed the cut before each segment, and the graph's end, for each row.
    values = [[bytearray() for _ in rows] for _ in range(len(segments) + 1)]
    gradients = [[bytearray() for _ in rows] for _ in range(len(segments) + 1)]
    unseen, totals, named = set(watched), [], []

    def forward(number: int, segment: Segment) -> None:
        nodes = sorted(unseen.intersection(segment.nodes) if is_cut else unseen)
        unseen.difference_update(nodes)
        if segment.is_last and not nodes:
            return
        weights = _weights(graph, segment, rows_of)
        program = Forward(graph, nodes, 1, Alone(), weights, segment=segment if is_cut else None)
        for at, row in enumerate(rows):
            crossing = _crossing(values[number][at], values[number + 1][at])
            for node, value in zip(nodes, program.run(row, crossing=crossing), strict=True):
                take(node, at, value)

    def backward(number: int, segment: Segment) -> None:
        weights = _weights(graph, segment, rows_of)
        program = Program(graph, 1, Alone(), weights, recompute=True, segment=segment)
        for at, received in enumerate(gradients.pop()):
            program.forward(rows[at], 0, 0, None, Crossing(values[number][at]))
            program.backward(accumulator, _crossing(received, gradients[number][at]))
            if segment.is_last:
                totals.append(program.loss())
                named.extend(metrics.of_pass(program.metrics()))

    numbers = range(len(segments))
    for half, order in ((forward, numbers), (backward, numbers[::-1])):
        for number in order:
            with without_collections():  # So all that it makes is in the youngest generation.
                half(number, segments[number])
                gc.collect(0)  # A program's calls refer to each other, and hold its weights.
    return totals, named


def _segments(graph: Graph) -> list[Segment]:
    cuts, sizes = Cuts(graph), {info.name: info.copy_bytes for info in graph.parameters}
    starts, held = [], 0
    for index, node in enumerate(graph.nodes):
        if held > SEGMENT_BYTES and index in cuts.legal:
            starts.append(index)
            held = 0
        if node.op == "parameter":
            held += sizes[node.name]
    return cuts.segments(starts)


def _weights(graph: Graph, segment: Segment, rows_of: RowsOf) -> dict[str, Array]:
    weights = {}
    for info in graph.parameters:
        if info.name in segment.parameters:
            rows = rows_of(info)
            if info.shape != rows.shape:
                rows = np.concatenate([rows, np.zeros(info.shape, rows.dtype)[info.rows :]])
            weights[info.name] = np.require(in_c_order(rows), np.float32, ("C", "ALIGNED"))
    return weights


def _crossing(received: bytearray, sent: bytearray) -> Crossing:
    return Crossing(received, lambda parts: sent.extend(b"".join(x.tobytes() for x in parts)))
