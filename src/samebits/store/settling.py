"""A log as far as it will outlast a loss of power, for a reader that may not write.

MinIO shows an entry before it is durable. Its writer sees to that with a second request, unless
it dies first. The server then does so by itself within a minute.
"""

import time
from contextlib import suppress

from samebits.errors import Damaged
from samebits.store.entries import Entry
from samebits.store.files import Store
from samebits.store.log import RunLog, no_run
from samebits.store.records import entry_name, read_record

_SYNCED_SECONDS = 60.0
_LOOKS, _LOOK_SECONDS = 10, 0.1


def settled_log(store: Store) -> RunLog:
    """It waits a moment for the writer of the last entry, and otherwise ends before that one."""
    log = RunLog(store)
    for _ in range(_LOOKS):
        if is_settled(log):
            return log
        time.sleep(_LOOK_SECONDS)
    with suppress(Damaged):  # The last entry has skipped the one before it.
        return RunLog(store, log.state.entries - 1)
    return log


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
    store, last = log.store, log.state.entries - 1
    if last < 0 or not store.backend.remote:
        return True
    name = entry_name(last)
    if store.retry("read", name, lambda: store.backend.is_settled(name)):
        return True
    is_old = read_record(store, last).time < time.time() - _SYNCED_SECONDS
    return is_old or store.appeared(entry_name(last + 1)) is not None
