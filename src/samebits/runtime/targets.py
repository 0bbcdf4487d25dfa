"""Looking for targets in rows of data, without running the model."""

from collections.abc import Callable, Mapping

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.program import Forward


def any_target(graph: Graph, read: Callable[[Array], Mapping[str, Array]], rows: Array) -> bool:
    """Whether the loss's mask holds anywhere in `rows`. True if the data alone doesn't say."""
    if (counted_in := counted_targets(graph, graph.leaf_rows)) is None:
        return True
    leaves = np.resize(rows, (-(-len(rows) // graph.leaf_rows), graph.leaf_rows))
    return any(counted_in(read(leaf)).any() for leaf in leaves)


def counted_targets(graph: Graph, rows: int) -> Callable[[Mapping[str, Array]], Array] | None:
    """What gives the loss's mask for a batch of so many `rows`, if the data alone decides it."""
    mask = _before_broadcast(graph, graph.mask)
    ops = {graph.nodes[i].op for i in needed_nodes(graph.nodes, [mask])}
    if not graph.types[mask].batch or ops & {"parameter", "dropout"}:
        return None
    masks = Forward(graph, [mask], rows, Alone(), {})
    return lambda batch: masks.run(batch)[0]


def _before_broadcast(graph: Graph, index: int) -> int:
    """Sees through `expand_as`, which reads the losses only for their shape."""
    node = graph.nodes[index]
    if node.op == "where" and (shape := graph.nodes[node.inputs[0]]).op == "where":
        either = [graph.nodes[i] for i in shape.inputs[1:]]
        if all(n.op == "constant" and graph.constants[n.ints[0]].array().all() for n in either):
            return node.inputs[1]
    return index
