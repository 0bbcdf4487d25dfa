"""Copies a run, which may be training, in an order that leaves a copy which resumes."""

import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial

from msgspec import Struct
from msgspec.structs import replace

from samebits.audit.status import Run
from samebits.errors import Damaged, Refused, Unavailable
from samebits.store import (
    Checkpoint,
    RunLog,
    Store,
    collect_garbage,
    fed_rows,
    open_store,
    read_manifest,
)
from samebits.store.chains import chain_of
from samebits.store.checkpoints import PENDING, manifest_name
from samebits.store.enclosures import restore_enclosed
from samebits.store.files import in_threads
from samebits.store.folders import (
    checkpoint_in,
    committed_checkpoints,
    has_own_files,
    holds_its_blocks,
    list_folders,
)
from samebits.store.holes import missing_entries
from samebits.store.incoming import copy_entries, finish_incoming
from samebits.store.reading import ATTEMPTS
from samebits.store.records import entry_name, last_index
from samebits.store.restores import pending_rewind, require_not_voided
from samebits.store.self_description import file_names
from samebits.store.settling import open_settled, with_lasting_head
from samebits.store.shards import Shard, check_shard
from samebits.store.void_notes import NOTES

_ROUNDS_FOR_ALL = 3  # after which the log's last checkpoint is enough
_MOST_BYTES = 1 << 40


class Backup(Struct, frozen=True):
    """A copy whose log has the `head`, and that has the `checkpoints` of these steps.

    It is `lacking` those that were damaged, or that the run deleted before they could be copied.
    """

    head: str
    checkpoints: tuple[int, ...]
    lacking: tuple[int, ...]


def backup(run: Run, to: Run) -> Backup:
    """Copies the run to `to`, or brings the backup there up to date. It checks each new shard.

    The log goes last, so it never names a file that the copy has yet to get. Checkpoints that the
    run has retired since the last backup are then deleted from the copy.
    """
    source, target = open_store(run), open_store(to)
    for each in source, target:  # Either may be a backup that was cut off.
        finish_incoming(each)
    open_settled(source)
    _require_own_copy(source, target)
    log, lacking = _copy_checkpoints(source, target)
    for folder in "specs", "sources", "weights":
        _copy(source, target, _new_files(source, target, folder))
    _copy_fed_rows(source, target)
    copy_entries(source, target, log.state.entries, _new_files(source, target, NOTES))
    if (copied := RunLog(target)).head != log.head:
        raise Unavailable(f"Something else is writing to {target.url}. Back up to a new place.")
    if missing := missing_entries(target, copied.state):
        raise Damaged(
            f"{source.path(entry_name(missing[0]))} is missing, so the backup lacks it too."
        )
    restore_enclosed(target, copied.state)
    collect_garbage(target, copied.state)
    steps = {each.step for each in log.state.checkpoints if each not in lacking}
    return Backup(log.head, tuple(sorted(steps)), tuple(sorted(each.step for each in lacking)))


def _require_own_copy(source: Store, target: Store) -> None:
    """The target must be empty, or hold an earlier backup of this log, or a part of a first one."""
    if target.path("").startswith(source.path("")):
        raise Refused(f"Can't back up {source.url} into itself. Give another place.")
    if (last := last_index(target)) >= 0:
        is_own = target.read(entry_name(last)) == source.read(entry_name(last))
    else:
        saved = {c for c, _ in committed_checkpoints(target, list_folders(target))}
        is_own = not saved or saved <= set(_ever_saved(RunLog(source)))
    if not is_own:
        raise _another_run(source, target)


def _ever_saved(log: RunLog) -> Iterator[Checkpoint]:
    return (c for record in log.history() if record.state for c in record.state.with_files)


def _another_run(source: Store, target: Store) -> Refused:
    return Refused(
        f"{target.url} holds another run, or a copy that has parted from {source.url}. "
        "Back up to a new place."
    )


