"""The fixed shards of a run's state. The spec alone decides them, so every host knows them."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from samebits.graph.blocks import Block, BlockRun, blocks_of
from samebits.graph.nodes import ParameterInfo
from samebits.optim import matrices, optimizer
from samebits.optim.optimizer import Floats
from samebits.spec import Spec

MOST_BLOCKS = 256  # in a shard that Muon doesn't update: about 4M values
MOST_SHARED = 1 << 20  # values in a shard of several matrices. Each shard is a file in every step.


class StateShard(NamedTuple):
    """Consecutive blocks of one parameter, which can be updated without any others.

    Its gradient has a term for each leaf and each of the graph's `uses` that are listed here.
    """

    number: int
    info: ParameterInfo
    blocks: BlockRun
    uses: tuple[int, ...]

    @property
    def rows(self) -> slice:
        return self.blocks.rows

    @property
    def shape(self) -> tuple[int, ...]:
        return self.rows.stop - self.rows.start, *self.info.shape[1:]

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def within(self, start: int, stop: int) -> slice:
        """Where those rows of the parameter are in an array of this shard's."""
        return slice(start - self.rows.start, stop - self.rows.start)

    def by_block(self, state: Sequence[Floats]) -> dict[Block, list[Floats]]:
        return {x: [array[self.within(x.start, x.stop)] for array in state] for x in self.blocks}


def shards_of(spec: Spec) -> list[StateShard]:
    """All shards, in the order of their blocks. Frozen parameters have some too, with no uses."""
    uses: dict[str, list[int]] = {}
    for number, use in enumerate(spec.graph.uses):
        uses.setdefault(use.parameter, []).append(number)
    blocks = blocks_of(spec.graph)
    shards: list[StateShard] = []
    for info in spec.graph.parameters:
        for run in _cut(spec, info, blocks[info.name]):
            shards.append(StateShard(len(shards), info, run, tuple(uses.get(info.name, ()))))
    return shards


def _cut(spec: Spec, info: ParameterInfo, blocks: BlockRun) -> Iterator[BlockRun]:
    if optimizer.is_muon(spec, info):
        firsts = _grouped(info, blocks, _between_matrices(spec, info, blocks))
    else:
        firsts = list(range(0, len(blocks), MOST_BLOCKS))
    for first, stop in zip(firsts, [*firsts[1:], len(blocks)], strict=True):
        yield blocks[first:stop]


def _between_matrices(spec: Spec, info: ParameterInfo, blocks: BlockRun) -> list[int]:
    """The blocks that begin with a matrix. Experts that share a block stay together."""
    starts = [matrix.start for matrix in matrices.matrices_of(spec.graph, info)]
    places = map(blocks.place_of, starts)
    return [at for at, start in zip(places, starts, strict=True) if blocks[at].start == start]


def _grouped(info: ParameterInfo, blocks: BlockRun, firsts: list[int]) -> list[int]:
    """Those of the `firsts` that begin a shard, if each takes as many matrices as fit."""
    most_rows, kept = MOST_SHARED // info.shape[1], firsts[:1]
    for first, stop in zip(firsts[1:], [*firsts[2:], len(blocks)], strict=False):
        if blocks[stop - 1].stop - blocks[kept[-1]].start > most_rows:
            kept.append(first)
    return kept
