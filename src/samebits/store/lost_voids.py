"""A log from before a void still keeps the checkpoints that were voided. Their marks show it."""

from contextlib import suppress
from functools import partial

from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.entries import Checkpoint, Rewound
from samebits.store.faults import Fault
from samebits.store.files import Store
from samebits.store.folders import fault_marked, is_voided
from samebits.store.log import RunLog

_PATIENCE = 1.0


def heed_marks(log: RunLog) -> str | None:
    """Voids again what a wrong result voided. Returns what to tell the user.

    A user's rewind may be the very thing that the restore was to undo.
    """
    store, state = log.store, log.state
    older = f"The log in {store.url} is from an older backup"
    marked = store.each(partial(_fault_of, log), state.checkpoints)
    if faults := [fault for fault in marked if fault and fault.kept < state.step]:
        fault = min(faults, key=lambda each: each.kept)
        reason = f"{older}, and lacks a void of the steps after {fault.kept}: {fault.text}"
        if log.append(Rewound(fault.kept, reason, settles=True), marks=False):
            return reason
        log.refresh()  # Another host has done so.
        return heed_marks(log)
    revived = state.current and state.current.revived  # Its mark goes with the first sweep.
    with suppress(Damaged):
        if state.latest and not revived and is_voided(store, state.latest.folder):
            return f"{older}, and lacks a rewind that gave up step {state.saved}. The run keeps it."
    return None


def _fault_of(log: RunLog, kept: Checkpoint) -> Fault | None:
    """A resume doesn't need the older checkpoints, so one that can't be read must not stop it."""
    store = log.store
    if kept == log.state.latest:
        return fault_marked(store, kept.folder)
    with suppress(Refused, Unavailable):
        return fault_marked(store.with_patience(min(store.patience, _PATIENCE)), kept.folder)
    return None


def require_no_fault(store: Store, kept: Checkpoint) -> None:
    """For a reader, which can't void it again."""
    if fault := fault_marked(store, kept.folder):
        raise Damaged(
            f"The checkpoint {store.path(kept.folder)} was voided by an entry that this log lacks: "
            f"{fault.text} Restore a newer log, or train, which goes back to step {fault.kept}."
        )
