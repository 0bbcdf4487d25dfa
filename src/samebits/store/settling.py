"""A log as far as it will outlast a loss of power, for a reader that may not write.

MinIO shows an entry before it is durable. Its writer sees to that with a second request, unless
it dies first. The server then does so by itself within a minute.
"""

import time
import warnings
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
    return found if _settles(store, last.index) and _lasts(store, last.index, last.hash) else before


def open_settled(store: Store) -> RunLog:
    """That of a run that must exist."""
    log = settled_log(store)
    if not log.state.entries:
        raise no_run(store)
    return log


def with_lasting_head(log: RunLog) -> RunLog:
    """A settled `log`, for a caller that records its head. That may take a minute."""
    last = log.state.entries - 1
    return log if _lasts(log.store, last, log.head) else RunLog(log.store, last)


def lasting_head(log: RunLog) -> str:
    """The last hash of a settled `log` that is sure to last, for a caller that can't wait."""
    last = log.state.entries - 1
    if last and _is_unsure(log.store, last):
        return read_record(log.store, last).previous or log.head
    return log.head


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
    return _is_marked(store, index) is not False or _is_synced(store, index)


def _is_unsure(store: Store, index: int) -> bool:
    return _is_marked(store, index) is None and not _is_synced(store, index)


def _lasts(store: Store, index: int, hash: str) -> bool:
    """A reader that can't see the marks waits until the server has synced the entry, or lost it."""
    if not _is_unsure(store, index):
        return True
    warnings.warn(
        "These keys may not read cluster/settle/, so it takes up to a minute to be sure that the "
        "log's last entry is durable.",
        stacklevel=4,
    )
    deadline = time.monotonic() + _SYNCED_SECONDS  # The writer's clock may be ahead.
    with suppress(Damaged):
        while time.monotonic() < deadline and not _is_synced(store, index):
            time.sleep(1)
        return read_record(store, index).hash == hash
    return False


def _is_marked(store: Store, index: int) -> bool | None:
    """None for keys that don't reach the marks."""
    if index < 0 or not store.backend.remote:
        return True
    name = entry_name(index)

    def ask() -> bool | None:
        with suppress(Rejected):
            return store.backend.is_settled(name)
        return None

    return store.retry("read", name, ask)


def _is_synced(store: Store, index: int) -> bool:
    is_old = read_record(store, index).time < time.time() - _SYNCED_SECONDS
    return is_old or store.appeared(entry_name(index + 1)) is not None
