"""The sharded update. A rank holds its own blocks' master weights, moments and gradients.

Start at `ShardedOptimizer.update`. The arithmetic is in optim/, and most of the rest is checksums
that catch memory which changed between steps. The working copy is the host's one copy of the
weights, which forward and backward read.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Array
from samebits.errors import Diverged
from samebits.graph.blocks import Block
from samebits.graph.nodes import ParameterInfo, Shape
from samebits.optim import clipping, optimizer
from samebits.results import digest, metrics
from samebits.spec import Spec
from samebits.store.checkpoints.sums import SumsRecorder
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece
from samebits.zero.summed_gradients import SummedGradients
from samebits.zero.weight_shards import Checksum, WeightShard
from samebits.zero.working_copy import check_rounding


class _Stretch(NamedTuple):
    """A few blocks that are checked, updated and digested while they are in cache."""

    copies: list[Checksum]  # of these rows of each working copy
    arrays: list[Array]  # as `optimizer.state_shapes` has them
    first_own: int  # 1 if the master weights are the working copy, and have its checksum
    gradient: Callable[[], Array]  # if it is trainable
    within: slice  # of the rows that the rank owns of the parameter
    blocks: list[tuple[Block, list[Array]]]
    state_checksums: dict[int, int]  # by index in `arrays`

    @property
    def piece(self) -> Piece:
        return self.copies[0].stretch

    def renew_state(self, first: int) -> None:
        for slot in range(first, len(self.arrays)):
            self.state_checksums[slot] = xxh3_64_intdigest(self.arrays[slot].data)

    def check(self, rank: int, turn: int | None) -> None:
        """Raises unless the state, and that working copy, are as they were written."""
        if turn is not None:
            self.copies[turn if self.piece.info.trainable else 0].check()
        for slot, checksum in self.state_checksums.items():
            if xxh3_64_intdigest(self.arrays[slot].data) != checksum:
                piece, what = self.piece, "moments" if slot else "master weights"
                raise Diverged(
                    f"Rank {rank}'s {what} of {piece.info.name} changed in memory after they were "
                    f"written, somewhere in rows {piece.rows.start} to {piece.rows.stop - 1}. No "
                    "committed step or checkpoint holds the change. Test that host's memory, then "
                    "resume."
                )


class ShardedOptimizer:
    """One rank's shard of the optimizer's state, as in ZeRO.

    Where the only working copy is float32, its rows are the master weights, held just once.
    `shards` has this rank's rows of each working copy, by bucket. The state lies in `space`,
    which has `state_values` zeros, if that is given.
    """

    def __init__(
        self,
        spec: Spec,
        rank: int,
        memory: ZeroMemory,
        gradients: SummedGradients,
        shards: list[list[WeightShard]],
        space: Array | None = None,
    ) -> None:
        self._spec, self.rank, self._turn_of = spec, rank, memory.turn_of
        self.gradients, self._copies = gradients, memory.copies
        self.recorder: SumsRecorder | None = None  # gets each step's integer sums, if it is set
        # By parameter: the rows that this rank owns, and their state.
        self.pieces = held = allocate(spec, memory.partition.owned_by(rank), memory, space)
        # Those of the next step, for integer sums.
        self.quanta = {
            name: arrays[-1][:, 0]
            for name, (piece, arrays) in held.items()
            if optimizer.has_quanta(spec, piece.info)
        }

        def stretch(copies: Sequence[Checksum]) -> _Stretch:
            own = copies[0].stretch
            piece, arrays = held[own.info.name]
            rows = piece.within(own.rows.start, own.rows.stop)
            blocks = [
                (block, [array[piece.within(block.start, block.stop)] for array in arrays])
                for block in own.blocks
            ]
            first_own = int(_is_its_own_copy(spec, piece.info))
            gradient = self.gradients.reader(piece.info.name, rows)
            views = [array[rows] for array in arrays]
            return _Stretch(list(copies), views, first_own, gradient, rows, blocks, {})

        self._buckets = [
            [stretch(copies) for copies in zip(*(x.checksums for x in of_bucket), strict=True)]
            for of_bucket in zip(*shards, strict=True)
        ]
        self._by_name: dict[str, list[_Stretch]] = {}
        for each in self._stretches():
            self._by_name.setdefault(each.piece.info.name, []).append(each)
        self._gradient_runs = [list(self._equal_blocks(stretches)) for stretches in self._buckets]

    def _equal_blocks(self, stretches: list[_Stretch]) -> Iterator[tuple[Callable[[], Array], int]]:
        """For the norm: the gradient of each run of equal blocks, and how many it has."""
        for each in stretches:
            name = each.piece.info.name
            if name in self._spec.graph.router_biases:
                continue
            owned, _ = self.pieces[name]
            for _, run in groupby(each.piece.blocks, lambda block: block.stop - block.start):
                blocks = list(run)
                rows = owned.within(blocks[0].start, blocks[-1].stop)
                yield self.gradients.reader(name, rows), len(blocks)

    def _stretches(self) -> Iterator[_Stretch]:
        return (each for stretches in self._buckets for each in stretches)

    def blocks(self) -> list[tuple[Block, list[Array]]]:
        """Every owned block, with its rows of the master weights and moments."""
        return [block for each in self._stretches() for block in each.blocks]

    def initialize(
        self, initial_rows: Callable[[ParameterInfo, int, int], Array]
    ) -> digest.Partial:
        for each in self._stretches():
            piece = each.piece
            each.arrays[0][:] = initial_rows(piece.info, piece.rows.start, piece.rows.stop)
            optimizer.begin(self._spec, piece.info, each.arrays)
        return self.finish_loading()

    def finish_loading(self) -> digest.Partial:
        """Take the checksums of a new state, and digest it. `write_copy` must follow."""
        digests = []
        for stretches in self._buckets:
            for each in stretches:
                each.renew_state(each.first_own)
                if each.first_own:
                    each.copies[0].renew()
            digests.append(digest.add(_digest(each) for each in stretches))
        self.frozen_digest = digests[-1]
        return digest.add(digests)

    def write_copy(self, bucket: int, turn: int, later: int | None) -> None:
        """Write a working copy with what the next step reads, or one so many steps `later`.

        With None it gets the master weights.
        """
        for each in self._buckets[bucket]:
            each.check(self.rank, None)
            if each.first_own:
                each.copies[0].check()
            self._write_copy(each, turn, later)
            if (info := each.piece.info).downcast:
                source = optimizer.weights_read(self._spec, info, each.arrays, later)
                check_rounding(each.copies[turn].values, source, f"Rank {self.rank}", info.name)

    def set_masters_apart(self) -> None:
        """Give the master weights that lie in the working copy other memory.

        Passes can then read that copy during a load. The last `confirm_copy` ends this.
        """
        for name, (piece, arrays) in self.pieces.items():
            if _is_its_own_copy(self._spec, piece.info):
                self._move_masters(name, np.empty_like(arrays[0]))

    def confirm_copy(self, turn: int, later: int) -> None:
        """In place of `write_copy`, raise unless the working copy has those very bytes already."""
        for each in self._stretches():
            each.check(self.rank, None)
            copy, info = each.copies[turn], each.piece.info
            copy.renew()
            expected = optimizer.weights_read(self._spec, info, each.arrays, later)
            if info.downcast:
                kernels.convert(rounded := np.empty_like(copy.values), expected)
                expected = rounded
            is_same = copy.values.tobytes() == expected.tobytes()
            if copy.quanta is not None:
                is_same &= copy.quanta.tobytes() == each.arrays[-1][:, later].tobytes()
            if not is_same:
                raise self._copies[turn].reject(info.name)
        for name, (piece, _) in self.pieces.items():
            if later == self._spec.train.delay and _is_its_own_copy(self._spec, piece.info):
                self._move_masters(name, self._copies[0].weights[name][piece.rows])

    def _move_masters(self, name: str, masters: Array) -> None:
        """From now on they lie in this array. Nothing is copied."""
        piece, arrays = self.pieces[name]
        arrays[0] = masters
        for each in self._by_name[name]:
            each.arrays[0] = masters[each.within]
            for block, of_block in each.blocks:
                of_block[0] = masters[piece.within(block.start, block.stop)]

    def set_quanta(self, first: Mapping[str, float]) -> None:
        """Give all rows of each parameter one quantum, for every step up to the first update's."""
        for name, quantum in first.items():
            for each in self._by_name.get(name, ()):
                each.check(self.rank, None)
                each.arrays[-1].fill(quantum)
                each.renew_state(each.first_own)

    def squares(self, bucket: int) -> int | None:
        """The sum of squares of the gradients that this bucket finishes."""
        return clipping.add_squares(
            clipping.squares_of_blocks(gradient(), blocks)
            for gradient, blocks in self._gradient_runs[bucket]
        )

    def write_direction(self, decision: optimizer.Decision, name: str, out: Array) -> None:
        """Muon's first part, on this rank's rows of a matrix. Only `update` changes their state."""
        for each in self._by_name[name]:
            momentum = each.arrays[1].copy()
            optimizer.direction(self._spec, decision, out[each.within], momentum, each.gradient())

    def layer_squares(self, not_finite: Iterable[str]) -> Iterator[tuple[str, metrics.Total]]:
        """What this rank's blocks add to their layers' norms. Ask before the update.

        Integer sums are finite even for the parameters whose gradients were `not_finite`.
        """
        for name in not_finite:
            yield f"grad_norm/{metrics.layer_of(name)}", metrics.Total(None)
        for each in self._stretches():
            info = each.piece.info
            has_gradient = info.trainable and info.name not in self._spec.graph.router_biases
            for block, arrays in each.blocks if has_gradient else ():
                gradient = each.gradient()[each.piece.within(block.start, block.stop)]
                yield from metrics.of_block(block.parameter, gradient, arrays[0])

    def loads(self) -> Iterator[tuple[str, metrics.Total]]:
        """The experts' loads, for the routers whose biases this rank owns."""
        for name in self._spec.graph.router_biases:
            for each in self._by_name.get(name, ()):
                yield metrics.of_loads(name, each.gradient())

    def update(
        self, bucket: int, decision: optimizer.Decision, orthogonalized: Callable[[str], Array]
    ) -> digest.Partial:
        """Apply the step to this rank's blocks of one bucket, and return their digest.

        It writes over the working copy that the step read. `orthogonalized` gives this rank's rows
        of a matrix after Muon's second part.
        """
        spec, turn, digests = self._spec, self._turn_of(decision.step), []
        for each in self._buckets[bucket]:
            each.check(self.rank, turn)
            info, direction = each.piece.info, None
            if decision.applies and optimizer.is_muon(spec, info):
                direction = orthogonalized(info.name)[each.within]
                optimizer.direction(spec, decision, None, each.arrays[1], each.gradient())
            # The rule's kernel can write the copy while the new weights are in its registers.
            at_once = info.downcast and decision.applies and not spec.train.delay
            copy = each.copies[turn].values if at_once else None
            optimizer.update(spec, info, decision, each.arrays, each.gradient(), direction, copy)
            each.renew_state(each.first_own)
            self._write_copy(each, turn, spec.train.delay, has_weights=at_once)
            digests.append(_digest(each))
        return digest.add(digests)

    def check_frozen(self) -> None:
        """The blocks that no update reads."""
        for each in self._buckets[-1]:
            each.check(self.rank, 0)

    def check_all(self, turn: int | None = None) -> None:
        """The state, and the working copy of a `turn`, or else the only one."""
        for each in self._stretches():
            each.check(self.rank, turn if self._spec.train.delay else 0)

    def _write_copy(
        self, each: _Stretch, turn: int, later: int | None, has_weights: bool = False
    ) -> None:
        copy = each.copies[turn]
        if not has_weights and not each.first_own:
            source = optimizer.weights_read(self._spec, each.piece.info, each.arrays, later)
            kernels.convert(copy.values, source)
        if copy.quanta is not None:
            copy.quanta[:] = each.arrays[-1][:, later or 0]
        copy.renew()


