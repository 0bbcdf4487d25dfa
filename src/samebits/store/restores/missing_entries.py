"""Finds entries that have gone from under a writer, as in a restore that goes file by file."""

import time
import warnings
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import takewhile

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.checkpoints.manifests import manifest_name
from samebits.store.log.entries import Checkpoint, RunState
from samebits.store.log.records import (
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
_LOOKS_AT_ANOTHER = 10  # host, which may have died while it closed the hole
LONGEST_RESTORE = 600.0  # seconds from its listing until it has removed what it listed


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
        if tail and time.time() - read_record(store, tail[0]).time < LONGEST_RESTORE:
            for index in reversed(tail):
                set_aside(store, read_record(store, index))


def close_hole_after_a_kill(store: Store, read_state: Callable[[], RunState]) -> None:
    """`close_hole_of_a_restore` for the next start, if the job's leader was lost before it could.

    It first waits for the log to stay the same, since the restore or another host may be at work.
    """
    views: list[tuple[RunState, list[int]] | None] = []
    while len(views) < _MOST_LOOKS:
        try:
            state = read_state()
            if not (state.live and (missing := missing_entries(store, state))):
                return
            if views[-1:] == [(state, missing)]:
                tail = _logged_during_a_restore(store, state, missing)
                if read_state() == state and _set_aside_if_first(store, tail):
                    return
            views.append((state, missing))
        except Damaged:
            if views[-1:] == [None]:
                raise
            views.append(None)
        if views.count(views[-1]) > _LOOKS_AT_ANOTHER:
            return
        time.sleep(_QUIET_SECONDS)


def _logged_during_a_restore(store: Store, state: RunState, missing: list[int]) -> list[Record]:
    """The entries after the hole, if the run can go on from before it.

    They stay if the job has saved since, and has all of those checkpoints. Then nothing shows that
    the user wants the earlier state, and `recover` goes on from the later one.
    """
    then = _state_before(store, missing[0])
    if not (then and _is_there(store, then.latest) and _is_a_restore(store, state, missing)):
        return []
    saved_since = set(state.checkpoints).difference(then.checkpoints)
    if saved_since and all(_is_there(store, each) for each in saved_since):
        return []
    slots = range(missing[-1] + 1, state.entries)
    began, ended = (read_record(store, index).time for index in (slots.start, slots.stop - 1))
    return [read_record(store, i) for i in slots] if ended - began < LONGEST_RESTORE else []


def _set_aside_if_first(store: Store, tail: list[Record]) -> bool:
    """Only the first host to copy an entry deletes it, or a slow one could delete a new entry."""
    for record in reversed(tail):
        if not _copy_aside(store, record):
            return False
        store.delete(entry_name(record.index))
    if tail:
        warnings.warn(
            f"The log of {store.url} was cut back under its last job, as by a restore. What that "
            f"job logged meanwhile is now in {SET_ASIDE}/.",
            stacklevel=2,
        )
    return True


def set_aside(store: Store, record: Record) -> None:
    """Moves the last entry out of a log that has been replaced under it."""
    _copy_aside(store, record)
    store.delete(entry_name(record.index))


def _copy_aside(store: Store, record: Record) -> bool:
    data = store.read(entry_name(record.index)) or b""
    return store.create(f"{SET_ASIDE}/{record.index}-{record.hash}", [data])


def _is_there(store: Store, checkpoint: Checkpoint | None) -> bool:
    return checkpoint is not None and store.size(manifest_name(checkpoint)) is not None


def _state_before(store: Store, slot: int) -> RunState | None:
    before = (found for _, found in read_ahead(store, range(slot - 1, -1, -1)))
    return next((each.state for each in before if isinstance(each, Record) and each.state), None)


def _is_a_restore(store: Store, state: RunState, missing: list[int]) -> bool:
    """It cuts the log in one place, and takes the checkpoints of those entries too, if any."""
    is_there = partial(_is_there, store)
    first, last = missing[0], missing[-1]
    if last - first + 1 != len(missing):
        return False
    if first == 0:  # The whole run is being deleted.
        return not store.files("specs")
    if (then := _state_before(store, first)) is None:
        return False
    is_long = len(missing) > state.entries - last - 1
    saved_since = set(state.checkpoints).difference(then.checkpoints)
    lost_checkpoints = len(missing) > 1 and not all(map(is_there, saved_since))
    return lost_checkpoints or (is_long and is_there(then.latest))
