"""Blocks: the unit of ownership, gradient norm, digest, checksum and checkpoint reads."""

import math
from typing import NamedTuple

from samebits.graph.graph import Graph

BLOCK_ELEMENTS = 16_384


class Block(NamedTuple):
    """Rows `start` to `stop` of a stored parameter.

    `id` counts through the whole model, and `index` through the parameter.
    """

    id: int
    parameter: str
    index: int  # type: ignore[assignment]  # hides tuple.index, which a block has no use for
    start: int
    stop: int


def blocks_of(graph: Graph) -> dict[str, tuple[Block, ...]]:
    """Each parameter's blocks. They follow from shapes alone, and none crosses a grain slice."""
    blocks: dict[str, tuple[Block, ...]] = {}
    first_id = 0
    for info in graph.parameters:
        most = max(1, BLOCK_ELEMENTS // math.prod(info.shape[1:]))
        slice_rows = info.shape[0] // graph.grain if info.split else info.shape[0]
        ranges = [
            (start, min(start + most, edge + slice_rows))
            for edge in range(0, info.shape[0], slice_rows)
            for start in range(edge, edge + slice_rows, most)
        ]
        blocks[info.name] = tuple(
            Block(first_id + index, info.name, index, *rows) for index, rows in enumerate(ranges)
        )
        first_id += len(ranges)
    return blocks
