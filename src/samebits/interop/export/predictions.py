"""Finds in a graph what a model predicts, and the tokens that it predicts it from."""

from samebits.graph.expressions import before_layout
from samebits.graph.graph import LINEAR, Graph, learning_nodes, needed_nodes
from samebits.models.architecture import MOVES


def predictions(graph: Graph) -> list[int]:
    """The nodes of the model's output, and of all that its loss treats as logits.

    Logits that don't learn, such as those of a frozen reference, are left out.
    """
    nodes = graph.nodes
    learning = sorted(learning_nodes(nodes, graph.types, graph.loss))
    found = [nodes[at].inputs[0] for at in learning if nodes[at].op == "cross_entropy"]
    found += [] if graph.output is None else [graph.output]
    inputs = [node.inputs[0] for node in nodes if node.op in LINEAR]
    hidden = set(needed_nodes(nodes, inputs)) if inputs else set()
    for at in learning:
        logits = softmax_operand(graph, at)
        if logits is not None and before_moves(graph, logits) not in hidden:
            found += [logits] if graph.types[logits].batch else []
    distinct: dict[int, int] = {}
    for at in found:
        distinct.setdefault(with_all_positions(graph, at), at)
    return list(distinct.values())


def softmax_operand(graph: Graph, index: int) -> int | None:
    """The node that a `softmax` or a sum of exponentials takes, from before any harmless shift."""
    nodes, types = graph.nodes, graph.types
    node, sums = nodes[index], types[index].size
    if node.op == "softmax":
        sums //= types[index].shape[-1]
    elif node.op == "sum":
        node = nodes[before_layout(nodes, node.inputs[0])]
    if nodes[index].op != "softmax" and (nodes[index].op, node.name) != ("sum", "exp"):
        return None
    logits = node.inputs[0]
    while nodes[logits].op == "subtract" and types[nodes[logits].inputs[1]].size in (1, sums):
        logits = nodes[logits].inputs[0]
    return logits


def with_all_positions(graph: Graph, index: int) -> int:
    """The node that a prediction was cut from, unless the cut has taken classes too."""
    whole = before_moves(graph, index)
    widths = (graph.types[at].shape[-1] for at in (index, before_layout(graph.nodes, index)))
    return whole if graph.types[whole].shape[-1] in widths else index


def labels_of(graph: Graph, prediction: int) -> set[str]:
    """The fields that give the targets of a prediction's cross-entropies."""
    logits = with_all_positions(graph, prediction)
    entropies = (node for node in graph.nodes if node.op == "cross_entropy")
    own = (node for node in entropies if with_all_positions(graph, node.inputs[0]) == logits)
    return {name for node in own for name in fields_behind(graph, node.inputs[1])}


def before_moves(graph: Graph, index: int) -> int:
    """The node that has the values of node `index` before they are cut or arranged."""
    while graph.nodes[index].op in MOVES:
        index = graph.nodes[index].inputs[0]
    return index


def fields_behind(graph: Graph, index: int) -> list[str]:
    """The fields of the data that node `index` is computed from."""
    nodes = (graph.nodes[at] for at in needed_nodes(graph.value_nodes, [index]))
    return list(dict.fromkeys(node.name for node in nodes if node.op == "input"))


def tokens_behind(graph: Graph, index: int, table: str | None = None) -> int | None:
    """The first ids that node `index` looks up which are the data's own, at most cut or joined.

    With a `table`, only the look-ups in that parameter count.
    """
    nodes = graph.nodes
    for at in needed_nodes(nodes, [index]):
        if nodes[at].op == "embedding" and table in (None, nodes[nodes[at].inputs[1]].name):
            ids = nodes[at].inputs[0]
            steps = {nodes[each].op for each in needed_nodes(nodes, [ids])}
            if steps <= {"input", "concatenate", *MOVES}:
                return ids
    return None
