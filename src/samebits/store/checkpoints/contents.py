"""A checkpoint's bytes as the arrays of a spec, for readers that hold no model of their own."""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import count

import numpy as np

from samebits.errors import Damaged
from samebits.graph.blocks import Block, blocks_of
from samebits.graph.nodes import Shape
from samebits.optim.optimizer import Floats, state_shapes
from samebits.optim.state_shards import MOST_BLOCKS, StateShard, shards_of
from samebits.results import digest
from samebits.spec import Spec
from samebits.store.backends.files import Store, in_threads
from samebits.store.checkpoints.going_forward import go_forward
from samebits.store.checkpoints.manifests import Manifest, manifests_of, read_blocks, read_manifest
from samebits.store.checkpoints.shards import BlockReader, Shard, check_header, read_shard
from samebits.store.checkpoints.sums import LoggedSteps
from samebits.store.log.parts import Checkpoint

_WINDOW_BYTES, _ALL_WINDOWS_BYTES = 4 << 20, 64 << 20  # of sums that are read ahead
Visit = Callable[[int, dict[int, Floats]], None]


class CheckpointReader:
    """Reads a checkpoint's blocks. A block's arrays are its master weights, and then the rest.

    For an increment it reads the base's blocks, and takes them forward.
    """

    def __init__(self, store: Store, spec: Spec, saved: Checkpoint | Manifest) -> None:
        self.store, self._spec = store, spec
        self.manifest = read_manifest(store, saved) if isinstance(saved, Checkpoint) else saved
        base, *later = manifests_of(store, self.manifest)
        self._base = _FullReader(store, spec, base)
        self.blocks = self._base.blocks
        blocks = blocks_of(spec.graph) if later else {}
        window = min(_WINDOW_BYTES, _ALL_WINDOWS_BYTES // max(len(later), 1))
        logged = partial(LoggedSteps, store, spec, blocks, window=window)
        self._increments = store.each(logged, later)
        self._shards = shards_of(spec) if later else []

    def read(self, blocks: Sequence[Block]) -> list[list[Floats]]:
        """Each block's arrays, from bytes that are checked against their checksums."""
        if not self._increments:
            return self._base.read(blocks)
        places = {bisect_right(self._shards, x.id, key=lambda at: at.blocks[0].id) for x in blocks}
        found: dict[Block, list[Floats]] = {}
        for place in sorted(places):
            *_, state = self._states(self._shards[place - 1])
            found |= state
        return [found[block] for block in blocks]

    def check(self, visit: Visit | None = None) -> None:
        """Reads every byte and recomputes the step digest. Raises `Damaged`, naming what is bad.

        `visit` gets a number, and some blocks as flat arrays, perhaps from several threads.
        A chain has its digest compared at its base and at each increment.
        """
        if not self._increments:
            self._base.check(visit)
            return
        self.store.each(LoggedSteps.check_spec, self._increments)
        manifests = [self._base.manifest, *(each.manifest for each in self._increments)]
        totals = [digest.add([]) for _ in manifests]
        numbers = count()

        def check_shard(shard: StateShard) -> None:
            for total, state in zip(totals, self._states(shard), strict=True):
                total += digest.add(digest.of_block(*block) for block in state.items())
            if visit:
                for at in range(0, len(shard.blocks), MOST_BLOCKS):  # Muon's can have gigabytes.
                    some = shard.blocks[at : at + MOST_BLOCKS]
                    visit(next(numbers), {x.id: np.concatenate(state[x], None) for x in some})

        for shard in self._shards:
            check_shard(shard)
        for manifest, total in zip(manifests, totals, strict=True):
            _require_digest(self.store, manifest, total)

    def _states(self, shard: StateShard) -> Iterator[dict[Block, list[Floats]]]:
        """A shard's blocks at the base, and then the same arrays after each increment."""
        shapes = state_shapes(self._spec, shard.info, shard.shape[0])
        state = [np.empty(shape, np.float32) for shape in shapes]
        blocks = shard.by_block(state)
        self._base.read_into({block.id: arrays for block, arrays in blocks.items()})
        yield blocks
        for logged in self._increments:
            go_forward(logged, shard, state)
            yield blocks


def read_state(
    store: Store, spec: Spec, manifest: Manifest, wanted: Mapping[int, Sequence[Floats]]
) -> None:
    """`read_blocks` of all blocks, for an increment too."""
    if not manifest.chain:
        read_blocks(store, manifest, wanted)
        return

    def fill(_: int, blocks: dict[int, Floats]) -> None:
        for id, flat in blocks.items():
            for array in wanted[id]:
                array[...], flat = flat[: array.size].reshape(array.shape), flat[array.size :]

    CheckpointReader(store, spec, manifest).check(fill)


def _require_digest(store: Store, manifest: Manifest, total: digest.Partial) -> None:
    if (found := digest.finish(total)) != manifest.digest:
        raise Damaged(
            f"The checkpoint {store.path(manifest.folder)} holds a state with digest {found[:16]}, "
            f"but step {manifest.step} has digest {manifest.digest[:16]}."
        )


class _FullReader:
    """`CheckpointReader` for a full checkpoint."""

    def __init__(self, store: Store, spec: Spec, manifest: Manifest) -> None:
        self.store, self.manifest = store, manifest
        self._where = f"The checkpoint {store.path(manifest.folder)}"
        if self.manifest.spec != spec.hash:
            raise Damaged(f"{self._where} was saved under another spec than the run's.")
        self._parameters = {info.name: info for info in spec.graph.parameters}
        self._spec = spec
        misfit = Damaged(f"{self._where} doesn't hold the blocks of the run's spec.")
        shards = self.manifest.shards
        total = sum(self._size(name, info.shape[0]) for name, info in self._parameters.items())
        if total != sum(r.count * r.size for shard in shards for r in shard.block_ranges):
            raise misfit
        self.blocks = [block for blocks in blocks_of(spec.graph).values() for block in blocks]
        if len(self.blocks) != self.manifest.block_count:
            raise misfit
        reader = BlockReader(store, shards)
        self.read_into, sizes = reader.read_into, reader.sizes()
        if any(sizes[x.id] != self._size(x.parameter, x.stop - x.start) for x in self.blocks):
            raise misfit

    def read(self, blocks: Sequence[Block]) -> list[list[Floats]]:
        arrays = {x.id: [np.empty(shape, np.float32) for shape in self._shapes(x)] for x in blocks}
        self.read_into(arrays)
        return [arrays[block.id] for block in blocks]

    def check(self, visit: Visit | None) -> None:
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
        total = digest.add(part for part in parts if isinstance(part, np.ndarray))
        _require_digest(self.store, self.manifest, total)

    def _read_shard(self, shard: Shard) -> dict[int, Floats]:
        check_header(self.store, shard)  # Before any memory is spent on the manifest's word.
        memory = np.empty(shard.size // 4, np.float32)  # One piece, so that it gets huge pages.
        arrays = {}
        for block in shard.blocks:
            arrays[block.id], memory = np.split(memory, [block.size // 4])
        read_shard(self.store, shard, {id: [array] for id, array in arrays.items()})
        return arrays

    def _shapes(self, block: Block) -> list[Shape]:
        return state_shapes(self._spec, self._parameters[block.parameter], block.stop - block.start)

    def _size(self, name: str, rows: int) -> int:
        return 4 * sum(map(math.prod, state_shapes(self._spec, self._parameters[name], rows)))
