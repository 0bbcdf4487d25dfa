"""Shards: files of blocks, read straight into the caller's own arrays."""

import re
import struct
from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate, groupby
from typing import Annotated

from msgspec import Meta, Struct, field
from xxhash import xxh3_128

from samebits.errors import Damaged, Diverged, Unavailable
from samebits.store.backends.directory import Directory
from samebits.store.backends.files import Buffer, Store, as_bytes, in_threads, read_twice
from samebits.store.hashed import CHECKPOINT_FORMAT
from samebits.store.log.parts import Number, checkpoint_folder
from samebits.system import recycling

SHARD_BYTES = 16 << 20
FROZEN_FOLDER = "checkpoints/frozen"
NAMED_BY_CHECKSUM = re.compile(r"[0-9]+-[0-9]+-[0-9a-f]{32}\.shard")  # as in `Shard.name`
_READ_BYTES = 8 << 20
_MAGIC = b"samebits shard\0\0"
_HEADER = struct.Struct("<16s4Q16s")  # magic, format, step, generation, file size, checksum
_TAG_BYTES = 16

Checksum = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
Size = Annotated[int, Meta(ge=0, lt=2**40)]
Blocks = Sequence[tuple[int, Sequence[Buffer]]]  # each block's id and arrays
_Views = list[memoryview]


class StoredBlock(Struct, frozen=True, array_like=True, gc=False):
    """A block in a shard. `checksum` is its own, or its shard's if a tag follows its bytes."""

    id: Number
    size: Size
    checksum: str
    is_tagged: bool = False

    @property
    def stored_size(self) -> int:
        return self.size + _TAG_BYTES * self.is_tagged

    def buffers(self, arrays: Sequence[Buffer]) -> _Views:
        """Where its stored bytes are read to: the caller's arrays, and room for its tag."""
        tag = [memoryview(bytearray(_TAG_BYTES))] if self.is_tagged else []
        return [*map(as_bytes, arrays), *tag]

    def is_intact(self, buffers: _Views) -> bool:
        if not self.is_tagged:
            return _checksum(buffers) == self.checksum
        return _tag(self.checksum, self.id, _checksum(buffers[:-1])) == buffers[-1]


class BlockRange(Struct, frozen=True, array_like=True, gc=False):
    """`count` blocks with consecutive ids from `first` on, each of `size` bytes."""

    first: Number
    count: Annotated[int, Meta(ge=1, le=2**22)]
    size: Size


class Shard(Struct, frozen=True, omit_defaults=True):
    """One file of a checkpoint: a header, and then each block of its `ranges`, with a tag.

    A tag ties a block to the shard's `checksum`. So a manifest needs no line for each block, and
    any copy of a block can be checked by itself. Format 1 has no tags, and a `table` of checksums.

    In the fleet's step, `rank` is the number of a shard of the state. Two of its owners may write
    it with other bytes, so that file is named `by_checksum`.
    """

    step: Number
    generation: Number
    rank: Number
    part: Number
    checksum: Checksum
    ranges: tuple[BlockRange, ...] = ()
    table: tuple[StoredBlock, ...] = field(default=(), name="blocks")
    has_sums: bool = False  # if it is an increment's
    frozen: bool = False  # if checkpoints share it. Its four numbers are then 0.
    by_checksum: bool = False

    def __post_init__(self) -> None:
        if bool(self.ranges) == bool(self.table):
            raise ValueError("a shard must list its blocks, and in one way")

    @property
    def block_ranges(self) -> Sequence[BlockRange]:
        return self.ranges or _ranges_of(self.table)

    @property
    def blocks(self) -> Sequence[StoredBlock]:
        return self.table or [
            StoredBlock(id, each.size, self.checksum, is_tagged=True)
            for each in self.ranges
            for id in range(each.first, each.first + each.count)
        ]

    @property
    def name(self) -> str:
        if self.frozen:
            return f"{FROZEN_FOLDER}/{self.checksum}.shard"
        folder = checkpoint_folder(self.step, self.generation, self.has_sums)
        if self.by_checksum:
            return f"{folder}/{self.rank:05d}-{self.part:03d}-{self.checksum}.shard"
        return f"{folder}/rank-{self.rank:05d}-{self.part:03d}.shard"

    @property
    def size(self) -> int:
        tagged = sum(each.count * (each.size + _TAG_BYTES) for each in self.ranges)
        return _HEADER.size + tagged + sum(block.size for block in self.table)

    @property
    def header(self) -> bytes:
        checksum = bytes.fromhex(self.checksum)
        format = 1 if self.table else CHECKPOINT_FORMAT
        return _HEADER.pack(_MAGIC, format, self.step, self.generation, self.size, checksum)


