"""Blocks: the unit of ownership, gradient norm, digest, checksum and checkpoint reads."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple, overload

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


class _Grid(NamedTuple):
    """How one parameter is divided: into slices of `slice_rows`, and each of those into `per_slice`
    blocks of up to `block_rows`."""

    parameter: str
    first_id: int
    block_rows: int
    slice_rows: int
    per_slice: int

    def first_row(self, index: int) -> int:
        slices, within = divmod(index, self.per_slice)
        return slices * self.slice_rows + within * self.block_rows

    def block(self, index: int) -> Block:
        start, stop = self.first_row(index), self.first_row(index + 1)
        return Block(self.first_id + index, self.parameter, index, start, stop)


class BlockRun(Sequence[Block]):
    """Consecutive blocks of one parameter, which cover its `rows`.

    A large model has millions of blocks, so each is made only when it is asked for.
    """

    __slots__ = ("_grid", "_indices", "rows")

    def __init__(self, grid: _Grid, indices: range) -> None:
        self._grid, self._indices = grid, indices
        self.rows = slice(grid.first_row(indices.start), grid.first_row(indices.stop))

    def __len__(self) -> int:
        return len(self._indices)

    def __iter__(self) -> Iterator[Block]:
        return map(self._grid.block, self._indices)

    @overload
    def __getitem__(self, at: int) -> Block: ...
    @overload
    def __getitem__(self, at: slice) -> "BlockRun": ...
    def __getitem__(self, at: int | slice) -> "Block | BlockRun":
        if not isinstance(at, slice):
            return self._grid.block(self._indices[at])
        if at.step not in (None, 1):
            raise ValueError(f"A run of blocks has no gaps, so its step can't be {at.step}.")
        return BlockRun(self._grid, self._indices[at])

    def place_of(self, row: int) -> int:
        """Which of these blocks has that row of the parameter."""
        slices, within = divmod(row, self._grid.slice_rows)
        index = slices * self._grid.per_slice + within // self._grid.block_rows
        return index - self._indices.start


def blocks_of(graph: Graph) -> dict[str, BlockRun]:
    """Each parameter's blocks. They follow from shapes alone, and none crosses a grain slice."""
    blocks: dict[str, BlockRun] = {}
    first_id = 0
    for info in graph.parameters:
        block_rows = max(1, BLOCK_ELEMENTS // math.prod(info.shape[1:]))
        slices = graph.grain if info.split else 1
        slice_rows = info.shape[0] // slices
        grid = _Grid(info.name, first_id, block_rows, slice_rows, -(-slice_rows // block_rows))
        blocks[info.name] = BlockRun(grid, range(slices * grid.per_slice))
        first_id += len(blocks[info.name])
    return blocks
