"""What `backup` and `restore` leave beside a log, so that neither destroys what the other needs.

A mark says that a place is a backup. A hold names the state of a backup that a restore is reading.
It needs no renewing, so it also covers a restore that is paused, or is cut off and run again.
"""

import os
from collections.abc import Iterator
from contextlib import suppress

from blake3 import blake3
from msgspec import Struct

from samebits.errors import Damaged, Full, Refused
from samebits.store.backends.files import Store
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.log.records import has_entry, last_index
from samebits.store.log.run_log import RunLog

BACKUP_MARK = "log/backup.json"
_HOLD_PREFIX = "restoring-"


class _Mark(Struct, frozen=True):
    """The place is a backup for as long as its log has at most so many `entries`."""

    entries: int


class Hold(Struct, frozen=True):
    """The backup's log had so many `entries`, and this `head`.

    The run had got to that `generation` and `step`.
    """

    entries: int
    head: str
    generation: int
    step: int

    def log_in(self, backup: Store) -> RunLog | None:
        """The log that is held, if it is this backup's."""
        is_ours = has_entry(backup, self.entries - 1, self.head)
        return RunLog(backup, self.entries) if is_ours else None


def mark_as_backup(store: Store, entries: int) -> None:
    """The `entries` include those that are about to be copied."""
    store.replace(BACKUP_MARK, encode_hashed(_Mark(max(entries, last_index(store) + 1)))[0])


def is_marked_as_backup(store: Store) -> bool:
    if (data := store.read(BACKUP_MARK)) is None:
        return False
    with suppress(Damaged):
        return last_index(store) < decode_hashed(data, _Mark, BACKUP_MARK)[0].entries
    return True


def has_had_a_job(store: Store) -> bool:
    """A backup has nothing in `cluster/`, but for what a bucket writes with each log entry."""
    return any(name != "settle" for name in store.list("cluster"))


def remove_backup_mark(store: Store) -> None:
    if store.appeared(BACKUP_MARK) is not None:
        store.delete(BACKUP_MARK)


def place_hold(backup: Store, run: Store, hold: Hold) -> None:
    """Writes it in both places, since a backup may be read-only, or be restored to a new place."""
    data, _ = encode_hashed(hold)
    with suppress(Refused, Full):
        backup.replace(_hold_name(run), data)
    if last_index(run) >= 0:
        run.replace(_hold_name(backup), data)


def hold_between(backup: Store, run: Store) -> Hold | None:
    """The hold of an earlier restore from that backup to that run, if it never ended."""
    return _read_hold(backup, _hold_name(run)) or _read_hold(run, _hold_name(backup))


def release_hold(backup: Store, run: Store) -> None:
    for store, name in (backup, _hold_name(run)), (run, _hold_name(backup)):
        if store.size(name) is not None:
            with suppress(Refused):  # It then only keeps checkpoints, and `backup` says so.
                store.delete(name)


def held_logs(backup: Store, run: Store) -> Iterator[tuple[str, RunLog]]:
    """The path of each hold on a backup, with the log that it holds."""
    for store in backup, run:
        for name in (f"log/{x}" for x in store.files("log") if x.startswith(_HOLD_PREFIX)):
            if (hold := _read_hold(store, name)) and (log := hold.log_in(backup)):
                yield store.path(name), log


def _read_hold(store: Store, name: str) -> Hold | None:
    with suppress(Damaged):
        return decode_hashed(store.read(name), Hold, name)[0]
    return None


def _hold_name(other: Store) -> str:
    return f"log/{_HOLD_PREFIX}{blake3(os.fsencode(other.url)).hexdigest(8)}.json"
