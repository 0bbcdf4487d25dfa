"""Finds a log of two histories, as when a backup that was trained is copied over its run.

The copy replaces as many entries as the backup has, and leaves the run's later ones. A reader of
the log's tail sees only those, and so goes on with the history that was to be replaced.
"""

import shlex
from contextlib import suppress

from samebits.errors import Damaged, Refused, SamebitsError, Unavailable
from samebits.store.entries import RunState
from samebits.store.files import Store
from samebits.store.folders import Folder, unkept_checkpoints, was_retired_here
from samebits.store.records import Flaw, read_record, scan

RECENT_ENTRIES = 1000


def require_one_history(store: Store, state: RunState) -> None:
    if (index := _splice_in(store, state)) is not None:
        raise Damaged(
            f"The log in {store.url} has two histories: entry {index} doesn't follow the one "
            "before it, as when a backup that was trained is copied over its run. Move the folder "
            "aside, and copy one of the two into its place. Or go on with the history that reached "
            f"step {state.step}, though the log then shows the other's records for some steps: "
            f"samebits rewind {shlex.quote(store.url)} --skip-damaged"
        )


def _splice_in(store: Store, state: RunState) -> int | None:
    """A resume doesn't need the old entries, so one that alone can't be read only ends the search.

    An outage must not end it. So the search is made again, once the newest entry has been read.
    """
    for _ in range(2):
        try:
            return _search(store, state)
        except Unavailable:
            read_record(store, state.entries - 1)
        except (Damaged, Refused):
            break
    return None


def _search(store: Store, state: RunState) -> int | None:
    """A splice that is not recent has brought checkpoints that this log never retired.

    A pack won't do, since it may be from before the copy.
    """
    has_others = True
    with suppress(SamebitsError):
        unkept = (Folder(each.step, each.generation) for each in unkept_checkpoints(store, state))
        has_others = not all(was_retired_here(store, state, folder) for folder in unkept)
    first = 0 if has_others else max(0, state.entries - RECENT_ENTRIES)
    for found in scan(store, state.entries, state.lost, first):
        if isinstance(found, Flaw) and found.intact and _is_splice(store, found):
            return found.index
    return None


def _is_splice(store: Store, flaw: Flaw) -> bool:
    """Both entries are intact."""
    with suppress(Damaged):
        return flaw.previous not in ("", read_record(store, flaw.index).previous)
    return False
