"""Finds a log of two histories, as when a backup that was trained is copied over its run.

The copy replaces as many entries as the backup has, and leaves the run's later ones. A reader of
the log's tail sees only those, and so goes on with the history that was to be replaced.
"""

from contextlib import suppress

from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.backends.files import Store
from samebits.store.checkpoints.folders import committed_checkpoints, unkept_folders
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.log.entries import RunState
from samebits.store.log.records import Flaw, read_record, scan

RECENT_ENTRIES = 1000


def splice_in(store: Store, state: RunState) -> int | None:
    """The slot of an intact entry that doesn't follow the intact one before it, if there is one.

    A resume doesn't need the old entries, so one that alone can't be read only ends the search.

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
    """Reads the recent entries, and all since any save of a checkpoint that the log doesn't keep.

    A pack won't do, since it may be from before the copy.
    """
    first = max(0, state.entries - RECENT_ENTRIES)
    for _, manifest in committed_checkpoints(store, unkept_folders(store, state)) if first else ():
        description = intact_description(store, manifest)
        if description is None:
            first = 0
        elif description.is_in_the_log(store):
            first = min(first, description.state.entries - 1)
    for found in scan(store, state.entries, state.lost, first):
        if isinstance(found, Flaw) and found.intact and _is_splice(store, found):
            return found.index
    return None


def _is_splice(store: Store, flaw: Flaw) -> bool:
    """Both entries are intact."""
    with suppress(Damaged):
        return flaw.previous not in ("", read_record(store, flaw.index).previous)
    return False
