"""Which nodes depend on the batch alone, and which hold its raw numbers."""

from collections.abc import Sequence

from samebits.graph.nodes import Node, Type

_BOUNDED = ("norm", "softmax", "sigmoid", "tanh", "sin", "cos")  # operations, or their kinds
_MASKING = ("where", "multiply", "attention", "take")


def takes_only_a_shape(nodes: Sequence[Node], node: Node) -> bool:
    """Whether a node ignores the values of its first input, as in `expand_as`."""
    if node.op != "where":
        return node.op == "positions"
    chosen, other = (nodes[i] for i in node.inputs[1:])
    return chosen.op == "constant" and chosen == other


def data_nodes(nodes: Sequence[Node]) -> set[int]:
    """The nodes whose values depend on no weight and on no dropout."""
    found: set[int] = set()
    for index, node in enumerate(nodes):
        read = node.inputs[1:] if takes_only_a_shape(nodes, node) else node.inputs
        if node.op not in ("parameter", "dropout") and found.issuperset(read):
            found.add(index)
    return found


def raw_padding(nodes: Sequence[Node], types: Sequence[Type]) -> frozenset[int]:
    """The nodes in which masked tokens may be far larger than the others, since the data says so.

    Those come from a float field with no norm in between, in a model that masks anything.
    """
    data = data_nodes(nodes)
    of_fields: set[int] = set()  # those of the data that read a field's values
    raw: set[int] = set()
    masks = False
    for index, (node, kind) in enumerate(zip(nodes, types, strict=True)):
        if takes_only_a_shape(nodes, node):
            continue
        reads_a_field = node.op == "input" or not of_fields.isdisjoint(node.inputs)
        if index in data and reads_a_field:
            of_fields.add(index)
        elif reads_a_field and node.op in _MASKING:
            masks = True
        name = node.name if node.op in ("activation", "function") else node.op
        is_raw = node.op == "input" or not raw.isdisjoint(node.inputs)
        if is_raw and kind.dtype == "float32" and name not in _BOUNDED:
            raw.add(index)
    return frozenset(raw if masks else ())
