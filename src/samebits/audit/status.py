"""Where a run stands and what it has committed, from its log alone."""

from collections.abc import Sequence
from contextlib import suppress
from os import PathLike
from statistics import median
from typing import Any, Literal

import msgspec
from msgspec import Struct

from samebits.errors import Damaged
from samebits.layout.layout import Layout
from samebits.state.record import RATE_STEPS, StepRecord, tokens_a_second
from samebits.store import Generation, Host, Parent, Record, RunLog, Steps
from samebits.store.entries import Quarantined
from samebits.store.faults import Checks, Span
from samebits.store.loading import Loading
from samebits.store.records import read_record
from samebits.text import count

Run = str | PathLike[str]


class Period(Struct, frozen=True):
    """A generation. It began at `time`, after `step`, and had `redone` logged steps to do again."""

    generation: int
    time: float
    step: int
    redone: int
    cause: str
    leader: str
    hosts: tuple[Host, ...]
    layout: dict[str, Any]
    versions: dict[str, str]
    quarantined: tuple[Quarantined, ...] = ()


class Status(Struct, frozen=True):
    """`condition` is "open" while the last generation has not ended: it is training, or it died.

    `updated` is the Unix time of the last entry, and `rate` the recent steps' tokens a second.
    `compute` has each present host's median seconds of compute in them.
    `spot_checks` has how far they have got, the wrong results, and the hosts left out for them.
    `unchecked` has the first and last of each range of steps that they have not cleared.
    `loading` says where the last generation's hosts got their checkpoint from.
    """

    url: str
    condition: Literal["new", "open", "finished", "stopped", "failed", "rewound"]
    cause: str
    step: int
    steps: int
    saved: int | None
    checkpoints: tuple[int, ...]
    last: StepRecord | None
    rate: float | None
    compute: tuple[float, ...]
    updated: float
    head: str
    parent: Parent | None
    generations: tuple[Period, ...]
    spot_checks: Checks
    loading: Loading | None
    unchecked: tuple[Span, ...]


def committed_steps(run: Run) -> list[StepRecord]:
    """Each committed step once, in order. A fork's steps go on from its parent's."""
    return RunLog.open(run).steps()


def status(run: Run) -> Status:
    """The state of a run. It reads the log's tail and its generation entries, and nothing more."""
    log = RunLog.open(run)
    state, ending = log.state, log.state.ending
    recent = list(log.steps_after(max(state.first_step, state.step - RATE_STEPS)).values())
    periods = tuple(filter(None, map(period_of, log.records(state.elections))))
    # A step is listed as the generation that first took it logged it, maybe on other hosts.
    since = periods[-1].step + periods[-1].redone if periods else 0
    times = [record.compute for record in recent if record.step > since]
    idle: Literal["new", "rewound"] = "rewound" if state.current else "new"
    return Status(
        url=log.store.url,
        condition="open" if state.under_way else ending.outcome if ending else idle,
        cause=ending.cause if ending else "",
        step=state.step,
        steps=log.spec_after(log.state.all_amendments).train.steps,
        saved=state.latest.step if state.latest else None,
        checkpoints=tuple(sorted({checkpoint.step for checkpoint in state.checkpoints})),
        last=recent[-1] if recent else None,
        rate=tokens_a_second(recent),
        compute=tuple(map(median, zip(*times, strict=False))),
        updated=read_record(log.store, state.entries - 1).time,
        head=log.head,
        parent=state.start.parent if state.start else None,
        generations=periods,
        spot_checks=state.checks,
        loading=_loading(log),
        unchecked=state.checks.unchecked(state.first_step, state.step),
    )


def _loading(log: RunLog) -> Loading | None:
    """It is in the generation's first steps, which only a damaged checkpoint's entry precedes."""
    state = log.state
    after = range(state.elections[-1] + 1, state.entries)[:2] if state.elections else ()
    with suppress(Damaged):  # which is for `verify` to report
        entries = (record.entry for record in log.records(after))
        return next((entry.loading for entry in entries if isinstance(entry, Steps)), None)
    return None


def period_of(record: Record) -> Period | None:
    """The generation that `record` begins, if it begins one."""
    entry, state = record.entry, record.state
    if not isinstance(entry, Generation) or state is None:
        return None
    step, redone = state.position, state.step - state.position
    return Period(
        entry.number,
        record.time,
        step,
        redone,
        entry.cause,
        entry.leader,
        entry.hosts,
        entry.layout,
        entry.versions,
        entry.quarantined,
    )


def describe_layout(stored: dict[str, Any], hosts: Sequence[Host]) -> str:
    try:
        return msgspec.convert(stored, Layout).describe()
    except (msgspec.ValidationError, ArithmeticError, LookupError, ValueError):
        # The reference has no layout, and another release may have another kind.
        return f"{count(len(hosts), 'host')}, {count(sum(host.ranks for host in hosts), 'rank')}"