class Draft:
    """A copy of one shard's blocks, laid out as in its file, in memory that a disk can read.

    `data` may wait elsewhere, since writing checks it against the blocks' checksums.
    """

    def __init__(self, blocks: Blocks) -> None:
        size = _HEADER.size + sum(size_of(arrays) + _TAG_BYTES for _, arrays in blocks)
        self.data, self._blocks = recycling.mapped(size).data, []
        end = _HEADER.size
        for id, arrays in blocks:
            start = end
            for view in map(as_bytes, arrays):
                self.data[end : end + len(view)] = view
                end += len(view)
            self._blocks.append(StoredBlock(id, end - start, _checksum([self.data[start:end]])))
            end += _TAG_BYTES
        self.checksum = _table_checksum(self._blocks)

    def write(
        self, store: Store, step: int, generation: int, rank: int, part: int, has_sums: bool = False
    ) -> Shard:
        """Makes it durable."""
        ranges = _ranges_of(self._blocks)
        shard = Shard(step, generation, rank, part, self.checksum, ranges, has_sums=has_sums)
        return self._write_as(store, shard, f"Rank {rank}'s")

    def write_by_checksum(
        self, store: Store, step: int, generation: int, number: int, part: int, has_sums: bool
    ) -> Shard:
        """`write` for a part of the state's shard of that `number`."""
        place, ranges = (step, generation, number, part), _ranges_of(self._blocks)
        shard = Shard(*place, self.checksum, ranges, has_sums=has_sums, by_checksum=True)
        return self._write_as(store, shard, "This host's")

    def write_frozen(self, store: Store) -> Shard:
        """Stores it under a name that its bytes decide, in place of any damaged file there."""
        shard = Shard(0, 0, 0, 0, self.checksum, _ranges_of(self._blocks), frozen=True)
        return self._write_as(store, shard, "The writer's")

    def _write_as(self, store: Store, shard: Shard, whose: str) -> Shard:
        self.data[: _HEADER.size] = shard.header
        views = [
            [self.data[at : at + block.size], self.data[at + block.size :][:_TAG_BYTES]]
            for at, block in located(shard)
        ]
        for block, (_, tag) in zip(self._blocks, views, strict=True):
            tag[:] = _tag(self.checksum, block.id, block.checksum)
        is_new = store.create(shard.name, [self.data])
        # Checked last, so that a change during a slow upload is found too.
        if not all(map(StoredBlock.is_intact, shard.blocks, views)):
            raise Diverged(
                f"{whose} copy of {shard.name} changed in memory while it was being saved. "
                "No committed checkpoint holds the change. Test that host's memory and local disk, "
                "then resume."
            )
        if not is_new and shard.frozen:
            data = bytes(self.data)
            if not store.holds(shard.name, data):
                store.replace(shard.name, data)  # atomically, since others may be reading it
            store.settled(shard.name)
        elif not is_new:
            # It should be this rank's own, after a lost reply.
            if store.size(shard.name) is None:
                raise Unavailable(f"{store.path(shard.name)} is said to exist, but can't be read.")
            check_header(store, shard)
            if store.read(shard.name, shard.size) != bytes(self.data):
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


class BlockReader:
    """Reads any blocks of some shards, again and again. It checks each header only once.

    That takes two requests, and no block's check needs it. So unless it `checks_headers`, it reads
    one only to explain damage.
    """

    def __init__(self, store: Store, shards: Sequence[Shard], checks_headers: bool = True) -> None:
        self._store, self._shards = store, shards
        self._homes = {
            block.id: (number, offset, block)
            for number, shard in enumerate(shards)
            for offset, block in located(shard)
        }
        self._checked = set() if checks_headers else set(range(len(shards)))

    def sizes(self) -> dict[int, int]:
        return {id: block.size for id, (*_, block) in self._homes.items()}

    def read_into(self, wanted: Mapping[int, Sequence[Buffer]]) -> None:
        places: dict[int, list[tuple[int, StoredBlock]]] = {}
        for number, offset, stored in sorted(self._homes[id] for id in wanted):
            places.setdefault(number, []).append((offset, stored))

        def fill(number: int) -> None:
            if number not in self._checked:
                check_header(self._store, self._shards[number])
                self._checked.add(number)
            try:
                read_located(self._store, self._shards[number], places[number], wanted)
            except Damaged:
                check_header(self._store, self._shards[number])
                raise

        in_threads(fill, list(places))


