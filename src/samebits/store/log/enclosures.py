"""Copies of the files in `specs/` and `sources/`, which log entries and checkpoints enclose.

A backup of a live run may take those folders before an amendment, and the rest after it.
"""

import zlib
from collections.abc import Iterable, Mapping
from contextlib import suppress

from blake3 import blake3

from samebits.errors import Damaged
from samebits.store.backends.files import MAX_DOCUMENT_BYTES, Store
from samebits.store.log.entries import Amended, Entry, Generation, RunState, Start
from samebits.store.log.records import Record, last_index, read_ahead

_MOST_BYTES = MAX_DOCUMENT_BYTES // 2  # of all copies, so that they fit a document in base 64


def files_named_by(*entries: Entry | None) -> set[str]:
    names = set()
    for entry in entries:
        if isinstance(entry, Start | Amended):
            names.add(f"specs/{entry.spec}.json")
        if isinstance(entry, Start | Amended) and entry.sources:
            names.add(f"sources/{entry.sources}.json")
        if isinstance(entry, Generation) and entry.held_out:
            names.add(f"sources/{entry.held_out}.json")
    return names


def files_named_in(state: RunState) -> set[str]:
    return files_named_by(state.start, *state.amendments, state.current)


def copies_of(store: Store, names: Iterable[str], known: Mapping[str, bytes]) -> dict[str, bytes]:
    """The intact ones of these files, compressed, as far as they fit. Some may be `known`."""
    copies, room = {}, _MOST_BYTES
    for name in sorted(names):
        if (copy := known.get(name) or _compressed(store, name)) and len(copy) <= room:
            copies[name] = copy
            room -= len(copy)
    return copies


def unpacked(copies: Mapping[str, bytes], name: str) -> bytes | None:
    with suppress(zlib.error):
        data = zlib.decompressobj().decompress(copies.get(name, b""), MAX_DOCUMENT_BYTES)
        return data if _has_its_hash(name, data) else None
    return None


def enclosed(store: Store, name: str) -> bytes | None:
    """The log's copy of a file. One that a backup lacks is from the last entries that it took."""
    for _, record in read_ahead(store, range(last_index(store), 0, -1)):
        if isinstance(record, Record) and (data := unpacked(record.files, name)):
            return data
    return None


def restore_enclosed(store: Store, state: RunState) -> None:
    """Writes the missing files that entries enclose, so that no reader has to search the log."""
    for name in sorted(files_named_in(state) - files_named_by(state.start)):
        if store.size(name) is None and (data := enclosed(store, name)):
            store.ensure(name, data)


def _compressed(store: Store, name: str) -> bytes | None:
    with suppress(Damaged):
        if (data := store.read(name)) and _has_its_hash(name, data):
            return zlib.compress(data)
    return None


def _has_its_hash(name: str, data: bytes) -> bool:
    return name.endswith(f"/{blake3(data).hexdigest()}.json")
