"""Chooses which of a model's values backward computes again, so that they needn't be kept.

A block is one item of a module list, such as a transformer's layer. One number from 0 to 1,
`recompute`, gives every block a `Level`. As it rises, the blocks go up a level in turn, so what
costs least for each byte goes first. At 1, a large output layer's logits are recomputed too.
Beyond 1, that layer packs its weights again for each chunk of tokens, and the excess is the share
of the blocks that don't even keep their inputs.
See journal/selective-recomputation.md.
"""

import re
from enum import IntEnum
from itertools import groupby
from typing import NamedTuple

from samebits.graph import ops
from samebits.graph.cuts import Segment
from samebits.graph.graph import Graph
from samebits.runtime.passes.lean_logits import large_output_layers

# A product counts as cheap if an element of its result takes less than this part of the arithmetic
# that is usual in its block. A low-rank adapter's does, and so does a recurrence's.
_CHEAP_PRODUCT = 0.25
_BACKWARD_READS_NO_INPUT = frozenset({"add", "subtract", "reshape", "transpose", "dropout"})


class Level(IntEnum):
    """What a block recomputes, beside all that the lower levels do."""

    NOTHING = 0
    CHEAP_VALUES = 1  # such as norms, gates and convolutions
    PRODUCTS = 2
    ATTENTION_OPERANDS = 3  # which in bfloat16 free half as many bytes for the same work
    ATTENTION = 4  # which leaves only the block's inputs


class Block(NamedTuple):
    """Backward lowers the `repeated` nodes again, and `dead_calls` drops what nothing reads.

    A `kept` node's readers still get its value from the forward pass. It is repeated only so that
    its own backward calls read the new values of its inputs.
    """

    repeated: tuple[int, ...]
    kept: frozenset[int]


def blocks_of(graph: Graph, segment: Segment) -> list[range]:
    """The segment's nodes, by the item of a module list that they are in."""

    def item(index: int) -> str | None:
        found = re.match(r"(\w+\.)*?\d+\b", graph.nodes[index].layer)
        return found and found[0]

    inside = range(segment.start.node, segment.end.node)
    runs = (list(run) for name, run in groupby(inside, item) if name)
    return [range(run[0], run[-1] + 1) for run in runs]


def recomputed_blocks(graph: Graph, segment: Segment, recompute: float) -> list[Block]:
    """The segment's blocks that recompute anything. Earlier ones go up a level first."""
    blocks, computed = blocks_of(graph, segment) if recompute else [], set(segment.nodes)
    levels = round(min(recompute, 1) * Level.ATTENTION * len(blocks))
    level, higher = divmod(levels, max(len(blocks), 1))
    return [
        _block(graph, [x for x in nodes if x in computed], Level(level + (number < higher)))
        for number, nodes in enumerate(blocks if level else blocks[:higher])
    ]


def second_forward(graph: Graph, segment: Segment, recompute: float) -> list[range]:
    """The first blocks, which run forward once more when later ones have freed their inputs."""
    blocks = blocks_of(graph, segment) if recompute > 1 else []
    return blocks[: round((recompute - 1) * len(blocks))]


def computed_twice(graph: Graph, segment: Segment, recompute: float) -> list[int]:
    """The nodes whose second calls take time. A block's last product is seldom among them."""
    found = []
    for block in recomputed_blocks(graph, segment, recompute):
        read: set[int] = set()
        for index in reversed(block.repeated):
            is_needed = index in read and index not in block.kept
            if is_needed:
                found.append(index)
            if is_needed or graph.nodes[index].op not in _BACKWARD_READS_NO_INPUT:
                read.update(graph.nodes[index].inputs)
    if recompute == 1:
        layers = (x for x in large_output_layers(graph) if x in segment.nodes)
        found += (x for x in layers if graph.types[graph.nodes[x].inputs[1]].learns)
    return found


def product_flops(graph: Graph, index: int) -> int:
    """Of a node's products for the whole batch, forward and backward."""
    node = graph.nodes[index]
    if node.op not in ops.OPS:
        return 0
    return ops.OPS[node.op].flops(node, [graph.types[i] for i in node.inputs], graph.types[index])


def _block(graph: Graph, nodes: list[int], level: Level) -> Block:
    attention = frozenset(index for index in nodes if graph.nodes[index].op == "attention")
    others = tuple(index for index in nodes if index not in attention)
    if level == Level.CHEAP_VALUES:
        return Block(others, _dear_products(graph, others))
    if level == Level.PRODUCTS:
        return Block(others, frozenset())
    if level == Level.ATTENTION_OPERANDS:
        return Block(tuple(nodes), attention)
    return Block(tuple(nodes), frozenset())


def _dear_products(graph: Graph, nodes: tuple[int, ...]) -> frozenset[int]:
    flops = {index: count for index in nodes if (count := product_flops(graph, index))}
    usual = sum(flops.values()) / max(sum(graph.types[index].size for index in flops), 1)
    return frozenset(x for x in flops if flops[x] >= _CHEAP_PRODUCT * usual * graph.types[x].size)
