"""Finds in a graph the cross-entropy that is its model's likelihood, and the targets that count."""

from typing import NamedTuple

from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.graph.graph import Graph, learning_nodes, needed_nodes
from samebits.graph.nodes import Node
from samebits.graph.ops import OPS
from samebits.graph.ops.elementwise import Elementwise

# What a sum of weights is made with: slices, comparisons, a clamp or an epsilon, and a mean.
_OF_A_COUNT = (
    {"input", "constant", "reshape", "slice", "transpose", "detach", "sum"}
    | {"less", "less_equal", "equal", "where"}
    | {"add", "multiply", "divide"}
)


class Mask(NamedTuple):
    """It keeps the targets at which a node's value is not 0, or those at which it is."""

    node: int
    keeps_zeros: bool = False
    shape: tuple[int, ...] = ()  # of one that every row shares
    row: tuple[int, ...] = ()  # the shape over which that is spread


class Masked(NamedTuple):
    node: int
    masks: list[Mask]


def require_trained_output(graph: Graph) -> None:
    if has_frozen_output(graph):
        raise Refused(
            "What this model gives to its first loss function comes from layers that it never "
            "trained, such as a frozen reference's. Export the run, or load its state_dict, and "
            "use the part that trained."
        )


def has_frozen_output(graph: Graph) -> bool:
    if graph.output is None:
        return False
    trainable = {info.name for info in graph.parameters if info.trainable}
    return bool(trainable) and trainable.isdisjoint(read_by(graph, graph.output, "parameter"))


def read_by(graph: Graph, index: int, op: str) -> dict[str, int]:
    """The parameters or the inputs that a node is computed from, by name."""
    needed = needed_nodes(graph.nodes, [index])
    return {graph.nodes[i].name: i for i in needed if graph.nodes[i].op == op}


def likelihood(graph: Graph) -> Masked | None:
    """The first cross-entropy of the model's output, unless its targets aren't the loss's."""
    entropies = entropies_of_the_output(graph)
    return with_its_masks(graph, entropies[0]) if entropies else None


def entropies_of_the_output(graph: Graph) -> list[int]:
    """The first whose targets are given, and then the others of the same logits."""
    nodes = graph.nodes

    def logits_of(entropy: int) -> int:
        index = nodes[entropy].inputs[0]
        while nodes[index].op in ("reshape", "slice", "transpose"):
            index = nodes[index].inputs[0]
        return index

    every = (i for i, node in enumerate(nodes) if node.op == "cross_entropy")
    given = [i for i in every if _has_given_targets(graph, i)]
    own = (i for i in given if graph.output in needed_nodes(nodes, nodes[i].inputs[:1]))
    if (first := next(own, None)) is None:
        return []
    others = set(learning_nodes(nodes, graph.types, graph.loss)) - {first}
    return [first, *(i for i in given if i in others and logits_of(i) == logits_of(first))]


def with_its_masks(graph: Graph, index: int) -> Masked | None:
    """A cross-entropy as a likelihood, if it can be one."""
    nodes, types = graph.nodes, graph.types
    if has_frozen_output(graph) or _is_a_chunk(graph, index):
        return None
    if (masks := _later_masks(graph, index)) is None:
        return None
    if types[graph.mask].size == types[index].size:
        masks.add(Mask(graph.mask))
    targets = nodes[nodes[index].inputs[1]]
    # nn.cross_entropy puts a constant in place of each target that it leaves out.
    replaced = targets.op == "where" and nodes[targets.inputs[2]].op == "constant"
    if replaced and types[targets.inputs[0]].batch:
        masks.add(Mask(targets.inputs[0]))
    return Masked(index, sorted(masks))


def _has_given_targets(graph: Graph, index: int) -> bool:
    """Unlike a teacher's best tokens. Which of them count may still depend on the model."""
    targets = graph.nodes[index].inputs[1]
    while graph.nodes[targets].op == "where":
        targets = graph.nodes[targets].inputs[1]
    return not read_by(graph, targets, "parameter")


