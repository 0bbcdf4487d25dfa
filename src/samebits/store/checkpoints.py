"""Checkpoints: a manifest that names every shard, and reading blocks through it."""

from collections.abc import Mapping, Sequence

from blake3 import blake3
from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.entries import Checkpoint, Number, RunState, checkpoint_folder
from samebits.store.files import Buffer, Store, in_threads, read_twice
from samebits.store.hashed import decode_hashed
from samebits.store.shards import Shard, read_shard

MANIFEST = "manifest.json"
# Beside a manifest until the log has committed it. Only this shows a whole save to have failed.
PENDING = "pending"
# Beside a manifest that a rewind voids, for a log that is restored to before the rewind.
VOIDED = "voided"


class Manifest(Struct, frozen=True, omit_defaults=True):
    """`spec` is the run's first. Releases after 0.3.0 add `amendments`, from `amendments_hash`."""

    spec: str
    step: Number
    generation: Number
    digest: str
    shards: tuple[Shard, ...]
    amendments: str | None = None

    @property
    def size(self) -> int:
        return sum(shard.size for shard in self.shards)


def amendments_hash(state: RunState, step: int) -> str:
    """It stands for those that the steps up to `step` were computed with."""
    lines = (f"{each.after} {each.spec}\n" for each in state.amendments_before(step))
    return blake3("".join(lines).encode()).hexdigest()


@read_twice
def read_manifest(store: Store, checkpoint: Checkpoint) -> Manifest:
    return decode_manifest(store, checkpoint, store.read(manifest_name(checkpoint)))


def decode_manifest(store: Store, checkpoint: Checkpoint, data: bytes | None) -> Manifest:
    where = f"The manifest {store.path(manifest_name(checkpoint))}"
    manifest, hash = decode_hashed(data, Manifest, where)
    if Checkpoint(manifest.step, manifest.generation, manifest.digest, hash) != checkpoint:
        raise Damaged(f"{where} is not the one that the log committed.")
    if problem := problem_with(manifest, None):
        raise Damaged(f"{where} is malformed: {problem}.")
    return manifest


def read_blocks(store: Store, manifest: Manifest, wanted: Mapping[int, Sequence[Buffer]]) -> None:
    """Fills each wanted block's arrays, in any layout. After `Damaged` they hold rubbish."""
    count = sum(len(shard.blocks) for shard in manifest.shards)
    if absent := [id for id in wanted if not 0 <= id < count]:
        folder = store.path(checkpoint_folder(manifest.step, manifest.generation))
        raise Damaged(f"The checkpoint {folder} has no block {absent[0]}.")
    needed = [s for s in manifest.shards if any(block.id in wanted for block in s.blocks)]
    in_threads(lambda shard: read_shard(store, shard, wanted), needed)


def manifest_name(checkpoint: Checkpoint) -> str:
    return f"{checkpoint.folder}/{MANIFEST}"


def problem_with(manifest: Manifest, blocks: int | None) -> str | None:
    for shard in manifest.shards:
        if (shard.step, shard.generation) != (manifest.step, manifest.generation):
            return (
                f"rank {shard.rank}'s shard is of step {shard.step}, generation {shard.generation}"
            )
    owners: dict[int, int] = {}
    for shard in manifest.shards:
        for block in shard.blocks:
            if block.id in owners:
                return f"ranks {owners[block.id]} and {shard.rank} both hold block {block.id}"
            owners[block.id] = shard.rank
    count = len(owners) if blocks is None else blocks
    if odd := owners.keys() ^ range(count):
        return f"block {min(odd)} is {'unknown' if min(odd) in owners else 'in no shard'}"
    return None
