"""A checkpoint's bytes as the arrays of a spec, for readers that hold no model of their own."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from samebits.errors import Damaged
from samebits.optim.optimizer import Floats, slots
from samebits.spec import Spec
from samebits.state import digest
from samebits.state.blocks import Block, blocks_of
from samebits.store.checkpoints import Manifest, read_manifest
from samebits.store.entries import Checkpoint
from samebits.store.files import Store, in_threads
from samebits.store.shards import (
    Shard,
    StoredBlock,
    check_header,
    located,
    read_located,
    read_shard,
)


class CheckpointReader:
    """Reads a checkpoint's blocks. A block's array stacks its master weights and its moments."""

    def __init__(self, store: Store, spec: Spec, checkpoint: Checkpoint) -> None:
        self.store = store
        self.manifest: Manifest = read_manifest(store, checkpoint)
        self._where = f"The checkpoint {store.path(checkpoint.folder)}"
        if self.manifest.spec != spec.hash:
            raise Damaged(f"{self._where} was saved under another spec than the run's.")
        self._parameters = {info.name: (slots(spec, info), info) for info in spec.graph.parameters}
        sizes = {block.id: block.size for shard in self.manifest.shards for block in shard.blocks}
        self._homes = {
            block.id: (number, offset, block)
            for number, shard in enumerate(self.manifest.shards)
            for offset, block in located(shard)
        }
        self._checked: set[int] = set()  # the shards whose headers have been read
        misfit = Damaged(f"{self._where} doesn't hold the blocks of the run's spec.")
        total = sum(4 * count * math.prod(info.shape) for count, info in self._parameters.values())
        if total != sum(sizes.values()):
            raise misfit
        self.blocks = [block for blocks in blocks_of(spec.graph).values() for block in blocks]
        if sizes != {block.id: 4 * math.prod(self._shape(block)) for block in self.blocks}:
            raise misfit

    def read(self, blocks: Sequence[Block]) -> list[Floats]:
        """Each block's array, checked against its checksum."""
        arrays = {block.id: [np.empty(self._shape(block), np.float32)] for block in blocks}
        places: dict[int, list[tuple[int, StoredBlock]]] = {}
        for number, offset, stored in sorted(self._homes[id] for id in arrays):
            places.setdefault(number, []).append((offset, stored))

        def fill(number: int) -> None:
            shard = self.manifest.shards[number]
            if number not in self._checked:
                check_header(self.store, shard)
                self._checked.add(number)
            read_located(self.store, shard, places[number], arrays)

        self.store.each(fill, list(places))
        return [arrays[block.id][0] for block in blocks]

    def check(self, visit: Callable[[int, dict[int, Floats]], None] | None = None) -> None:
        """Reads every byte and recomputes the step digest. Raises `Damaged`, naming each bad shard.

        `visit` gets each shard's number and arrays, from several threads.
        """

        def digest_of(number: int) -> digest.Partial | Damaged:
            try:
                arrays = self._read_shard(self.manifest.shards[number])
            except Damaged as error:
                return error
            if visit:
                visit(number, arrays)
            return digest.add(digest.of_block(self.blocks[id], [a]) for id, a in arrays.items())

        parts = in_threads(digest_of, range(len(self.manifest.shards)))
        if errors := [str(part) for part in parts if isinstance(part, Damaged)]:
            raise Damaged("\n".join(errors))
        found = digest.finish(digest.add(part for part in parts if isinstance(part, np.ndarray)))
        if found != self.manifest.digest:
            raise Damaged(
                f"{self._where} holds a state with digest {found[:16]}, "
                f"but step {self.manifest.step} has digest {self.manifest.digest[:16]}."
            )

    def _read_shard(self, shard: Shard) -> dict[int, Floats]:
        check_header(self.store, shard)  # Before any memory is spent on the manifest's word.
        memory = np.empty(shard.size // 4, np.float32)  # One piece, so that it gets huge pages.
        arrays = {}
        for block in shard.blocks:
            array, memory = memory[: block.size // 4], memory[block.size // 4 :]
            arrays[block.id] = array.reshape(self._shape(self.blocks[block.id]))
        read_shard(self.store, shard, {id: [array] for id, array in arrays.items()})
        return arrays

    def _shape(self, block: Block) -> tuple[int, ...]:
        count, info = self._parameters[block.parameter]
        return count, block.stop - block.start, *info.shape[1:]