def check_shard(store: Store, shard: Shard) -> None:
    """Reads all of it, and raises `Damaged` unless every block has its checksum."""
    check_header(store, shard)  # Before any memory is spent on the manifest's word.
    read_shard(store, shard, {block.id: [bytearray(block.size)] for block in shard.blocks})


def check_bytes(shard: Shard, store: Store, data: bytes | None) -> None:
    """`check_shard` for a file that has been read from the `store` already."""
    if data is None:
        raise _damaged(store, shard, "is missing")
    if len(data) != shard.size or not data.startswith(shard.header):
        raise _damaged(store, shard, "is damaged: its length or its header doesn't match")
    for offset, block in located(shard):
        stored = memoryview(data)[offset : offset + block.stored_size]
        if not block.is_intact([stored[: block.size], stored[block.size :]]):
            raise _damaged(store, shard, f"is damaged: block {block.id} fails its checksum")


def located(shard: Shard) -> list[tuple[int, StoredBlock]]:
    """Each block of a shard, after its offset in the file."""
    blocks = shard.blocks
    offsets = accumulate((block.stored_size for block in blocks), initial=_HEADER.size)
    return list(zip(offsets, blocks, strict=False))


@read_twice
def read_located(
    store: Store,
    shard: Shard,
    places: Sequence[tuple[int, StoredBlock]],
    wanted: Mapping[int, Sequence[Buffer]],
) -> None:
    """Like `read_shard` for some `located` blocks, at a cost that the other blocks don't raise."""
    for offset, blocks in _adjacent(places):
        views = [block.buffers(wanted[block.id]) for block in blocks]
        for block in blocks:
            if (size := size_of(wanted[block.id])) != block.size:
                raise _damaged(
                    store, shard, f"has {block.size} bytes of block {block.id}, not {size}"
                )
        read = store.read_into(shard.name, offset, [view for arrays in views for view in arrays])
        if read != sum(block.stored_size for block in blocks):
            raise _damaged(store, shard, "was cut short or deleted while it was being read")
        for block, arrays in zip(blocks, views, strict=True):
            if not block.is_intact(arrays):
                raise _damaged(store, shard, f"is damaged: block {block.id} fails its checksum")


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
    if header != shard.header or (shard.table and shard.checksum != _table_checksum(shard.table)):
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


def _adjacent(places: Sequence[tuple[int, StoredBlock]]) -> list[tuple[int, list[StoredBlock]]]:
    """Runs of adjacent blocks and their offsets, short enough to be checked from cache."""
    ranges: list[tuple[int, list[StoredBlock]]] = []
    end = 0
    for offset, block in places:
        if offset != end or offset - ranges[-1][0] >= _READ_BYTES:
            ranges.append((offset, []))
        ranges[-1][1].append(block)
        end = offset + block.stored_size
    return ranges


def _ranges_of(blocks: Sequence[StoredBlock]) -> tuple[BlockRange, ...]:
    ranges = []
    # The ids of one range are all equally far from their places in the shard.
    for _, group in groupby(enumerate(blocks), lambda each: (each[1].id - each[0], each[1].size)):
        alike = [block for _, block in group]
        ranges.append(BlockRange(alike[0].id, len(alike), alike[0].size))
    return tuple(ranges)


def _tag(shard_checksum: str, id: int, block_checksum: str) -> bytes:
    return xxh3_128(f"{shard_checksum} {id} {block_checksum}".encode()).digest()


def _checksum(views: _Views) -> str:
    hasher = xxh3_128()
    for view in views:
        hasher.update(view)
    return hasher.hexdigest()


def _table_checksum(blocks: Sequence[StoredBlock]) -> str:
    return xxh3_128("".join(f"{b.id} {b.size} {b.checksum}\n" for b in blocks).encode()).hexdigest()


def _damaged(store: Store, shard: Shard, problem: str) -> Damaged:
    """A second read counts for nothing if it gets the same cached pages, so it drops those."""
    if isinstance(store.backend, Directory):
        store.backend.uncache(shard.name)
    advice = " It holds frozen weights, which `samebits recover` rebuilds." * shard.frozen
    return Damaged(f"The shard {store.path(shard.name)} {problem}.{advice}")
