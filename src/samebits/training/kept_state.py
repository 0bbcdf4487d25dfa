"""A host's master weights and moments, in shared memory that outlives the ranks which own them.

It is a cache. The next generation uses it only if all the state then has the committed digest.
"""

from collections.abc import Container, Sequence
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.spec import Spec
from samebits.system import machine, shared
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece
from samebits.zero.sharded_optimizer import allocate, state_values

ROUNDS = 8  # in which the state moves if memory is tight. Two of them may be in memory twice.
# What a loading rank takes whatever it owns: its process, reads, frames and outbox.
LOADING_RANK_BYTES = 512 << 20

Share = tuple[tuple[str, int, int], ...]  # the rows of each parameter that one rank owns


class _LeftArray(NamedTuple):
    """`share` names the rank's space that it lies in, and is None for a copy."""

    parameter: str
    values: Array
    share: Share | None


class LeftState:
    """The `blocks` that a host's last ranks left, as they were after `step`.

    If the host `lacks_room` for a load beside them, it has given them up.
    """

    def __init__(self, step: int = 0, lacks_room: bool = False) -> None:
        self.step, self.lacks_room = step, lacks_room
        self.blocks: dict[int, list[Array]] = {}
        self.spaces: dict[Share, Array] = {}
        self.in_use: Container[Share | None] = ()  # spaces that new ranks have as their own
        self._arrays: list[_LeftArray] = []
        self._releases = shared.Counters(1)

    @property
    def is_intact(self) -> bool:
        return not self._releases.get(0)

    def add(self, piece: Piece, arrays: Sequence[Array], share: Share) -> None:
        """Master weights that lie in the working copy are copied, since a load writes there."""
        kept = []
        for array in arrays:
            if np.may_share_memory(array, self.spaces[share]):
                kept.append(_LeftArray(piece.info.name, array, share))
            else:
                kept.append(_LeftArray(piece.info.name, shared.array(array.shape, "f4"), None))
                kept[-1].values[...] = array
        self._arrays += kept
        for block in piece.blocks:
            rows = piece.within(block.start, block.stop)
            self.blocks[block.id] = [each.values[rows] for each in kept]

    def release(self, parameters: Container[str]) -> None:
        """Gives their pages back, in all processes. For one rank, once no rank needs them."""
        self._releases.add(0)
        for each in self._arrays:
            if each.parameter in parameters and each.share not in self.in_use:
                shared.release(each.values)

    def release_all(self) -> None:
        for share, space in self.spaces.items():
            if share not in self.in_use:
                shared.release(space)
        self.release({each.parameter for each in self._arrays if each.share is None})

    def unmap(self) -> None:
        """Drops this process's hold on the arrays, once the new ranks have loaded."""
        self.blocks, self.spaces, self._arrays = {}, {}, []


class KeptState:
    """`spaces` has the room for each rank's state. Make it before the ranks fork.

    A rank that owns just what an earlier one did takes over its space and values. If the `free`
    memory `is_tight`, the other spaces may fill only as fast as what was `left` is given back.
    """

    def __init__(
        self, spec: Spec, memory: ZeroMemory, ranks: range, left: LeftState, free: int
    ) -> None:
        pieces = {rank: memory.partition.owned_by(rank) for rank in ranks}
        self._ranks = ranks
        self._shares = {rank: _share_of(pieces[rank]) for rank in ranks}
        self.spaces: dict[int, Array] = {}
        in_use, new_bytes = set(), 0
        for rank, share in self._shares.items():
            values, earlier = state_values(spec, pieces[rank]), left.spaces.get(share)
            if earlier is not None and len(earlier) == values:
                self.spaces[rank] = earlier
                in_use.add(share)
            else:
                self.spaces[rank] = shared.array(values, np.float32)
                new_bytes += self.spaces[rank].nbytes
        left.in_use = in_use
        # Sums, gradients, Muon's rows and increments take up to twice as much as the state.
        needed = 3 * new_bytes + len(ranks) * LOADING_RANK_BYTES
        self.is_tight = bool(left.blocks and new_bytes) and needed > free
        self.has_room = 2 * new_bytes // ROUNDS <= free
        self._pieces = {x: allocate(spec, pieces[x], memory, self.spaces[x]) for x in ranks}
        self._steps = shared.Counters(len(ranks) + 1)  # The last says whether any had a state.

    @property
    def was_loaded(self) -> bool:
        return bool(self._steps.get(len(self._ranks)))

    def mark(self, rank: int, step: int) -> None:
        """The rank's state is that after `step`. With 0, it is about to change."""
        self._steps.set(self._ranks.index(rank), step)
        self._steps.set(len(self._ranks), 1)

    def left_at(self, step: int) -> LeftState:
        """What the ranks, which have ended, left of the state after `step`."""
        in_spaces = sum(space.nbytes for space in self.spaces.values())
        held = (each for pieces in self._pieces.values() for _, each in pieces.values())
        in_working_copy = sum(array.nbytes for arrays in held for array in arrays) - in_spaces
        # Those get a copy here, and another while passes run during the load.
        if 2 * in_working_copy + in_spaces // 2 > machine.available_memory():
            return LeftState(step, lacks_room=True)
        left = LeftState(step)
        for index, (rank, share) in enumerate(self._shares.items()):
            if step and self._steps.get(index) == step:
                left.spaces[share] = self.spaces[rank]
                for piece, arrays in self._pieces[rank].values():
                    left.add(piece, arrays, share)
        return left


def _share_of(pieces: Sequence[Piece]) -> Share:
    return tuple((piece.info.name, piece.rows.start, piece.rows.stop) for piece in pieces)
