"""The all-gather of the weights into each host's working copy, and the checks on that copy.

An owner writes its shard in place, and sends it to one relay rank on every other host.
"""

from functools import partial

import numpy as np
from xxhash import xxh3_64_intdigest

from samebits.arithmetic.kernels import Array
from samebits.errors import Diverged
from samebits.layout.layout import Layout
from samebits.transport.mesh import Mesh
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece, relay_for


class Checksum:
    """The checksum that some rows of the working copy had when their owner wrote them."""

    def __init__(self, stretch: Piece, memory: ZeroMemory, checksum: Array) -> None:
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

    def __init__(self, pieces: list[Piece], memory: ZeroMemory) -> None:
        self.checksums: list[Checksum] = []
        self.buffers: dict[str, list[Array]] = {}
        for piece in pieces:
            stretches = piece.stretches()
            stored = np.zeros((len(stretches), 1), "<u8")
            for stretch, place in zip(stretches, stored, strict=True):
                self.checksums.append(Checksum(stretch, memory, place))
            name = piece.info.name
            self.buffers[name] = [memory.weights[name][piece.rows], stored]


class WeightAllGather:
    """One rank's part in keeping its host's copy current: as an owner, and as a relay."""

    def __init__(self, layout: Layout, rank: int, memory: ZeroMemory, mesh: Mesh) -> None:
        self._memory, self._mesh = memory, mesh
        self._rounds = 0
        self._awaited: set[int] = set()
        partition = memory.partition
        self.own: list[WeightShard] = []
        self._sends: list[list[tuple[int, list[Array]]]] = []
        self._outboxes: list[dict[str, list[Array]]] = []
        self._receives: list[tuple[int, int, list[Array]]] = []
        self._received: list[Checksum] = []
        owns = any(rank in runs for runs in partition.runs)
        others = layout.hosts_after(memory.host) if owns else []
        relays = {host: relay_for(layout, rank, host) for host in others}
        for bucket, runs in enumerate(partition.runs):
            shard = WeightShard(list(runs.get(rank, {}).values()), memory)
            self.own.append(shard)
            outbox = {
                name: [np.empty_like(buffer) for buffer in buffers]
                for name, buffers in shard.buffers.items()
                if relays
            }
            self._outboxes.append(outbox)
            self._sends.append(
                [
                    (relay, _message(outbox, pieces))
                    for host, relay in relays.items()
                    if (pieces := partition.needed_on(host, bucket, rank))
                ]
            )
            for owner in memory.relayed[rank]:
                if pieces := partition.needed_on(memory.host, bucket, owner):
                    shard = WeightShard(pieces, memory)
                    self._receives.append((bucket, owner, _message(shard.buffers, pieces)))
                    self._received += shard.checksums

    def expect(self, step: int) -> list[int]:
        """Get ready for the weights after `step`. Returns the buckets to send, in order.

        Nothing can arrive before the step's totals are all-reduced, so no weight in use changes.
        """
        frozen = len(self.own) - 1
        # Forward needs the last bucket first. Frozen weights are sent only once.
        buckets = list(reversed(range(frozen if self._rounds else frozen + 1)))
        self._rounds += 1
        self._awaited = set(buckets)
        arrive = self._memory.weights_arrived.arrive
        for bucket, owner, buffers in self._receives:
            if bucket in self._awaited:
                then = partial(arrive, bucket)
                self._mesh.receive(owner, step, f"weights {bucket}", buffers, then)
        return buckets

    def send(self, bucket: int, step: int) -> None:
        """Hand this rank's rows of a bucket, now written and checksummed, to every host."""
        # Sent from a copy, so that a later flip here is blamed on this host, and not on a link.
        for name, buffers in self._outboxes[bucket].items():
            for buffer, source in zip(buffers, self.own[bucket].buffers[name], strict=True):
                buffer[:] = source
        if self.own[bucket].checksums:
            self._memory.weights_arrived.arrive(bucket)
        for relay, buffers in self._sends[bucket]:
            self._mesh.send(relay, step, f"weights {bucket}", buffers, bulk=True)

    def is_awaited(self, parameter: str) -> bool:
        return self._memory.partition.bucket_of[parameter] in self._awaited

    def wait_for(self, parameter: str) -> None:
        self._wait(self._memory.partition.bucket_of[parameter])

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
        for checksum in self._received:
            checksum.check()


def _message(buffers: dict[str, list[Array]], pieces: list[Piece]) -> list[Array]:
    return [buffer for piece in pieces for buffer in buffers[piece.info.name]]
