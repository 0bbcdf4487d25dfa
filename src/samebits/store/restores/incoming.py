"""Adds another log's entries to a copy of it: all of them or none, wherever the writer is killed.

A backup has the checkpoints of its old head and of its new one, but not those in between. So the
entries are first stored beside the log, and whoever next writes to the copy can add the rest.
"""

from contextlib import suppress
from functools import partial
from itertools import filterfalse

from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.checkpoints.copying import copy_file, read_checked
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.log.entries import RunState
from samebits.store.log.records import (
    FOLDER_ENTRIES,
    entry_name,
    last_index,
    parse,
    read_ahead,
    read_record,
)
from samebits.store.log.run_log import RunLog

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


def is_prefix_of(copy: Store, source: Store) -> bool:
    """Whether a copy's log begins the source's, by the last entry that both have intact."""
    if last_index(copy) > last_index(source):
        return False
    index = last_common_entry(copy, source)
    return index is not None and _hash_at(copy, index) == _hash_at(source, index)


def last_common_entry(one: Store, other: Store) -> int | None:
    """The last slot for which both logs know their entry's hash."""
    slots = range(min(last_index(one), last_index(other)), -1, -1)
    return next((x for x in slots if _hash_at(one, x) and _hash_at(other, x)), None)


def _hash_at(store: Store, index: int) -> str:
    """An entry's hash, which the next entry has too. It is empty if neither is intact."""
    with suppress(Damaged):
        return read_record(store, index).hash
    with suppress(Damaged):
        return read_record(store, index + 1).previous
    return ""


def mend_entries(source: Store, target: Store) -> None:
    """Gives a copy the source's entries in place of its own damaged or missing ones."""
    slots = filterfalse(RunLog(source).state.is_lost, range(last_index(target) + 1))
    for index, found in read_ahead(target, slots):
        if isinstance(found, Damaged):
            with suppress(Damaged):
                copy_file(source, target, entry_name(index), partial(_check_entry, index))


def _check_entry(index: int, store: Store, data: bytes | None) -> None:
    parse(store, index, data)


def copy_entries(
    source: Store, target: Store, state: RunState, notes: dict[str, bytes], or_none: bool = False
) -> None:
    """Copies the entries up to the source's `state` that the target lacks, if they are intact.

    With `or_none`, it raises `Damaged` and adds no entry unless all are.
    The files in `notes` stand in for some of those entries, so they are committed with them.
    """

    def read(index: int) -> tuple[int, bytes] | None:
        try:
            return index, read_checked(source, entry_name(index), partial(_check_entry, index))
        except Damaged as error:
            if not or_none:
                return None
            raise Damaged(
                f"{error} So the backup stays as it was. Put that entry back, or run `samebits "
                "recover` on the run. Then back up again."
            ) from None

    target.delete(INCOMING)
    after, parts = last_index(target), []
    for first in range(after + 1, state.entries, FOLDER_ENTRIES):
        slots = filterfalse(state.is_lost, range(first, min(first + FOLDER_ENTRIES, state.entries)))
        if found := list(filter(None, source.ahead(read, slots))):
            part, hash = encode_hashed(_Part(found))
            target.create(_part_name(hash), [part])
            parts.append(hash)
    previous = target.read(entry_name(after)) if after >= 0 else None
    commit = _Commit(after, previous, state.entries - 1, parts, notes)
    target.create(_COMMIT, [encode_hashed(commit)[0]])
    _finish(target, commit)


def entries_before_incoming(store: Store) -> int | None:
    """The length of the log before a backup that is part of the way through its entries."""
    if (data := store.appeared(_COMMIT)) is None:
        return None
    commit = decode_hashed(data, _Commit, store.path(_COMMIT))[0]
    if commit.after < 0 or last_index(store) >= commit.last:
        return None
    return commit.after + 1 if store.read(entry_name(commit.after)) == commit.previous else None


def finish_incoming(store: Store) -> None:
    """Logs the entries that a backup has committed, unless the log has parted from them."""
    if (data := store.appeared(_COMMIT)) is not None:
        _finish(store, decode_hashed(data, _Commit, store.path(_COMMIT))[0])


def _finish(store: Store, commit: _Commit) -> None:
    for name, note in commit.notes.items():
        store.ensure(name, note)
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