def _digest(stretch: _Stretch) -> digest.Partial:
    return digest.add(digest.of_block(*block) for block in stretch.blocks)


def state_bytes(spec: Spec, owned: Iterable[ParameterInfo]) -> int:
    """What all owners of these parameters allocate together."""
    shapes = (_own_shapes(spec, info, info.shape[0]) for info in owned)
    return 4 * sum(math.prod(shape) for each in shapes for shape in each)


def _is_its_own_copy(spec: Spec, info: ParameterInfo) -> bool:
    return not info.downcast and not (spec.train.delay and info.trainable)


def _own_shapes(spec: Spec, info: ParameterInfo, rows: int) -> list[Shape]:
    shapes = optimizer.state_shapes(spec, info, rows)
    return shapes[1:] if _is_its_own_copy(spec, info) else shapes


def state_values(spec: Spec, pieces: Sequence[Piece]) -> int:
    """How many the owner of these pieces allocates."""
    return sum(math.prod(x) for each in pieces for x in _own_shapes(spec, each.info, each.shape[0]))


def allocate(
    spec: Spec, pieces: Sequence[Piece], memory: ZeroMemory, space: Array | None
) -> dict[str, tuple[Piece, list[Array]]]:
    """Each piece's state, as zeros from one allocation, which is large enough for huge pages."""
    shapes = {piece.info.name: _own_shapes(spec, piece.info, piece.shape[0]) for piece in pieces}
    if space is None:
        space = np.zeros(state_values(spec, pieces), np.float32)
    held = {}
    for piece in pieces:
        name, arrays = piece.info.name, []
        if _is_its_own_copy(spec, piece.info):
            arrays.append(memory.copies[0].weights[name][piece.rows])
        for shape in shapes[name]:
            arrays.append(space[: math.prod(shape)].reshape(shape))
            space = space[math.prod(shape) :]
        held[name] = piece, arrays
    return held
