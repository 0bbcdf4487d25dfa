"""Shards: files of blocks, read straight into the caller's own arrays."""

import struct
from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate
from typing import Annotated

from msgspec import Meta, Struct
from xxhash import xxh3_128

from samebits.errors import Damaged, Diverged, Unavailable
from samebits.store.entries import Number, checkpoint_folder
from samebits.store.files import Buffer, Store, as_bytes, read_twice
from samebits.store.hashed import CHECKPOINT_FORMAT
from samebits.system import pages

SHARD_BYTES = 16 << 20
_READ_BYTES = 8 << 20
_MAGIC = b"samebits shard\0\0"
_HEADER = struct.Struct("<16s4Q16s")  # magic, format, step, generation, file size, checksum

Checksum = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
Blocks = Sequence[tuple[int, Sequence[Buffer]]]  # each block's id and arrays
_Views = list[memoryview]


class StoredBlock(Struct, frozen=True, array_like=True, gc=False):
    id: Number
    size: Annotated[int, Meta(ge=0, lt=2**40)]
    checksum: str


class Shard(Struct, frozen=True):
    """One file of a checkpoint. Its blocks follow its header in this order, with no gaps."""

    step: Number
    generation: Number
    rank: Number
    part: Number
    checksum: Checksum
    blocks: Annotated[tuple[StoredBlock, ...], Meta(min_length=1, max_length=2**22)]

    @property
    def name(self) -> str:
        folder = checkpoint_folder(self.step, self.generation)
        return f"{folder}/rank-{self.rank:05d}-{self.part:03d}.shard"

    @property
    def size(self) -> int:
        return _HEADER.size + sum(block.size for block in self.blocks)

    @property
    def header(self) -> bytes:
        checksum = bytes.fromhex(self.checksum)
        return _HEADER.pack(
            _MAGIC, CHECKPOINT_FORMAT, self.step, self.generation, self.size, checksum
        )


class Draft:
    """A copy of one shard's blocks, laid out as in its file, in memory that a disk can read."""

    def __init__(self, blocks: Blocks) -> None:
        size = _HEADER.size + sum(size_of(arrays) for _, arrays in blocks)
        self._bytes, self._blocks = pages.zeros(size).data, []
        end = _HEADER.size
        for id, arrays in blocks:
            start = end
            for view in map(as_bytes, arrays):
                self._bytes[end : end + len(view)] = view
                end += len(view)
            self._blocks.append(StoredBlock(id, end - start, _checksum([self._bytes[start:end]])))

    def write(self, store: Store, step: int, generation: int, rank: int, part: int) -> Shard:
        """Makes it durable."""
        stored = tuple(self._blocks)
        shard = Shard(step, generation, rank, part, _table_checksum(stored), stored)
        self._bytes[: _HEADER.size] = shard.header
        is_new = store.create(shard.name, [self._bytes])
        # Checked last, so that a change during a slow upload is found too.
        if not all(is_intact(b, [self._bytes[at : at + b.size]]) for at, b in located(shard)):
            raise Diverged(
                f"Rank {rank}'s copy of {shard.name} changed in memory while it was being saved. "
                "No committed checkpoint holds the change. Test that host's memory, then resume."
            )
        if not is_new:
            # It should be this rank's own, after a lost reply.
            if store.size(shard.name) is None:
                raise Unavailable(f"{store.path(shard.name)} is said to exist, but can't be read.")
            check_header(store, shard)
            if store.read(shard.name, shard.size) != bytes(self._bytes):
                raise _damaged(store, shard, "was there already, with other bytes")
        return shard


def cut(blocks: Blocks) -> list[Blocks]:
    """The blocks of each shard: at most 16 MiB, or one larger block."""
    return [blocks[run] for run in batches([size_of(each) for _, each in blocks], SHARD_BYTES)]


def size_of(arrays: Sequence[Buffer]) -> int:
    return sum(len(as_bytes(array)) for array in arrays)


