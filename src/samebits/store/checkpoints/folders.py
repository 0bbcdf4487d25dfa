"""What `checkpoints/` holds, which may be more or less than the log says.

The two are not always of one moment: a backup of a live run takes one before the other, and a
restore may bring back an older log.
"""

import threading
from bisect import bisect_left
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from samebits.errors import Damaged, SamebitsError
from samebits.store.backends.files import Store, read_twice
from samebits.store.checkpoints.manifests import (
    MANIFEST,
    Manifest,
)
from samebits.store.hashed import decode_hashed
from samebits.store.log.entries import Rewound, RunState, Saved
from samebits.store.log.parts import FOLDER_NAME, Checkpoint, checkpoint_folder
from samebits.store.log.records import (
    FOLDER_ENTRIES,
    STATE_EVERY,
    Record,
    read_ahead,
    read_record,
    scan,
)
from samebits.store.restores.marks import is_copied, is_pending, is_voided

Stored = tuple[Checkpoint, Manifest]


class Folder(NamedTuple):
    step: int
    generation: int
    is_increment: bool = False

    @property
    def place(self) -> tuple[int, int]:
        return self.step, self.generation

    @property
    def name(self) -> str:
        return checkpoint_folder(*self)


class _Save(NamedTuple):
    slot: int
    checkpoint: Checkpoint


def list_folders(store: Store) -> list[Folder]:
    names = map(FOLDER_NAME.fullmatch, store.list("checkpoints"))
    return [Folder(int(name[1]), int(name[2]), bool(name[3])) for name in names if name]


def last_generation(store: Store) -> int:
    """The highest number that any folder has. A log that was restored may not know of it."""
    return max((folder.generation for folder in list_folders(store)), default=0)


@read_twice
def checkpoint_in(store: Store, folder: str) -> Stored:
    """What a folder's own manifest says, without the log's word for it."""
    name = f"{folder}/{MANIFEST}"
    manifest, hash = decode_hashed(store.read(name), Manifest, f"The manifest {store.path(name)}")
    checkpoint = manifest.checkpoint(hash)
    if checkpoint.folder != folder:
        raise Damaged(f"{store.path(name)} is the manifest of {checkpoint.folder}.")
    return checkpoint, manifest


def committed_checkpoints(
    store: Store, folders: Iterable[Folder], state: RunState | None = None
) -> list[Stored]:
    """The checkpoints that some log committed in these folders, the last to be saved first.

    One that the log's `state` names is committed, whatever its mark says.
    """
    found = []
    for folder in sorted(folders, key=_order_of_commits, reverse=True):
        with suppress(Damaged):
            stored = checkpoint_in(store, folder.name)
            if stored[0].is_initial:
                continue
            if (state and stored[0] in state.with_files) or not is_pending(store, folder.name):
                found.append(stored)
    return found


def _order_of_commits(folder: Folder) -> tuple[int, int, bool]:
    return folder.generation, folder.step, not folder.is_increment


def unkept_folders(store: Store, state: RunState) -> list[Folder]:
    stored = {checkpoint.folder for checkpoint in state.with_files}
    folders = list_folders(store)
    return [f for f in folders if f.name not in stored and not state.checks.discarded(*f.place)]


def is_past_the_log(state: RunState, saved: Folder | Checkpoint) -> bool:
    """Whether it came after every checkpoint that the log names, and any recovery or rewind."""
    named = (*state.checkpoints, *state.voided, *state.damaged)
    is_last = all((saved.generation, saved.step) > (c.generation, c.step) for c in named)
    return is_last and saved.generation > state.outdated


def all_past_the_log(store: Store, state: RunState) -> list[Stored]:
    """The run's checkpoints whose entries the log has lost. A backup's may only be yet to come."""
    later = (folder for folder in list_folders(store) if is_past_the_log(state, folder))
    found = committed_checkpoints(store, [f for f in later if not is_copied(store, f.name)])
    return [each for each in found if state.start and each[1].spec == state.start.spec]


def saved_past_the_log(store: Store, state: RunState) -> list[Stored]:
    """`all_past_the_log`, but for any that were voided since."""
    return [each for each in all_past_the_log(store, state) if not is_voided(store, state, each[0])]


class LoggedSaves:
    """What the history that ends in `state` has committed, for one who is about to delete.

    One pass over the log serves all later folders too. With a pass for each, a sweep that had
    fallen behind would take longer for a folder than the job takes to save the next.
    """

    def __init__(self, store: Store, state: RunState) -> None:
        self._store, self._state = store, state
        self._unbroken: dict[str, _Save] = {}  # those from which intact entries lead to `state`
        self._lock = threading.Lock()

    def has_name(self, folder: Folder) -> bool:
        return self._save_of(folder) is not None

    def has(self, folder: Folder) -> bool:
        """Whether it committed what the folder holds.

        Two copies of a run that were both trained use the same names for entries and for folders.
        """
        if (save := self._save_of(folder)) is None:
            return False
        with suppress(Damaged):  # A deletion begins with the manifest.
            if checkpoint_in(self._store, folder.name)[0] != save.checkpoint:
                return False
        # An old entry that can't be read costs only this space.
        with self._lock, suppress(SamebitsError):
            if folder.name not in self._unbroken:
                self._unbroken |= self._saves_since(save.slot)
        return self._unbroken.get(folder.name) == save

    def _save_of(self, folder: Folder) -> _Save | None:
        if folder.name in self._unbroken:
            return self._unbroken[folder.name]
        if record := entry_that_saved(self._store, self._state, folder):
            return _Save(record.index, _committed_by(record)[folder.name])
        return None

    def _saves_since(self, first: int) -> dict[str, _Save]:
        entries = self._state.entries
        saves: dict[str, _Save] = {}
        is_old = entries - first > FOLDER_ENTRIES  # A whole pack takes much memory.
        for found in scan(self._store, entries, first=first, packed=is_old):
            if not isinstance(found, Record):
                return {}
            for name, checkpoint in _committed_by(found).items():
                saves.setdefault(name, _Save(found.index, checkpoint))
        return saves


def _committed_by(record: Record) -> dict[str, Checkpoint]:
    """By folder. The copies that a restore has made under new names have no other entry."""
    match record.entry:
        case Saved(checkpoint=saved):
            return {saved.folder: saved}
        case Rewound(adopted=RunState() as adopted):
            return {each.folder: each for each in (*adopted.checkpoints, *adopted.needed)}
    return {}


def entry_that_saved(store: Store, state: RunState, folder: Folder) -> Record | None:
    """The intact entry that committed a folder of this name. It reads about a hundred."""

    def is_past(index: int) -> bool:
        try:
            then = read_record(store, index).state
        except Damaged:
            return True
        if then is None or then.generation != folder.generation:
            return then is None or then.generation > folder.generation
        alike = then.checkpoints if folder.is_increment else then.full_checkpoints
        own = (c.step for c in alike if c.generation == folder.generation)
        return not then.live or max(own, default=-1) >= folder.step

    slots = range(STATE_EVERY, state.entries, STATE_EVERY)
    first = STATE_EVERY * bisect_left(slots, True, key=is_past)
    for _, record in read_ahead(store, range(first, min(first + STATE_EVERY + 1, state.entries))):
        if isinstance(record, Record) and folder.name in _committed_by(record):
            return record
    return None
