"""Scalars that are computed from parameters alone, such as a penalty on weights.

Each leaf of the batch has its own gradient for such a scalar, and so for all that it is made of.
Those are the size of the parameters, so they are taken one leaf at a time, and only once for leaves
whose gradients for the scalar are equal.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.arithmetic.tree import Span
from samebits.calls.builder import Call
from samebits.graph.graph import Graph, learning_nodes
from samebits.graph.ops import OPS

Penalty = tuple[int, ...]  # the nodes that get a gradient only through the scalar, which is first


def find(graph: Graph) -> dict[int, Penalty]:
    """For each node that is part of a penalty, that penalty."""
    order, types = learning_nodes(graph.nodes, graph.types, graph.loss), graph.types
    readers: dict[int, set[int]] = defaultdict(set)
    for index in order:
        for source in graph.nodes[index].inputs:
            readers[source].add(index)
    found: dict[int, Penalty] = {}
    for root in order:
        reduces = types[root].size == 1 and any(types[i].size > 1 for i in graph.nodes[root].inputs)
        if reduces and root not in found:
            nodes = _sources(graph, root)
            if all(readers[index] <= nodes for index in nodes - {root}):
                found |= dict.fromkeys(nodes, tuple(sorted(nodes, reverse=True)))
    return found


def _sources(graph: Graph, root: int) -> set[int]:
    """`root` and the nodes that its gradient reaches, or none if one of them doesn't suit."""
    nodes, waiting = {root}, [root]
    while waiting:
        node, kind = graph.nodes[index := waiting.pop()], graph.types[index]
        inputs = {i for i in node.inputs if graph.types[i].learns}
        alone = node.op == "parameter" or OPS[node.op].backward_alone
        # The gradient of a whole tensor that is broadcast over a split one is a sum over ranks.
        summed = kind.split is not None and any(graph.types[i].split is None for i in inputs)
        if kind.batch or summed or not alone:
            return set()
        waiting += inputs - nodes
        nodes |= inputs
    return nodes


def tree_of_leaves(
    out: Array,
    seeds: Array,
    seed: Array,
    calls: Sequence[Call],
    gradient: Array,
    sums: Format = Format.FP32,
) -> None:
    """The tree over the leaves of the `gradient` that `calls` make from each one's `seed`."""
    bound, bits = [each.bind() for each in calls], seeds.reshape(-1).view(np.uint32).tolist()
    ((usual, _),) = Counter(bits).most_common(1)
    known: dict[int, Array] = {}  # by size, the subtrees in which every leaf has the usual seed

    def value(span: Span) -> Array:
        uniform = bits[span.lo : span.hi].count(usual) == span.size
        if uniform and span.size in known:
            return known[span.size]
        if span.size == 1:
            seed[...] = seeds[span.lo]
            for each in bound:
                each()
            result = gradient.copy()
        else:
            result = np.add(*map(value, span.halves()))
        result = kernels.rounded(result, sums)
        if uniform:
            known[span.size] = result
        return result

    out[...] = value(Span(0, len(bits)))
    known.clear()  # `value` refers to itself, so these would wait for the garbage collector
