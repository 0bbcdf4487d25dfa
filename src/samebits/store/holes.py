"""Finds entries that have gone from under a writer, as in a restore that goes file by file."""

import time
from itertools import takewhile

from samebits.errors import Damaged
from samebits.store.checkpoints import manifest_name
from samebits.store.entries import Checkpoint, RunState
from samebits.store.files import Store
from samebits.store.records import (
    FOLDER_ENTRIES,
    PACKS,
    Record,
    entry_name,
    read_ahead,
    read_record,
    slots_of,
    taken_in,
)

SET_ASIDE = "log-set-aside"
_QUIET_SECONDS = 1.0
_MOST_LOOKS = 60
_RECENT_SECONDS = 60 + _MOST_LOOKS * _QUIET_SECONDS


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


def take_back(store: Store, state: RunState, writer: str) -> None:
    """Moves out of the log what `writer` appended while its end was being removed.

    A restore removes the entries that it listed, and would leave those few behind a hole. Any other
    loss is no restore, and the entries after it are then worth more than a log without holes.
    """
    missing = missing_entries(store, state)
    for _ in range(_MOST_LOOKS):
        time.sleep(_QUIET_SECONDS)
        before, missing = missing, missing_entries(store, state)
        if missing == before:
            break
    tail = range(max(missing, default=0) + 1, state.entries)
    if len(missing) <= len(tail) or not _is_restore(store, state, missing):
        return
    try:
        records = [read_record(store, index) for index in tail]
    except Damaged:
        return
    if all(r.writer == writer and time.time() - r.time < _RECENT_SECONDS for r in records):
        for record in reversed(records):
            name = entry_name(record.index)
            store.create(f"{SET_ASIDE}/{record.index}-{record.hash}", [store.read(name) or b""])
            store.delete(name)


def _is_restore(store: Store, state: RunState, missing: list[int]) -> bool:
    """It cuts the log in one place, and changes the checkpoints too. A deletion takes the spec."""

    def is_there(checkpoint: Checkpoint) -> bool:
        return store.size(manifest_name(checkpoint)) is not None

    first = missing[0]
    if missing[-1] - first + 1 != len(missing):
        return False
    if first == 0:
        return not store.files("specs")
    before = (found for _, found in read_ahead(store, range(first - 1, -1, -1)))
    then = next((each.state for each in before if isinstance(each, Record) and each.state), None)
    resumes = then is not None and then.latest is not None and is_there(then.latest)
    return resumes or not all(map(is_there, state.checkpoints))
