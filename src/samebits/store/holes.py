"""Finds entries that have gone from under a writer, as in a restore that goes file by file."""

import time
from contextlib import suppress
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
_QUIET_SECONDS, _MOST_LOOKS = 1.0, 60
_LONGEST_RESTORE = 600.0  # seconds from its listing until it has removed what it listed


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


def close_hole_of_a_restore(store: Store, state: RunState, missing: list[int]) -> None:
    """Sets aside what a job appended while a restore was removing the end of its log.

    A restore removes the entries that it listed, and would leave the later ones behind a hole.
    After any other loss, those are worth more than a log without holes.
    """
    for _ in range(_MOST_LOOKS):
        time.sleep(_QUIET_SECONDS)
        before, missing = missing, missing_entries(store, state)
        if missing == before:
            break
    if not (missing and _is_a_restore(store, state, missing)):
        return
    tail = range(missing[-1] + 1, state.entries)
    with suppress(Damaged):
        if tail and time.time() - read_record(store, tail[0]).time < _LONGEST_RESTORE:
            for index in reversed(tail):
                set_aside(store, read_record(store, index))


def set_aside(store: Store, record: Record) -> None:
    """Moves the last entry out of a log that has been replaced under it."""
    name = entry_name(record.index)
    store.create(f"{SET_ASIDE}/{record.index}-{record.hash}", [store.read(name) or b""])
    store.delete(name)


def _is_a_restore(store: Store, state: RunState, missing: list[int]) -> bool:
    """It cuts the log in one place, and takes the checkpoints of those entries too, if any."""

    def is_there(checkpoint: Checkpoint | None) -> bool:
        return checkpoint is not None and store.size(manifest_name(checkpoint)) is not None

    first, last = missing[0], missing[-1]
    if last - first + 1 != len(missing):
        return False
    if first == 0:  # The whole run is being deleted.
        return not store.files("specs")
    before = (found for _, found in read_ahead(store, range(first - 1, -1, -1)))
    then = next((each.state for each in before if isinstance(each, Record) and each.state), None)
    if then is None:
        return False
    is_long = len(missing) > state.entries - last - 1
    saved_since = set(state.checkpoints).difference(then.checkpoints)
    lost_checkpoints = len(missing) > 1 and not all(map(is_there, saved_since))
    return lost_checkpoints or (is_long and is_there(then.latest))
