"""A fork's ancestors, and the wrong results under a state that a fork or a rewind took out."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import dropwhile

from samebits.audit.history import step_record
from samebits.audit.status import Run
from samebits.audit.stretches import open_parent
from samebits.errors import Damaged, Refused, SamebitsError
from samebits.store import Checkpoint, Rewound, RunLog, RunState
from samebits.store.entries import Descent
from samebits.store.faults import Fault
from samebits.store.folders import checkpoint_in, is_marked_wrong, list_folders
from samebits.store.log import last_good_state
from samebits.store.void_notes import has_fault, is_in_doubt, lost_faults, noted_faults

_NOTES_PATIENCE = 1.0


def fault_under(log: RunLog, head: str, checkpoint: Checkpoint) -> Fault | None:
    """The fault that voided steps of a checkpoint which the log had at `head`.

    There is none if the run has since redone them to the same digest.
    """
    if all(fault.kept >= checkpoint.step for fault in log.state.checks.faults):
        return None
    if _has_its_digest(log, checkpoint):
        return None
    # After a plain rewind, a void that stops short of it is of another line of steps.
    deep_enough = checkpoint.step - 1
    for record in dropwhile(lambda record: record.hash != head, log.history()):
        if isinstance(entry := record.entry, Rewound) and entry.step <= deep_enough:
            # A restored log may repeat a void that came before this checkpoint was saved.
            if entry.fault and not (entry.repeats and checkpoint.step > entry.fault.last):
                return entry.fault
            deep_enough = entry.step
    return None


def _lost_fault_under(
    log: RunLog, head: str, origin: Checkpoint, descent: Descent | None
) -> Fault | None:
    """`fault_under` for a fork whose parent's log was restored, by the notes of its voids."""
    faults = list(noted_faults(log.store, descent, origin.step)) if descent else []
    lost = [
        fault
        for fault in lost_faults(log.store, log.state)
        if fault.kept < origin.step or is_in_doubt(log.store, log.state, fault, origin.step)
    ]
    if lost and any(record.hash == head for record in log.history()):
        faults += lost if _has_its_digest(log, origin) else []
    return next((fault for fault in faults if not _was_redone(log, origin, fault)), None)


def _has_its_digest(log: RunLog, checkpoint: Checkpoint) -> bool:
    """A checkpoint that was taken up has no record of its step."""
    known = *log.state.checkpoints, step_record(log, checkpoint.step)
    return any(x and (x.step, x.digest) == (checkpoint.step, checkpoint.digest) for x in known)


def _was_redone(log: RunLog, origin: Checkpoint, fault: Fault) -> bool:
    """To the same digest. If the log has lost that, a folder may still show it."""
    for folder in list_folders(log.store):
        if folder.step == origin.step and folder.generation > fault.ended:
            with suppress(Damaged):
                saved, _ = checkpoint_in(log.store, folder.name)
                if saved.digest == origin.digest and not is_marked_wrong(log.store, folder.name):
                    return True
    return has_fault(log.state, fault) and _has_its_digest(log, origin)


def voided_origins(url: str, state: RunState) -> Iterator[str]:
    """What a fork's parent, and that one's in turn, have found against the state that it took."""
    heads = set()
    unread: SamebitsError | None = None
    while state.start and state.start.parent and state.origin:
        parent = state.start.parent
        if parent.head in heads:  # Another run has taken the parent's place.
            break
        heads.add(parent.head)
        if not _is_in_the_same_store(parent.url, url):
            raise Refused(f"{parent.url} is in another store.")
        log = RunLog.open(parent.url)
        if log.state.start and log.state.start.spec != parent.spec:
            raise Refused(f"{parent.url} holds another run now.")
        fault = fault_under(log, parent.head, state.origin)
        log.store = log.store.with_patience(_NOTES_PATIENCE)
        try:
            fault = fault or _lost_fault_under(log, parent.head, state.origin, state.start.descent)
        except SamebitsError as error:  # The disk of its checkpoints may be gone.
            unread = error
        if fault:
            yield (
                f"This run goes on from step {parent.step} of {parent.url}, which a wrong result "
                f"has voided there: {fault.text} Fork again, from a checkpoint that it has now."
            )
        state = log.state
    if unread:
        raise unread


def ancestors_of(log: RunLog, parents: Sequence[Run]) -> Iterator[tuple[RunLog, RunState]]:
    """Those that can be read, nearest first, each with its state when it was forked."""
    while (start := log.state.start) and start.parent and start.origin:
        if not (parents or _is_in_the_same_store(start.parent.url, log.store.url)):
            return
        try:
            log, history = open_parent(start.parent, start.origin.digest, parents)
        except SamebitsError:
            return
        yield log, last_good_state(history)
        parents = parents[1:]


def _is_in_the_same_store(parent: str, url: str) -> bool:
    """A run may come from anyone, so it can't make its reader call a store other than its own."""
    return "\0" not in parent and _bucket_of(parent) == _bucket_of(url)


def _bucket_of(url: str) -> list[str]:
    """Empty for a directory."""
    return url.split("/")[:3] if "://" in url else []
