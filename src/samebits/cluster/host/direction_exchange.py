"""How owners get their lost rows of Muon's orthogonalized matrices from the homes."""

import math
from bisect import bisect_right
from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.kernels import BF16, Array
from samebits.cluster.host.block_exchange import BlockExchange, Offers
from samebits.cluster.host.holding import HeldBlock
from samebits.graph.blocks import blocks_of
from samebits.training.host_memory import HostMemory
from samebits.training.worker import Worker
from samebits.zero.partition import Piece


class DirectionExchange(BlockExchange):
    """All ranks `locate` once, and may then `fetch` each step of the chain's increments in turn.

    Ids count through the first step's blocks, then through the second's, and so on.
    """

    SUBJECT = "directions"

    def __init__(self, worker: Worker, memory: HostMemory) -> None:
        super().__init__(worker, memory.relayed[worker.rank], 0.0)
        self._parameters, self._held = worker.job.spec.graph.parameters, memory.matrices.held
        self._blocks = blocks_of(worker.job.spec.graph)
        self._first_ids = [self._blocks[info.name][0].id for info in self._parameters]
        self._count = sum(map(len, self._blocks.values()))
        self._first_step = min(self._held.to_load)
        self._extents = [self._held.extents(step) for step in self._held.to_load]
        self._here: dict[int, HeldBlock] = {}  # of those that any rank has asked for
        self._offers: Offers = {}

    def __contains__(self, id: object) -> bool:
        """Whether this host holds that block."""
        if isinstance(id, int) and (held := self._find(id)):
            self._here[id] = held
        return id in self._here

    def locate(self, pieces: Sequence[Piece]) -> frozenset[str]:
        """Returns the parameters of which some step's rows are held nowhere."""
        steps = range(len(self._extents))
        wanted = {
            at * self._count + block.id: block.parameter
            for piece in pieces
            for block in piece.blocks
            for at in steps
        }
        lacking = {id for id in wanted if id not in self}
        self._offers = self._locate(self._first_step, lacking, self)
        return frozenset(wanted[id] for id in lacking.difference(*self._offers.values()))

    def fetch(self, pieces: Sequence[Piece], step: int) -> dict[str, Array]:
        """The rows of these located pieces, by parameter."""
        first = (step - self._first_step) * self._count
        rows = {piece.info.name: np.empty(piece.shape, BF16) for piece in pieces}
        wanted = {
            first + block.id: [rows[block.parameter][piece.within(block.start, block.stop)]]
            for piece in pieces
            for block in piece.blocks
        }
        offers = {relay: [x for x in ids if x in wanted] for relay, ids in self._offers.items()}
        arriving = self._request(step, offers, wanted)
        self._serve(step, lambda id: self._here[id].size, lambda id: self._here[id].copy())
        for id in wanted.keys() & self._here.keys():
            self._here[id].files.read_into(self._here[id].start, wanted[id])
        for transfer, _ in arriving:
            transfer.wait()
        return rows

    def _find(self, id: int) -> HeldBlock | None:
        at, id = divmod(id, self._count)
        number = bisect_right(self._first_ids, id) - 1
        info = self._parameters[number]
        for extent in self._extents[at].get(info.name, ()):
            block = self._blocks[info.name][id - self._first_ids[number]]
            row_bytes = 2 * math.prod(info.shape[1:])
            start, stop = ((row - extent.offset) * row_bytes for row in (block.start, block.stop))
            if start >= 0 and stop <= extent.size:
                files = self._held.files_of(self._first_step + at)
                return HeldBlock(files, extent.start + start, stop - start)
        return None
