"""Writes a node as a short expression, by which a user can recognise it in their own code."""

from collections.abc import Sequence

from samebits.graph.graph import LINEAR, Graph, needed_nodes
from samebits.graph.nodes import Node

_LAYOUTS = ("reshape", "transpose", "gather", "split")
_SYMBOLS = {"add": "+", "subtract": "-", "multiply": "*", "divide": "/"}
_SYMBOLS |= {"less": "<", "less_equal": "<=", "equal": "=="}


def before_layout(nodes: Sequence[Node], index: int) -> int:
    """The node whose values this one holds in another shape, or else this one."""
    while nodes[index].op in _LAYOUTS:
        index = nodes[index].inputs[0]
    return index


def expression(graph: Graph, index: int, depth: int = 4) -> str:
    """A node as a formula for messages, such as `(head(...inputs)[:, :5] / 4)`.

    A layer is shown with the fields that lead to it.
    """
    node = graph.nodes[index]
    if node.op in ("input", "parameter"):
        return node.name
    if node.op == "constant":
        values = graph.constants[node.ints[0]].array()
        if values.size > 1:
            return "constant"
        return str(values.item()) if values.dtype == bool else f"{values.item():g}"
    if node.op in (*_LAYOUTS, "detach"):
        return expression(graph, node.inputs[0], depth)
    if node.op in (*LINEAR, "embedding"):
        sources = (graph.nodes[i] for i in needed_nodes(graph.nodes, [index]))
        fields = ", ".join(each.name for each in sources if each.op == "input")
        layer = graph.types[node.inputs[1]].parameter.removesuffix(".weight")
        return f"{layer}(...{fields})"
    if not depth:
        return "..."
    operands = [expression(graph, i, depth - 1) for i in node.inputs]
    match node.op, operands:
        case "slice", [x]:
            axis, start, stop, step = node.ints
            return f"{x}[{':, ' * axis}{start}:{stop}{f':{step}' if step > 1 else ''}]"
        case "where", [x, "False", "True"]:
            return f"~{x}"
        case "where", [x, y, "False"]:
            return f"({x} & {y})"
        case op, [x, y] if op in _SYMBOLS:
            return f"({x} {_SYMBOLS[op]} {y})"
    name = node.name if node.op in ("function", "activation") else node.op
    return f"{name}({', '.join(operands)})"
