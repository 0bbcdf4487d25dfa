"""Finds entries that have gone from under a writer, as when another tool copies over a live run."""

from itertools import takewhile

from samebits.store.backends.files import Store
from samebits.store.log.entries import RunState
from samebits.store.log.records import (
    FOLDER_ENTRIES,
    PACKS,
    Record,
    entry_name,
    slots_of,
    taken_in,
)

SET_ASIDE = "log-set-aside"


def missing_entries(store: Store, state: RunState) -> list[int]:
    """The empty slots that have not been given up as lost.

    A long log has thousands of folders, so an old one that has a pack need only be there.
    """
    count = -(-state.entries // FOLDER_ENTRIES)
    packed = set(store.files(PACKS)) & set(store.list("log")) if count > 2 else set()
    folders = [n for n in range(count) if n >= count - 2 or f"{n:06d}" not in packed]
    gaps = [range(gap.index, gap.index + gap.count) for gap in state.lost]

    def missing_in(folder: int) -> list[int]:
        empty = set(slots_of(folder)).difference(taken_in(store, f"{folder:06d}"))
        return sorted(i for i in empty if i < state.entries and not any(i in gap for gap in gaps))

    missing = [index for found in store.each(missing_in, folders) for index in found]
    # NFS can show an old listing, but looks up a name that it is asked for.
    stale = len(list(takewhile(lambda index: store.size(entry_name(index)) is not None, missing)))
    return missing[stale:]


def set_aside(store: Store, record: Record) -> None:
    """Moves the last entry out of a log that has been replaced under it."""
    data = store.read(entry_name(record.index)) or b""
    store.create(f"{SET_ASIDE}/{record.index}-{record.hash}", [data])
    store.delete(entry_name(record.index))
