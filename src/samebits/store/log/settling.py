"""A log as far as it will outlast a loss of power, for a reader that may not write.

MinIO shows an entry before it is durable. Its writer sees to that with a second request, unless
it dies first. The server then does so by itself within a minute.
"""

import time
import warnings
from contextlib import suppress

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.log.appending import head_is_stored, is_marked
from samebits.store.log.entries import (
    Ended,
    Entry,
    Redone,
    Rewound,
    RunState,
    SelfTestFailed,
)
from samebits.store.log.records import Flaw, Record, entry_name, read_record
from samebits.store.log.run_log import RunLog, no_run
from samebits.store.log.survey import survey
from samebits.store.restores.incoming import entries_before_incoming

_SYNCED_SECONDS = 60.0
_LOOKS, _LOOK_SECONDS = 10, 0.1


def settled_log(store: Store) -> RunLog:
    """The log, without a last entry that may yet be lost, unless that entry takes work back.

    A backup's is without the entries that it is getting, until it has them all.
    """
    if entries := entries_before_incoming(store):
        return RunLog(store, entries)
    while True:
        log = RunLog(store)
        last = log.state.entries - 1
        if _settles(store, last):
            return log
        with suppress(Damaged):  # The entry has been lost since.
            if not _takes_back(read_record(store, last).entry):
                return RunLog(store, last)
        if _lasts(store, last, log.head):
            return log


def durable_log(store: Store) -> RunLog:
    """The log, for a writer. It settles a last entry whose own writer died before it could."""
    log = RunLog(store)
    while not (is_settled(log) or head_is_stored(store, log.state, log.head)):
        log = RunLog(store)
    return log


def settled_survey(store: Store, head: str | None = None) -> list[Record | Flaw]:
    """`survey`, as far as `settled_log` goes, or to a `head` that the caller knows already."""
    if entries := entries_before_incoming(store):
        return [each for each in survey(store) if each.index < entries]
    while True:
        *before, last = found = survey(store)
        if not before or isinstance(last, Flaw) or last.hash == (head or "").strip().lower():
            return found
        if not _settles(store, last.index) and not _takes_back(last.entry):
            return before
        if _lasts(store, last.index, last.hash):
            return found


def went_back(before: RunState, after: RunState) -> bool:
    """Whether a rewind or a void between two states of a log has outdated the first."""
    voided = after.voided != before.voided or after.checks.faults != before.checks.faults
    return voided or after.step < before.step


def open_settled(store: Store) -> RunLog:
    """The settled log of a run that must exist."""
    log = settled_log(store)
    if not log.state.entries:
        raise no_run(store)
    return log


def with_lasting_head(log: RunLog) -> RunLog:
    """A settled `log`, for a caller that records its head. That may take a minute."""
    while not _lasts(log.store, log.state.entries - 1, log.head):
        log = open_settled(log.store)
    return log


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


def _takes_back(entry: Entry) -> bool:
    """Whether an answer from before the entry could vouch for steps that it gives up or doubts."""
    match entry:
        case Redone():
            return bool(entry.disputed)
        case Ended():
            return entry.outcome == "failed"
    return isinstance(entry, Rewound | SelfTestFailed)


def _settles(store: Store, index: int) -> bool:
    for _ in range(_LOOKS):
        if _is_settled(store, index):
            return True
        time.sleep(_LOOK_SECONDS)
    return False


def _is_settled(store: Store, index: int) -> bool:
    return is_marked(store, index) is not False or _is_synced(store, index)


def _is_unsure(store: Store, index: int) -> bool:
    return is_marked(store, index) is None and not _is_synced(store, index)


def _lasts(store: Store, index: int, hash: str) -> bool:
    """Waits until an entry is sure to be durable, or has been lost. That takes up to a minute."""
    with suppress(Damaged):
        if _is_unsure(store, index):
            warnings.warn(
                "These keys may not read cluster/settle/, so it takes up to a minute to be sure "
                "that the log's last entry is durable.",
                stacklevel=4,
            )
        deadline = time.monotonic() + _SYNCED_SECONDS  # The store's clock may be set back.
        while not (is_marked(store, index) or _is_synced(store, index)):
            if time.monotonic() >= deadline:
                break
            time.sleep(1)
        return not store.backend.remote or read_record(store, index).hash == hash
    return False


def _is_synced(store: Store, index: int) -> bool:
    read_record(store, index)  # which raises if the entry has been lost
    if store.appeared(entry_name(index + 1)) is not None:
        return True
    name = entry_name(index)
    return store.retry("read", name, lambda: store.backend.age(name)) > _SYNCED_SECONDS
