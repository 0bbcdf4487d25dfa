"""Adds another log's entries to a copy of it: all of them or none, wherever the writer is killed.

A backup has the checkpoints of its old head and of its new one, but not those in between. So the
entries are first stored beside the log, and whoever next writes to the copy can add the rest.
"""

from msgspec import Struct

from samebits.store.files import Store
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.records import FOLDER_ENTRIES, entry_name, last_index, taken_in

INCOMING = "log-incoming"
_COMMIT = f"{INCOMING}/commit.json"
_MOST_BYTES = 1 << 40


class _Part(Struct, frozen=True):
    entries: list[tuple[int, bytes]]


class _Commit(Struct, frozen=True):
    """The `parts` are whole. They go on from entry `after`, which has the bytes `previous`."""

    after: int
    previous: bytes | None
    last: int
    parts: list[str]
    notes: dict[str, bytes]


def copy_entries(source: Store, target: Store, entries: int, notes: list[str]) -> None:
    """Copies those of the source's first `entries` that the target lacks.

    The files named in `notes` tell of voids in those entries, so they are committed with them.
    """
    target.delete(INCOMING)
    after, parts = last_index(target), []
    for first in range(0, entries, FOLDER_ENTRIES):
        there = set(taken_in(target, f"{first // FOLDER_ENTRIES:06d}"))
        slots = range(first, min(first + FOLDER_ENTRIES, entries))
        read = ((index, source.read(entry_name(index))) for index in slots if index not in there)
        if found := [(index, data) for index, data in read if data is not None]:
            part, hash = encode_hashed(_Part(found))
            target.create(_part_name(hash), [part])
            parts.append(hash)
    previous = target.read(entry_name(after)) if after >= 0 else None
    noted = {name: data for name in notes if (data := source.read(name)) is not None}
    target.create(_COMMIT, [encode_hashed(_Commit(after, previous, entries - 1, parts, noted))[0]])
    finish_incoming(target)


def finish_incoming(store: Store) -> None:
    """Logs the entries that a backup has committed, unless the log has parted from them."""
    if (data := store.appeared(_COMMIT)) is None:
        return
    commit, _ = decode_hashed(data, _Commit, store.path(_COMMIT))
    for name, note in commit.notes.items():
        store.create(name, [note])
    if commit.after < 0 or store.read(entry_name(commit.after)) == commit.previous:
        _log_in_order(store, commit)
    store.delete(_COMMIT)
    store.delete(INCOMING)


def _log_in_order(store: Store, commit: _Commit) -> None:
    for part in map(_part_name, commit.parts):
        if (data := store.read(part, _MOST_BYTES)) is None:  # Another host has finished first.
            return
        for index, entry in decode_hashed(data, _Part, store.path(part))[0].entries:
            name = entry_name(index)
            if not store.create(name, [entry]) and store.read(name) != entry:
                return
    store.settled(entry_name(commit.last), entry_name(commit.last + 1))


def _part_name(hash: str) -> str:
    return f"{INCOMING}/{hash}.json"
