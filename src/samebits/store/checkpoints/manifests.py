"""Checkpoints: a manifest that names every shard, and reading blocks through it."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
from blake3 import blake3
from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.backends.files import Buffer, Store, in_threads, read_twice
from samebits.store.checkpoints.shards import BlockRange, Shard, read_shard
from samebits.store.hashed import decode_hashed
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint, Number, checkpoint_folder

MANIFEST = "manifest.json"
# Beside a manifest until the log has committed it. Only this shows a whole save to have failed.
PENDING = "pending"
# In a committed folder that a backup or a restore copies, until the copy's log has its entry too.
COPIED = "copied"
# Beside a manifest that a rewind voids, for a log that is restored to before the rewind.
VOIDED = "voided"

ShardReader = Callable[[Store, Shard, Mapping[int, Sequence[Buffer]]], None]  # as `read_shard` is


class Manifest(Struct, frozen=True, omit_defaults=True):
    """Names every file of a checkpoint. `spec` is the hash of the run's first spec.

    `run` is the hash of the checkpoint's description of its run. Release 0.4.0 wrote none, but
    only the `amendments_hash` of its `amendments`, and earlier ones neither.

    `known_amendments` is the hash of all amendments in that description, even those still to come.
    It shows whether a log has them, if the description is lost.

    An increment's own shards hold sums. Its `chain` has its base and the increments since, each
    with the hash of a manifest that names its files.
    """

    spec: str
    step: Number
    generation: Number
    digest: str
    shards: tuple[Shard, ...]
    amendments: str | None = None
    run: str | None = None
    chain: tuple[Checkpoint, ...] = ()
    interim: bool = False
    known_amendments: str | None = None

    def __post_init__(self) -> None:
        self.checkpoint("")  # which checks that the chain leads here

    @property
    def folder(self) -> str:
        return checkpoint_folder(self.step, self.generation, bool(self.chain))

    def checkpoint(self, hash: str) -> Checkpoint:
        """The log's name for it, if its file has this `hash`."""
        name = self.step, self.generation, self.digest, hash
        if self.chain:
            return Checkpoint(*name, self.chain[0].place, self.chain[-1].place, self.size)
        return Checkpoint(*name, interim=self.interim)

    @property
    def size(self) -> int:
        return sum(shard.size for shard in self.shards)

    @property
    def is_by_checksum(self) -> bool:
        """Whether the fleet's step wrote it."""
        return any(shard.by_checksum for shard in self.shards)

    @property
    def block_count(self) -> int:
        return sum(each.count for shard in self.shards for each in shard.block_ranges)

    def shards_with(self, ids: Iterable[int]) -> list[Shard]:
        """The shards that hold any of these blocks, found by their ranges of blocks."""
        wanted = sorted(ids)

        def has_one(each: BlockRange) -> bool:
            return bisect_left(wanted, each.first) < bisect_left(wanted, each.first + each.count)

        return [shard for shard in self.shards if any(map(has_one, shard.block_ranges))]


def amendments_hash(state: RunState, step: int) -> str:
    """A hash of the amendments that the steps up to `step` were computed with."""
    lines = (f"{each.after} {each.spec}\n" for each in state.amendments_before(step))
    return blake3("".join(lines).encode()).hexdigest()


def known_amendments_hash(state: RunState) -> str:
    known = [(x.after, x.spec, x.sources, x.settings) for x in state.all_amendments]
    return blake3(msgspec.json.encode(known, order="sorted")).hexdigest()


def has_the_amendments_of(state: RunState, manifest: Manifest) -> bool:
    """Whether a manifest alone shows that its checkpoint has the amendments of this state."""
    if manifest.known_amendments:
        return manifest.known_amendments == known_amendments_hash(state)
    return manifest.amendments == amendments_hash(state, manifest.step)


@read_twice
def read_manifest(store: Store, checkpoint: Checkpoint) -> Manifest:
    return decode_manifest(store, checkpoint, store.read(manifest_name(checkpoint)))


def decode_manifest(store: Store, checkpoint: Checkpoint, data: bytes | None) -> Manifest:
    where = f"The manifest {store.path(manifest_name(checkpoint))}"
    manifest, hash = decode_hashed(data, Manifest, where)
    if manifest.checkpoint(hash) != checkpoint:
        raise Damaged(f"{where} is not the one that the log committed.")
    if problem := problem_with(manifest, None):
        raise Damaged(f"{where} is malformed: {problem}.")
    return manifest


def manifests_of(store: Store, manifest: Manifest) -> list[Manifest]:
    """The manifests of all of a checkpoint's parts: its base's first, and its own last."""
    return [*store.each(lambda part: read_manifest(store, part), manifest.chain), manifest]


def read_blocks(
    store: Store,
    manifest: Manifest,
    wanted: Mapping[int, Sequence[Buffer]],
    read: ShardReader = read_shard,
) -> None:
    """Fills each wanted block's arrays, in any layout. After `Damaged` they hold rubbish."""
    count = manifest.block_count
    if absent := [id for id in wanted if not 0 <= id < count]:
        raise Damaged(f"The checkpoint {store.path(manifest.folder)} has no block {absent[0]}.")
    in_threads(lambda shard: read(store, shard, wanted), manifest.shards_with(wanted))


def manifest_name(checkpoint: Checkpoint) -> str:
    return f"{checkpoint.folder}/{MANIFEST}"


def problem_with(manifest: Manifest, blocks: int | None) -> str | None:
    for shard in manifest.shards:
        place = (0, 0) if shard.frozen else (manifest.step, manifest.generation)
        if (shard.step, shard.generation) != place:
            return (
                f"rank {shard.rank}'s shard is of step {shard.step}, generation {shard.generation}"
            )
        if shard.has_sums != bool(manifest.chain):
            return f"rank {shard.rank}'s shard is of the other kind of checkpoint"
    if manifest.chain:
        kinds = [part.is_increment for part in manifest.chain]
        return "its chain doesn't have one base" if kinds[0] or not all(kinds[1:]) else None
    ranges = [
        (r.first, r.count, shard.rank) for shard in manifest.shards for r in shard.block_ranges
    ]
    end = last_rank = 0
    for first, count, rank in sorted(ranges):
        if first < end:
            return f"ranks {last_rank} and {rank} both hold block {first}"
        if first > end:
            return f"block {end} is in no shard"
        end, last_rank = first + count, rank
    if blocks is not None and end != blocks:
        return f"block {min(end, blocks)} is {'unknown' if end > blocks else 'in no shard'}"
    return None
