"""Checkpoints: a manifest that names every shard, reading blocks through it, and deleting."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.entries import FOLDER_NAME, Checkpoint, Number, RunState, checkpoint_folder
from samebits.store.files import MAX_DOCUMENT_BYTES, Buffer, Store, in_threads
from samebits.store.retention import is_garbage
from samebits.store.sealed import seal, unseal
from samebits.store.shards import Shard, read_shard


class Incomplete(Refused):
    """No manifest can be made of the shards. That is no fault of the host that finds it."""


class ShardLost(Unavailable):
    """The store has forgotten a shard that it took. Only a new save can help, not a retry."""


class Manifest(Struct, frozen=True):
    spec: str
    step: Number
    generation: Number
    digest: str
    shards: tuple[Shard, ...]

    @property
    def size(self) -> int:
        return sum(shard.size for shard in self.shards)


def write_manifest(
    store: Store,
    spec: str,
    step: int,
    generation: int,
    digest: str,
    shards: Iterable[Shard],
    blocks: int | None = None,
) -> Checkpoint:
    """Stores the manifest of durable `shards`, which must hold each of `blocks` blocks once.

    The checkpoint is saved only when the log has a `Saved` entry for it.
    """
    ordered = tuple(sorted(shards, key=lambda shard: (shard.rank, shard.part)))
    manifest = Manifest(spec, step, generation, digest, ordered)
    if problem := _problem(manifest, blocks):
        raise Incomplete(f"The checkpoint of step {step} can't be committed: {problem}.")
    data, hash = seal(manifest)
    if len(data) > MAX_DOCUMENT_BYTES:
        raise Incomplete(f"A manifest would have {len(data):,} bytes, and the limit is 64 MiB.")
    checkpoint = Checkpoint(step, generation, digest, hash)
    if store.claim(manifest_name(checkpoint), data) != data:
        raise Damaged(f"{store.path(manifest_name(checkpoint))} was made by another writer.")
    if lost := _missing(store, manifest):
        raise ShardLost(f"The store has lost {store.path(lost[0].name)}, so it wasn't saved.")
    return checkpoint


def _missing(store: Store, manifest: Manifest) -> list[Shard]:
    """A store may have lost power since it took a shard, or its writer may see another store."""
    folder = checkpoint_folder(manifest.step, manifest.generation)
    listed = {f"{folder}/{name}" for name in store.files(folder)}
    # NFS can show an old listing, but looks up a name that it was never asked for.
    return [
        shard
        for shard in manifest.shards
        if shard.name not in listed and (store.backend.remote or store.size(shard.name) is None)
    ]


def read_manifest(store: Store, checkpoint: Checkpoint) -> Manifest:
    name = manifest_name(checkpoint)
    where = f"The manifest {store.path(name)}"
    manifest, hash = unseal(store.read(name), Manifest, where)
    if Checkpoint(manifest.step, manifest.generation, manifest.digest, hash) != checkpoint:
        raise Damaged(f"{where} is not the one that the log committed.")
    if problem := _problem(manifest, None):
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


def none_whole(problems: Iterable[str]) -> Damaged:
    return Damaged(
        f"No whole checkpoint is left. {' '.join(problems)} Restore one from a copy, or train "
        "again from the start after `samebits rewind RUN --to 0`."
    )


def sweep(store: Store, state: RunState) -> None:
    """Deletes retired checkpoints and the remains of failed saves, and nothing else."""
    garbage = [
        f"checkpoints/{found[0]}"
        for found in map(FOLDER_NAME.fullmatch, store.list("checkpoints"))
        if found and is_garbage(state, int(found[1]), int(found[2]))
    ]
    store.each(store.delete, garbage)


def manifest_name(checkpoint: Checkpoint) -> str:
    return f"{checkpoint.folder}/manifest.json"


def _problem(manifest: Manifest, blocks: int | None) -> str | None:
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
