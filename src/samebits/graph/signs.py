"""Works out which signs each node's elements can have, if they are finite."""

from collections import ChainMap
from collections.abc import MutableMapping

import numpy as np

from samebits.graph.graph import Graph

Signs = frozenset[int]  # Any element may also be zero.
POSITIVE, NEGATIVE = frozenset({1}), frozenset({-1})
EITHER = POSITIVE | NEGATIVE
# The operations whose elements are those of their inputs.
MOVING = frozenset(
    {"reshape", "transpose", "slice", "concatenate", "gather", "split", "detach", "max"}
)


def signs_of(graph: Graph) -> list[Signs]:
    known: dict[int, Signs] = {}
    for index in range(len(graph.nodes)):
        known[index] = _signs(graph, index, known)
    return list(known.values())


def _signs(graph: Graph, index: int, known: MutableMapping[int, Signs]) -> Signs:
    node = graph.nodes[index]
    inputs = [known[i] for i in node.inputs]
    if node.op == "constant":
        values = graph.constants[node.ints[0]].array().astype(np.float32)
        return frozenset(sign for sign in EITHER if not (sign * values <= 0).all())
    if graph.types[index].dtype != "float32":
        return EITHER  # In the oldest graphs, integers wrap around.
    if node.op in MOVING or node.op == "add" or (node.op, node.name) == ("function", "log1p"):
        return frozenset().union(*inputs)
    if node.op in ("multiply", "divide"):
        return frozenset(a * b for a in inputs[0] for b in inputs[1])
    if node.op == "activation" and node.name in ("exp", "sigmoid") and len(inputs) == 1:
        return POSITIVE
    if node.op != "where":
        return EITHER
    condition = graph.nodes[node.inputs[0]]
    has_a_threshold = condition.op == "less" and graph.nodes[condition.inputs[0]].op == "constant"
    if not has_a_threshold or known[condition.inputs[0]]:
        return inputs[1] | inputs[2]

    def given(branch: int, sign: Signs) -> Signs:
        """A branch of `where(0 < x, ...)`, in which `x` has this sign."""
        x = condition.inputs[1]
        if branch == x:
            return sign
        if graph.nodes[branch].op == "multiply":
            return _signs(graph, branch, ChainMap({x: sign}, known))
        return known[branch]

    return given(node.inputs[1], POSITIVE) | given(node.inputs[2], NEGATIVE)
