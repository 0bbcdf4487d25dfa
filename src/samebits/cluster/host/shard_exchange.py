"""Loading a checkpoint from the copies that all hosts hold, and only the rest from the store.

An owner tells its relay on every other host which blocks it lacks. The relay answers with those of
them that its host holds, and then sends them. Hosts' links add up, and the store's don't.
"""

import mmap
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from samebits.errors import Damaged
from samebits.store import Manifest, Store, read_blocks
from samebits.store.files import Buffer
from samebits.store.held import HeldFiles, HoldingStore
from samebits.store.shards import batches, is_intact, located, size_of
from samebits.training.worker import Worker
from samebits.transport.mesh import Transfer
from samebits.zero.partition import relay_for

FRAME_BYTES = 2 << 20

Wanted = Mapping[int, Sequence[Buffer]]


class ShardExchange:
    """Every rank of a generation must `read` once. `owners` are those that this one relays for."""

    def __init__(self, worker: Worker, owners: list[int], held: HeldFiles) -> None:
        self._mesh, self._owners, self._held = worker.mesh, owners, held
        layout, rank = worker.layout, worker.rank
        others = layout.hosts_after(layout.host_of(rank))
        self._relays = [relay_for(layout, rank, host) for host in others]

    def read(self, store: Store, manifest: Manifest, wanted: Wanted) -> None:
        """Like `read_blocks`. Only the store's own bytes can show that a checkpoint is damaged."""
        mesh, step, here = self._mesh, manifest.step, self._blocks_here(manifest)
        # A new host reads its small part from the store, and so shows that it can.
        lacking = [id for id in wanted if id not in here] if here else []
        relays = self._relays if wanted else []
        for relay in relays:
            mesh.send(relay, step, "blocks lacking", [np.array(lacking, "<u4")])
        for owner in self._owners:
            self._serve(owner, step, here)

        offered: list[int] = []
        arriving: list[Transfer] = []
        for relay in relays:
            ids = self._ids_from(relay, step, "blocks held")
            offered += ids
            for op, run in _frames(ids, [size_of(wanted[id]) for id in ids]):
                arriving.append(
                    mesh.receive(relay, step, op, [a for id in run for a in wanted[id]])
                )

        rest = {id: wanted[id] for id in wanted.keys() - offered}
        try:
            read_blocks(HoldingStore(store, self._held), manifest, rest)
        except Damaged:
            if not here:
                raise
            read_blocks(store, manifest, rest)

        for transfer in arriving:
            transfer.wait()
        stored = {block.id: block for shard in manifest.shards for block in shard.blocks}
        if wrong := {id: wanted[id] for id in offered if not is_intact(stored[id], wanted[id])}:
            read_blocks(store, manifest, wrong)

    def _blocks_here(self, manifest: Manifest) -> dict[int, memoryview]:
        if not (places := dict(self._held.places())):
            return {}
        memory = memoryview(mmap.mmap(self._held.fd, 0, prot=mmap.PROT_READ))
        return {
            block.id: memory[place.start + offset :][: block.size]
            for shard in manifest.shards
            if len(place := places.get(shard.name, range(0))) == shard.size
            for offset, block in located(shard)
        }

    def _serve(self, owner: int, step: int, here: Mapping[int, memoryview]) -> None:
        ids = [id for id in self._ids_from(owner, step, "blocks lacking") if id in here]
        self._mesh.send(owner, step, "blocks held", [np.array(ids, "<u4")])
        for op, run in _frames(ids, [len(here[id]) for id in ids]):
            self._mesh.send(owner, step, op, [here[id] for id in run], bulk=True)

    def _ids_from(self, peer: int, step: int, op: str) -> list[int]:
        ids: list[int] = np.frombuffer(self._mesh.receive(peer, step, op).wait(), "<u4").tolist()
        return ids


def _frames(ids: list[int], sizes: list[int]) -> Iterator[tuple[str, list[int]]]:
    for number, run in enumerate(batches(sizes, FRAME_BYTES)):
        yield f"blocks {number}", ids[run]
