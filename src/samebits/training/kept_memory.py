"""The shared memory that outlives a host's generations: activations, weights, state and its speed.

A virtual machine may hand freed pages back to its host, and then take 2 s for each GiB that it
touches again. Activations are half of a host's memory, and no pass reads what it hasn't written.
"""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.runtime.program import PassBytes
from samebits.spec import Spec
from samebits.system import machine, shared
from samebits.training.kept_state import KeptState, LeftState
from samebits.zero.held_directions import HeldDirections
from samebits.zero.memory import ZeroMemory
from samebits.zero.working_copy import Parameters, WorkingCopy


class KeptMemory:
    """The weights, an arena for each of the host's ranks, and a region for each TP group.

    Ask for them only once the last generation's ranks have ended.
    """

    def __init__(self) -> None:
        self.speeds = shared.array(2, np.float64)  # a leaf's seconds for one rank, and a byte's
        self.arenas: list[Array] = []
        self.regions: list[shared.Region] = []
        self._shape: tuple[int, int, PassBytes] | None = None
        self._weights = shared.array(0, "u1")
        self.weights_region: shared.Region | None = None
        self._held: Parameters = ()  # the parameters that those are a whole copy of
        self._copies: list[WorkingCopy] = []  # of the last ranks, if the next may use their values
        self._accumulators: list[Array] = []
        self.state: KeptState | None = None  # that the ranks train, if it is to outlive them
        self.left = LeftState()  # by the ranks before them
        self.directions = HeldDirections()
        self.untouched = 0  # the bytes of new weights and accumulators, which ranks touch at once
        self.untouched_activations = 0

    def take_over_state(self, step: int) -> None:
        """Keeps what the last ranks left of the state after `step`. Call it before the others.

        Ranks that never got to load pass on what they were left. With 0, no value is kept.
        """
        self.untouched = self.untouched_activations = 0
        if not step:
            self._copies = []
        if self.state and self.state.was_loaded:
            self.left = self.state.left_at(step)
        elif self.left.step != step or not self.left.is_intact:
            self.left = LeftState()
        self.state = None

    def weights(self, held: Parameters, nbytes: int, whole: bool, in_a_file: bool = False) -> Array:
        """Room for the working copies. Only a host that had them `whole`, and will, keeps them.

        If they are `in_a_file`, a process that is no fork of this one can map them.
        """
        is_same = held == self._held and len(self._weights) == nbytes
        if whole and is_same and shared.is_resident(self._weights):
            shared.record(self._weights)
        else:
            self.weights_region = region = shared.Region(nbytes) if in_a_file else None
            self._weights = region.expected if region else shared.array(nbytes, "u1")
            self._copies = []
            self.untouched += nbytes
        self._held = held if whole else ()
        return self._weights

    def take_over_copies(self, copies: list[WorkingCopy]) -> bool:
        """Returns whether these, which lie in `weights`, have the values of the last ranks'."""
        last, self._copies = self._copies, copies
        for old, new in zip(last, copies, strict=False):
            new.label(0 if self.left.lacks_room else old.whole_for)
        return bool(last)

    def new_state(self, spec: Spec, memory: ZeroMemory, ranks: range, may_run: bool) -> KeptState:
        """Call it last. Unless passes `may_run` during the load, activations need no room yet.

        What was left is given up if the new layout has too little room beside it.
        """
        free = machine.available_memory() - self.untouched - may_run * self.untouched_activations
        self.state = KeptState(spec, memory, ranks, self.left, free)
        if self.left.blocks and not self.state.has_room:
            self.left = LeftState()
        return self.state

    def accumulators(self, ranks: int, nbytes: int) -> list[Array]:
        """For each rank's integer sums. They may hold anything."""
        if [len(each) for each in self._accumulators] == [nbytes] * ranks:
            for each in self._accumulators:
                shared.record(each)
        else:
            self._accumulators = [shared.array(nbytes, "u1") for _ in range(ranks)]
            self.untouched += ranks * nbytes
        return self._accumulators

    def prepare(self, ranks: int, groups: int, room: PassBytes, needed: PassBytes) -> None:
        """Readies the activations' memory, and keeps only the pages that are `needed` again."""
        if self._shape != (ranks, groups, room):
            self._shape = ranks, groups, room
            self.arenas = [shared.array(room.own, "u1") for _ in range(ranks)]
            self.regions = [shared.Region(room.shared) for _ in range(groups)]
            self.untouched_activations = ranks * needed.own + groups * needed.shared
            return
        for arena in self.arenas:
            shared.release(arena[needed.own :])
            shared.record(arena)
        for region in self.regions:
            shared.release(region.expected[needed.shared :])
            shared.record(region.expected)
