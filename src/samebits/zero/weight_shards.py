"""An owner's rows of a working copy, and the checksums that go with them to every host."""

import numpy as np
from xxhash import xxh3_64_intdigest

from samebits.arithmetic.kernels import Array
from samebits.errors import Diverged
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece
from samebits.zero.working_copy import WorkingCopy


class Checksum:
    """The checksum that some rows of the working copy had when their owner wrote them."""

    __slots__ = ("_checksum", "_host", "quanta", "stretch", "values")

    def __init__(self, stretch: Piece, copy: WorkingCopy, host: int, checksum: Array) -> None:
        name, self.stretch = stretch.info.name, stretch
        self.values = copy.weights[name][stretch.rows]
        self.quanta = copy.quanta[name][stretch.rows] if name in copy.quanta else None
        self._host, self._checksum = host, checksum

    def renew(self) -> int:
        self._checksum[0] = checksum = self._current()
        return checksum

    def _current(self) -> int:
        seed = 0 if self.quanta is None else xxh3_64_intdigest(self.quanta.data)
        return xxh3_64_intdigest(self.values.data, seed)

    def check(self) -> None:
        if self._current() != self._checksum[0]:
            rows = self.stretch.rows
            raise Diverged(
                f"Host {self._host}'s copy of {self.stretch.info.name} changed in memory after it "
                f"was written, somewhere in rows {rows.start} to {rows.stop - 1}. No committed "
                "step or checkpoint holds its effects. Test that host's memory, then resume."
            )


class WeightShard:
    """One owner's rows of one bucket, in place in a working copy, with their checksums.

    `latest` has the same rows in the copy that was written before, which may be this one.
    """

    def __init__(self, pieces: list[Piece], memory: ZeroMemory, turn: int) -> None:
        self.checksums: list[Checksum] = []
        self.buffers: dict[str, list[Array]] = {}  # the weights, their checksums, and any quanta
        self.latest: dict[str, Array] = {}
        copy, before = memory.copies[turn], memory.copies[turn - 1]
        for piece in pieces:
            stretches = piece.stretches()
            stored = np.zeros((len(stretches), 1), "<u8")
            for stretch, place in zip(stretches, stored, strict=True):
                self.checksums.append(Checksum(stretch, copy, memory.host, place))
            name = piece.info.name
            self.buffers[name] = [copy.weights[name][piece.rows], stored]
            self.latest[name] = before.weights[name][piece.rows]
            if name in copy.quanta:
                self.buffers[name].append(copy.quanta[name][piece.rows])
