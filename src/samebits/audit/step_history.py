"""A run's committed steps: all of them, the latest, or each as it comes."""

import time
from collections.abc import Iterable, Iterator

from msgspec import UNSET
from msgspec.structs import replace

from samebits.audit.activity import condition_of, has_finished
from samebits.audit.status import Run
from samebits.audit.stretches import NoParent, stretches_of
from samebits.errors import Refused
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.log.entries import Amended, Rewound, Steps
from samebits.store.log.lease import read_lease
from samebits.store.log.records import Record
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled, refresh_settled
from samebits.store.log.steps import committed

_POLL_SECONDS = 0.5


def committed_steps(
    run: Run,
    first: int | None = None,
    *,
    last: int | None = None,
    parents: bool = False,
    timed: bool = False,
) -> list[StepRecord]:
    """Each committed step once, in order: from step `first` on, and at most the `last` so many.

    A fork's steps go on from its parent's. With `parents`, those before the fork are listed too.
    With `timed`, each has its `time`, and so no longer equals the record that `on_step` got.
    """
    return steps_of(open_settled(open_store(run)), first, last, parents, timed)


def steps_of(
    log: RunLog, first: int | None, last: int | None, parents: bool, timed: bool
) -> list[StepRecord]:
    if any(number is not None and number < 1 for number in (first, last)):
        raise Refused(f"first and last must be 1 or more, not {first} and {last}.")
    first = max(first or 1, log.state.step - last + 1 if last else 1)
    steps: list[StepRecord] = []
    try:
        stretches = list(stretches_of(log, [], first, log.state.first_step, ())) if parents else []
    except NoParent as error:
        raise Refused(f"{error.problem} If it has moved, use `samebits log PARENT`.") from None
    for stretch in stretches:
        own = [step for n, step in stretch.steps.items() if stretch.first <= n <= stretch.last]
        steps += _timed(own, stretch.log.history(stretch.first - 1)) if timed else own
    records = list(log.history(first - 1))
    own = [step for step in committed(records) if step.step >= first]
    return steps + (_timed(own, records) if timed else own)


def _timed(steps: list[StepRecord], records: Iterable[Record]) -> list[StepRecord]:
    """A step that was redone has other seconds, so it is found as it was first recorded."""
    times: dict[StepRecord, float] = {}
    for record in records:
        for step in record.entry.records or () if isinstance(record.entry, Steps | Rewound) else ():
            times.setdefault(step, record.time)
    return [replace(step, time=times.get(step, UNSET)) for step in steps]


def follow(log: RunLog) -> Iterator[StepRecord | Rewound | Amended]:
    """What is committed, voided and amended after what `log` has seen, until the run finishes."""
    shown = log.state.step
    first = log.spec_after(()).train.steps
    while not (has_finished(log.state, first) and _is_over(log)):
        time.sleep(_POLL_SECONDS)
        for entry in refresh_settled(log):
            if isinstance(entry, Steps):
                yield from (record for record in entry.records if record.step > shown)
                shown = max(shown, entry.records[-1].step)
            elif isinstance(entry, Rewound):
                shown = max(entry.step, entry.records[-1].step) if entry.records else entry.step
                yield entry
                yield from entry.records or ()
            elif isinstance(entry, Amended):
                yield entry


def _is_over(log: RunLog) -> bool:
    return condition_of(log, read_lease(log.store), time.time())[0] == "finished"
