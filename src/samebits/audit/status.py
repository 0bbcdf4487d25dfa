"""Where a run stands and what its job is doing, from its log and its lease."""

import time
from collections.abc import Sequence
from contextlib import suppress
from itertools import compress, islice, takewhile
from os import PathLike
from statistics import median
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from samebits.audit.activity import Condition, condition_of, lease_by_our_clock, said_by
from samebits.errors import Damaged
from samebits.layout.layout import Layout
from samebits.results.record import RATE_STEPS, StepRecord, rows_a_second, tokens_a_second
from samebits.results.times import Times, against_median
from samebits.store import open_store
from samebits.store.checkpoints.reading import verdict_on
from samebits.store.log.downtime import times_at
from samebits.store.log.entries import Amended, Generation, Members, Start, Steps
from samebits.store.log.loading import Loading
from samebits.store.log.parts import Host, Parent, Quarantined
from samebits.store.log.records import Record, election_slots, read_record
from samebits.store.log.run_log import RunLog, no_run
from samebits.store.log.settling import lasting_head, settled_log
from samebits.text import count
from samebits.trust.faults import Checks, Span
from samebits.trust.unproven import why_unproven

Run = str | PathLike[str]

SLOW = 0.7  # of the median host's speed
RECOVERY_SECONDS = 600.0  # without a step, after which a recovery is not healthy
_ENTRIES_SEARCHED = 100  # for the last change of hosts


class Period(Struct, frozen=True):
    """A generation. It began at `time`, after `step`, and had `redone` logged steps to do again.

    Where the whole log has been read, it also has the `joiners` that came while it went on.
    `is_fleet` says whether its hosts take the fleet's step.
    """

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
    joiners: tuple[Host, ...] = ()
    is_fleet: bool = False


class HostSpeed(Struct, frozen=True):
    """The rows that a host computes in a second, and that as a multiple of the median host's.

    In a pipeline `stage`, the median is that of the stage's hosts.
    """

    name: str
    rows_per_second: float | None
    relative: float | None
    slow: bool
    stage: int | None = None


class Status(Struct, frozen=True):
    """`cause` says what a job waits for, why it recovers or ended, or where it has stalled.

    `healthy` is False if someone should look at it. `updated` is the Unix time of the last entry,
    and `finish` a projection of the last step's. `rate` is the recent steps' tokens a second.
    `compute` has each present host's median seconds of compute in them, for the rows it was given.
    `saturated` names the parameters whose integer sums reached their cap in any of them.
    `spot_checks` has how far they have got, the wrong results, and the hosts left out for them.
    `unchecked` has the first and last of each range of steps that they have not cleared.
    `doubted` has the machines with a part in a step's wrong result that nothing has explained.
    `unproven` says why readers refuse the last step, and `unknown` why they can't tell.
    `loading` says where the last generation's hosts got their checkpoint from.
    `current` is that generation with the hosts that it has now, which may have changed since.
    """

    url: str
    condition: Condition
    cause: str
    healthy: bool = False
    step: int = 0
    steps: int = 0
    saved: int | None = None
    checkpoints: tuple[int, ...] = ()
    last: StepRecord | None = None
    rate: float | None = None
    finish: float | None = None
    seconds: dict[str, float] = {}  # where the time has gone, by the names in `Times`
    shares: dict[str, float] = {}
    compute: tuple[float, ...] = ()
    speeds: tuple[HostSpeed, ...] = ()
    saturated: tuple[str, ...] = ()
    updated: float = 0.0
    head: str = ""
    parent: Parent | None = None
    amendments: tuple[Amended, ...] = ()
    generations: tuple[Period, ...] = ()
    spot_checks: Checks = Checks()
    loading: Loading | None = None
    unchecked: tuple[Span, ...] = ()
    doubted: tuple[str, ...] = ()
    unproven: tuple[str, ...] = ()
    unknown: str | None = None
    current: Period | None = None


def status(run: Run, *, all_generations: bool = False) -> Status:
    """The state of a run, with its last hundred generations, or all. Each costs one request."""
    log = settled_log(open_store(run))
    lease, now, state = lease_by_our_clock(log.store), time.time(), log.state
    if not state.entries:
        said = said_by(lease, now)
        if not said or (lease.released and said != "waiting"):
            raise no_run(log.store)
        cause = lease.detail if said == "waiting" else "for its hosts to meet"
        return Status(log.store.url, "waiting", cause, updated=lease.time)
    last = read_record(log.store, state.entries - 1)
    latest = list(log.steps_after(max(state.first_step, state.position - RATE_STEPS)).values())
    recent = latest[-RATE_STEPS:]
    condition, cause = condition_of(log, lease, now)
    slots = sorted(election_slots(log.store, state)) if all_generations else state.elections
    periods = tuple(filter(None, map(period_of, log.records(slots))))
    current = _as_it_is_now(periods[-1], log) if periods else None
    # Earlier steps may have had other hosts.
    present = [
        _of_hosts_at_work(each, state.current.hosts)
        for each in latest
        if current and state.current and current.step < each.step <= state.position
    ]
    first = None if state.current and state.current.fleet else _first_steps(log)
    idle = condition in ("waiting", "recovering", "stalled", "down")
    times = times_at(log, state.position, now if idle else None)
    if latest and latest[-1].times is None:  # `reference` keeps none, so only losses would show.
        times = Times()
    verdict = verdict_on(log.store, state, state.step)
    # A job rechecks its own steps by itself, but not those of its parent.
    own = () if condition == "finished" else (why_unproven(state, state.step),)
    return Status(
        url=log.store.url,
        condition=condition,
        cause=cause,
        healthy=_is_healthy(log, condition, now) and verdict.unproven in ((), own),
        step=state.step,
        steps=state.length(log.spec_after(()).train.steps),
        saved=state.latest.step if state.latest else None,
        checkpoints=tuple(sorted({checkpoint.step for checkpoint in state.checkpoints})),
        last=recent[-1] if recent else None,
        rate=tokens_a_second(recent),
        finish=now + times.left if times.left and condition in ("training", "recovering") else None,
        seconds={name: getattr(times, name) for name in (*times.shares(), "stopped")},
        shares=times.shares(),
        compute=tuple(map(median, zip(*(each.compute for each in present), strict=False))),
        speeds=_speeds(current, present, first),
        saturated=tuple(dict.fromkeys(name for each in recent for name in each.saturated)),
        updated=last.time,
        head=lasting_head(log),
        parent=state.start.parent if state.start else None,
        amendments=state.amendments,
        generations=periods,
        spot_checks=state.checks,
        loading=first.loading if first else None,
        unchecked=state.checks.unchecked(state.first_step, state.step),
        doubted=tuple(sorted(state.rechecks.doubted)),
        unproven=verdict.unproven,
        unknown=verdict.unknown,
        current=current,
    )


