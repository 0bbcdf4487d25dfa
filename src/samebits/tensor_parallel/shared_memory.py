"""A TP group inside one host. Its ranks work in shared memory, and meet at barriers."""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.system import shared
from samebits.system.timeline import Timeline
from samebits.tensor_parallel.group import LABEL_BYTES, MOST_AHEAD, check_labels, padded_label


class GroupMemory:
    """What the ranks of one group on one host share. Make it before they fork.

    Each of its `lanes` has barriers of its own, so that so many passes can be open at once.
    """

    def __init__(self, size: int, activations: shared.Region | None = None, lanes: int = 1) -> None:
        self.size, self.lanes = size, lanes
        self.activations = activations or shared.Region()
        # Two sets, used in turn: a rank can be one pass ahead of the slowest.
        self.labels = shared.array((lanes, 2, size * LABEL_BYTES), np.uint8)
        self.barriers = shared.Barriers([size] * MOST_AHEAD * lanes)


class SharedGroup:
    """A rank of a group inside one host. Its programs work in the group's memory directly."""

    def __init__(
        self,
        memory: GroupMemory,
        index: int,
        spin: bool = False,
        timeline: Timeline | None = None,
        lane: int = 0,
    ) -> None:
        self.size, self.index = memory.size, index
        self.offset = 0  # where its next program lies in the memory
        self._memory, self._spin, self._first = memory, spin, lane * MOST_AHEAD
        self._timeline = timeline or Timeline()
        self._labels = [labels.data for labels in memory.labels[lane]]
        self._turn = self._arrivals = self._waits = 0

    def memory(self, nbytes: int) -> Array:
        return self._memory.activations.array(self.offset + nbytes, self.index, self.size)[
            self.offset :
        ]

    def arrive(self) -> None:
        self._memory.barriers.arrive(self._first + self._arrivals % MOST_AHEAD)
        self._arrivals += 1

    def wait(self) -> None:
        rounds, barrier = divmod(self._waits, MOST_AHEAD)
        if self._timeline.on:  # even an empty context would cost a small model 2% of its step
            with self._timeline.tally("TP wait"):
                self._memory.barriers.wait(self._first + barrier, rounds + 1, self._spin)
        else:
            self._memory.barriers.wait(self._first + barrier, rounds + 1, self._spin)
        self._waits += 1

    def begin(self, label: str) -> None:
        if (seen := self._exchange(mine := padded_label(label))) != mine * self.size:
            check_labels([seen[at : at + LABEL_BYTES] for at in range(0, len(seen), LABEL_BYTES)])

    def broadcast(self, number: int) -> int:
        """The first rank's `number`, on every rank."""
        return int(self._exchange(padded_label(str(number)))[:LABEL_BYTES])

    def _exchange(self, label: bytes) -> bytes:
        labels = self._labels[self._turn]
        self._turn ^= 1
        labels[self.index * LABEL_BYTES : (self.index + 1) * LABEL_BYTES] = label
        self.arrive()
        self.wait()
        return bytes(labels)
