"""Looking for targets in rows of data, without running the model."""

import math
from collections.abc import Callable, Mapping

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.likelihood import entropies, term_of
from samebits.runtime.program import Forward


def any_target(graph: Graph, read: Callable[[Array], Mapping[str, Array]], rows: Array) -> bool:
    """Whether the loss's mask holds anywhere in `rows`. True if the data alone doesn't say."""
    mask = before_broadcast(graph, graph.mask)
    if not graph.types[mask].batch or _is_learned(graph, mask):
        return True
    masks = Forward(graph, [mask], graph.leaf_rows, Alone(), {})
    leaves = np.resize(rows, (-(-len(rows) // graph.leaf_rows), graph.leaf_rows))
    return any(masks.run(read(leaf))[0].any() for leaf in leaves)


def has_weight(graph: Graph, batch: Mapping[str, Array]) -> bool:
    """Whether these rows' weights keep the divisor off its guard, or the data doesn't say."""
    weights = next((each for each in graph.metrics if each.floor is not None), None)
    if not weights or not graph.types[weights.node].batch or _is_learned(graph, weights.node):
        return True
    forward = Forward(graph, [weights.node], graph.leaf_rows, Alone(), {})
    rows = len(next(iter(batch.values())))
    leaves = np.resize(np.arange(rows), (-(-rows // graph.leaf_rows), graph.leaf_rows))
    sums = [forward.run({k: x[leaf] for k, x in batch.items()})[0][:, 0].copy() for leaf in leaves]
    return weights.is_unguarded(float(np.concatenate(sums)[:rows].sum()))


def counted_targets(graph: Graph, rows: int) -> Callable[[Mapping[str, Array]], Array] | None:
    """A function that says which `targets` of a batch of `rows` rows the output is trained on.

    None if its first cross-entropy doesn't take them all, or if the data alone doesn't say.
    """
    own = (i for i in entropies(graph) if graph.output in needed_nodes(graph.nodes, [i]))
    size = math.prod(graph.fields["targets"].shape) if "targets" in graph.fields else 0
    if (entropy := next(own, None)) is None or graph.types[entropy].size != size * graph.batch:
        return None
    if (found := term_of(graph, entropy, graph.fields.keys()).masks) is None:
        return None
    masks = [each._replace(node=before_broadcast(graph, each.node)) for each in found]
    masks = [each for each in masks if graph.types[each.node].size > 1]
    for each in masks:
        kind = graph.types[each.node]  # A fixed mask has the values of one row.
        if kind.size != size * (graph.batch if kind.batch else 1) or _is_learned(graph, each.node):
            return None
    forward = Forward(graph, [x.node for x in masks], rows, Alone(), {}) if masks else None

    def counted(batch: Mapping[str, Array]) -> Array:
        result = np.ones(rows * size, bool)
        for each, values in zip(masks, forward.run(batch) if forward else (), strict=True):
            result &= (np.resize(values, rows * size) == 0) == each.keeps_zeros
        return result

    return counted


def _is_learned(graph: Graph, index: int) -> bool:
    """Whether a node depends on parameters or on random draws, and not on the data alone."""
    ops = {graph.nodes[i].op for i in needed_nodes(graph.nodes, [index])}
    return bool(ops & {"parameter", "dropout"})


def before_broadcast(graph: Graph, index: int) -> int:
    """Sees through `expand_as`, which reads the losses only for their shape."""
    node = graph.nodes[index]
    if node.op == "where" and (shape := graph.nodes[node.inputs[0]]).op == "where":
        either = [graph.nodes[i] for i in shape.inputs[1:]]
        if all(n.op == "constant" and graph.constants[n.ints[0]].array().all() for n in either):
            return node.inputs[1]
    return index
