"""Deletes checkpoints that a run keeps."""

import operator
import os
import warnings
from collections.abc import Iterable, Set

from samebits.audit.status import Run
from samebits.errors import Full, Refused
from samebits.history.interject import interject, take_jobs_timeout
from samebits.store import Store, open_store
from samebits.store.checkpoints.chains import chain_of
from samebits.store.checkpoints.commit import retired_between
from samebits.store.checkpoints.deletion import delete_unneeded
from samebits.store.checkpoints.folders import LoggedSaves, list_folders
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.checkpoints.reading import was_retired
from samebits.store.checkpoints.retention import is_garbage
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.log.entries import Retired, RunState
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.store.restores.incoming import finish_incoming
from samebits.store.restores.intents import Outcome, read_intents


def prune(run: Run, steps: Iterable[int]) -> int:
    """Deletes the kept checkpoints of `steps`, whatever kept them. Returns how many there were."""
    wanted = set(map(operator.index, steps))
    if not wanted:
        raise Refused("Name the steps whose checkpoints are to be deleted.")
    finish_incoming(open_store(run))
    store = open_store(run)
    take_jobs_timeout(store)
    with store.pinned() as pinned:
        return _prune(store, pinned, wanted)


def _prune(store: Store, pinned: Store, wanted: set[int]) -> int:
    def entry(run_log: RunLog) -> Retired:
        state = run_log.state
        for step in sorted(wanted):
            if (checkpoint := run_log.checkpoint(step)) in (state.latest, state.origin):
                role = "resumes from" if checkpoint == state.latest else "was forked from"
                raise Refused(f"Can't prune step {step}: the run {role} that checkpoint.")
            if checkpoint in state.full_checkpoints[-1:]:
                raise Refused(f"Can't prune step {step}: the next steps are built on that one.")
            if checkpoint in state.boundaries:
                raise Refused(f"Can't prune step {step}: an amendment begins at that checkpoint.")
        return Retired(tuple(c for c in state.checkpoints if c.step in wanted))

    def delete(state: RunState, folders: Set[str]) -> None:
        shared = folders & claim_checkpoints(store)
        for folder in sorted(shared):
            warnings.warn(
                f"{store.path(folder)} stays, as it may be another run's too. If not, delete it.",
                stacklevel=3,
            )
        there = list_folders(pinned)
        delete_unneeded(pinned, state, [f for f in there if f.name in folders - shared], there)

    before = RunLog(store)
    if not (left := _left_by_a_prune(before, wanted)):
        entry(before)  # Its refusals say more.
    _require_a_later_one(before, max(wanted))
    if left:
        delete(before.state, left)
        return len(left)
    try:
        after, retired = interject(store, entry)
    except Full:  # Only deleting can make room for the entry that should come first.
        if not _is_on_one_disk(store):
            raise
        now = RunLog(store)
        pruned = fold(now.state, entry(now))
        _require_no_pending_rewind_to(store, wanted)
        delete(pruned, retired_between(now.state, pruned))
        after, retired = interject(store, entry)
    # The files of one that later increments are built on stay until those are retired.
    parts = (part for each in retired.checkpoints for part in chain_of(before.state, each))
    unneeded = {*retired.checkpoints, *parts}.difference(after.with_files)
    delete(after, {each.folder for each in unneeded})
    return len(retired.checkpoints)


def _require_a_later_one(run_log: RunLog, step: int) -> None:
    """Refuses unless a checkpoint after `step` is whole. A backup's newest ones may not be."""
    store = run_log.store
    files = FileCheck(store, Depth.BLOCKS)
    later = (each for each in reversed(run_log.state.checkpoints) if each.step > step)
    if not any(files.is_whole(each) or was_retired(store, each) for each in later):
        raise Refused(
            f"Can't prune step {step}: no later checkpoint is whole, so the run may "
            "resume from that one. Train until it has saved another."
        )


def _require_no_pending_rewind_to(store: Store, steps: set[int]) -> None:
    """A rewind that found the disk full is logged as soon as there is room, before the prune."""
    for intent in read_intents(store, Outcome.PENDING):
        then = intent.record.state
        if then and then.saved in steps:
            raise Refused(
                f"Can't prune step {then.saved}: a rewind that was cut short resumes from it."
            )


def _left_by_a_prune(run_log: RunLog, steps: set[int]) -> set[str]:
    """The folders that a prune of these steps had yet to delete, if it was cut off."""
    store, state = run_log.store, run_log.state
    if any(checkpoint.step in steps for checkpoint in state.checkpoints):
        return set()
    unkept = (f for f in list_folders(store) if f.step in steps and is_garbage(state, *f))
    saves = LoggedSaves(store, state)
    return {f.name for f in unkept if store.files(f.name) and saves.has(f)}


def _is_on_one_disk(store: Store) -> bool:
    """Whether the log and `checkpoints`, which may be a link or a mount, share a disk."""
    folders = store.path("checkpoints"), store.path("log")
    return len({os.stat(folder).st_dev for folder in folders if os.path.isdir(folder)}) < 2
