"""Looking for targets in rows of data, without running the model."""

import math
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.graph.graph import Graph, degrees_of, needed_nodes
from samebits.graph.nodes import Node
from samebits.runtime.program import Program


def any_target(graph: Graph, read: Callable[[Array], Mapping[str, Array]], rows: Array) -> bool:
    """Whether the loss's mask holds anywhere in `rows`. True if the data alone doesn't say."""
    mask = _before_broadcast(graph, graph.mask)
    kept = needed_nodes(graph.nodes, [mask])
    ops = {graph.nodes[i].op for i in kept}
    if not graph.types[mask].batch or ops & {"parameter", "dropout"}:
        return True
    number = {old: new for new, old in enumerate(kept)}
    nodes = [graph.nodes[i] for i in kept]
    nodes = [replace(node, inputs=tuple(number[i] for i in node.inputs)) for node in nodes]
    alone = replace(
        graph,
        grain=math.lcm(*degrees_of(nodes, [graph.types[i] for i in kept], graph.max_tp)),
        parameters=(),
        nodes=(*nodes, Node("detach", (number[mask],))),  # the mask as floats stands for the loss
        loss=len(nodes),
        mask=number[mask],
        output=None,
        metrics=(),
    )
    program = Program(alone, graph.leaf_rows, Alone(), {}, training=False)
    leaves = np.resize(rows, (-(-len(rows) // graph.leaf_rows), graph.leaf_rows))
    return any(program.run(read(leaf), 0, 0)[1] for leaf in leaves)


def _before_broadcast(graph: Graph, index: int) -> int:
    """Sees through `expand_as`, which reads the losses only for their shape."""
    node = graph.nodes[index]
    if node.op == "where" and (shape := graph.nodes[node.inputs[0]]).op == "where":
        either = [graph.nodes[i] for i in shape.inputs[1:]]
        if all(n.op == "constant" and graph.constants[n.ints[0]].array().all() for n in either):
            return node.inputs[1]
    return index
