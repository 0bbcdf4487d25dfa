"""The facts of a report, gathered from whatever is intact."""

import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from samebits import text
from samebits.audit.receipts import Audits, Replay, check
from samebits.audit.spot_checks import SpotCheckSummary, summarize
from samebits.audit.status import Period, Run, at_work, describe_layout, period_of
from samebits.audit.verify import Verification, check_run
from samebits.errors import Damaged
from samebits.results.record import StepRecord
from samebits.sources import Sources
from samebits.spec import Spec
from samebits.store import Store, open_store
from samebits.store.hashed import FORMAT
from samebits.store.log.description import read_sources, read_spec
from samebits.store.log.entries import (
    Amended,
    Ended,
    Generation,
    Members,
    Readmitted,
    Redone,
    Retired,
    Rewound,
    Saved,
    SelfTestFailed,
    Start,
    Steps,
    Vouched,
)
from samebits.store.log.parts import Host, Parent
from samebits.store.log.records import Record
from samebits.store.log.settling import settled_survey
from samebits.store.log.steps import committed
from samebits.store.log.survey import last_good_state

EventKind = Literal["start", "generation", "fault", "checkpoint", "rewind", "amendment", "end"]


class LoggedEvent(Struct, frozen=True):
    """Something that log entry `entry` tells of, at the run's step `step`."""

    entry: int
    time: float
    step: int
    kind: EventKind
    text: str


class AmendedData(Struct, frozen=True):
    """The data from `first_step` on, and its `[data]` table, unless it came from a script."""

    first_step: int
    fingerprint: str
    table: dict[str, Any]


class Report(Struct, frozen=True):
    """`spec` is the first, without its graph, or empty if it is damaged. Times are Unix times."""

    url: str
    written: float
    store_format: int
    spec_hash: str
    spec: dict[str, Any]
    parameters: int
    sources: Sources
    parent: Parent | None
    verification: Verification
    kept: tuple[int, ...]  # the checkpoints' steps
    checkpoints_read: bool
    generations: tuple[Period, ...]
    events: tuple[LoggedEvent, ...]
    steps: tuple[StepRecord, ...]
    audits: Audits
    spot_checks: SpotCheckSummary
    amendments: tuple[Amended, ...] = ()
    amended_data: tuple[AmendedData, ...] = ()


def gather(
    run: Run,
    head: str | None = None,
    receipts: Sequence[tuple[str, Replay]] = (),
    checkpoints: bool = False,
    parents: Sequence[Run] = (),
) -> Report:
    store = open_store(run)
    found = settled_survey(store, head)
    records = [record for record in found if isinstance(record, Record)]
    state = last_good_state(found)
    start = state.start or Start("")
    fields: dict[str, Any] = {}
    sources = Sources()
    parameters = 0
    with suppress(Damaged):  # The verification names it.
        if state.start:
            spec = Spec.decode(read_spec(store, start))
            fields = {k: v for k, v in msgspec.to_builtins(spec).items() if k != "graph"}
            parameters = sum(info.real_size for info in spec.graph.parameters)
            sources = read_sources(store, start)
    sources = replace(sources, kept_rows=None)  # A report is for people who may not see the data.
    return Report(
        url=store.url,
        written=round(time.time(), 3),
        store_format=FORMAT,
        spec_hash=start.spec,
        spec=fields,
        parameters=parameters,
        sources=sources,
        parent=start.parent,
        verification=check_run(store, found, head, weights=checkpoints, parents=parents),
        kept=tuple(checkpoint.step for checkpoint in state.checkpoints),
        checkpoints_read=checkpoints,
        generations=_periods(records),
        events=tuple(_events(records)),
        steps=tuple(committed(records)),
        audits=check(receipts, records, state),
        spot_checks=summarize(records, state),
        amendments=state.amendments,
        amended_data=tuple(_amended_data(store, start, state.all_amendments)),
    )


