"""Gathers the pieces that a TP group's ranks make of one frame."""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.errors import Diverged
from samebits.fleet import coding
from samebits.fleet.compute.orders import Piece
from samebits.fleet.messages import TryId
from samebits.fleet.transfers import Frame, Term
from samebits.optim import quanta
from samebits.optim.state_shards import StateShard
from samebits.system import recycling
from samebits.system.ring import Ring


class PartialFrame:
    """No frame exists until every row of its shard is in."""

    def __init__(self, shard: StateShard) -> None:
        self._shard, self._rows = shard, 0
        self._pieces: list[Piece] = []
        self._codes: list[Array] = []

    @property
    def is_whole(self) -> bool:
        return self._rows == self._shard.shape[0]

    def add(self, piece: Piece, ring: Ring) -> None:
        """Takes the piece's code from the `ring`."""
        self._pieces.append(piece)
        self._rows += piece.rows
        if piece.part:
            self._codes.append(recycling.empty(piece.part.size))
            ring.read_into(self._codes[-1])

    def finish(self, id: TryId, terms: tuple[Term, ...]) -> tuple[Frame, memoryview]:
        """The frame's checksum is taken before its pieces' are checked, so they leave no gap."""
        joined = recycling.empty(sum(map(len, self._codes)))
        payload = rest = np.concatenate([joined[:0], *self._codes], out=joined).data
        checksum, parts = coding.checksum(payload), []
        for piece in self._pieces:
            if piece.part:
                code, rest = rest[: piece.part.size], rest[piece.part.size :]
                self._require_intact(piece, code)
                parts.append(piece.part)
        flags = quanta.merged([piece.flags for piece in self._pieces])
        return Frame(id, self._shard.number, terms, flags, tuple(parts), checksum), payload

    def _require_intact(self, piece: Piece, code: memoryview) -> None:
        if coding.checksum(code) != piece.checksum:
            raise Diverged(
                f"A leaf's gradient of {self._shard.info.name} changed in memory. No step holds "
                "the change. Test this host's memory."
            )
