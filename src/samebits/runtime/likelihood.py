"""Lists the cross-entropies in a graph's loss, each with the targets that it counts."""

from collections.abc import Set
from typing import NamedTuple

from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.graph.graph import Graph, learning_nodes, needed_nodes
from samebits.graph.nodes import Node
from samebits.graph.ops import OPS
from samebits.graph.ops.elementwise import Elementwise


class Mask(NamedTuple):
    """A mask that keeps the targets at which a node is not 0, or with `keeps_zeros`, is 0."""

    node: int
    keeps_zeros: bool = False
    shape: tuple[int, ...] = ()  # of one that every row shares
    row: tuple[int, ...] = ()  # the shape over which that is spread


class Term(NamedTuple):
    """A cross-entropy, over the targets that all its `masks` keep.

    They are None if the loss leaves out targets in a way that no mask describes.
    """

    node: int
    logits: int
    masks: tuple[Mask, ...] | None


def has_frozen_output(graph: Graph) -> bool:
    if graph.output is None:
        return False
    trainable = {info.name for info in graph.parameters if info.trainable}
    return bool(trainable) and trainable.isdisjoint(read_by(graph, graph.output, "parameter"))


def read_by(graph: Graph, index: int, op: str) -> dict[str, int]:
    """The parameters or the inputs that a node's value is computed from, by name."""
    needed = needed_nodes(graph.value_nodes, [index])
    return {graph.nodes[i].name: i for i in needed if graph.nodes[i].op == op}


def terms(graph: Graph) -> list[Term]:
    """Each likelihood that the loss could stand for.

    A float field that multiplies a cross-entropy may be a mask, or an advantage that happens to be
    0. So it gives another term, without the targets at which it is 0.
    """
    weights = [each.node for each in graph.metrics if each.floor is not None]
    sure = {name for node in weights for name in read_by(graph, node, "input")}
    floats = [name for name, field in graph.fields.items() if field.dtype == "float32"]
    readings = [sure, *(sure | {name} for name in floats), sure.union(floats)]
    found = (term_of(graph, index, masks) for index in entropies(graph) for masks in readings)
    return list(dict.fromkeys(found))


def entropies(graph: Graph) -> list[int]:
    """The cross-entropies that train on the data's targets, and not on a teacher's best tokens."""
    learning = sorted(learning_nodes(graph.nodes, graph.types, graph.loss))
    every = (index for index in learning if graph.nodes[index].op == "cross_entropy")
    return [i for i in every if not read_by(graph, given_targets(graph, i), "parameter")]


def term_of(graph: Graph, entropy: int, float_masks: Set[str]) -> Term:
    """`float_masks` names the float fields whose zeros leave out targets."""
    nodes, types = graph.nodes, graph.types
    logits, targets = nodes[entropy].inputs[0], nodes[nodes[entropy].inputs[1]]
    if (masks := _later_masks(graph, entropy, float_masks)) is None:
        return Term(entropy, logits, None)
    if types[graph.mask].size == types[entropy].size:
        masks.add(Mask(graph.mask))
    # nn.cross_entropy puts a constant in place of each target that it leaves out.
    replaced = targets.op == "where" and nodes[targets.inputs[2]].op == "constant"
    if replaced and types[targets.inputs[0]].batch:
        masks.add(Mask(targets.inputs[0]))
    return Term(entropy, logits, tuple(sorted(masks)))


def given_targets(graph: Graph, entropy: int) -> int:
    """The targets of a cross-entropy, before any were replaced since they don't count."""
    targets = graph.nodes[entropy].inputs[1]
    while graph.nodes[targets].op == "where":
        targets = graph.nodes[targets].inputs[1]
    return targets


def keeps_all(graph: Graph, mask: Mask) -> bool:
    """Whether a mask keeps every target whatever the data, as that of a loss without one does."""
    values = _constants(graph, mask.node)
    return bool(values) and all(((x == 0) == mask.keeps_zeros).all() for x in values)


