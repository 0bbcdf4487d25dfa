"""Proves a parent's steps for a run that began from it, where the parent never will."""

import shlex
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from samebits.arithmetic.selftest import WrongAnswer
from samebits.audit.computers import Computers
from samebits.audit.given_inputs import brought_inputs, ignore_notice
from samebits.audit.inputs import Mismatch
from samebits.audit.recomputing import Recomputer
from samebits.audit.stretches import Stretch, history_with, stretches_of
from samebits.cluster.events import Notice
from samebits.cluster.protocol.rulings import with_parties
from samebits.compat.old_names import require_the_suspected_name
from samebits.data import Dataset
from samebits.errors import Damaged, Refused, SamebitsError
from samebits.history.interject import interject
from samebits.job import Job
from samebits.job.data_finder import era_after
from samebits.store import open_store
from samebits.store.checkpoints.reading import verdict_on, warn_if_unknown
from samebits.store.evidence.ancestors import unproven_origins
from samebits.store.evidence.objections import Objection
from samebits.store.log.entries import Redone, Unproven
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_current
from samebits.system import machine
from samebits.text import step_range
from samebits.trust.departed import Departed
from samebits.trust.evidence import all_stored
from samebits.trust.faults import hostname_of
from samebits.trust.rechecks import Agreement, Dispute
from samebits.trust.spans import merged
from samebits.trust.unproven import suspected_hostnames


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
        except (Refused, Damaged, WrongAnswer) as error:  # The start logs a failed self-test.
            warnings.warn(
                f"It was not possible to replay the parent's steps: {error}", stacklevel=2
            )
            continue
        if differed:
            raise Refused(f"{log.store.url} is unproven: {objection.text} {differed} {advice}")
    for objection in _objections(log):
        if objection.parents:
            raise Refused(
                f"{log.store.url} is unproven: {objection.describe()} Train that parent, which "
                f"rechecks or redoes the step, or begin from it again. {advice}"
            )
    warn_if_unknown(verdict_on(log.store, log.state, log.state.first_step))


def _objections(log: RunLog) -> list[Objection]:
    found: list[Objection] = []
    with suppress(SamebitsError):  # The verdict tells of it. Training vouches for nothing.
        found.extend(unproven_origins(log.store, log.state))
    return found


def _replay(
    log: RunLog, objection: Objection, job: Job, tell: Callable[[Notice], None], plain: bool
) -> str | None:
    """Replays other machines' steps, and logs those that agree. Tells of one that differs."""
    here = Agreement(0, 0, machines=(hostname_of(machine.name(), None),))
    # Steps with no machine are worth a replay only if it proves them for some author too.
    named = [gap for gap in objection.steps if gap.machine] or objection.steps
    if not any(here.was_without(gap.machine) for gap in named):
        return None
    parent = RunLog.open(objection.run)
    require_the_suspected_name(parent)
    if not (history := history_with(parent, objection.step, objection.digest)):
        raise Refused(f"{objection.run} has no record of that state.")
    for span in merged(gap for gap in objection.steps if here.was_without(gap.machine)):
        tell(Notice(f"Replaying the parent's {step_range(span.first, span.last)}, to prove them."))
        stretches = list(stretches_of(parent, history, span.first, span.last, ()))
        try:
            try:
                _recompute(stretches, None, plain)
            except Refused:  # A script's data is in no file that the parent names.
                _recompute(stretches, job.data, plain)
        except Mismatch as mismatch:
            if (step := mismatch.difference.step) is None:
                raise Refused(str(mismatch.difference.error())) from None
            is_trusted = all(map(here.was_without, suspected_hostnames(log.state)))
            redo = mismatch.redo if is_trusted else None
            return _after_a_difference(parent, objection, step, redo, here.machines)
        agreed = replace(here, first=span.first, last=span.last, proven=span.last)
        entry = partial(_entry, objection.digest, agreed)
        interject(open_store(log.store.url), entry, can_wait=False)
        log.refresh()
    return None


def _recompute(stretches: Sequence[Stretch], data: Dataset | None, plain: bool) -> None:
    computers = Computers((), None, None, None, 1, None, None, None, None, plain)
    eras = [era_after(each.log, each.amendments) for each in stretches]
    inputs = brought_inputs(stretches[-1].log, eras, None, data, ())
    Recomputer(inputs, computers.compute, lambda _: None, ignore_notice).recompute_all(stretches)
    if computers.undecided:
        raise Mismatch("state", "Some cores here compute wrongly.", min(computers.undecided))


def _after_a_difference(
    parent: RunLog, objection: Objection, step: int, redo: str | None, here: tuple[str, ...]
) -> str:
    """Disputes the step in the parent's log, if that still has it. Returns what the user can do."""

    def dispute(log: RunLog) -> Redone:
        shared = Departed(log.history(), objection.step, objection.digest).shared or 0
        if not (redo and log.state.first_step < step <= shared):
            raise Refused("The parent has no such result.")
        places = tuple(("replay", name) for name in here)
        return Redone(disputed=with_parties(Dispute(step, redo, places), log.state))

    text = f"Step {step} has another result on this machine."
    with suppress(SamebitsError):  # It may be another user's.
        require_current(parent.store)
        interject(open_store(parent.store.url), dispute, can_wait=False)
        return f"{text} So the parent is unproven too. Train it on other machines, which decide."
    return (
        f"{text} Try on a third. If it differs there too, `samebits replay "
        f"{shlex.quote(objection.run)} --from 1 --to {step}` names the parent's first wrong step, "
        "if it still has one. Rewind the parent to before that, and begin anew."
    )


def _entry(digest: str, agreed: Agreement, log: RunLog) -> Unproven:
    rechecks = all_stored(log.state).rechecks
    replayed = rechecks.replayed | {digest: (*rechecks.replayed.get(digest, ()), agreed)}
    return Unproven(replace(rechecks, replayed=replayed))
