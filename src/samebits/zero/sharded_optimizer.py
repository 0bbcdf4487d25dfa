"""The sharded update. A rank holds its own blocks' master weights, moments and gradients.

Start at `ShardedOptimizer.update`. The arithmetic is in optim/, and most of the rest is checksums
that catch memory which changed between steps. The working copy is the host's one copy of the
weights, which forward and backward read.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Array
from samebits.errors import Diverged
from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.optim import clipping, optimizer
from samebits.spec import Spec
from samebits.state import digest, metrics
from samebits.state.blocks import Block
from samebits.store import Manifest, Store
from samebits.zero.all_gather import Checksum, WeightShard
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece
from samebits.zero.summed_gradients import SummedGradients

Reader = Callable[[Store, Manifest, Mapping[int, Sequence[Array]]], None]  # as `read_blocks` is


class _Stretch(NamedTuple):
    """A few blocks that are checked, updated and digested while they are in cache."""

    checksum: Checksum  # of these rows of the working copy
    arrays: list[Array]  # the master weights, then the moments
    gradient: Callable[[], Array]  # if it is trainable
    within: slice  # of the rows that the rank owns of the parameter
    blocks: list[tuple[Block, list[Array]]]
    state_checksums: dict[int, int]  # by index in `arrays`, for all but the working copy

    @property
    def piece(self) -> Piece:
        return self.checksum.stretch

    def renew_checksums(self) -> None:
        self.checksum.renew()
        # Float32 masters are the working copy.
        self.renew_state(first=0 if self.piece.info.downcast else 1)

    def renew_state(self, first: int) -> None:
        for slot in range(first, len(self.arrays)):
            self.state_checksums[slot] = xxh3_64_intdigest(self.arrays[slot].data)

    def check(self, rank: int) -> None:
        """Raises unless every byte is as `renew_checksums` saw it."""
        self.checksum.check()
        self.check_state(rank, first=0)

    def check_state(self, rank: int, first: int) -> None:
        for slot, checksum in self.state_checksums.items():
            if slot >= first and xxh3_64_intdigest(self.arrays[slot].data) != checksum:
                piece, what = self.piece, "moments" if slot else "master weights"
                raise Diverged(
                    f"Rank {rank}'s {what} of {piece.info.name} changed in memory after they were "
                    f"written, somewhere in rows {piece.rows.start} to {piece.rows.stop - 1}. No "
                    "committed step or checkpoint holds the change. Test that host's memory, then "
                    "resume."
                )


class ShardedOptimizer:
    """One rank's shard of the optimizer's state, as in ZeRO.

    Where the working copy is float32, its rows are the master weights, held just once.
    """

    def __init__(
        self, spec: Spec, layout: Layout, rank: int, memory: ZeroMemory, shards: list[WeightShard]
    ) -> None:
        self._spec, self._rank = spec, rank
        pieces = [piece for runs in memory.partition.runs for piece in runs.get(rank, {}).values()]
        self.gradients = SummedGradients(spec.graph, layout.tp, rank, memory, pieces)
        shapes = []
        for piece in pieces:
            info = piece.info
            count = optimizer.slots(spec, info)  # how many arrays to allocate for this piece
            if not info.downcast:
                count -= 1  # the master weights are in the working copy
            shapes.append((count, *piece.shape))
        held = {}
        for piece, space in zip(pieces, _carve(shapes), strict=True):
            name, arrays = piece.info.name, list(space)
            if not piece.info.downcast:
                arrays.insert(0, memory.weights[name][piece.rows])
            held[name] = piece, arrays

        def stretch(checksum: Checksum) -> _Stretch:
            piece, arrays = held[checksum.stretch.info.name]
            rows = piece.within(checksum.stretch.rows.start, checksum.stretch.rows.stop)
            blocks = [
                (block, [array[piece.within(block.start, block.stop)] for array in arrays])
                for block in checksum.stretch.blocks
            ]
            gradient = self.gradients.reader(piece.info.name, rows)
            return _Stretch(checksum, [array[rows] for array in arrays], gradient, rows, blocks, {})

        self._buckets = [[stretch(checksum) for checksum in shard.checksums] for shard in shards]
        self._by_name: dict[str, list[_Stretch]] = {}
        for each in self._stretches():
            self._by_name.setdefault(each.piece.info.name, []).append(each)
        self._gradient_blocks = [
            [
                self.gradients.reader(x.parameter, held[x.parameter][0].within(x.start, x.stop))
                for each in stretches
                for x, _ in each.blocks
            ]
            for stretches in self._buckets
        ]

    def _stretches(self) -> Iterator[_Stretch]:
        return (each for stretches in self._buckets for each in stretches)

    def blocks(self) -> list[tuple[Block, list[Array]]]:
        """Every owned block, with its rows of the master weights and moments."""
        return [block for each in self._stretches() for block in each.blocks]

    def initialize(self, job: Job) -> digest.Partial:
        for each in self._stretches():
            piece = each.piece
            each.arrays[0][:] = job.initial_rows(piece.info, piece.rows.start, piece.rows.stop)
        return self.finish_loading()

    def read(self, store: Store, manifest: Manifest, read: Reader) -> None:
        """Fill the master weights and moments. `finish_loading` must follow."""
        read(store, manifest, {block.id: arrays for block, arrays in self.blocks()})

    def finish_loading(self) -> digest.Partial:
        """Write the working copy and the checksums from new master weights, and digest them."""
        for each in self._stretches():
            if each.piece.info.downcast:
                kernels.convert(each.checksum.values, each.arrays[0])
            each.renew_checksums()
        digests = [self.update(bucket, None) for bucket in range(len(self._buckets))]
        self.frozen_digest = digests[-1]
        return digest.add(digests)

    def squares(self, bucket: int) -> int | None:
        """The sum of squares of the gradients that this bucket finishes."""
        return clipping.add_squares(clipping.squares(x()) for x in self._gradient_blocks[bucket])

    def write_direction(self, decision: optimizer.Decision, name: str, out: Array) -> None:
        """Muon's first stage, on this rank's rows of a matrix. It touches only their momentum."""
        for each in self._by_name[name]:
            each.check_state(self._rank, first=1)
            optimizer.direction(
                self._spec, decision, out[each.within], each.arrays, each.gradient()
            )
            each.renew_state(first=1)

    def layer_squares(self) -> Iterator[tuple[str, metrics.Total]]:
        """What this rank's blocks add to their layers' norms. Ask before the update."""
        for each in self._stretches():
            for block, arrays in each.blocks if each.piece.info.trainable else ():
                gradient = each.gradient()[each.piece.within(block.start, block.stop)]
                yield from metrics.of_block(block.parameter, gradient, arrays[0])

    def update(
        self,
        bucket: int,
        decision: optimizer.Decision | None,
        orthogonalized: Callable[[str], Array] | None = None,
    ) -> digest.Partial:
        """Apply the optimizer's rule to this rank's blocks of one bucket, and return their digest.

        With no `decision`, the blocks are only checked and digested. `orthogonalized` gives this
        rank's rows of a matrix after Muon's second stage.
        """
        digests = []
        for each in self._buckets[bucket]:
            each.check(self._rank)
            if decision and decision.applies:
                info, gradient = each.piece.info, each.gradient()
                if orthogonalized and optimizer.is_muon(self._spec, info):
                    gradient = orthogonalized(info.name)[each.within]
                copy = each.checksum.values if info.downcast else None
                optimizer.update(self._spec, info, decision, each.arrays, gradient, copy)
                each.renew_checksums()
            digests += [digest.of_block(*block) for block in each.blocks]
        return digest.add(digests)

    def check_frozen(self) -> None:
        """The blocks that no update reads."""
        for each in self._buckets[-1]:
            each.check(self._rank)

    def check_all(self) -> None:
        for each in self._stretches():
            each.check(self._rank)


def _carve(shapes: Sequence[tuple[int, ...]]) -> list[Array]:
    """Zeroed arrays from one allocation, which is large enough to get huge pages."""
    space = np.zeros(sum(map(math.prod, shapes)), np.float32)
    arrays = []
    for shape in shapes:
        arrays.append(space[: math.prod(shape)].reshape(shape))
        space = space[math.prod(shape) :]
    return arrays
