"""The facts of a report, gathered from whatever is intact."""

import math
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, Literal

import msgspec
from msgspec import Struct

from samebits.audit import text
from samebits.audit.status import Period, Run, period_of
from samebits.audit.verify import Verification, check_run
from samebits.errors import Damaged
from samebits.spec import Spec
from samebits.state.record import StepRecord
from samebits.store import (
    Ended,
    Generation,
    Parent,
    Record,
    Retired,
    Rewound,
    Saved,
    Start,
    Steps,
    open_store,
)
from samebits.store.log import committed, last_good_state, read_spec, survey
from samebits.store.sealed import FORMAT

EventKind = Literal["start", "generation", "fault", "checkpoint", "rewind", "end"]


class Event(Struct, frozen=True):
    """Something that log entry `entry` tells of, at the run's step `step`."""

    entry: int
    time: float
    step: int
    kind: EventKind
    text: str


class Report(Struct, frozen=True):
    """`spec` leaves out the graph, and is empty if it is damaged. Times are Unix times."""

    url: str
    written: float
    store_format: int
    spec_hash: str
    spec: dict[str, Any]
    parameters: int
    sources: dict[str, Any]
    parent: Parent | None
    verification: Verification
    generations: tuple[Period, ...]
    events: tuple[Event, ...]
    steps: tuple[StepRecord, ...]


def gather(run: Run, head: str | None = None) -> Report:
    store = open_store(run)
    found = survey(store)
    records = [record for record in found if isinstance(record, Record)]
    state = last_good_state(found)
    start = state.start or Start("")
    fields: dict[str, Any] = {}
    parameters = 0
    with suppress(Damaged):  # The verification names it.
        if state.start:
            spec = Spec.decode(read_spec(store, state))
            fields = {k: v for k, v in msgspec.to_builtins(spec).items() if k != "graph"}
            parameters = sum(p.rows * math.prod(p.shape[1:]) for p in spec.graph.parameters)
    return Report(
        url=store.url,
        written=round(time.time(), 3),
        store_format=FORMAT,
        spec_hash=start.spec,
        spec=fields,
        parameters=parameters,
        sources=start.sources,
        parent=start.parent,
        verification=check_run(store, found, head),
        generations=tuple(filter(None, map(period_of, records))),
        events=tuple(_events(records)),
        steps=tuple(committed(records)),
    )


def _events(records: Sequence[Record]) -> Iterator[Event]:
    live, position = False, 0
    for record in records:
        for kind, words in _describe(record, live):
            if isinstance(record.entry, Saved):
                step = record.entry.checkpoint.step
            else:  # A fault happened where the run was; anything else puts it somewhere.
                step = record.state.position if record.state and kind != "fault" else position
            yield Event(record.index, record.time, step, kind, words)
        if isinstance(record.entry, Steps) and record.entry.records:
            position = record.entry.records[-1].step
        elif record.state:
            live, position = record.state.live, record.state.position


def _describe(record: Record, live: bool) -> Iterator[tuple[EventKind, str]]:
    match entry := record.entry:
        case Start(parent=None):
            yield "start", "The run was created."
        case Start(parent=Parent() as parent):
            yield "start", f"Forked from {parent.url} at step {parent.step}."
        case Generation():
            if live:
                yield "fault", entry.cause or "The generation stopped without a word."
            redone = record.state.step - record.state.position if record.state else 0
            yield (
                "generation",
                "".join(
                    (
                        f"Generation {entry.number}: {text.layout(entry.layout, entry.hosts)}.",
                        f" It has {text.count(redone, 'step')} to redo." if redone else "",
                        f" Cause: {entry.cause}" if entry.cause and not live else "",
                    )
                ),
            )
        case Saved():
            yield "checkpoint", f"Saved, with digest {entry.checkpoint.digest[:16]}."
        case Retired(damage=damage) if damage:
            yield "fault", f"A damaged checkpoint was retired: {damage}"
        case Ended():
            words = f"Generation {entry.generation} {entry.outcome}"
            yield (
                "fault" if entry.outcome == "failed" else "end",
                f"{words}: {entry.cause}" if entry.cause else f"{words}.",
            )
        case Rewound():
            yield (
                "rewind",
                f"Rewound to step {entry.step}{': ' + entry.reason if entry.reason else '.'}",
            )
