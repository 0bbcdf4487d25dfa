"""Brings a log forward that is older than all of its run's checkpoints.

A backup of a live run has such a log if it took that first, and so has a run whose log alone was
restored. No logged digest vouches for a later checkpoint, but its manifest shows that it has the
run's spec and amendments, which fix its bits.
"""

from contextlib import suppress

from samebits.errors import Damaged
from samebits.store.checkpoints import amendments_hash
from samebits.store.entries import Checkpoint, Retired, Rewound
from samebits.store.files import Store
from samebits.store.folders import checkpoint_in, has_all_files, is_pending, list_folders
from samebits.store.log import RunLog


def catch_up(store: Store, spec: str) -> str | None:
    """Does so if it is needed, for a job whose first spec has this hash. Returns what it did."""
    with suppress(Damaged):  # The job's start reports that.
        log = RunLog(store)
        if found := _newest_past_the_end(log, spec):
            step = log.state.step
            reason = (
                f"The log ends at step {step}, and keeps no checkpoint of that time, so it is from"
                f" an older backup. The run goes on from the checkpoint of step {found.step}."
            )
            if log.append(Rewound(step, reason, settles=True, found=found)):
                _retire_missing(log)
                return reason
    return None


def _retire_missing(log: RunLog) -> None:
    """The lost entries did, or else `verify` would name them for ever."""
    state = log.state
    gone = [c for c in state.checkpoints if c != state.origin and not has_all_files(log.store, c)]
    if gone:
        log.append(Retired(tuple(gone), "Its files were gone when an older log was restored."))


def _newest_past_the_end(log: RunLog, spec: str) -> Checkpoint | None:
    store, state = log.store, log.state
    if not (state.start and state.start.spec == spec):
        return None
    # Only the generation that the log last knew of, or a later one, can have continued it.
    since = state.current.number if state.current else 0
    stored = {checkpoint.folder for checkpoint in state.stored}
    later = [
        folder
        for folder in list_folders(store)
        if folder.step > state.step and folder.generation >= since and folder.name not in stored
    ]
    if not later or _was_rewound(log) or (state.latest and has_all_files(store, state.latest)):
        return None
    for folder in sorted(later, key=lambda each: (each.generation, each.step), reverse=True):
        with suppress(Damaged):
            checkpoint, manifest = checkpoint_in(store, folder.name)
            same = manifest.spec == spec and manifest.amendments == amendments_hash(
                state, folder.step
            )
            if same and not is_pending(store, folder.name) and has_all_files(store, checkpoint):
                return checkpoint
    return None


def _was_rewound(log: RunLog) -> bool:
    """Whether later steps have been given up on purpose since the last generation began."""
    if log.state.live or log.state.ended:
        return False
    began = log.state.elections[-1] if log.state.elections else -1
    entries = (record.entry for record in log.records(range(log.state.entries - 1, began, -1)))
    return any(isinstance(entry, Rewound) and not entry.lost for entry in entries)
