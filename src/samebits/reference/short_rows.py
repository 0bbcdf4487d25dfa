"""Shorter rows for the check of a large import, where they give the same graph as the job's.

One row of 8,192 tokens would take a 9B model an hour in float32, and its logits alone 30 GiB.
See journal/large-imports.md.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.graph.graph import Graph
from samebits.graph.nodes import Field, Node

MOST_FLOPS = 4e12  # of a row that is checked whole
LEAST_TOKENS = 256  # several of the chunks and tiles in which either side goes along a row


def short_fields(graph: Graph, fields: Mapping[str, Field]) -> dict[str, Field] | None:
    """A language model's fields for shorter rows. None if its own are cheap enough.

    The rows stay twice as long as any window of attention that the job's rows outgrow.
    """
    length = fields["inputs"].shape[0]
    windows = [size for node in graph.nodes if node.op == "attention" for size in node.ints[2:3]]
    short = max([LEAST_TOKENS, *(2 * size for size in windows if size < length)])
    if graph.flops <= MOST_FLOPS or short >= length:
        return None
    if any(field.shape != (length,) for field in fields.values()):
        return None
    return {name: replace(field, shape=(short,)) for name, field in fields.items()}


def differ_only_in_length(long: Graph, short: Graph) -> bool:
    """Whether they have the same operations, settings and constants, on rows of two lengths."""
    lengths = long.fields["inputs"].shape[0], short.fields["inputs"].shape[0]

    def are_alike(first: Node, second: Node) -> bool:
        if first.op not in ("reshape", "expand") or len(first.ints) != len(second.ints):
            return first == second
        sizes = zip(first.ints, second.ints, strict=True)
        scaled = all(a == b or a * lengths[1] == b * lengths[0] for a, b in sizes)
        return scaled and replace(first, ints=second.ints) == second

    if len(long.nodes) != len(short.nodes) or not all(map(are_alike, long.nodes, short.nodes)):
        return False
    return replace(long, nodes=short.nodes, fields=short.fields) == short


def cut_to(length: int, batch: Mapping[str, Array]) -> dict[str, Array]:
    """`length` tokens of each row: its first ones, or those around its first target."""
    counted = (batch["targets"] >= 0) & batch.get("mask", True)
    starts = np.clip(counted.argmax(1) - length // 2, 0, counted.shape[1] - length)
    places = starts[:, None] + np.arange(length)
    return {name: np.take_along_axis(rows, places, 1) for name, rows in batch.items()}