def _periods(records: Sequence[Record]) -> tuple[Period, ...]:
    named: dict[int, dict[str, Host]] = {}
    for entry in (record.entry for record in records):
        if isinstance(entry, Members):
            hosts = named.setdefault(entry.generation, {})
            hosts |= {host.name: host for host in at_work(entry.hosts)}
    periods = []
    for period in filter(None, map(period_of, records)):
        first = {host.name for host in period.hosts}
        later = (x for x in named.get(period.generation, {}).values() if x.name not in first)
        periods.append(msgspec.structs.replace(period, joiners=tuple(later)))
    return tuple(periods)


def _amended_data(
    store: Store, start: Start, amendments: Sequence[Amended]
) -> Iterator[AmendedData]:
    def data_of(entry: Start | Amended) -> tuple[str, dict[str, Any]]:
        table = read_sources(store, entry).data
        return Spec.decode(read_spec(store, entry)).data, table

    before: Start | Amended = start
    for amendment in amendments:
        with suppress(Damaged):  # The verification names it.
            if (data := data_of(amendment)) != data_of(before):
                yield AmendedData((amendment.after or 0) + 1, *data)
        before = amendment


def _events(records: Sequence[Record]) -> Iterator[LoggedEvent]:
    position, unsaved = 0, False
    for record in records:
        entry, state = record.entry, record.state
        # A resize ends its generation with a checkpoint of the last step, and a fault doesn't.
        if isinstance(entry, Generation) and unsaved:
            yield LoggedEvent(
                record.index, record.time, position, "fault", entry.cause or "No cause is known."
            )
        if described := _describe(record, unsaved):
            kind, words = described
            reached = state.position if state else position
            step = entry.checkpoint.step if isinstance(entry, Saved) else reached
            yield LoggedEvent(record.index, record.time, step, kind, words)
        if isinstance(entry, Steps) and entry.records:
            position, unsaved = entry.records[-1].step, True
        elif state:
            position, last = state.position, state.latest
            saved = last and (last.step, last.generation) == (position, state.generation)
            unsaved = state.live and not saved


def _describe(record: Record, after_fault: bool) -> tuple[EventKind, str] | None:
    match entry := record.entry:
        case Start(parent=None):
            return "start", "The run was created."
        case Start(parent=Parent() as parent):
            return "start", f"Forked from {parent.url} at step {parent.step}."
        case Generation():
            cause = f" ({entry.cause})" if entry.cause and not after_fault else ""
            redone = record.state.step - record.state.position if record.state else 0
            redo = f"; {text.count(redone, 'step')} to redo" if redone else ""
            layout = describe_layout(entry.layout, entry.hosts)
            return "generation", f"Generation {entry.number}{cause}: {layout}{redo}."
        case Members():
            layout = describe_layout(entry.layout, entry.hosts)
            return "generation", f"Generation {entry.generation} goes on ({entry.cause}): {layout}."
        case Saved() if not entry.checkpoint.is_initial:
            return "checkpoint", f"Saved, with digest {entry.checkpoint.digest[:16]}."
        case Retired(damage=damage) if damage:
            return "fault", f"A damaged checkpoint was retired: {damage}"
        case SelfTestFailed(test):
            return "fault", f"Host {test.host.name} got a known answer wrong. {test.text}"
        case Redone(disputed=dispute) if dispute:
            return "fault", dispute.difference
        case Ended():
            words = f"Generation {entry.generation} {entry.outcome}{_because(entry.cause)}"
            return "fault" if entry.outcome == "failed" else "end", words
        case Readmitted(hosts):
            return "generation", f"Readmitted {', '.join(hosts)}."
        case Vouched():
            return "generation", f"A user vouched for unproven steps{_because(entry.reason)}"
        case Rewound(fault=fault) if fault:
            return "rewind", fault.text
        case Rewound(found=found) if found:
            return "rewind", entry.reason
        case Amended():
            return "amendment", entry.describe()
        case Rewound():
            return "rewind", f"Rewound to step {entry.step}{_because(entry.reason)}"
    return None


def _because(cause: str) -> str:
    return f": {cause}" if cause else "."
