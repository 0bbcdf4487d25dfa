"""How owners get blocks from the other hosts that have them, in a load.

An owner tells its relay on every other host which blocks it lacks, and each says which of them its
host has. The owner asks one of them for each block.
"""

import time
from collections import deque
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence

import numpy as np

from samebits.store.backends.files import Buffer
from samebits.store.checkpoints.shards import batches, size_of
from samebits.store.log.loading import Source
from samebits.training.worker import Worker
from samebits.transport.mesh import Transfer
from samebits.zero.partition import relay_for

FRAME_BYTES = 2 << 20
FRAMES_AHEAD = 4  # made ready, and not yet sent

Wanted = Mapping[int, Sequence[Buffer]]
Offers = dict[int, list[int]]  # the blocks to get from each relay


class BlockExchange:
    """All ranks must locate, request and serve, in that order. This one relays for `owners`.

    `own`, `peers` and `store` say what came from where, and by how long after `began`.
    """

    SUBJECT = "blocks"  # of its frames, which differs between exchanges that run at once

    def __init__(self, worker: Worker, owners: list[int], began: float) -> None:
        self._mesh, self._owners, self._began = worker.mesh, owners, began
        layout, rank = worker.layout, worker.rank
        others = layout.hosts_after(layout.host_of(rank)) if worker.optimizer.pieces else []
        self._relays = [relay_for(layout, rank, host) for host in others]
        self.own = self.peers = self.store = Source()

    def _locate(self, step: int, lacking: set[int], here: Container[int]) -> Offers:
        for relay in self._relays:
            self._send_ids(relay, step, "lacking", lacking)
        for owner in self._owners:
            ids = self._ids_from(owner, step, "lacking")
            self._send_ids(owner, step, "held", [id for id in ids if id in here])
        offers = {}
        for relay in self._relays:
            offers[relay] = [x for x in self._ids_from(relay, step, "held") if x in lacking]
            lacking = lacking.difference(offers[relay])
        return offers

    def _request(self, step: int, offers: Offers, into: Wanted) -> list[tuple[Transfer, list[int]]]:
        """The frames that will come, each with its blocks."""
        arriving = []
        for relay, ids in offers.items():
            for op, run in self._frames(ids, [size_of(into[id]) for id in ids]):
                arrays = [array for id in run for array in into[id]]
                arriving.append((self._mesh.receive(relay, step, op, arrays), run))
            self._send_ids(relay, step, "wanted", ids)
        return arriving

    def _serve(
        self, step: int, size: Callable[[int], int], read: Callable[[int], Sequence[Buffer]]
    ) -> None:
        """Each owner's frames are spread over the whole time, so the busiest link never idles."""
        frames = []
        for owner in self._owners:
            ids = self._ids_from(owner, step, "wanted")
            runs = list(self._frames(ids, [size(id) for id in ids]))
            frames += [((at + 0.5) / len(runs), owner, *run) for at, run in enumerate(runs)]
        leaving: deque[Transfer] = deque()
        for _, owner, op, run in sorted(frames, key=lambda frame: frame[0]):
            if len(leaving) == FRAMES_AHEAD:
                leaving.popleft().wait()
            arrays = [array for id in run for array in read(id)]
            leaving.append(self._mesh.send(owner, step, op, arrays, bulk=True))

    def _source(self, wanted: Wanted, ids: Collection[int]) -> Source:
        seconds = time.perf_counter() - self._began if ids else 0.0
        return Source(sum(size_of(wanted[id]) for id in ids), seconds)

    def _send_ids(self, peer: int, step: int, op: str, ids: Iterable[int]) -> None:
        self._mesh.send(peer, step, f"{self.SUBJECT} {op}", [np.array(sorted(ids), "<u4")])

    def _ids_from(self, peer: int, step: int, op: str) -> list[int]:
        frame = self._mesh.receive(peer, step, f"{self.SUBJECT} {op}").wait()
        ids: list[int] = np.frombuffer(frame, "<u4").tolist()
        return ids

    def _frames(self, ids: list[int], sizes: list[int]) -> Iterator[tuple[str, list[int]]]:
        for number, run in enumerate(batches(sizes, FRAME_BYTES)):
            yield f"{self.SUBJECT} {number}", ids[run]