def _as_it_is_now(period: Period, log: RunLog) -> Period:
    """A fleet's last generation, from the last change of its hosts on."""
    now = log.state.current
    if not (now and now.fleet):
        return period
    # A term in quarantine counts from its entry. One that is further back is taken to be later.
    began = period.time
    with suppress(Damaged):
        for record in islice(log.newest_first(), _ENTRIES_SEARCHED if now.quarantined else 0):
            began = record.time
            if isinstance(record.entry, Generation | Members):
                break
    return replace(
        period,
        time=began,
        step=now.hosts_since,
        hosts=at_work(now.hosts),
        layout=_layout_at_work(now.layout, now.hosts),
        quarantined=now.quarantined,
    )


def at_work(hosts: Sequence[Host]) -> tuple[Host, ...]:
    return tuple(compress(hosts, _are_at_work(hosts)))


def _are_at_work(hosts: Sequence[Host]) -> list[bool]:
    """One that has left a fleet has no address. Nor has the reference."""
    flags = [bool(host.address) for host in hosts]
    return flags if any(flags) else [True] * len(hosts)


def _layout_at_work(layout: dict[str, Any], hosts: Sequence[Host]) -> dict[str, Any]:
    if all(flags := _are_at_work(hosts)):
        return layout
    return layout | {key: [*compress(layout.get(key, ()), flags)] for key in ("ranks", "threads")}


def _of_hosts_at_work(record: StepRecord, hosts: Sequence[Host]) -> StepRecord:
    flags = _are_at_work(hosts)
    rows, compute = (tuple(compress(each, flags)) for each in (record.rows, record.compute))
    return replace(record, rows=rows, compute=compute)


def _is_healthy(log: RunLog, condition: Condition, now: float) -> bool:
    """A job that recovers again and again, and commits nothing, is not."""
    if condition != "recovering":
        return condition in ("training", "finished")
    lately = takewhile(lambda record: record.time > now - RECOVERY_SECONDS, log.newest_first())
    return any(isinstance(record.entry, Steps | Start) for record in lately)


def _speeds(
    period: Period | None, records: Sequence[StepRecord], first: Steps | None
) -> tuple[HostSpeed, ...]:
    """A host that had rows at first, and gets none now, has been found too slow for any.

    Pipeline stages do different work for a row, so a host is compared with those of its own.
    """
    if period is None:
        return ()
    speeds, layout = rows_a_second(records), _layout_of(period.layout)
    stages = [layout.stage_of(host) if layout else 0 for host in range(len(speeds))]
    relatives: dict[int, float | None] = {}
    for stage in set(stages):
        places = [place for place, own in enumerate(stages) if own == stage]
        relatives.update(zip(places, against_median([speeds[at] for at in places]), strict=True))
    had_rows = first.records[0].rows if first else ()
    found = []
    for place, (host, speed) in enumerate(zip(period.hosts, speeds, strict=False)):
        relative = relatives[place]
        slow = any(had_rows[place : place + 1]) if relative is None else relative < SLOW
        own_stage = stages[place] if layout and layout.stages else None
        found.append(HostSpeed(host.name, speed, relative, slow, own_stage))
    return tuple(found)


def _layout_of(stored: dict[str, Any]) -> Layout | None:
    try:
        return msgspec.convert(stored, Layout)
    except msgspec.ValidationError:  # The reference has none, and another release another kind.
        return None


def _first_steps(log: RunLog) -> Steps | None:
    """The last generation's first steps. Only a damaged checkpoint's entry can precede them."""
    state = log.state
    after = range(state.elections[-1] + 1, state.entries)[:2] if state.elections else ()
    with suppress(Damaged):  # which is for `verify` to report
        entries = (record.entry for record in log.records(after))
        return next((entry for entry in entries if isinstance(entry, Steps)), None)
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
        is_fleet=bool(entry.fleet),
    )


def describe_layout(stored: dict[str, Any], hosts: Sequence[Host]) -> str:
    try:
        return msgspec.convert(_layout_at_work(stored, hosts), Layout).describe()
    except (msgspec.ValidationError, ArithmeticError, LookupError, ValueError):
        # The reference has no layout, and another release may have another kind.
        return f"{count(len(hosts), 'host')}, {count(sum(host.ranks for host in hosts), 'rank')}"
