"""Proves a parent's steps for a run that began from it, where the parent never will."""

import shlex
import warnings
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from samebits.audit.interject import interject
from samebits.audit.replay import replay
from samebits.cluster.events import Notice
from samebits.errors import Damaged, Refused, SamebitsError
from samebits.job import Job
from samebits.store import Retired, RunLog, open_store
from samebits.store.evidence import all_stored
from samebits.store.faults import hostname_of
from samebits.store.origins import Objection, unproven_origins
from samebits.store.reading import verdict_on, warn_if_unknown
from samebits.store.rechecks import Agreement
from samebits.store.spans import merged
from samebits.system import machine
from samebits.text import step_range


def require_proven_origin(
    log: RunLog, job: Job, tell: Callable[[Notice], None], *, may_replay: bool, plain: bool
) -> None:
    """Refuses to train on top of a state that the run which it came from has come to doubt.

    A process that `may_replay` first proves the steps that it can.
    """
    if not (latest := log.state.latest):
        return
    advice = f"To go on anyway, fork from this folder: {log.store.path(latest.folder)}"
    for objection in _objections(log) if may_replay else ():
        try:
            differed = _replay(log, objection, job, tell, plain)
        except (Refused, Damaged) as error:
            warnings.warn(
                f"It was not possible to replay the parent's steps: {error}", stacklevel=2
            )
            continue
        if differed:
            raise Refused(
                f"{log.store.url} is unproven: {objection.text} Step {differed} has another result "
                "on this machine. Try on a third. If it differs there too, the parent is wrong: "
                f"`samebits replay {shlex.quote(objection.run)} --from 1 --to {differed}` names "
                f"its first wrong step. Rewind the parent to before that, and begin anew. {advice}"
            )
    for objection in _objections(log):
        if objection.parents:
            raise Refused(
                f"{log.store.url} is unproven: {objection.text} Train that parent, which rechecks "
                f"or redoes the step, or begin from it again. {advice}"
            )
    warn_if_unknown(log.store, verdict_on(log.store, log.state, log.state.first_step))


def _objections(log: RunLog) -> list[Objection]:
    found: list[Objection] = []
    with suppress(SamebitsError):  # The verdict tells of it. Training vouches for nothing.
        found.extend(unproven_origins(log.store, log.state))
    return found


def _replay(
    log: RunLog, objection: Objection, job: Job, tell: Callable[[Notice], None], plain: bool
) -> int:
    """Replays other machines' steps, and logs those that agree. Returns one that differs, or 0."""
    here = Agreement(0, 0, machines=(hostname_of(machine.name(), None),))
    # Steps with no machine are worth a replay only if it proves them for some author too.
    named = [gap for gap in objection.steps if gap.machine] or objection.steps
    if not any(here.was_without(gap.machine) for gap in named):
        return 0
    for span in merged(gap for gap in objection.steps if here.was_without(gap.machine)):
        tell(Notice(f"Replaying the parent's {step_range(span.first, span.last)}, to prove them."))
        compute = partial(replay, objection.run, span.first, span.last, plain=plain)
        try:
            found = compute()
        except Refused:  # A script's data is in no file that the parent names.
            found = compute(data=job.data)
        if found.difference and found.difference.step is None:
            raise Refused(str(found.difference.error()))
        if not found.ok:
            return (found.difference and found.difference.step) or found.undecided[0]
        agreed = replace(here, first=span.first, last=span.last, proven=span.last)
        interject(open_store(log.store.url), partial(_entry, objection.digest, agreed))
        log.refresh()
    return 0


def _entry(digest: str, agreed: Agreement, log: RunLog) -> Retired:
    rechecks = all_stored(log.state).rechecks
    replayed = rechecks.replayed | {digest: (*rechecks.replayed.get(digest, ()), agreed)}
    return Retired((), rechecks=replace(rechecks, replayed=replayed))
