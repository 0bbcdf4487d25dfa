"""How shards become a checkpoint: the one commit protocol, for the leader, the reference and fork.

Shards and manifests count for nothing until a log entry names them, so a crash at any point leaves
either the old checkpoint or the new one, and at worst garbage, which is collected later.
"""

import os
from collections.abc import Callable, Collection, Generator
from contextlib import suppress
from functools import cache, partial
from itertools import compress
from typing import Any

from msgspec.structs import replace

from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.checkpoints import (
    MANIFEST,
    PENDING,
    Manifest,
    manifest_name,
    problem_with,
)
from samebits.store.entries import (
    Checkpoint,
    Retired,
    RunState,
    Saved,
    Steps,
)
from samebits.store.files import MAX_DOCUMENT_BYTES, Store
from samebits.store.folders import (
    Folder,
    entry_that_saved,
    has_all_files,
    is_pending,
    list_folders,
    was_retired_here,
)
from samebits.store.hashed import CHECKPOINT_FORMAT, encode_hashed
from samebits.store.intents import Outcome
from samebits.store.links import claim_checkpoints
from samebits.store.log import RunLog
from samebits.store.lost_evidence import delete_settled_evidence
from samebits.store.records import entry_name, pack_folders, parse
from samebits.store.retention import is_garbage, to_retire
from samebits.store.self_description import SelfDescription, description_name, file_names
from samebits.store.void_notes import finish_intents, mark_voided

Commit = Generator[Manifest | Saved | Retired | RunState, Any, None]


class Incomplete(Refused):
    """No manifest can be made of the shards. That is no fault of the host that finds it."""


class ShardLost(Unavailable):
    """The store has forgotten a shard that it took. Only a new save can help, not a retry."""


def commit_protocol(state: RunState, manifest: Manifest, final: bool = False) -> Commit:
    """Yields each write in turn, and is sent its result. It does no I/O, since the leader must keep
    up its heartbeats meanwhile. A writer that finds a fence in its slot of the log stops there.
    One that finds a prune in the slot for `Retired` sends the state after that, and is told afresh.

    After the run's `final` checkpoint, no spot check can send it back to an earlier one."""
    checkpoint = yield manifest  # Check the shards and write the manifest.
    state = yield Saved(checkpoint)  # Append to the log. This is the commit point, and the fence.
    while old := to_retire(state, final):
        state = yield Retired(old)  # Retire, so that nothing is deleted while the log names it.
    yield state  # Delete what was retired, and what failed saves have left.


def commit_checkpoint(
    log: RunLog, manifest: Manifest, append: Callable[[Saved | Retired], None]
) -> None:
    """Runs the protocol to its end. `append` adds an entry to `log`, or raises."""
    protocol, before = commit_protocol(log.state, manifest), log.state
    write = next(protocol)
    while not isinstance(write, RunState):
        if isinstance(write, Manifest):
            description = log.self_description() if log.state.start else None
            write = protocol.send(write_manifest(log.store, write, None, description))
        else:
            append(write)
            write = protocol.send(log.state)
    collect_garbage(log.store, write, retired_between(before, write))


def write_manifest(
    store: Store,
    manifest: Manifest,
    blocks: int | None = None,
    description: SelfDescription | None = None,
) -> Checkpoint:
    """Stores the manifest of durable shards, which must hold each of `blocks` blocks once."""
    ordered = sorted(manifest.shards, key=lambda shard: (shard.rank, shard.part))
    manifest, step = replace(manifest, shards=tuple(ordered)), manifest.step
    if problem := problem_with(manifest, blocks):
        raise Incomplete(f"The checkpoint of step {step} can't be committed: {problem}.")
    if description:
        described, run = encode_hashed(description, CHECKPOINT_FORMAT)
        manifest = replace(manifest, run=run)
        store.create(description_name(manifest), [described])
    data, hash = encode_hashed(manifest, CHECKPOINT_FORMAT)
    if len(data) > MAX_DOCUMENT_BYTES:
        raise Incomplete(f"A manifest would have {len(data):,} bytes, and the limit is 64 MiB.")
    checkpoint = manifest.checkpoint(hash)
    store.create(f"{checkpoint.folder}/{PENDING}", [b"\n"])
    if store.claim(manifest_name(checkpoint), data) != data:
        raise Damaged(f"{store.path(manifest_name(checkpoint))} was made by another writer.")
    if lost := _missing(store, manifest):
        raise ShardLost(f"The store has lost {store.path(lost[0])}, so it wasn't saved.")
    return checkpoint


