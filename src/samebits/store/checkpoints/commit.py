"""How shards become a checkpoint: the one commit protocol, for the leader, the reference and fork.

Shards and manifests count for nothing until a log entry names them, so a crash at any point leaves
either the old checkpoint or the new one, and at worst garbage, which is collected later.
"""

from collections import Counter
from collections.abc import Callable, Generator
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from samebits.errors import Damaged, Refused
from samebits.spec import Spec
from samebits.store.backends.files import MAX_DOCUMENT_BYTES, Store
from samebits.store.checkpoints import sums
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.manifests import (
    PENDING,
    Manifest,
    known_amendments_hash,
    manifest_name,
    problem_with,
)
from samebits.store.checkpoints.retention import to_retire
from samebits.store.checkpoints.scrub import Scrubber
from samebits.store.checkpoints.self_description import SelfDescription, description_name
from samebits.store.hashed import CHECKPOINT_FORMAT, MANIFEST_FORMAT, encode_hashed
from samebits.store.log.entries import Retired, RunState, Saved
from samebits.store.log.parts import Checkpoint, Place
from samebits.store.log.run_log import RunLog

Commit = Generator[Manifest | Saved | Retired | RunState, Any, None]


class Incomplete(Refused):
    """No manifest can be made of the shards. That is no fault of the host that finds it."""


def commit_protocol(
    state: RunState, manifest: Manifest, final: bool = False, broken_base: Place | None = None
) -> Commit:
    """Yields each write in turn, and is sent its result. It does no I/O, since the leader must keep
    up its heartbeats meanwhile. A writer that finds a fence in its slot of the log stops there.
    One that finds a prune in the slot for `Retired` sends the state after that, and is told afresh.

    After the run's `final` checkpoint, no spot check can send it back to an earlier one."""
    checkpoint = yield manifest  # Check the shards and write the manifest.
    # Append to the log. This is the commit point, and the fence.
    state = yield Saved(checkpoint, broken_base or UNSET)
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
    scrubber: Scrubber | None = None,
    checks_chain: bool = True,
) -> Checkpoint:
    """Stores the manifest of durable shards, which must hold each of `blocks` blocks once."""
    ordered = sorted(manifest.shards, key=lambda shard: (shard.rank, shard.part))
    manifest, step = replace(manifest, shards=tuple(ordered)), manifest.step
    if problem := problem_with(manifest, blocks):
        raise Incomplete(f"The checkpoint of step {step} can't be committed: {problem}.")
    beside = {f"{manifest.folder}/{PENDING}": b"\n"}
    if description:
        described, run = encode_hashed(description, CHECKPOINT_FORMAT)
        known = known_amendments_hash(description.state)
        manifest = replace(manifest, run=run, known_amendments=known)
        beside = {description_name(manifest): described} | beside
    has_new_keys = manifest.known_amendments or manifest.is_by_checksum
    data, hash = encode_hashed(manifest, MANIFEST_FORMAT if has_new_keys else CHECKPOINT_FORMAT)
    if len(data) > MAX_DOCUMENT_BYTES:
        raise Incomplete(f"A manifest would have {len(data):,} bytes, and the limit is 64 MiB.")
    checkpoint = manifest.checkpoint(hash)
    store.each(lambda name: store.create(name, [beside[name]]), [*beside])
    if store.claim(manifest_name(checkpoint), data) != data:
        raise Damaged(f"{store.path(manifest_name(checkpoint))} was made by another writer.")
    (scrubber or Scrubber(store)).require_files(manifest, checks_chain)
    return checkpoint


def require_every_sum(spec: Spec, manifest: Manifest) -> None:
    """Raises `Incomplete` unless a fleet's increment has each shard's sums, and only once."""
    found = Counter(block.id for shard in manifest.shards for block in shard.blocks)
    for id, what in sums.blocks_by_shard(spec).items():
        if (count := found.pop(id, 0)) != 1:
            raise Incomplete(
                f"The increment of step {manifest.step} can't be committed: it has {what} "
                f"{count} times."
            )
    if found:
        raise Incomplete(f"The increment of step {manifest.step} has a stray block {min(found)}.")


def retired_between(before: RunState, after: RunState) -> frozenset[str]:
    """The folders that the entries between two states have allowed to be deleted."""
    return frozenset(c.folder for c in set(before.with_files).difference(after.with_files))
