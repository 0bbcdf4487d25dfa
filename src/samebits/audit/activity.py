"""What a job is doing now. The log shows only what it has done, so the lease says the rest."""

from typing import Literal, cast, get_args

from samebits.store.log.entries import Generation, RunState, Start, Steps
from samebits.store.log.heartbeat import last_beat
from samebits.store.log.lease import Lease
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import unproven_gaps

Activity = Literal["training", "waiting", "recovering", "stalled"]
Condition = Literal[Activity, "down", "new", "finished", "stopped", "failed", "rewound"]

# Where no lease or heartbeat tells of the job, it is down after this silence.
_SILENT_SECONDS = 60.0
_SILENT_STEPS = 10
_PROGRESS = Start, Generation, Steps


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


def condition_of(
    log: RunLog, lease: Lease, step_seconds: float, now: float
) -> tuple[Condition, str]:
    """The condition and its cause."""
    state, ending = log.state, log.state.ending
    condition, cause = _of_the_job(log, lease, step_seconds, now)
    # A job that was shortened or superseded commits steps until it has seen that.
    goes_on = state.live and state.unfollowed and condition in get_args(Activity)
    if has_finished(state, log.spec_after(()).train.steps) and not goes_on:
        return "finished", ending.cause if ending and ending.outcome == "finished" else ""
    return condition, cause


def _of_the_job(
    log: RunLog, lease: Lease, step_seconds: float, now: float
) -> tuple[Condition, str]:
    """The job's condition and its detail, by the lease or the last entry, whichever is later."""
    state, said = log.state, said_by(lease, now)
    ending = state.ending
    if not state.under_way:
        resumed = lease.time > next(log.newest_first()).time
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
    if said and lease.time > last.time:
        return said, lease.detail
    unleased = not lease.activity or last.time > lease.time + lease.seconds
    recent = now < last.time + _SILENT_SECONDS + _SILENT_STEPS * step_seconds
    if not said and (beat := last_beat(log.store, state.generation)):
        recent = now < max(beat.time, last.time) + beat.seconds
    if not said and not (unleased and recent):
        return "down", "no host leads the job"
    if isinstance(last.entry, Generation):
        return "recovering", last.entry.cause
    return "training", ""
