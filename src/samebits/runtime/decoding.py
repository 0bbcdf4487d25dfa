"""Finds the part of a training graph that can be run a few tokens at a time, to generate.

That is possible when only causal attention and recurrences look across positions. Every other
operation then does the same arithmetic on a token whatever is around it, so the logits equal
training's.
"""

from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.errors import Refused
from samebits.graph.graph import PRODUCTS, Graph, needed_nodes
from samebits.graph.ops import OPS
from samebits.graph.ops.base import require

SLOTS = 32  # prompts that one replica decodes together
_OTHER_LOGITS = (
    "This model can't generate, because what it gives to its first loss function is not the "
    "logits of its cross-entropy. Export it, or train it with the cross-entropy first."
)
_NO_LANGUAGE_MODEL = "This model can't generate, because it is not a language model."


def cache_bytes(graph: Graph, capacity: int) -> int:
    """What a decoder keeps for one sequence of up to `capacity` tokens."""
    nodes = (node for node in graph.nodes if node.op in OPS)
    states = sum(OPS[x.op].carried(x, [graph.types[i] for i in x.inputs]) for x in nodes)
    operands = PRECISIONS[graph.precision].attention
    number = operands.dtype.itemsize * (2 if operands == Format.INT8 else 1)  # with its bands
    return 4 * states + capacity * graph.cached * number


def prefix_bytes(weight_bytes: int) -> int:
    """The most that a loaded model keeps of recent prefixes."""
    return max(256 << 20, weight_bytes // 8)


def position_limit(graph: Graph) -> int | None:
    """How many positions the model has a table of vectors for, or None if it has no such table."""
    nodes, limits = graph.nodes, []
    for node in nodes:
        if node.op not in ("embedding", "index"):
            continue
        ids, first = nodes[node.inputs[0]], 0
        if ids.op == "reshape":
            ids = nodes[ids.inputs[0]]
        elif (ids.op, ids.name) == ("integer", "add") and nodes[ids.inputs[1]].op == "constant":
            first = int(graph.constants[nodes[ids.inputs[1]].ints[0]].array().max())
            ids = nodes[ids.inputs[0]]
        if ids.op == "positions":
            count = node.ints[0] if node.op == "index" else graph.types[node.inputs[1]].shape[0]
            limits.append(count - first)
    return min(limits, default=None)


def vocabulary(graph: Graph) -> int:
    """How many tokens the model chooses from. Raises Refused unless it can generate."""
    return graph.types[decoded_path(graph)[-1]].shape[-1]


def tokens_field(graph: Graph) -> str:
    """The field of the data that the model takes its tokens from."""
    return graph.nodes[needed_nodes(graph.nodes, decoded_path(graph)[:1])[0]].name


def logits_node(graph: Graph) -> int:
    """The model's output, before its loss flattened it or dropped its last position."""
    nodes, index = graph.nodes, graph.output
    if index is None:
        raise Refused(f"{_NO_LANGUAGE_MODEL} No logits are marked with nn.output.")
    while nodes[index].op in ("reshape", "slice"):
        (source,) = nodes[index].inputs
        shape = graph.types[source].shape
        if nodes[index].op == "slice" and nodes[index].ints != (1, 0, shape[1] - 1, 1):
            break
        index = source
    return index


def decoded_path(graph: Graph) -> list[int]:
    """The node of the tokens, and then the nodes that lead from it to the logits."""
    nodes, types, logits = graph.decoded_nodes, graph.types, logits_node(graph)
    needed = needed_nodes(nodes, [logits])
    sources = [i for i in needed if nodes[i].op == "input"]
    require(
        [(types[i].dtype, len(types[i].shape)) for i in sources] == [("int32", 2)]
        and len(types[logits].shape) == 3,
        f"{_NO_LANGUAGE_MODEL} It must make logits of shape [batch, length, vocabulary] "
        "from one array of tokens of shape [batch, length], and nothing else.",
    )
    _require_logits(graph, logits)
    readers = [i for i in needed if sources[0] in nodes[i].inputs]
    match [(nodes[i].op, nodes[i].ints) for i in readers]:
        case [("slice", (1, 0, _, 1))]:  # The model drops the last token itself.
            sources += readers
    path = [i for i in needed if i not in sources]
    for index in path:
        require(
            not types[index].batch or _by_position(graph, index, types[sources[-1]].shape),
            f"This model can't generate, because a {nodes[index].op} in "
            f"{nodes[index].layer or 'it'} looks across positions. Only causal nn.attention, "
            "nn.causal_conv and nn.gated_delta_rule may do so. Keep tensors as "
            "[batch, length, ...], and take positions from nn.positions.",
        )
    return [sources[-1], *path]


def _require_logits(graph: Graph, output: int) -> None:
    """If the loss has cross-entropies for each token, one must take the output's own layer."""
    nodes, types = graph.nodes, graph.types

    def last_product(index: int) -> int | None:
        return max(
            (i for i in needed_nodes(nodes, [index]) if nodes[i].op in PRODUCTS), default=None
        )

    entropies = (i for i in needed_nodes(nodes, [graph.loss]) if nodes[i].op == "cross_entropy")
    tables = {types[node.inputs[1]].parameter for node in nodes if node.op == "embedding"}
    tokens = {info.rows for info in graph.parameters if info.name in tables}
    logits = [nodes[i].inputs[0] for i in entropies if types[i].size > graph.batch]
    fits = types[output].shape[-1] in tokens  # Then a head with other classes says nothing.
    layers = [last_product(i) for i in logits if types[i].shape[-1] in tokens or not fits]
    require(not layers or last_product(output) in layers, _OTHER_LOGITS)


def _by_position(graph: Graph, index: int, tokens: tuple[int, ...]) -> bool:
    node, kind = graph.decoded_nodes[index], graph.types[index]
    if kind.shape[:2] != tokens or kind.split == 1:
        return False
    return OPS[node.op].is_local(node, [graph.types[i] for i in node.inputs], kind)
