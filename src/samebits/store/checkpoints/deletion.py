"""Deletes checkpoints: only those that the log has given up, and that no remaining one needs."""

import os
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from functools import cached_property, partial
from itertools import compress

from msgspec import Struct

from samebits.errors import Damaged, SamebitsError, Unavailable
from samebits.store.backends.files import Store
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.folders import Folder, LoggedSaves, checkpoint_in, list_folders
from samebits.store.checkpoints.leftovers import find_leftovers
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.checkpoints.manifests import COPIED, MANIFEST, PENDING, VOIDED
from samebits.store.checkpoints.retention import is_garbage
from samebits.store.checkpoints.self_description import RUN_FILE
from samebits.store.checkpoints.shards import NAMED_BY_CHECKSUM
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import entry_name, head_of, pack_folders
from samebits.store.log.run_log import RunLog
from samebits.store.restores.backup_marks import remove_backup_mark
from samebits.store.restores.intents import Outcome
from samebits.store.restores.lost_amendments import delete_described_amendments
from samebits.store.restores.lost_evidence import delete_settled_evidence
from samebits.store.restores.marks import is_pending, is_voided
from samebits.store.restores.void_notes import finish_intents, mark_voided

SWEPT = "cluster/swept"


class _Swept(Struct, frozen=True):
    """All that a log of so many `entries` had given up was deleted, but for the `left` folders."""

    entries: int
    head: str
    left: list[str]


def collect_garbage(
    store: Store,
    state: RunState,
    retired: Collection[str] | None = None,
    is_backup: bool = False,
    held: Collection[str] = (),
) -> None:
    """Deletes the remains of failed saves, and the folders that were just `retired`.

    With None it deletes all that the log has ever retired, unless it was deleted once before.
    A store that `is_backup` keeps no record of that, and restores may have `held` folders there.

    That the log doesn't name a folder proves nothing, since the log may be the older of the two.
    This also packs the log, which is the other chore that no commit should wait for.
    """
    shared, judge = claim_checkpoints(store).union(held), _Judge(store, state, retired)
    folders = list_folders(store)
    unkept = [each for each in folders if is_garbage(state, *each) and each.name not in shared]
    garbage = list(compress(unkept, store.each(judge.is_known_garbage, unkept)))
    with store.pinned() as ours:
        # A folder that was restored since has another log, which may keep what `state` has retired.
        if not (head := head_of(ours, state)):
            return
        deleted = delete_unneeded(ours, state, _but_restored(ours, state, garbage), folders)
        if deleted and not is_backup:
            judge.note(ours, head, [each for each in unkept if each not in deleted])
        if retired is None:  # A writer may have died between an entry and its marks.
            ours.each(partial(_clear_marks, ours, state), state.with_files)
            finish_intents(ours, Outcome.LOGGED, Outcome.OVERTAKEN)
            delete_settled_evidence(ours, state)
            with suppress(Unavailable, Damaged):  # What can't be read costs only this space.
                ours.each(ours.delete, find_leftovers(ours, state))
            if not is_backup:
                remove_backup_mark(ours)
        delete_described_amendments(ours, state)
        # A rewind's writer may have been killed, or found the disk full, before its note and marks.
        # Notes cost one listing, so every collection writes them.
        unmarked = _unmarked(ours, state) if retired is None else ()
        mark_voided(ours, [each for each in unmarked if each.name not in shared], state)
    pack_folders(store, state.entries)


def _but_restored(store: Store, state: RunState, garbage: list[Folder]) -> list[Folder]:
    """A sweep may be late, and a restore or a recovery may since have taken up its garbage."""
    if not garbage or store.appeared(entry_name(state.entries)) is None:
        return garbage
    with suppress(Damaged):
        kept = kept_folders(RunLog(store).state)
        return [each for each in garbage if each.name not in kept]
    return []


def delete_unneeded(
    store: Store,
    state: RunState,
    garbage: Sequence[Folder],
    folders: Sequence[Folder],
) -> list[Folder]:
    """Deletes the `garbage`, but for what the other `folders` are built on. Returns what went.

    The log accounts for the chains of its kept and voided increments, and this for all others.
    """
    if not garbage:
        return []
    logged = {each.folder for each in (*state.checkpoints, *state.voided, *state.needed)}
    needed: set[str] = set()
    for folder in set(folders).difference(garbage):
        if folder.is_increment and folder.name not in logged:
            needed.update(_chain_of(store, state, folder, folders))
    unneeded = [each for each in garbage if each.name not in needed]
    store.each(partial(_delete, store), unneeded)
    return unneeded


def stands_in_for_its_twin(store: Store, state: RunState, folder: Folder) -> bool:
    """Whether a full save or a restored copy has replaced it, but isn't whole in this store."""

    def replaces(twin: Checkpoint) -> bool:
        if twin.is_increment == folder.is_increment:
            return twin.generation > folder.generation
        return folder.is_increment

    alike = (each for each in (*state.checkpoints, *state.damaged) if each.step == folder.step)
    twins = list(filter(replaces, alike))
    return bool(twins) and not any(map(FileCheck(store, Depth.HEADERS).is_whole, twins))


