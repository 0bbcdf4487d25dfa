"""Copies checkpoints that a run has retired back into it, as those of new generations.

A deletion of a retired folder may still be on its way, so that name is never used again.
"""

from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from samebits.errors import Damaged, Unavailable
from samebits.store.backends.files import Store, in_threads
from samebits.store.checkpoints.copying import copy_file, read_checked, write_checked
from samebits.store.checkpoints.manifests import PENDING, Manifest, manifest_name, read_manifest
from samebits.store.checkpoints.self_description import (
    decode_description,
    description_name,
    mark_of_a_lost_description,
)
from samebits.store.checkpoints.shards import Shard, check_bytes
from samebits.store.hashed import MANIFEST_FORMAT, encode_hashed
from samebits.store.log.parts import Checkpoint


def copy_renamed(
    source: Store,
    target: Store,
    checkpoint: Checkpoint,
    generation: int,
    names: Mapping[Checkpoint, Checkpoint],
    require_alone: Callable[[], None],
) -> Checkpoint:
    """Copies one folder, and returns its checkpoint. `names` has those of its chain's copies.

    Like any save, it is pending until a log entry names it. `require_alone` raises if a job may
    have taken the `generation`. None does once the folder is there.
    """
    old = read_manifest(source, checkpoint)
    shards = tuple(x if x.frozen else replace(x, generation=generation) for x in old.shards)
    chain = tuple(names[part] for part in old.chain)
    new = replace(old, generation=generation, shards=shards, chain=chain)
    require_alone()
    target.create(f"{new.folder}/{PENDING}", [b"\n"])
    require_alone()
    in_threads(partial(_copy_shard, source, target), list(zip(old.shards, shards, strict=True)))
    if old.run:
        target.create(description_name(new), [_description(source, old)])
    data, hash = encode_hashed(new, MANIFEST_FORMAT)
    if target.claim(manifest_name(copy := new.checkpoint(hash)), data) != data:
        raise Unavailable(f"Something is writing to {target.url}. Stop it, and restore again.")
    return copy


def _copy_shard(source: Store, target: Store, shards: tuple[Shard, Shard]) -> None:
    old, new = shards
    check = partial(check_bytes, new)
    if new.frozen:  # Its name is that of its bytes, and checkpoints share it.
        copy_file(source, target, new.name, check)
        return
    data = read_checked(source, old.name, partial(check_bytes, old))
    write_checked(target, new.name, [new.header, memoryview(data)[len(old.header) :]], check)


def _description(source: Store, manifest: Manifest) -> bytes:
    """No load needs it, so a damaged one is given up."""
    try:
        return read_checked(
            source,
            description_name(manifest),
            lambda store, data: decode_description(store, manifest, data),
        )
    except Damaged:
        return mark_of_a_lost_description(manifest)
