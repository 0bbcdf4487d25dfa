"""What a job is doing now. The log shows only what it has done, so the lease says the rest."""

import time
from collections.abc import Callable
from functools import partial
from typing import Literal, TypeVar, cast, get_args

from msgspec.structs import replace

from samebits.store.backends.files import Store
from samebits.store.log.entries import Generation, RunState, Start, Steps
from samebits.store.log.heartbeat import Beat, last_beat
from samebits.store.log.lease import Lease, read_lease
from samebits.store.log.records import Record
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import unproven_gaps

Activity = Literal["training", "waiting", "recovering", "stalled"]
Condition = Literal[Activity, "down", "new", "finished", "stopped", "failed", "rewound"]

Sign = TypeVar("Sign", Lease, Beat)

_PROGRESS = Start, Generation, Steps
_SKEW = 2.0  # seconds by which a writer's clock may be ahead of a reader's
_LOOKS = 60  # for the next sign of life, in the time within which it is due


def lease_by_our_clock(store: Store) -> Lease:
    return _by_our_clock(read_lease(store), lambda: read_lease(store))


def _by_our_clock(sign: Sign, read: Callable[[], Sign | None]) -> Sign:
    """A sign of life from the future would count for hours, so only the next one does."""
    if sign.time <= time.time() + _SKEW:
        return sign
    for _ in range(_LOOKS):
        time.sleep(sign.seconds / _LOOKS)
        if (later := read()) and later != sign:
            return replace(later, time=time.time())
    return replace(sign, time=0.0)


def said_by(lease: Lease, now: float) -> Activity | None:
    """What the lease says, unless a job that was alive would have written another by now."""
    if now < lease.time + lease.seconds and lease.activity in get_args(Activity):
        return cast(Activity, lease.activity)
    return None


def has_finished(state: RunState, first: int) -> bool:
    """Whether its last step is saved, and no job has failed on that or has yet to recheck it.

    `first` is as in `length`. A job that finished with unproven steps could not recheck them.
    """
    outcome = state.ending.outcome if state.ending else None
    if not state.is_finished(first) or (outcome == "failed" and not state.unfollowed):
        return False
    return outcome == "finished" or not unproven_gaps(state)


def condition_of(log: RunLog, lease: Lease, now: float) -> tuple[Condition, str]:
    """The condition and its cause."""
    state, ending = log.state, log.state.ending
    condition, cause = _of_the_job(log, lease, now)
    # A job that was shortened or superseded commits steps until it has seen that.
    goes_on = state.live and state.unfollowed and condition in get_args(Activity)
    if has_finished(state, log.spec_after(()).train.steps) and not goes_on:
        return "finished", ending.cause if ending and ending.outcome == "finished" else ""
    return condition, cause


def _of_the_job(log: RunLog, lease: Lease, now: float) -> tuple[Condition, str]:
    """The job's condition and its detail, by the lease or the last entry, whichever is later."""
    state, said = log.state, said_by(lease, now)
    ending = state.ending
    if not state.under_way:
        resumed = _follows(lease, next(log.newest_first()))
        if said and resumed and (said == "waiting" or not lease.released):
            return ("recovering" if said == "training" else said), lease.detail
        if ending and ending.outcome == "finished":
            return "stopped", "it had finished, and was then lengthened"
        if ending:
            return ending.outcome, ending.cause
        return "rewound" if state.current else "new", ""
    if said and lease.released and said != "waiting":
        return "recovering", "the leader has left"
    last = next(each for each in log.newest_first() if isinstance(each.entry, _PROGRESS))
    # A new leader may take the lease before it has read the log's end.
    is_new = lease.address and state.current and lease.holder != state.current.leader
    if said and (is_new or _follows(lease, last)):
        return said, lease.detail
    if not (said or _has_a_heartbeat(log, now)):
        return "down", "no host leads the job"
    if isinstance(last.entry, Generation):
        return "recovering", last.entry.cause
    return "training", ""


def _follows(lease: Lease, record: Record) -> bool:
    """Only for a lease that doesn't name the log's length do two writers' clocks decide."""
    return lease.entries > record.index if lease.entries else lease.time > record.time


def _has_a_heartbeat(log: RunLog, now: float) -> bool:
    read = partial(last_beat, log.store, log.state.generation)
    if not (beat := read()):
        return False
    return now < _by_our_clock(beat, read).time + beat.seconds
