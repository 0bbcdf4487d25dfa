"""Checks that a run's log and its checkpoints agree, as after a restore they may not.

Readers never change the log, and a start only finishes what a writer that was cut short has left
undone. `samebits recover` does the rest.
"""

import shlex
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.checkpoints.folders import saved_past_the_log
from samebits.store.checkpoints.links import require_own_link
from samebits.store.checkpoints.manifests import (
    MANIFEST,
    Manifest,
    amendments_hash,
    has_the_amendments_of,
)
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.log.enclosures import restore_enclosed
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import Record, entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import durable_log
from samebits.store.restores.incoming import finish_incoming
from samebits.store.restores.intents import Outcome, evidence_in, read_intents
from samebits.store.restores.lost_amendments import lost_amendments
from samebits.store.restores.lost_evidence import began_from_a_run, unlogged_evidence
from samebits.store.restores.marks import is_voided
from samebits.store.restores.splices import splice_in
from samebits.store.restores.void_notes import finish_intents, lost_faults, notes_after_entry
from samebits.trust.unproven import why_unproven

Doubts = Callable[[Store, RunState], Iterator[str]]

_LOOKS = 3
_INTENT_LOOKS, _LOOK_SECONDS = 30, 0.1


def require_consistent(store: Store) -> None:
    """Finishes what earlier writers left undone, and then calls `require_current`."""
    finish_incoming(store)
    finish_intents(store, *Outcome)
    try:
        log = durable_log(store)
    except Damaged:  # The job's start reports that.
        return
    restore_enclosed(store, log.state)
    if log.state.checks.faults:  # Their writers may have had no time or room for notes.
        notes_after_entry(store, log.state)
    require_current(store)


def require_current(store: Store, find: Doubts | None = None) -> None:
    """Refuses a log that the files beside it show to be outdated. It never writes.

    `find` looks for only some of the `doubts`.
    """
    for _ in range(_LOOKS):
        try:
            log = RunLog(store)
        except Damaged:  # Whoever opens the log reports that.
            return
        if store.appeared(entry_name(log.state.entries)) is not None:
            continue  # All that was saved since would be read, as if the log had lost it.
        if not log.state.start or not (doubt := next((find or doubts)(store, log.state), None)):
            return
        # A live job saves past any log that was just read, and has passed this check itself.
        if RunLog(store).head == log.head:
            require_own_link(store)  # Another run's checkpoints have their own advice.
            raise outdated_log(store, doubt)


def doubts(store: Store, state: RunState) -> Iterator[str]:
    """What shows that training on from this state would not go on with the run as it was.

    A log that only lacks some steps is in no doubt, since they come again with the same bits.
    A feed's may not, so their checkpoint must not be passed over unasked.
    """
    if (index := splice_in(store, state)) is not None:
        yield f"has two histories: entry {index} doesn't follow the one before it."
    yield from _lost_voids(store, state, newest_with_a_manifest(store, state), state.step)
    yield from lost_amendments(store, state)
    later, files = saved_past_the_log(store, state), FileCheck(store, Depth.HEADERS)
    for checkpoint, manifest in later:
        if (description := intact_description(store, manifest)) and description.state.fed:
            yield f"lacks the checkpoint of step {checkpoint.step}, which a feed may not repeat."
    if later and not (state.latest and files.is_whole(state.latest)):
        for checkpoint, _ in later:
            if files.is_whole(checkpoint):
                yield (
                    f"ends before the checkpoint of step {checkpoint.step}, and its last is gone. "
                    "(If you copied a backup under a running job, use `samebits restore`.)"
                )


def require_not_voided(store: Store, state: RunState, checkpoint: Checkpoint) -> None:
    """Refuses a reader a kept checkpoint that a void or a rewind which the log lacks may reach."""
    with suppress(Damaged):  # An old view would have it read all that a live job has saved since.
        if store.appeared(entry_name(state.entries)) is not None:
            state = RunLog(store).state
    if any(_lost_voids(store, state, checkpoint, checkpoint.step)):
        state = RunLog(store).state  # The reader's view may only be old. It looks again later.
        doubt = next(_lost_voids(store, state, checkpoint, checkpoint.step), None)
        if doubt and checkpoint in state.checkpoints:
            raise outdated_log(store, doubt)


def pending_rewind(store: Store, step: int) -> str | None:
    """Tells of an intent that takes back or doubts `step`, and whose entry is not yet logged.

    It first waits a moment for that entry, since the writer may be alive.
    """

    def is_against(record: Record) -> bool:
        if not (state := record.state):
            return False
        if evidence_in(record.entry) and began_from_a_run(store, state):
            return True
        return state.step < step or bool(why_unproven(state, step))

    for _ in range(_INTENT_LOOKS):
        if not any(is_against(each.record) for each in read_intents(store, Outcome.PENDING)):
            return None
        time.sleep(_LOOK_SECONDS)
    return (
        f"an entry against step {step} was cut short. The job's next start finishes it, and so "
        "does `samebits recover`."
    )


def has_the_logs_amendments(store: Store, state: RunState, manifest: Manifest) -> bool:
    """Whether a checkpoint's steps are known to have been computed with this state's amendments."""
    if description := intact_description(store, manifest):
        step = manifest.step
        return amendments_hash(description.state, step) == amendments_hash(state, step)
    return has_the_amendments_of(state, manifest)


def outdated_log(store: Store, doubt: str) -> Damaged:
    return Damaged(
        f"The log in {store.url} {doubt} So it is from an older backup, or mixed with one. Restore "
        f"a newer log, or run `samebits recover {shlex.quote(store.url)}`, which deletes nothing."
    )


def newest_with_a_manifest(store: Store, state: RunState) -> Checkpoint | None:
    """If a void or a rewind has marked any kept checkpoint, it has marked this one."""
    kept = reversed(state.checkpoints)
    return next((each for each in kept if MANIFEST in store.files(each.folder)), None)


def _is_given_up(store: Store, state: RunState, checkpoint: Checkpoint) -> bool:
    unmarked = (each.name for lost in read_intents(store, Outcome.LOST) for each in lost.folders)
    return checkpoint.folder in unmarked or is_voided(store, state, checkpoint)


def _lost_voids(
    store: Store, state: RunState, checkpoint: Checkpoint | None, step: int
) -> Iterator[str]:
    for fault in lost_faults(store, state, checkpoint):
        if fault.apart or fault.kept < step or step == state.step:
            yield f"lacks a void of the steps after {fault.kept}: {fault.text}"
    if evidence := unlogged_evidence(store, Outcome.LOST):
        yield f"lacks the evidence that {evidence}."
    if checkpoint and _is_given_up(store, state, checkpoint):
        yield f"lacks a rewind that gave up the checkpoint of step {checkpoint.step}."
