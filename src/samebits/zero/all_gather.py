"""A host's working copy of the weights: how new values reach it, and how it is checked."""

from functools import partial

import numpy as np
from xxhash import xxh3_64_intdigest

from samebits.arithmetic.kernels import Array
from samebits.errors import Diverged
from samebits.layout.layout import Layout
from samebits.transport.mesh import Mesh
from samebits.zero.host_memory import HostMemory
from samebits.zero.partition import Piece, relay_for


class Checksum:
    """The checksum that some rows of the working copy had when their owner wrote them."""

    def __init__(self, stretch: Piece, memory: HostMemory, checksum: Array) -> None:
        self.stretch = stretch
        self.values = memory.weights[stretch.info.name][stretch.rows]
        self._host = memory.host
        self._checksum = checksum

    def renew(self) -> None:
        self._checksum[0] = xxh3_64_intdigest(self.values.data)

    def check(self) -> None:
        if xxh3_64_intdigest(self.values.data) != self._checksum[0]:
            rows = self.stretch.rows
            raise Diverged(
                f"Host {self._host}'s copy of {self.stretch.info.name} changed in memory after it "
                f"was written, somewhere in rows {rows.start} to {rows.stop - 1}. No committed "
                "step or checkpoint holds its effects. Test that host's memory, then resume."
            )


class WeightShard:
    """One owner's rows of one bucket, in place in this host's copy, with their checksums."""

    def __init__(self, pieces: list[Piece], memory: HostMemory) -> None:
        self.seals: list[Checksum] = []
        self.buffers: dict[str, list[Array]] = {}
        for piece in pieces:
            stretches = piece.stretches()
            checksums = np.zeros((len(stretches), 1), "<u8")
            self.seals += map(Checksum, stretches, [memory] * len(stretches), checksums)
            name = piece.info.name
            self.buffers[name] = [memory.weights[name][piece.rows], checksums]


class WeightAllGather:
    """One rank's part in keeping its host's copy current: as an owner, and as a relay."""

    def __init__(self, layout: Layout, rank: int, memory: HostMemory, mesh: Mesh) -> None:
        self._memory, self._mesh = memory, mesh
        self._rounds = 0
        self._awaited: set[int] = set()
        ownership = memory.ownership
        self.own: list[WeightShard] = []
        self._sends: list[list[tuple[int, list[Array]]]] = []
        self._outboxes: list[dict[str, list[Array]]] = []
        self._receives: list[tuple[int, int, list[Array]]] = []
        self._received: list[Checksum] = []
        owns = any(rank in runs for runs in ownership.runs)
        others = layout.hosts_after(memory.host) if owns else []
        relays = {host: relay_for(layout, rank, host) for host in others}
        for bucket, runs in enumerate(ownership.runs):
            parcel = WeightShard(list(runs.get(rank, {}).values()), memory)
            self.own.append(parcel)
            outbox = {
                name: [np.empty_like(buffer) for buffer in buffers]
                for name, buffers in parcel.buffers.items()
                if relays
            }
            self._outboxes.append(outbox)
            self._sends.append(
                [
                    (relay, _message(outbox, pieces))
                    for host, relay in relays.items()
                    if (pieces := ownership.needed_on(host, bucket, rank))
                ]
            )
            for owner in memory.relayed[rank]:
                if pieces := ownership.needed_on(memory.host, bucket, owner):
                    parcel = WeightShard(pieces, memory)
                    self._receives.append((bucket, owner, _message(parcel.buffers, pieces)))
                    self._received += parcel.seals

    def expect(self, step: int) -> list[int]:
        """Get ready for the weights after `step`. Returns the buckets to publish, in order.

        Nothing can arrive until every rank has voted, so nothing in use is written over.
        """
        frozen = len(self.own) - 1
        buckets = list(range(frozen - 1 if self._rounds else frozen, -1, -1))
        self._rounds += 1
        self._awaited = set(buckets)
        arrive = self._memory.weights_arrived.arrive
        for bucket, owner, buffers in self._receives:
            if bucket in self._awaited:
                then = partial(arrive, bucket)
                self._mesh.receive(owner, step, f"weights {bucket}", buffers, then)
        return buckets

    def publish(self, bucket: int, step: int) -> None:
        """Hand this rank's rows of a bucket, now written and sealed, to every host."""
        # Sent from a copy, so that a later flip here is blamed on this host, and not on a link.
        for name, buffers in self._outboxes[bucket].items():
            for buffer, source in zip(buffers, self.own[bucket].buffers[name], strict=True):
                buffer[:] = source
        if self.own[bucket].seals:
            self._memory.weights_arrived.arrive(bucket)
        for relay, buffers in self._sends[bucket]:
            self._mesh.send(relay, step, f"weights {bucket}", buffers, bulk=True)

    def is_awaited(self, parameter: str) -> bool:
        return self._memory.ownership.bucket_of[parameter] in self._awaited

    def wait_for(self, parameter: str) -> None:
        self._wait(self._memory.ownership.bucket_of[parameter])

    def wait_for_all(self) -> None:
        for bucket in list(self._awaited):
            self._wait(bucket)

    def _wait(self, bucket: int) -> None:
        self._memory.weights_arrived.wait(bucket, self._rounds, self._mesh.spin)
        self._awaited.discard(bucket)

    def check_received(self, steps: int) -> None:
        """Check the rows that came from other hosts, once no rank here reads them any more."""
        if self._received:
            self._memory.weights_used.wait(0, steps, self._mesh.spin)
        for seal in self._received:
            seal.check()


def _message(buffers: dict[str, list[Array]], pieces: list[Piece]) -> list[Array]:
    return [buffer for piece in pieces for buffer in buffers[piece.info.name]]