def _is_a_chunk(graph: Graph, index: int) -> bool:
    """Whether it takes a part of a field's targets, and other cross-entropies the rest."""
    nodes, types = graph.nodes, graph.types
    fields = read_by(graph, nodes[index].inputs[1], "input")
    # A row's first token is no target, if the model shifts them itself.
    in_part = {
        name for name, i in fields.items() if types[index].size < types[i].size - graph.batch
    }
    trained = learning_nodes(nodes, types, graph.loss)
    others = [i for i in trained if i != index and nodes[i].op == "cross_entropy"]
    for name in in_part:
        sizes = [
            types[i].size for i in others if name in read_by(graph, nodes[i].inputs[1], "input")
        ]
        if sizes and types[index].size + sum(sizes) <= types[fields[name]].size:
            return True
    return False


def _later_masks(graph: Graph, entropy: int) -> set[Mask] | None:
    """Those on every way from a cross-entropy to the loss. None if others may leave out targets."""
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
            factors = (_factors(graph, i, index) for i in node.inputs if i not in passed)
            passed[index] = set().union(*factors, *before)
        else:
            passed[index] = set.intersection(*before) | _condition(graph, index)
    at_the_ends += [passed[graph.loss]] if graph.loss in passed else []
    return set.intersection(*at_the_ends) if at_the_ends else set()


def _factors(graph: Graph, index: int, like: int) -> set[Mask]:
    """The masks in an operand of the product `like`: itself, or its own factors."""
    node = graph.nodes[index]
    if mask := _as_mask(graph, index, like):
        return {mask}
    if graph.types[index].size != graph.types[like].size:
        return set()
    if node.op == "where":
        return _condition(graph, index, only_zeros=True)
    factors = {"multiply": 2, "divide": 1, "reshape": 1, "detach": 1}.get(node.op, 0)
    return {mask for i in node.inputs[:factors] for mask in _factors(graph, i, index)}


def _condition(graph: Graph, index: int, only_zeros: bool = False) -> set[Mask]:
    """That of a `where` which puts a constant in place of some values."""
    node = graph.nodes[index]
    if node.op != "where" or not (mask := _as_mask(graph, node.inputs[0], index)):
        return set()
    for keeps_zeros, branch in zip((True, False), node.inputs[1:], strict=True):
        values = _constants(graph, branch)
        if values and not (only_zeros and any(each.any() for each in values)):
            return {mask._replace(keeps_zeros=keeps_zeros)}
    return set()


def _constants(graph: Graph, index: int) -> list[Array]:
    """Those that a node only lays out or chooses among, as `zeros_like` does. Else none."""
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


def _as_mask(graph: Graph, index: int, like: int) -> Mask | None:
    """An operand of `like` that is fixed, or that the batch alone decides for each target.

    Floats of the batch, such as an advantage that may be 0, count only if they are called a mask,
    or are the weights of a mean.
    """
    kind = graph.types[index]
    if kind.size == 1 or read_by(graph, index, "parameter"):
        return None
    if not kind.batch:
        return Mask(index, shape=kind.shape, row=graph.types[like].shape[1:])
    fields = read_by(graph, index, "input").items()
    floats = {i for name, i in fields if graph.types[i].dtype == "float32" and "mask" not in name}
    marks = not floats or floats <= _weights_of_means(graph)
    if not marks or kind.size != graph.types[like].size:
        return None
    return Mask(_first_alike(graph, index))


def _weights_of_means(graph: Graph) -> set[int]:
    """The inputs by whose plain sum the loss divides, unlike by an advantage's spread."""
    nodes, found = graph.nodes, set()
    for division in (nodes[i] for i in needed_nodes(nodes, [graph.loss])):
        if division.op == "divide":
            divisor = needed_nodes(nodes, division.inputs[1:])
            ops = {nodes[i].op for i in divisor}
            if "sum" in ops and ops <= _OF_A_COUNT:
                found |= {i for i in divisor if nodes[i].op == "input"}
    return found
