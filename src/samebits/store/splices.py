"""Finds a log of two histories, as when a backup that was trained is copied over its run.

The copy replaces as many entries as the backup has, and leaves the run's later ones. A reader of
the log's tail sees only those, and so goes on with the history that was to be replaced.
"""

import shlex
from contextlib import suppress

from samebits.errors import Damaged
from samebits.store.entries import RunState
from samebits.store.files import Store
from samebits.store.folders import unkept_checkpoints
from samebits.store.records import Flaw, read_record, scan

RECENT_ENTRIES = 1000


def require_one_history(store: Store, state: RunState) -> None:
    """A splice that is not recent has brought checkpoints that the log doesn't keep."""
    has_others = next(unkept_checkpoints(store, state), None) is not None
    first = 0 if has_others else max(0, state.entries - RECENT_ENTRIES)
    for found in scan(store, state.entries, state.lost, first, packed=has_others):
        if isinstance(found, Flaw) and _is_splice(store, found):
            raise Damaged(
                f"The log in {store.url} has two histories: entry {found.index} doesn't follow the "
                "one before it, as when a backup that was trained is copied over its run. Move the "
                "folder aside, and copy one of the two into its place. Or go on with the history "
                f"that reached step {state.step}, though the log then shows the other's records "
                f"for some steps: samebits rewind {shlex.quote(store.url)} --skip-damaged"
            )


def _is_splice(store: Store, flaw: Flaw) -> bool:
    """Both entries are intact. Other damage to old entries costs a resume nothing."""
    with suppress(Damaged):
        return flaw.previous not in ("", read_record(store, flaw.index).previous)
    return False