def _chain_of(
    store: Store, state: RunState, increment: Folder, folders: Sequence[Folder]
) -> list[str]:
    """The folders that an increment is built on. Without its manifest, all that it may be."""
    with suppress(Damaged):
        return [part.folder for part in checkpoint_in(store, increment.name)[1].chain]
    base = next((each.base for each in state.damaged if each.folder == increment.name), None)
    earlier = (each for each in folders if each.generation <= increment.generation)
    return [each.name for each in earlier if base and base[0] <= each.step < increment.step]


def _delete(store: Store, folder: Folder) -> None:
    if not os.path.islink(store.path(folder.name)):  # What a link leads to is not the run's.
        store.delete(f"{folder.name}/{MANIFEST}")  # First, so that the rest never looks whole.
    store.delete(folder.name)


def _are_late(store: Store, folder: Folder, files: Sequence[str]) -> bool:
    """Whether a deleted folder's new files are only uploads that reached the store late.

    `restore` never uses its name again. But another tool may have, and then brings every file.
    """
    shards = set(files) - {MANIFEST, PENDING, RUN_FILE}
    if not (files and all(map(NAMED_BY_CHECKSUM.fullmatch, shards))):
        return False
    with suppress(Damaged):
        manifest = checkpoint_in(store, folder.name)[1]
        return not {os.path.basename(x.name) for x in manifest.shards if not x.frozen} <= shards
    return MANIFEST not in files


def _clear_marks(store: Store, state: RunState, checkpoint: Checkpoint) -> None:
    """Deletes the marks that the log outranks."""
    for mark in {PENDING, COPIED, VOIDED}.intersection(store.files(checkpoint.folder)):
        is_kept = checkpoint in state.checkpoints
        if mark != VOIDED or (is_kept and not is_voided(store, state, checkpoint)):
            store.delete(f"{checkpoint.folder}/{mark}")


def _unmarked(store: Store, state: RunState) -> Iterator[Folder]:
    """The folders of voided checkpoints that lack a mark. One may hold another history's by now."""
    kept = kept_folders(state) if state.voided else set()
    for voided in state.voided:
        with suppress(SamebitsError):
            if voided.folder in kept or is_voided(store, state, voided):
                continue
            if checkpoint_in(store, voided.folder)[0] == voided:
                yield Folder(*voided.place, voided.is_increment)


class _Judge:
    """Tells which of the folders that the log doesn't keep may be deleted."""

    def __init__(self, store: Store, state: RunState, retired: Collection[str] | None) -> None:
        self._store, self._state, self._retired = store, state, retired
        self._saves = LoggedSaves(store, state)

    def is_known_garbage(self, folder: Folder) -> bool:
        with suppress(Unavailable, Damaged):  # What can't be read costs only this space.
            if self._state.checks.discarded(*folder.place):
                return True
            return self._may_delete(folder)
        return False

    def note(self, ours: Store, head: str, remaining: Sequence[Folder]) -> None:
        """Records that this sweep is done."""
        ours = ours.with_patience(0)
        with suppress(SamebitsError):  # The next sweep's record covers this one.
            left = [each.name for each in remaining if not self._has_come_back(each)]
            swept = _Swept(self._state.entries, head, left)
            ours.replace(SWEPT, encode_hashed(swept)[0])

    def _may_delete(self, folder: Folder) -> bool:
        store, state = self._store, self._state
        if folder.name in (self._retired or ()):
            return True
        files = store.files(folder.name)
        if not files and store.backend.remote:  # MinIO goes on listing some that have gone.
            return True
        if files == [VOIDED]:  # It was marked just as it was deleted.
            return True
        in_part = MANIFEST not in files and store.size(f"{folder.name}/{MANIFEST}") is None
        failed = in_part or (PENDING in files and is_pending(store, folder.name))
        has_come_back = self._has_come_back(folder)
        if has_come_back and _are_late(store, folder, files):
            return True
        if self._retired is not None or has_come_back:
            return failed and not self._saves.has_name(folder)
        if in_part or not self._saves.has_name(folder):
            return failed
        is_voided_step = any(f.voids(*folder.place) and not f.apart for f in state.checks.faults)
        is_replaced = (folder.step <= state.saved or is_voided_step) and self._has_newest
        if not is_replaced or stands_in_for_its_twin(store, state, folder):
            return False
        return self._saves.has(folder)

    def _has_come_back(self, folder: Folder) -> bool:
        """Whether it was gone after the last sweep. If it was committed, it may be restored."""
        if self._last_sweep is None:
            return False
        then, swept = self._last_sweep
        return is_garbage(then, *folder) and folder.name not in swept.left

    @cached_property
    def _last_sweep(self) -> tuple[RunState, _Swept] | None:
        with suppress(Damaged):
            swept, _ = decode_hashed(self._store.read(SWEPT), _Swept, SWEPT)
            if (then := RunLog(self._store, swept.entries)).head == swept.head:
                return then.state, swept
        return None

    @cached_property
    def _has_newest(self) -> bool:
        latest = self._state.latest
        return latest is not None and FileCheck(self._store, Depth.HEADERS).is_whole(latest)
