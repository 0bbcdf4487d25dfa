"""Which steps a log's entries commit, given its rewinds, and those among its lost entries."""

from collections.abc import Collection, Iterable, Iterator
from typing import Any

from msgspec.structs import replace

from samebits.results.record import StepRecord
from samebits.store.log.entries import Entry, Generation, Rewound, RunState, Steps
from samebits.store.log.records import Record


def committed(records: Iterable[Record]) -> list[StepRecord]:
    """The steps that `records` commit and don't void, each as it was first recorded."""
    steps: dict[int, StepRecord] = {}
    for record in with_lost_rewinds(records):
        if isinstance(record.entry, Steps):
            for step in record.entry.records:
                steps.setdefault(step.step, step)
        drop_voided(steps, record)
        if isinstance(record.entry, Rewound):
            steps |= {step.step: step for step in record.entry.records or ()}
    return [steps[number] for number in sorted(steps)]


def drop_voided(by_step: dict[int, Any], record: Record) -> None:
    """Steps whose entry was lost come again after later ones, so their order says nothing."""
    if isinstance(record.entry, Rewound):
        last = record.entry.step  # A recovery's state may then be further on.
    elif record.state and record.state.step + 1 in by_step:
        last = record.state.step
    else:
        return
    for step in [step for step in by_step if step > last]:
        del by_step[step]


def with_lost_rewinds(records: Iterable[Record]) -> Iterator[Record]:
    """`records`, with a rewind in each gap that may have held one. Only the next state shows it."""
    before: RunState | None = None
    following = 0
    since_gap: list[Record] = []
    for record in records:
        if before and (since_gap or record.index != following):
            since_gap.append(record)
        else:
            yield record
        if before and since_gap and record.state:
            step = _last_certain(before, record.state, isinstance(record.entry, Generation))
            kept = tuple(each for each in before.checkpoints if each.step <= step)
            state = replace(before, step=step, checkpoints=kept)
            yield replace(since_gap[0], entry=Rewound(step), state=state)
            yield from since_gap
            since_gap = []
        before = record.state or before
        following = record.index + 1
    yield from since_gap


def backwards_with_lost_rewinds(newest_first: Iterable[Record]) -> Iterator[Record]:
    """`with_lost_rewinds` for a reader of the tail. It reads ahead to the next stored state."""
    part: list[Record] = []
    for record in newest_first:
        part.append(record)
        if record.state:
            yield from reversed(list(with_lost_rewinds(reversed(part)))[1:])
            part = [record]
    yield from part


def _last_certain(before: RunState, after: RunState, begins: bool) -> int:
    """The last step that the entries between two states can't have given other bits.

    Unless the second state `begins` its generation, a new one began among those entries.
    """
    earlier, later = ({(x.after, x.spec) for x in state.amendments} for state in (before, after))
    steps = [step for step, _ in earlier ^ later]
    steps += [fault.kept for fault in after.checks.faults if fault not in before.checks.faults]
    if not begins and after.current and after.elections != before.elections:
        steps.append(after.current.checkpoint.step if after.current.checkpoint else 0)
    return min([after.step, *(step for step in steps if step is not None)])


def logged_steps(
    newest_first: Iterable[Entry], after: int, last: int, only: Collection[int] = ()
) -> dict[int, StepRecord]:
    """The records of steps `after` + 1 to `last`, or `only` some, that no rewind has voided.

    It reads only as far back as it must.
    """
    found: dict[int, StepRecord] = {}
    wanted = only or range(after + 1, last + 1)
    ceiling = last
    entries = iter(newest_first)
    while len(found) < len(wanted) and ceiling > after and (entry := next(entries, None)):
        if isinstance(entry, Steps | Rewound):
            for record in entry.records or ():
                if record.step in wanted and record.step <= ceiling:
                    found.setdefault(record.step, record)
        if isinstance(entry, Rewound):
            ceiling = min(ceiling, entry.step)
    return dict(sorted(found.items()))
