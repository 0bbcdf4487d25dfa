"""A TP group inside one host. Its ranks work in shared memory, and meet at barriers."""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import LABEL_BYTES, MOST_AHEAD, check_labels, padded_label
from samebits.system import shared
from samebits.system.timeline import Timeline


class GroupMemory:
    """What the ranks of one group on one host share. Make it before they fork."""

    def __init__(self, size: int, activations: shared.Region | None = None) -> None:
        self.size = size
        self.activations = activations or shared.Region()
        # Two sets, used in turn: a rank can be one pass ahead of the slowest.
        self.labels = shared.array((2, size * LABEL_BYTES), np.uint8)
        self.barriers = shared.Barriers([size] * MOST_AHEAD)


class SharedGroup:
    """A rank of a group inside one host. Its programs work in the group's memory directly."""

    def __init__(
        self, memory: GroupMemory, index: int, spin: bool = False, timeline: Timeline | None = None
    ) -> None:
        self.size = memory.size
        self.index = index
        self._memory, self._spin = memory, spin
        self._timeline = timeline or Timeline()
        self._labels = [labels.data for labels in memory.labels]
        self._turn = self._arrivals = self._waits = 0

    def memory(self, nbytes: int) -> Array:
        return self._memory.activations.array(nbytes, self.index, self.size)

    def arrive(self) -> None:
        self._memory.barriers.arrive(self._arrivals % MOST_AHEAD)
        self._arrivals += 1

    def wait(self) -> None:
        rounds, barrier = divmod(self._waits, MOST_AHEAD)
        if self._timeline.on:  # even an empty context would cost a small model 2% of its step
            with self._timeline.tally("TP wait"):
                self._memory.barriers.wait(barrier, rounds + 1, self._spin)
        else:
            self._memory.barriers.wait(barrier, rounds + 1, self._spin)
        self._waits += 1

    def begin(self, label: str) -> None:
        if (seen := self._exchange(mine := padded_label(label))) != mine * self.size:
            check_labels([seen[at : at + LABEL_BYTES] for at in range(0, len(seen), LABEL_BYTES)])

    def all_say(self, yes: bool) -> bool:
        """Whether every rank passed True. Call it between passes."""
        return self._exchange(padded_label(str(yes))) == padded_label(str(True)) * self.size

    def _exchange(self, label: bytes) -> bytes:
        labels = self._labels[self._turn]
        self._turn ^= 1
        labels[self.index * LABEL_BYTES : (self.index + 1) * LABEL_BYTES] = label
        self.arrive()
        self.wait()
        return bytes(labels)
