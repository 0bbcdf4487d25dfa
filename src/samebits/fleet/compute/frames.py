"""Gathers the pieces that a TP group's ranks make of one frame."""

from samebits.errors import Diverged
from samebits.fleet import coding
from samebits.fleet.compute.orders import Piece
from samebits.fleet.messages import TryId
from samebits.fleet.transfers import Frame, Term
from samebits.optim import quanta
from samebits.optim.state_shards import StateShard
from samebits.system import recycling
from samebits.system.ring import Ring

MOST_UNUSED = 1 / 12  # of a payload's size. No budget counts that room.


class PartialFrame:
    """No frame exists until every row of its shard is in.

    The first piece tells how large the payload will be, so codes are seldom copied a second time.
    """

    def __init__(self, shard: StateShard) -> None:
        self._shard, self._rows, self._nbytes = shard, 0, 0
        self._pieces: list[Piece] = []
        self._room = recycling.empty(0)

    @property
    def is_whole(self) -> bool:
        return self._rows == self._shard.shape[0]

    def add(self, piece: Piece, ring: Ring) -> None:
        """Takes the piece's code from the `ring`."""
        self._pieces.append(piece)
        self._rows += piece.rows
        if piece.part:
            if (end := self._nbytes + piece.part.size) > len(self._room):
                to_come = end * (self._shard.shape[0] / self._rows - 1)
                self._move_to(end + int(to_come * (1 + MOST_UNUSED / 2)))
            ring.read_into(self._room[self._nbytes : end])
            self._nbytes = end

    def finish(self, id: TryId, terms: tuple[Term, ...]) -> tuple[Frame, memoryview]:
        """The frame's checksum is taken before its pieces' are checked, so they leave no gap."""
        if len(self._room) > self._nbytes * (1 + MOST_UNUSED):
            self._move_to(self._nbytes)
        payload = rest = self._room[: self._nbytes].data
        checksum, parts = coding.checksum(payload), []
        for piece in self._pieces:
            if piece.part:
                code, rest = rest[: piece.part.size], rest[piece.part.size :]
                self._require_intact(piece, code)
                parts.append(piece.part)
        flags = quanta.merged([piece.flags for piece in self._pieces])
        return Frame(id, self._shard.number, terms, flags, tuple(parts), checksum), payload

    def _move_to(self, nbytes: int) -> None:
        codes, self._room = self._room[: self._nbytes], recycling.empty(nbytes)
        self._room[: self._nbytes] = codes

    def _require_intact(self, piece: Piece, code: memoryview) -> None:
        if coding.checksum(code) != piece.checksum:
            raise Diverged(
                f"A leaf's gradient of {self._shard.info.name} changed in memory. No step holds "
                "the change. Test this host's memory."
            )
