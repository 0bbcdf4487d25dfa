"""Finds the nodes that can leave out the tokens after a row's last target, with no bit changed.

Such tokens are **padding**, whatever they hold. No token reads a later one, and the loss and the
metrics read only tokens in their masks, so the padding's gradient is zero. A weight's gradient adds
its tokens in order, so the padding only adds zeros at a row's end, if its values are finite, which
`magnitudes` proves. In int8, the block with the last target stays whole, since it has one scale.
"""

from collections import Counter
from typing import NamedTuple

from samebits.arithmetic import int8
from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.graph import magnitudes, ops
from samebits.graph.graph import Graph, needed_nodes
from samebits.graph.nodes import Node

LANES = 16  # of a row sum


class Ids(NamedTuple):
    """A node of the data whose values must be from 0 to `classes - 1`, in the padding too."""

    node: int
    classes: int


class Skippable(NamedTuple):
    """What a graph may leave out of rows of `length` tokens, in multiples of `unit`."""

    length: int
    unit: int
    nodes: frozenset[int]  # of the shape [batch, length, ...], where no token reads a later one
    head: frozenset[int]  # those of them that need no token before the first target either
    head_unit: int  # in multiples of which they leave those out
    counts: frozenset[int]  # `count` nodes, which read those and have no tokens themselves
    masks: tuple[int, ...]  # nodes of the data: no result reads a token that is in none of them
    ids: tuple[Ids, ...]
    weight_limit: float  # for weights and float inputs. Beyond it, padding might not be finite.


def skippable(graph: Graph) -> Skippable | None:
    """What a pass may leave out, or None if padding may reach a loss, metric or gradient."""
    loss, rows = graph.nodes[graph.loss], graph.types[graph.mask].shape
    if len(rows) != 2 or loss.op != "where" or loss.inputs[0] != graph.mask:
        return None
    if rows[0] != graph.batch:
        return None  # A row's later sequences would get other lanes, blocks and dropout counters.
    precision = PRECISIONS[graph.precision]
    unit = _unit(precision.linear)
    if graph.leaf_rows > 1 and rows[1] % unit:
        return None  # A leaf's later rows would move to other lanes and blocks.
    needed = needed_nodes(graph.nodes, graph.results)
    readers = Counter(source for index in needed for source in graph.nodes[index].inputs)
    if readers[graph.loss] or not _is_zero(graph, loss.inputs[2]):
        return None

    data: set[int] = set()  # the nodes that depend on the batch alone
    nodes: set[int] = set()
    counts: set[int] = set()
    masks, ids = [graph.mask], []
    for index in needed:
        node, kind = graph.nodes[index], graph.types[index]
        if node.op not in ("parameter", "dropout") and data.issuperset(node.inputs):
            data.add(index)
        is_by_token = bool(kind.batch) and kind.shape[:2] == rows and kind.split != 1
        begins = is_by_token and node.op == "embedding" and len(kind.shape) == 3
        if not begins and nodes.isdisjoint(node.inputs):
            continue
        if _may_refuse(graph, index):
            return None
        if node.op == "count" and len(node.inputs) == 2 and _is_mask(graph, node.inputs[1]):
            counts.add(index)
            masks.append(node.inputs[1])
            continue
        if not is_by_token or not _reads_no_later_token(graph, index):
            return None
        if node.op == "expert_linear" and graph.layer_format(index) is Format.INT8:
            return None  # The padding's routes share blocks, and so scales, with the others.
        if node.op == "add_gradient" and not nodes.isdisjoint(node.inputs[1:]):
            mask = _zero_outside(graph, node.inputs[2])
            if mask is None or node.inputs[1] not in nodes:
                return None
            masks.append(mask)
        if checked := _checked_ids(graph, node):
            ids.append(checked)
        if index != graph.loss and node.op == "where" and kind.shape == rows:
            condition, chosen, other = node.inputs
            if graph.nodes[chosen].op == "constant" and graph.nodes[chosen] == graph.nodes[other]:
                continue  # `expand_as` reads only the shape.
            is_mask = condition in data and _is_mask(graph, condition)
            if is_mask and other not in nodes and not _reaches_the_loss(graph, index):
                masks.append(condition)  # of a metric
                continue
        nodes.add(index)

    if graph.loss not in nodes or not data.issuperset([*masks, *(each.node for each in ids)]):
        return None
    unneeded = set(range(len(graph.nodes))).difference(needed)
    if any(nodes.intersection(graph.nodes[index].inputs) for index in unneeded):
        return None  # Only the model's output reads these, and they need whole rows.
    if (limit := magnitudes.weight_limit(graph, nodes)) is None:
        return None
    head = _head(graph, nodes, readers)
    return Skippable(
        rows[1],
        unit,
        frozenset(nodes),
        head,
        _unit(precision.output),
        frozenset(counts),
        tuple(sorted(set(masks))),
        tuple(ids),
        limit,
    )