def _copy_checkpoints(source: Store, target: Store) -> tuple[RunLog, list[Checkpoint]]:
    """Returns the view of the log whose checkpoints were copied, and those that couldn't be."""
    copy_frozen = cache(partial(_copy_frozen_shard, source, target))
    for round in range(1, ATTEMPTS + 1):
        log = with_lasting_head(open_settled(source))
        kept = log.state.checkpoints
        if pending := pending_rewind(source, log.state.step):
            raise Unavailable(f"Can't back up {source.url} yet, since {pending}")
        if log.state.latest:
            require_not_voided(source, log.state, log.state.latest)
        copy = cache(partial(_copy_checkpoint, source, target, copy_frozen))
        chains = {each: chain_of(log.state, each) for each in reversed(kept)}
        lacking = [each for each, chain in chains.items() if not (chain and all(map(copy, chain)))]
        now = open_settled(source).state
        retired = [each for each in lacking if each not in now.stored]
        if retired and (round < _ROUNDS_FOR_ALL or log.state.latest in retired):
            continue
        if now.voided != log.state.voided:
            continue
        if kept and len(lacking) == len(kept):
            raise Damaged(f"{source.url} has no whole checkpoint. `samebits verify` says why.")
        return log, lacking
    raise Unavailable(
        f"The run in {source.url} replaced its checkpoints {ATTEMPTS} times faster than one could "
        "be copied. Back up from nearer the store, or raise checkpoint.keep."
    )


def _copy_frozen_shard(source: Store, target: Store, shard: Shard) -> None:
    """Copies a shard of frozen weights. Earlier backups rely on it, so a whole copy stays."""
    try:
        check_shard(target, shard)
    except Damaged:
        _copy(source, target, [shard.name])
        check_shard(target, shard)


def _copy_checkpoint(
    source: Store, target: Store, copy_frozen: Callable[[Shard], None], checkpoint: Checkpoint
) -> bool:
    """Copies its files, and returns whether the target has them. The manifest goes last."""
    is_copied = has_own_files(target, checkpoint)
    with suppress(Damaged):
        if not is_copied and checkpoint_in(target, checkpoint.folder)[0] != checkpoint:
            raise _another_run(source, target)
    with suppress(Damaged):
        manifest = read_manifest(target if is_copied else source, checkpoint)
        in_threads(copy_frozen, [shard for shard in manifest.shards if shard.frozen])
        if is_copied:
            return True
        rest = replace(manifest, shards=tuple(x for x in manifest.shards if not x.frozen))
        _copy(source, target, file_names(rest))
        if holds_its_blocks(target, rest):
            # As in a save, it is pending until the log has it. Collecting garbage removes the mark.
            target.create(f"{checkpoint.folder}/{PENDING}", [b"\n"])
            _copy(source, target, [manifest_name(checkpoint)])
            return has_own_files(target, checkpoint)
    return False


def _copy_fed_rows(source: Store, target: Store) -> None:
    """A damaged file is left out, so that a later backup takes it once it has been restored."""

    def copy(name: str) -> bool:
        data = source.read(name, _MOST_BYTES) or b""
        if is_intact := fed_rows.has_its_hash(name, data):
            target.create(name, [data])
        return is_intact

    names = sorted(set(fed_rows.list_files(source)) - set(fed_rows.list_files(target)))
    for name, is_intact in zip(names, in_threads(copy, names), strict=True):
        if not is_intact:
            warnings.warn(f"{source.path(name)} is damaged, so the backup lacks it.", stacklevel=3)


def _new_files(source: Store, target: Store, folder: str) -> list[str]:
    names = set(source.files(folder)) - set(target.files(folder))
    return [f"{folder}/{name}" for name in sorted(names)]


def _copy(source: Store, target: Store, names: Sequence[str]) -> None:
    """Copies those of the files that exist."""

    def copy(name: str) -> None:
        data = source.read(name, _MOST_BYTES)
        if data is None or target.create(name, [data]) or target.read(name, _MOST_BYTES) == data:
            return
        target.delete(name)  # An earlier backup was cut off, or copied damage.
        target.create(name, [data])

    in_threads(copy, names)