def _later_masks(graph: Graph, entropy: int, floats: Set[str]) -> set[Mask] | None:
    """The masks on every path from a cross-entropy to the loss. None if others may apply too."""
    nodes, types = graph.nodes, graph.types
    passed: dict[int, set[Mask]] = {entropy: set()}  # for nodes that have a value for each target
    at_the_ends = []
    for index in needed_nodes(nodes, [graph.loss]):
        node = nodes[index]
        before = [passed[i] for i in node.inputs if i in passed]
        if not before or _constants(graph, index):
            continue
        if node.op in ("slice", "matmul"):
            return None
        in_place = node.op == "reshape" or isinstance(OPS[node.op], Elementwise)
        if not in_place or types[index].size != types[entropy].size:
            at_the_ends += before
        elif node.op == "multiply":  # One factor of 0 is enough.
            factors = (_factors(graph, i, index, floats) for i in node.inputs if i not in passed)
            passed[index] = set().union(*factors, *before)
        else:
            passed[index] = set.intersection(*before) | _condition(graph, index, floats)
    at_the_ends += [passed[graph.loss]] if graph.loss in passed else []
    return set.intersection(*at_the_ends) if at_the_ends else set()


def _factors(graph: Graph, index: int, like: int, floats: Set[str]) -> set[Mask]:
    """The masks in an operand of the product `like`: itself, or its own factors."""
    node = graph.nodes[index]
    if mask := _as_mask(graph, index, like, floats):
        return {mask}
    if graph.types[index].size != graph.types[like].size:
        return set()
    if node.op == "where":
        return _condition(graph, index, floats, only_zeros=True)
    factors = {"multiply": 2, "divide": 1, "reshape": 1, "detach": 1}.get(node.op, 0)
    return {mask for i in node.inputs[:factors] for mask in _factors(graph, i, index, floats)}


def _condition(graph: Graph, index: int, floats: Set[str], only_zeros: bool = False) -> set[Mask]:
    """The mask of a `where` that puts a constant in place of some values."""
    node = graph.nodes[index]
    if node.op != "where" or not (mask := _as_mask(graph, node.inputs[0], index, floats)):
        return set()
    for keeps_zeros, branch in zip((True, False), node.inputs[1:], strict=True):
        values = _constants(graph, branch)
        if values and not (only_zeros and any(each.any() for each in values)):
            return {mask._replace(keeps_zeros=keeps_zeros)}
    return set()


def _constants(graph: Graph, index: int) -> list[Array]:
    """The constants that a node only lays out or chooses among, as `zeros_like` does, if any."""
    node = graph.nodes[index]
    if node.op == "constant":
        return [graph.constants[node.ints[0]].array()]
    if node.op in ("reshape", "detach"):
        return _constants(graph, node.inputs[0])
    if node.op == "where" and (first := _constants(graph, node.inputs[1])):
        second = _constants(graph, node.inputs[2])
        return first + second if second else []
    return []


def _first_alike(graph: Graph, index: int) -> int:
    """The first node that is computed as this one is, since a loss may spell a mask twice."""
    firsts: list[int] = []
    known: dict[Node, int] = {}
    for at, node in enumerate(graph.nodes[: index + 1]):
        alike = replace(node, inputs=tuple(firsts[i] for i in node.inputs), layer="")
        firsts.append(known.setdefault(alike, at))
    return firsts[index]


def _as_mask(graph: Graph, index: int, like: int, floats: Set[str]) -> Mask | None:
    """An operand of `like` that is fixed, or that the batch alone decides for each target.

    Of the batch's float fields, it may read only those named in `floats`.
    """
    kind = graph.types[index]
    if kind.size == 1 or read_by(graph, index, "parameter"):
        return None
    if not kind.batch:
        return Mask(index, shape=kind.shape, row=graph.types[like].shape[1:])
    fields = read_by(graph, index, "input").items()
    is_a_mask = all(name in floats or graph.types[i].dtype != "float32" for name, i in fields)
    if not is_a_mask or kind.size != graph.types[like].size:
        return None
    return Mask(_first_alike(graph, index))
