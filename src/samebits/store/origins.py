"""Whether a state that has left a run, by a fork or a rewind, may hold a wrong result.

Such a state is unproven, never known to be wrong: the log may have lost the redo that agreed.
"""

from collections.abc import Iterator
from contextlib import suppress
from itertools import dropwhile

from samebits.errors import Damaged, Refused, SamebitsError
from samebits.store.entries import (
    Checkpoint,
    Descent,
    Ended,
    Retired,
    Rewound,
    RunState,
    Steps,
)
from samebits.store.faults import Fault
from samebits.store.folders import checkpoint_in, list_folders
from samebits.store.intents import Outcome
from samebits.store.log import RunLog
from samebits.store.lost_evidence import unlogged_evidence
from samebits.store.marks import is_marked_wrong
from samebits.store.unproven import why_unproven
from samebits.store.void_notes import has_fault, lost_faults, noted_faults

_NOTES_PATIENCE = 1.0


def unproven_origins(url: str, state: RunState, *, accepted: bool) -> Iterator[str]:
    """What a fork's parent, and that one's in turn, have against the state that it took.

    Unless the `accepted` are wanted too, it ends at a fork that was made from a named folder.
    It raises if a parent can't be read.
    """
    heads = set()
    unread: SamebitsError | None = None
    while state.start and state.start.parent and state.origin:
        parent = state.start.parent
        if parent.head in heads:  # Another run has taken the parent's place.
            break
        if parent.by_folder and not accepted:
            break
        heads.add(parent.head)
        if not is_in_the_same_store(parent.url, url):
            raise Refused(f"{parent.url} is in another store.")
        log = RunLog.open(parent.url)
        if log.state.start and log.state.start.spec != parent.spec:
            raise Refused(f"{parent.url} holds another run now.")
        reason = _logged_doubt(log, parent.head, state.origin)
        log.store = log.store.with_patience(_NOTES_PATIENCE)
        try:
            reason = reason or _noted_doubt(log, parent.head, state.origin, state.start.descent)
        except SamebitsError as error:  # The disk of its checkpoints may be gone.
            unread = error
        if reason:
            yield f"it goes on from step {parent.step} of {parent.url}, where {reason}"
        state = log.state
    if unread:
        raise unread


def _logged_doubt(log: RunLog, head: str, origin: Checkpoint) -> str | None:
    if reason := doubt_about_rewound(log, head, origin):
        return reason
    faults = log.state.checks.faults
    if faults and not _has_its_digest(log, origin) and not _has_entry(log, head):
        return f"a restore has lost that step, and there has been a void. {faults[-1].text}"
    if why_unproven(log.state, origin.step):
        return why_unproven(log.state, _last_shared_step(log, head, origin))
    return None


def doubt_about_rewound(log: RunLog, head: str, checkpoint: Checkpoint) -> str | None:
    """Why a checkpoint that the log had at `head`, and has voided or rewound since, is unproven.

    It is not, if the run has since redone its step to the same digest.
    """
    if checkpoint in log.state.checkpoints or not (log.state.voided or log.state.checks.faults):
        return None
    # After a plain rewind, a void that stops short of it is of another line of steps.
    deep_enough, evidence = checkpoint.step - 1, ""
    for record in dropwhile(lambda record: record.hash != head, log.history()):
        match record.entry:
            case Steps():
                evidence = ""
            case Retired(failed=test) if test:
                evidence = f"{test.host.hostname} had failed a self-test"
            case Retired(disputed=dispute) if dispute:
                evidence = f"step {dispute.step} had had two results"
            case Ended(differed=step) if step:
                evidence = "a step had had two results"
            case Rewound(step=step, fault=fault, repeats=repeats) if step <= deep_enough:
                reason = f"that step was rewound when {evidence}." if evidence else ""
                # A restored log may repeat a void that came before this checkpoint was saved.
                if fault and not (repeats and checkpoint.step > fault.last):
                    reason = f"a wrong result has voided that step. {fault.text}"
                if reason:
                    return None if _has_its_digest(log, checkpoint) else reason
                deep_enough = step
    return None


def _noted_doubt(log: RunLog, head: str, origin: Checkpoint, descent: Descent | None) -> str | None:
    """The same for a parent whose log was restored, by its intents and the notes of its voids."""
    if evidence := unlogged_evidence(log.store, Outcome.PENDING, Outcome.LOST):
        return f"{evidence}, which its log lacks."
    faults = list(noted_faults(log.store, descent, origin.step)) if descent else []
    lost = [
        fault
        for fault in lost_faults(log.store, log.state)
        if fault.kept < origin.step or fault.apart
    ]
    if lost and _has_entry(log, head) and _has_its_digest(log, origin):
        faults += lost
    fault = next((fault for fault in faults if not _was_redone(log, origin, fault)), None)
    return f"a wrong result may have voided that step. {fault.text}" if fault else None


def _last_shared_step(log: RunLog, head: str, origin: Checkpoint) -> int:
    """The last step that led to the origin, of those that the run still has."""
    since = dropwhile(lambda record: record.hash != head, log.history())
    rewinds = [record.entry.step for record in since if isinstance(record.entry, Rewound)]
    return origin.step if _has_its_digest(log, origin) else min([origin.step, *rewinds])


def _has_entry(log: RunLog, head: str) -> bool:
    return any(record.hash == head for record in log.history())


def _has_its_digest(log: RunLog, checkpoint: Checkpoint) -> bool:
    """Whether the run now has that state. A checkpoint may have no record of its step."""
    step = checkpoint.step
    if any((c.step, c.digest) == (step, checkpoint.digest) for c in log.state.checkpoints):
        return True
    record = log.steps_after(step - 1).get(step)
    return record is not None and record.digest == checkpoint.digest


def _was_redone(log: RunLog, origin: Checkpoint, fault: Fault) -> bool:
    """Whether it has had the same digest since `fault`. A folder shows that if the log lost it."""
    for folder in list_folders(log.store):
        if folder.step == origin.step and folder.generation > fault.ended:
            with suppress(Damaged):
                saved, _ = checkpoint_in(log.store, folder.name)
                if saved.digest == origin.digest and not is_marked_wrong(log.store, folder.name):
                    return True
    return has_fault(log.state, fault) and _has_its_digest(log, origin)


def is_in_the_same_store(parent: str, url: str) -> bool:
    """Whether a fork's parent is in the fork's own bucket, or both are on disk.

    A run may come from anyone, so it can't make its reader call a store other than its own.
    """
    return "\0" not in parent and _bucket_of(parent) == _bucket_of(url)


def _bucket_of(url: str) -> list[str]:
    """The bucket of a URL, which is empty for a directory."""
    return url.split("/")[:3] if "://" in url else []
