"""A host's master weights and moments, in shared memory that outlives the ranks which own them.

It is a cache. The next generation uses it only if all the state then has the committed digest.
"""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.spec import Spec
from samebits.system import machine, shared
from samebits.zero.memory import ZeroMemory
from samebits.zero.sharded_optimizer import allocate, state_values


class KeptState:
    """`spaces` has the room for each rank's state. Make it before the ranks fork."""

    def __init__(self, spec: Spec, memory: ZeroMemory, ranks: range) -> None:
        pieces = {rank: memory.partition.owned_by(rank) for rank in ranks}
        self._ranks = ranks
        self.spaces = {x: shared.array(state_values(spec, pieces[x]), np.float32) for x in ranks}
        self._pieces = {x: allocate(spec, pieces[x], memory, self.spaces[x]) for x in ranks}
        self._steps = shared.Counters(len(ranks) + 1)  # The last says whether any had a state.

    @property
    def was_loaded(self) -> bool:
        return bool(self._steps.get(len(self._ranks)))

    def mark(self, rank: int, step: int) -> None:
        """The rank's state is that after `step`. With 0, it is about to change."""
        self._steps.set(self._ranks.index(rank), step)
        self._steps.set(len(self._ranks), 1)

    def left_at(self, step: int) -> "LeftState":
        """What the ranks, which have ended, left of the state after `step`.

        Master weights that lie in the working copy are copied, since a load writes there.
        """
        left = LeftState(step)
        if 2 * sum(space.nbytes for space in self.spaces.values()) > machine.available_memory():
            return left  # The next ranks need room for their own state beside it.
        for index, rank in enumerate(self._ranks):
            if step and self._steps.get(index) == step:
                left.spaces.append(space := self.spaces[rank])
                for piece, (master, *others) in self._pieces[rank].values():
                    if not np.may_share_memory(master, space):
                        left.spaces.append(copy := shared.array(master.shape, np.float32))
                        copy[...], master = master, copy
                    for block in piece.blocks:
                        rows = piece.within(block.start, block.stop)
                        left.blocks[block.id] = [array[rows] for array in (master, *others)]
        return left


class LeftState:
    """The `blocks` that a host's last ranks left, as they were after `step`."""

    def __init__(self, step: int = 0) -> None:
        self.step = step
        self.blocks: dict[int, list[Array]] = {}
        self.spaces: list[Array] = []

    def release(self) -> None:
        """Gives its pages back, in all processes. For one rank, once all have loaded."""
        for space in self.spaces:
            shared.release(space)
