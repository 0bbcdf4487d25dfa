"""Brings a run's times up to date from its log, for a generation that begins or for a reader.

Hosts' dates need not agree, so every moment here is by the store's clock.
"""

import os
from collections import defaultdict
from contextlib import suppress
from functools import cache

from samebits.errors import Damaged, SamebitsError
from samebits.results.times import Times
from samebits.store.backends.files import Store
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.records import Record, entry_name
from samebits.store.log.run_log import RunLog


def stores_date(store: Store) -> float | None:
    """It writes a file, and reads that file's date."""
    with suppress(SamebitsError):
        folder, name = os.path.split((store := store.with_patience(0)).touch())
        if listed := store.details(folder).get(name):
            return listed.changed_at
    return None


def times_at(log: RunLog, step: int, now: float | None) -> Times:
    """The last step's times, for a run that goes on from `step`.

    They include the time since then, until `now` or else until the last entry.
    """
    details = cache(log.store.details)
    since: dict[str, float] = defaultdict(float)
    last, kept = None, 0.0
    with suppress(Damaged):  # which is for `verify` to report
        for record in log.newest_first():
            folder, name = os.path.split(entry_name(record.index))
            if last is None and (listed := details(folder).get(name)):
                since[_spent_after(record)] += max((now or 0.0) - listed.changed_at, 0.0)
                now = listed.changed_at
            if isinstance(record.entry, Steps):
                steps = record.entry.records
                last = last or steps[-1].times or Times()
                if step <= log.state.first_step or steps[0].step <= step:
                    kept = sum(r.times.kept for r in steps if r.step == step and r.times)
                    break
    if last is None:
        return Times()
    kept = min(kept, last.kept)  # A generation's first steps may have lost worth since.
    return last.plus(kept=kept - last.kept, redone=last.kept - kept, **since)


def _spent_after(record: Record) -> str:
    if isinstance(record.entry, Generation):
        return "starting"
    return "stopped" if record.state and not record.state.under_way else "waiting"