def read_shard(store: Store, shard: Shard, wanted: Mapping[int, Sequence[Buffer]]) -> None:
    """Fills the arrays of those `wanted` blocks that `shard` holds, and checks every byte."""
    check_header(store, shard)
    read_located(store, shard, [at for at in located(shard) if at[1].id in wanted], wanted)


def located(shard: Shard) -> list[tuple[int, StoredBlock]]:
    """Each block of a shard, after its offset in the file."""
    offsets = accumulate((block.size for block in shard.blocks), initial=_HEADER.size)
    return list(zip(offsets, shard.blocks, strict=False))


@read_twice
def read_located(
    store: Store,
    shard: Shard,
    places: Sequence[tuple[int, StoredBlock]],
    wanted: Mapping[int, Sequence[Buffer]],
) -> None:
    """Like `read_shard` for some `located` blocks, at a cost that the other blocks don't raise."""
    for offset, blocks in _ranges(places):
        views = [[as_bytes(array) for array in wanted[block.id]] for block in blocks]
        for block, arrays in zip(blocks, views, strict=True):
            if (size := sum(map(len, arrays))) != block.size:
                raise _damaged(
                    store, shard, f"has {block.size} bytes of block {block.id}, not {size}"
                )
        read = store.read_into(shard.name, offset, [view for arrays in views for view in arrays])
        if read != sum(block.size for block in blocks):
            raise _damaged(store, shard, "was cut short or deleted while it was being read")
        for block, arrays in zip(blocks, views, strict=True):
            if not is_intact(block, arrays):
                raise _damaged(store, shard, f"is damaged: block {block.id} fails its checksum")


def is_intact(block: StoredBlock, arrays: Sequence[Buffer]) -> bool:
    return _checksum([as_bytes(array) for array in arrays]) == block.checksum


@read_twice
def check_header(store: Store, shard: Shard) -> None:
    """Checks that the file is there, has the right length and says that it is `shard`."""
    size = store.size(shard.name)
    if size is None:
        raise _damaged(store, shard, "is missing")
    header = bytearray(_HEADER.size)
    store.read_into(shard.name, 0, [header])
    magic, _, step, generation, *_ = _HEADER.unpack(header)
    if (
        size >= _HEADER.size
        and magic == _MAGIC
        and (step, generation) != (shard.step, shard.generation)
    ):
        raise _damaged(store, shard, f"says that it is of step {step}, generation {generation}")
    if size != shard.size:
        raise _damaged(store, shard, f"has {size:,} bytes, not {shard.size:,}")
    if header != shard.header or shard.checksum != _table_checksum(shard.blocks):
        raise _damaged(store, shard, "is damaged, or is another shard: its header doesn't match")


def batches(sizes: Sequence[int], limit: int) -> Iterator[slice]:
    """Cuts items into consecutive runs whose sizes add up to at most `limit`, or of one item."""
    first = total = 0
    for index, size in enumerate(sizes):
        if index > first and total + size > limit:
            yield slice(first, index)
            first, total = index, 0
        total += size
    if sizes:
        yield slice(first, len(sizes))


def _ranges(places: Sequence[tuple[int, StoredBlock]]) -> list[tuple[int, list[StoredBlock]]]:
    """Runs of adjacent blocks and their offsets, short enough to be checked from cache."""
    ranges: list[tuple[int, list[StoredBlock]]] = []
    end = 0
    for offset, block in places:
        if offset != end or offset - ranges[-1][0] >= _READ_BYTES:
            ranges.append((offset, []))
        ranges[-1][1].append(block)
        end = offset + block.size
    return ranges


def _checksum(views: _Views) -> str:
    hasher = xxh3_128()
    for view in views:
        hasher.update(view)
    return hasher.hexdigest()


def _table_checksum(blocks: Sequence[StoredBlock]) -> str:
    return xxh3_128("".join(f"{b.id} {b.size} {b.checksum}\n" for b in blocks).encode()).hexdigest()


def _damaged(store: Store, shard: Shard, problem: str) -> Damaged:
    return Damaged(f"The shard {store.path(shard.name)} {problem}.")
