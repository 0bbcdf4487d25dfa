"""An entry encloses a copy of each file that it adds to the run's description.

A backup of a live run may take `specs/` and `sources/` before an amendment, and `log/` after it.
"""

import zlib
from contextlib import suppress

from blake3 import blake3

from samebits.store.entries import Amended, Entry, Generation, RunState
from samebits.store.files import MAX_DOCUMENT_BYTES, Store
from samebits.store.records import Record, last_index, read_ahead

_MOST_BYTES = MAX_DOCUMENT_BYTES // 4  # of one copy, so that two fit an entry in base 64


def enclosures_for(store: Store, state: RunState, entry: Entry) -> dict[str, bytes]:
    """The files that `entry` names and `state` doesn't, compressed."""
    copies = {}
    for name in sorted(_named_by(entry) - _named_in(state)):
        if (data := store.read(name)) and len(copy := zlib.compress(data)) <= _MOST_BYTES:
            copies[name] = copy
    return copies


def enclosed(store: Store, name: str) -> bytes | None:
    """The log's copy of a file. One that a backup lacks is from the last entries that it took."""
    for _, record in read_ahead(store, range(last_index(store), 0, -1)):
        if isinstance(record, Record) and name in record.files:
            with suppress(zlib.error):
                data = zlib.decompressobj().decompress(record.files[name], MAX_DOCUMENT_BYTES)
                if name.endswith(f"/{blake3(data).hexdigest()}.json"):
                    return data
    return None


def restore_enclosed(store: Store, state: RunState) -> None:
    """So that no reader has to search a log that has grown since."""
    for name in sorted(_named_in(state)):
        if store.size(name) is None and (data := enclosed(store, name)):
            store.ensure(name, data)


def _named_by(entry: Entry | None) -> set[str]:
    match entry:
        case Amended():
            return {f"specs/{entry.spec}.json", f"sources/{entry.sources}.json"}
        case Generation(held_out=str() as hash):
            return {f"sources/{hash}.json"}
    return set()


def _named_in(state: RunState) -> set[str]:
    return {name for entry in (*state.amendments, state.current) for name in _named_by(entry)}
