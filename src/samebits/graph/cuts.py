"""Cuts: the places where a pass over the graph can move from one replica to another.

Only activations cross a cut, and nothing before the cut adds to their gradients. So each such
gradient is one finished sum when it crosses back, and a cut changes no bit.
"""

from typing import NamedTuple

from samebits.graph import ops
from samebits.graph.graph import Graph, learning_nodes, needed_nodes

MOST_CROSSING = 4


class Cut(NamedTuple):
    """The place just before `node`. Backward has finished `use` of the graph's uses by then."""

    node: int
    use: int
    flops: int  # of one row, forward and backward, in all that comes after it
    crossing: tuple[int, ...] = ()  # the nodes whose values cross
    nbytes: int = 0  # of those values, for one row


def find(graph: Graph) -> list[Cut]:
    """In backward's order: the graph's end, the best cut between each two uses, and its start."""
    nodes, types = graph.nodes, graph.types
    needed = set(needed_nodes(nodes, [graph.loss, graph.mask]))
    learning = set(learning_nodes(nodes, types, graph.loss))
    local = local_nodes(graph)
    first_reader: dict[int, int] = {}  # of those that add to the node's gradient
    for index in sorted(learning):
        for source in learning.intersection(nodes[index].inputs):
            first_reader.setdefault(source, index)

    def may_cross(index: int, cut: int) -> bool:
        kind = types[index]
        plain = kind.batch and kind.split is None and kind.dtype == "float32"
        return bool(plain) and index != graph.loss and first_reader.get(index, cut) >= cut

    best: dict[int, Cut] = {}
    live, use, flops = {graph.loss, graph.mask} - local, 0, 0
    for index in sorted(needed, reverse=True):
        node = nodes[index]
        live = live - {index} | set(node.inputs) - local
        use += node.op == "parameter" and index in learning
        if node.op in ops.OPS:
            flops += ops.OPS[node.op].flops(node, [types[i] for i in node.inputs], types[index])
        few = 0 < len(live) <= MOST_CROSSING
        if few and 0 < use < len(graph.uses) and all(may_cross(each, index) for each in live):
            nbytes = 4 * sum(types[each].size for each in live) // graph.batch
            if use not in best or nbytes <= best[use].nbytes:
                best[use] = Cut(index, use, flops // graph.batch, tuple(sorted(live)), nbytes)
    return [Cut(len(nodes), 0, 0), *best.values(), Cut(0, len(graph.uses), flops // graph.batch)]


def local_nodes(graph: Graph) -> set[int]:
    """Those that any replica can compute for itself: from the data alone, or frozen weights."""
    weighted: set[int] = set()
    for index, node in enumerate(graph.nodes):
        if node.op == "parameter" or not weighted.isdisjoint(node.inputs):
            weighted.add(index)
    return {
        index
        for index, kind in enumerate(graph.types)
        if not kind.learns and not (kind.batch and index in weighted)
    }


def nodes_between(graph: Graph, first: Cut, last: Cut) -> list[int]:
    """What forward computes from `first` to `last`, with the earlier local nodes that it reads."""
    needed = needed_nodes(graph.nodes, [graph.loss, graph.mask])
    local, ends = local_nodes(graph), last.node == len(graph.nodes)
    wanted = {index for index in needed if first.node <= index < last.node and index not in local}
    wanted |= {graph.loss, graph.mask} if ends else set()
    wanted.difference_update(first.crossing)
    for index in reversed(needed):
        if index in wanted:
            wanted |= local.intersection(graph.nodes[index].inputs)
    return sorted(wanted)