def _unit(format: Format) -> int:
    """How many tokens stay together in a weight's gradient."""
    return int8.BLOCK if format is Format.INT8 else LANES


def _is_zero(graph: Graph, index: int) -> bool:
    node = graph.nodes[index]
    return node.op == "constant" and not graph.constants[node.ints[0]].array().any()


def _is_mask(graph: Graph, index: int) -> bool:
    return graph.types[index] == graph.types[graph.mask]


def _zero_outside(graph: Graph, index: int) -> int | None:
    """A mask of the tokens outside which a finite node is zero, if it has one as a factor."""
    node = graph.nodes[index]
    if _is_mask(graph, index):
        return index
    has_tokens = graph.types[index].shape[:2] == graph.types[graph.mask].shape
    if not has_tokens or node.op not in ("multiply", "reshape", "detach"):
        return None
    masks = (_zero_outside(graph, source) for source in node.inputs)
    return next((mask for mask in masks if mask is not None), None)


def _may_refuse(graph: Graph, index: int) -> bool:
    """Whether a node checks its values as it runs, so that leaving some out could hide an error."""
    node = graph.nodes[index]
    if node.op in ("index", "count"):
        return not _is_below(graph, node.inputs[0], node.ints[0])
    if node.op == "expert_linear":
        return not _is_below(graph, node.inputs[2], node.ints[0])
    if node.op == "attention":
        return len(node.floats) > 2  # It has a finite mask.
    return node.op in ("integer", "sum", "cumsum") and graph.types[index].dtype == "int32"


def _is_below(graph: Graph, index: int, count: int) -> bool:
    """Whether a node's values are known to be indices into `count` things."""
    node = graph.nodes[index]
    if node.op in ("reshape", "index"):
        return _is_below(graph, node.inputs[0], count)
    return node.op == "top" and graph.types[node.inputs[0]].shape[node.ints[0]] <= count


def _reaches_the_loss(graph: Graph, index: int) -> bool:
    return index in needed_nodes(graph.nodes, [graph.loss])


def _reads_no_later_token(graph: Graph, index: int) -> bool:
    node, kind = graph.nodes[index], graph.types[index]
    op = ops.OPS[node.op]
    if node.op == "cross_entropy" or isinstance(op, ops.elementwise.Elementwise):
        return True
    return op.is_local(node, [graph.types[i] for i in node.inputs], kind)


def _checked_ids(graph: Graph, node: Node) -> Ids | None:
    if node.op == "embedding":
        return Ids(node.inputs[0], graph.types[node.inputs[1]].shape[0])
    if node.op == "cross_entropy":
        return Ids(node.inputs[1], graph.types[node.inputs[0]].shape[-1])
    return None


def _head(graph: Graph, nodes: set[int], readers: Counter[int]) -> frozenset[int]:
    """The output layer and the nodes after it, if each token goes through them alone."""
    if len(graph.output_layers) != 1 or not graph.output_layers <= nodes:
        return frozenset()
    (layer,) = graph.output_layers
    if readers[graph.nodes[layer].inputs[0]] > 1:
        return frozenset()
    head = frozenset(index for index in nodes if index >= layer)
    if any(i not in head and head.intersection(x.inputs) for i, x in enumerate(graph.nodes)):
        return frozenset()  # A metric reads the logits.
    for index in head - {layer}:
        node = graph.nodes[index]
        op, types = ops.OPS[node.op], [graph.types[i] for i in node.inputs]
        reads_earlier_tokens = op.cached(node, types) or op.carried(node, types)
        if reads_earlier_tokens or node.op in ("dropout", "positions", "add_gradient"):
            return frozenset()
        if not nodes.intersection(node.inputs) <= head:
            return frozenset()
    return head
