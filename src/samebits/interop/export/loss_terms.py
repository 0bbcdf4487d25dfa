"""Finds a term of the loss that could be what a model predicts with, in place of its logits.

A term is known to be harmless if it trains no layer of its own, and fits nothing to the data but
the logits as they are, or their likelihoods. A penalty is: it reads no data, except for masks.
"""

from collections.abc import Collection

from samebits.graph.expressions import expression
from samebits.graph.graph import Graph, learning_nodes, needed_nodes
from samebits.interop.export.predictions import before_moves, predictions, softmax_operand
from samebits.models.architecture import MOVES

_WEIGHING = ("multiply", "divide", "where")


def why_unclear(graph: Graph) -> str | None:
    """Why the `predictions` may not be all that the model predicts, if they may not."""
    if not (found := predictions(graph)):
        return None
    nodes, model = graph.nodes, set(needed_nodes(graph.nodes, found))
    learning = set(learning_nodes(nodes, graph.types, graph.loss))
    logits, likelihoods, changed = _classify(graph, found, learning)
    if not likelihoods:  # The only prediction is the model's output.
        return None
    data, targets = _data_and_targets(graph, model, learning, logits, likelihoods)
    for at in sorted(learning - model - _penalized(graph, model)):
        node = nodes[at]
        if node.op == "parameter" and graph.types[at].size > 1:  # One number is no layer.
            return f"Its loss also trains {node.name}, which the logits don't depend on."
        if (source := _gathered_from(graph, at)) is not None:
            is_fitted = source not in logits and not data.isdisjoint(node.inputs)
        else:
            read = targets if node.op in _WEIGHING else data
            is_fitted = not changed.isdisjoint(node.inputs) and not read.isdisjoint(node.inputs)
        if is_fitted:
            return f"Its loss also fits other values to the data, in {expression(graph, at)}."
    return None


def _penalized(graph: Graph, model: set[int]) -> set[int]:
    """Further uses of the `model`'s own parameters, in operations that read no row."""
    nodes = graph.nodes
    own = {nodes[at].name for at in model if nodes[at].op == "parameter"}
    on_rows = {x for at, node in enumerate(nodes) if graph.types[at].batch for x in node.inputs}
    return {at for at, x in enumerate(nodes) if x.op == "parameter" and x.name in own} - on_rows


def _gathered_from(graph: Graph, index: int) -> int | None:
    """The node that this one picks elements of, by their indices or by a one-hot mask."""
    node = graph.nodes[index]
    if node.op == "where" and (condition := graph.nodes[node.inputs[0]]).op == "equal":
        ids, classes = (graph.types[at] for at in condition.inputs)
        if ids.shape[-1:] == (1,) and not classes.batch and classes.size > 1:
            return node.inputs[1]
    return node.inputs[0] if node.op == "take" else None


def _classify(
    graph: Graph, found: Collection[int], learning: set[int]
) -> tuple[set[int], set[int], set[int]]:
    """Three sets of learning nodes, which overlap.

    The first has the logits, at most moved, shifted or normalized. The second has all that is
    computed from their softmax, or from a chosen one of them. The third has all that depends on
    the model in any other way.
    """
    logits = {before_moves(graph, at) for at in found}
    likelihoods: set[int] = set()
    changed: set[int] = set()
    for at in sorted(learning - logits):
        node = graph.nodes[at]
        of_logits = bool(logits.intersection(node.inputs[:1])) and changed.isdisjoint(node.inputs)
        is_shift = node.op == "subtract" and graph.types[node.inputs[1]].shape[-1:] in ((), (1,))
        if of_logits and (is_shift or node.op in (*MOVES, "softmax")):
            logits.add(at)
        operands = _gathered_from(graph, at), softmax_operand(graph, at)
        if node.op == "cross_entropy" or logits.intersection(operands):
            likelihoods.add(at)
            continue
        if likelihoods.intersection(node.inputs):
            likelihoods.add(at)
        if changed.intersection(node.inputs) or not (at in logits or at in likelihoods):
            changed.add(at)
    return logits, likelihoods, changed


def _data_and_targets(
    graph: Graph, model: set[int], learning: set[int], logits: set[int], likelihoods: set[int]
) -> tuple[set[int], set[int]]:
    """The nodes that the data decides apart from the model, and those that masks alone don't.

    A mask is the attention's, or one that the likelihoods are weighted with.
    """
    nodes, numbers = graph.nodes, _value_numbers(graph)
    weighing = (nodes[at] for at in likelihoods if nodes[at].op in _WEIGHING)
    # What multiplies the logits or their logarithms, class by class, is a target.
    weights = {x for node in weighing if logits.isdisjoint(node.inputs) for x in node.inputs}
    weights -= learning
    for at in reversed(range(len(nodes))):  # A weight may be made of several masks.
        if at in weights:
            weights.update(x for x in nodes[at].inputs if graph.types[x].dtype == "bool")
    masks = {numbers[at] for at in weights}
    data: set[int] = set()
    targets: set[int] = set()
    for at, node in enumerate(nodes):
        is_activation = at in model and any(graph.types[x].parameter for x in node.inputs)
        if at in learning or is_activation:
            continue
        if node.op == "input" or data.intersection(node.inputs):
            data.add(at)
        is_mask = numbers[at] in masks or (node.op, node.name) == ("input", "attention_mask")
        if not is_mask and (node.op == "input" or targets.intersection(node.inputs)):
            targets.add(at)
    return data, targets


def _value_numbers(graph: Graph) -> list[int]:
    """One number a node, equal for those that compute the same, apart from moves and padding."""
    numbers: list[int] = []
    first: dict[object, int] = {}
    for at, node in enumerate(graph.nodes):
        by_row = [x for x in node.inputs if graph.types[x].batch]
        inputs = tuple(numbers[x] for x in node.inputs)
        if node.op in (*MOVES, "concatenate") and len(by_row) == 1:
            numbers.append(numbers[by_row[0]])
        elif node.op == "constant":
            numbers.append(first.setdefault(graph.constants[node.ints[0]], at))
        else:
            key = node.op, node.name, node.ints, node.floats, inputs
            numbers.append(first.setdefault(key, at))
    return numbers
