"""A log as far as it will outlast a loss of power, for a reader that may not write.

MinIO shows an entry before it is durable. Its writer sees to that with a second request, unless
it dies first. The server then does so by itself within a minute.
"""

import time
from contextlib import suppress

from samebits.errors import Damaged, Rejected
from samebits.store.entries import Entry
from samebits.store.files import Store
from samebits.store.log import RunLog, no_run, survey
from samebits.store.records import Flaw, Record, entry_name, read_record

_SYNCED_SECONDS = 60.0
_LOOKS, _LOOK_SECONDS = 10, 0.1


def settled_log(store: Store) -> RunLog:
    """It waits a moment for the writer of the last entry, and otherwise ends before that one."""
    log = RunLog(store)
    if not _settles(store, log.state.entries - 1):
        with suppress(Damaged):  # The last entry has skipped the one before it.
            return RunLog(store, log.state.entries - 1)
    return log


def settled_survey(store: Store, head: str | None = None) -> list[Record | Flaw]:
    """`survey`, as far as `settled_log` goes, or to a `head` that the caller knows already."""
    *before, last = found = survey(store)
    if not before or isinstance(last, Flaw) or last.hash == (head or "").strip().lower():
        return found
    return found if _settles(store, last.index) else before


def open_settled(store: Store) -> RunLog:
    """That of a run that must exist."""
    log = settled_log(store)
    if not log.state.entries:
        raise no_run(store)
    return log


def refresh_settled(log: RunLog) -> list[Entry]:
    """`log.refresh`, but it leaves the new entries for a later call if the last may be lost."""
    before = log.state, log.head
    entries = log.refresh()
    if entries and not is_settled(log):
        log.state, log.head = before
        return []
    return entries


def is_settled(log: RunLog) -> bool:
    return _is_settled(log.store, log.state.entries - 1)


def _settles(store: Store, index: int) -> bool:
    for _ in range(_LOOKS):
        if _is_settled(store, index):
            return True
        time.sleep(_LOOK_SECONDS)
    return False


def _is_settled(store: Store, index: int) -> bool:
    if index < 0 or not store.backend.remote:
        return True
    name = entry_name(index)

    def is_marked() -> bool:
        with suppress(Rejected):
            return store.backend.is_settled(name)
        return True  # Keys that don't reach `cluster/` have no marks to go by, as in a copy.

    if store.retry("read", name, is_marked):
        return True
    is_old = read_record(store, index).time < time.time() - _SYNCED_SECONDS
    return is_old or store.appeared(entry_name(index + 1)) is not None
