"""How shards become a checkpoint: the one commit protocol, for the leader, the reference and fork.

Shards and manifests count for nothing until a log entry names them, so a crash at any point leaves
either the old checkpoint or the new one, and at worst garbage, which is collected later.
"""

from collections.abc import Callable, Generator
from typing import Any

from msgspec.structs import replace

from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.checkpoints import Manifest, manifest_name, problem_with
from samebits.store.entries import (
    FOLDER_NAME,
    Checkpoint,
    Retired,
    RunState,
    Saved,
    checkpoint_folder,
)
from samebits.store.files import MAX_DOCUMENT_BYTES, Store
from samebits.store.hashed import CHECKPOINT_FORMAT, encode_hashed
from samebits.store.log import RunLog
from samebits.store.records import entry_name, pack_folders
from samebits.store.retention import is_garbage, to_retire
from samebits.store.shards import Shard

Commit = Generator[Manifest | Saved | Retired | RunState, Any, None]


class Incomplete(Refused):
    """No manifest can be made of the shards. That is no fault of the host that finds it."""


class ShardLost(Unavailable):
    """The store has forgotten a shard that it took. Only a new save can help, not a retry."""


def commit_protocol(manifest: Manifest, final: bool = False) -> Commit:
    """Yields each write in turn, and is sent its result. It does no I/O, since the leader must keep
    up its heartbeats meanwhile. A writer that finds a fence in its slot of the log stops there.
    One that finds a prune in the slot for `Retired` sends the state after that, and is told afresh.

    After the run's `final` checkpoint, no spot check can send it back to an earlier one."""
    checkpoint = yield manifest  # Check the shards and write the manifest.
    state = yield Saved(checkpoint)  # Append to the log. This is the commit point, and the fence.
    while old := to_retire(state, final):
        state = yield Retired(old)  # Retire, so that nothing is deleted while the log names it.
    yield state  # Delete what this state shows to be garbage.


def commit_checkpoint(
    log: RunLog, manifest: Manifest, append: Callable[[Saved | Retired], None]
) -> None:
    """Runs the protocol to its end. `append` adds an entry to `log`, or raises."""
    protocol = commit_protocol(manifest)
    write = next(protocol)
    while not isinstance(write, RunState):
        if isinstance(write, Manifest):
            write = protocol.send(write_manifest(log.store, write))
        else:
            append(write)
            write = protocol.send(log.state)
    collect_garbage(log.store, write)


def write_manifest(store: Store, manifest: Manifest, blocks: int | None = None) -> Checkpoint:
    """Stores the manifest of durable shards, which must hold each of `blocks` blocks once."""
    ordered = sorted(manifest.shards, key=lambda shard: (shard.rank, shard.part))
    manifest, step = replace(manifest, shards=tuple(ordered)), manifest.step
    if problem := problem_with(manifest, blocks):
        raise Incomplete(f"The checkpoint of step {step} can't be committed: {problem}.")
    data, hash = encode_hashed(manifest, CHECKPOINT_FORMAT)
    if len(data) > MAX_DOCUMENT_BYTES:
        raise Incomplete(f"A manifest would have {len(data):,} bytes, and the limit is 64 MiB.")
    checkpoint = Checkpoint(step, manifest.generation, manifest.digest, hash)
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


def collect_garbage(store: Store, state: RunState) -> None:
    """Deletes retired checkpoints and the remains of failed saves, and nothing else.

    It also packs the log, which is the other chore that no commit should wait for.
    """
    garbage = [
        f"checkpoints/{found[0]}"
        for found in map(FOLDER_NAME.fullmatch, store.list("checkpoints"))
        if found and is_garbage(state, int(found[1]), int(found[2]))
    ]
    # A folder that was restored since has a shorter log, which may keep what `state` has retired.
    if garbage and store.size(entry_name(state.entries - 1)) is not None:
        store.each(store.delete, garbage)
    pack_folders(store, state.entries)
