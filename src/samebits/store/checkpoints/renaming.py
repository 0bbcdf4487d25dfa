"""Copies checkpoints that a run has retired back into it, as those of new generations.

A deletion of a retired folder may still be on its way, so that name is never used again.
No sweep touches a generation that the log hasn't reached, so a retry goes on with a cut copy.
"""

from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from samebits.errors import Damaged, Unavailable
from samebits.store.backends.files import Store, in_threads
from samebits.store.checkpoints.copying import copy_file, read_checked, write_checked
from samebits.store.checkpoints.folders import checkpoint_in, last_generation, list_folders
from samebits.store.checkpoints.manifests import (
    MANIFEST,
    PENDING,
    Manifest,
    manifest_name,
    read_manifest,
)
from samebits.store.checkpoints.self_description import (
    decode_description,
    description_name,
    mark_of_a_lost_description,
)
from samebits.store.checkpoints.shards import Shard, check_bytes
from samebits.store.hashed import MANIFEST_FORMAT, decode_hashed, encode_hashed
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint


class CopyMark(Struct, frozen=True):
    """What a copy's file `pending` holds. Its restore's generations begin at `first`.

    Two restores with the same mark write the same bytes to the same names.
    """

    plan: str
    first: int


def mark_for(target: Store, state: RunState, plan: str) -> CopyMark:
    """That of a cut restore with this `plan`, if nothing has come after it. Or else a new one."""
    later = (each for each in list_folders(target) if each.generation > state.generation)
    marks = {each: _mark_in(target, each.name) for each in later if target.files(each.name)}
    if marks and (last := marks[max(marks, key=lambda each: each.generation)]):
        since = (mark for each, mark in marks.items() if each.generation >= last.first)
        if last.plan == plan and last.first > state.generation and all(x == last for x in since):
            return last
    return CopyMark(plan, max(state.generation, last_generation(target)) + 1)


def _mark_in(store: Store, folder: str) -> CopyMark | None:
    """None too if its manifest is damaged, since no restore replaces one."""
    with suppress(Damaged):
        if MANIFEST in store.files(folder):
            checkpoint_in(store, folder)
        return decode_hashed(store.read(f"{folder}/{PENDING}"), CopyMark, PENDING)[0]
    return None


def copy_renamed(
    source: Store,
    target: Store,
    checkpoint: Checkpoint,
    generation: int,
    names: Mapping[Checkpoint, Checkpoint],
    mark: CopyMark,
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
    target.create(f"{new.folder}/{PENDING}", [encode_hashed(mark)[0]])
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
    with suppress(Damaged):
        read_checked(target, new.name, check)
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
