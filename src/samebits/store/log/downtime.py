"""Brings a run's times up to date from its log, for a generation that begins or for a reader."""

from collections import defaultdict
from contextlib import suppress

from samebits.errors import Damaged
from samebits.results.times import Times
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.records import Record
from samebits.store.log.run_log import RunLog


def times_at(log: RunLog, step: int, now: float) -> Times:
    """The last step's times, with the time since then, for a run that goes on from `step`."""
    since: dict[str, float] = defaultdict(float)
    last, kept = None, 0.0
    with suppress(Damaged):  # which is for `verify` to report
        for record in log.newest_first():
            if last is None:
                since[_spent_after(record)] += max(now - record.time, 0.0)
                now = record.time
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