def _missing(store: Store, manifest: Manifest) -> list[str]:
    """The manifest's files that the store lacks.

    A store may have lost power since it took a shard, or its writer may see another store.
    """
    names = file_names(manifest)
    folders = {manifest.folder, *map(os.path.dirname, names)}
    listed = {f"{folder}/{name}" for folder in sorted(folders) for name in store.files(folder)}
    # NFS can show an old listing, but looks up a name that it was never asked for.
    unlisted = (name for name in names if name not in listed)
    return [name for name in unlisted if store.backend.remote or store.size(name) is None]


def retired_between(before: RunState, after: RunState) -> frozenset[str]:
    """The folders that the entries between two states have allowed to be deleted."""
    return frozenset(c.folder for c in set(before.with_files).difference(after.with_files))


def collect_garbage(store: Store, state: RunState, retired: Collection[str] | None = None) -> None:
    """Deletes the remains of failed saves, and the folders that were just `retired`.

    With None it deletes all that the log has ever retired. That is for when a checkpoint has just
    loaded, and not for every save, which would delete a backup as fast as it was restored.

    That the log doesn't name a folder proves nothing, since the log may be the older of the two.
    This also packs the log, which is the other chore that no commit should wait for.
    """
    shared, latest = claim_checkpoints(store), state.latest
    has_newest = cache(lambda: latest is not None and has_all_files(store, latest))

    def may_delete(folder: Folder) -> bool:
        if state.checks.discarded(*folder.place) or folder.name in (retired or ()):
            return True
        files = store.files(folder.name)
        if not files and store.backend.remote:  # MinIO goes on listing some that have gone.
            return True
        in_part = MANIFEST not in files and store.size(f"{folder.name}/{MANIFEST}") is None
        failed = in_part or (PENDING in files and is_pending(store, folder.name))
        if retired is not None:
            return failed and not entry_that_saved(store, state, folder)
        if in_part or not entry_that_saved(store, state, folder):
            return failed
        replaced = folder.step <= state.saved and has_newest()
        return replaced and was_retired_here(store, state, folder)

    def is_known_garbage(folder: Folder) -> bool:
        with suppress(Unavailable):  # An old entry that can't be read costs only this space.
            return may_delete(folder)
        return False

    unkept = [f for f in list_folders(store) if is_garbage(state, *f) and f.name not in shared]
    garbage = list(compress(unkept, store.each(is_known_garbage, unkept)))
    with store.pinned() as ours:
        if not _is_in_the_log(ours, state):
            return
        ours.each(partial(_delete, ours), garbage)
        if retired is None:  # A writer may have died just after its commit, or emptied the mark.
            ours.each(ours.delete, [f"{each.folder}/{PENDING}" for each in state.with_files])
            finish_intents(ours, Outcome.LOGGED, Outcome.OVERTAKEN)
            delete_settled_evidence(ours, state)
        # A rewind's writer may have been killed, or found the disk full, before its note and marks.
        # Notes cost one listing, so every collection writes them.
        marked = state.voided if retired is None else ()
        voided = (Folder(*each.place, each.is_increment) for each in marked)
        mark_voided(ours, [each for each in voided if each.name not in shared], state)
    pack_folders(store, state.entries)


def _delete(store: Store, folder: Folder) -> None:
    if not os.path.islink(store.path(folder.name)):  # What a link leads to is not the run's.
        store.delete(f"{folder.name}/{MANIFEST}")  # First, so that the rest never looks whole.
    store.delete(folder.name)


def _is_in_the_log(store: Store, state: RunState) -> bool:
    """Whether the store's log has the entry that led to `state`.

    A folder that was restored since has another log, which may keep what `state` has retired.
    """
    index = state.entries - 1
    if (data := store.read(entry_name(index))) is None:
        return False
    last = parse(store, index, data)
    if last.state is None and isinstance(steps := last.entry, Steps):
        return steps.generation == state.generation and steps.records[-1].step == state.position
    return last.state == state
