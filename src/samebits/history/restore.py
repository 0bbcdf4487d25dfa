"""Puts a backup in its run's place. It only adds files and log entries, so it may be cut off.

The run's log stays, with all that it has learnt since the backup. It gets the backup's files, and
then one entry goes back to the backup's last checkpoint, as a rewind would.
"""

import shlex
from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from samebits.audit.status import Run
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history.backup import copy_files_named_by_hash, intents_of, is_inside
from samebits.history.lease_holder import holding_the_lease
from samebits.history.recover import Recovery, recover_idle
from samebits.store import Store, open_store
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.copying import CheckpointCopier
from samebits.store.checkpoints.folders import checkpoint_in, committed_checkpoints, list_folders
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.evidence.children import copy_notes
from samebits.store.log.entries import Rewound, RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import has_entry, last_index
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled
from samebits.store.log.survey import last_good_state, survey
from samebits.store.restores.agreement import require_current
from samebits.store.restores.incoming import (
    copy_entries,
    finish_incoming,
    is_prefix_of,
    mend_entries,
)
from samebits.store.restores.void_notes import sound_notes

_TRIES = 100  # for a slot of the log, which a leader takes until it sees the lease


def restore(backup: Run, run: Run) -> Recovery:
    """Makes `run` go on from the last checkpoint of its `backup`, and mends its files from there.

    `run` may be empty, damaged or training. A live job waits, and then goes on from that
    checkpoint. Later checkpoints are voided but not deleted, so `recover` can undo it.
    """
    source, target = open_store(backup), open_store(run)
    finish_incoming(source)
    log = open_settled(source)
    if is_inside(target, source):
        raise Refused(f"Can't restore {source.url} over itself. Give the run's own place.")
    require_current(source)
    latest = _last_checkpoint(log)
    _require_the_same_run(log, target)
    with holding_the_lease(open_store(run)) as require_the_lease:
        with suppress(Damaged):  # The backup has those entries too.
            finish_incoming(target)
        claim_checkpoints(target)
        mend_entries(source, target)
        if not (is_behind := last_index(target) < log.state.entries - 1):
            _fence(target)
        changes = list(_copy_files(log, target, latest, is_behind))
        require_the_lease()
        if is_behind:
            _catch_up(log, target)
        recovery = recover_idle(target, latest.step, only=latest)
    changes += recovery.changes
    for each in RunLog(target).state.all_amendments[len(log.state.all_amendments) :]:
        changes.append(f"Kept, unless you withdraw it with `amend --withdraw`: {each.describe()}")
    return replace(recovery, changes=tuple(changes))


def _last_checkpoint(log: RunLog) -> Checkpoint:
    latest = log.checkpoint()
    if not FileCheck(log.store, Depth.BLOCKS).is_whole(latest):
        raise Damaged(
            f"The backup's checkpoint of step {latest.step} is not whole, so nothing was changed. "
            f"To use an earlier one, first run `samebits recover {shlex.quote(log.store.url)}`."
        )
    return latest


def _require_the_same_run(log: RunLog, target: Store) -> None:
    """One log must begin the other, and no folder's name may stand for two checkpoints."""
    source, state = log.store, log.state
    if last_index(target) >= 0:
        is_same = is_prefix_of(source, target) or is_prefix_of(target, source)
    else:
        specs = {each.spec for _, each in committed_checkpoints(target, list_folders(target))}
        is_same = state.start is not None and specs <= {state.start.spec}
    for folder in kept_folders(state):
        with suppress(Damaged):
            is_same = is_same and checkpoint_in(target, folder)[0] in state.with_files
    if not is_same:
        raise Refused(
            f"{target.url} holds another run than {source.url}, or one of them has been trained "
            "apart from the other. Nothing was changed. Restore into a new place."
        )


def _fence(target: Store) -> None:
    """Ends any live generation, which could retire a checkpoint that is being copied."""
    with suppress(Damaged):  # No job can write to such a log either.
        for _ in range(_TRIES):
            state = (log := RunLog(target)).state
            entry = Rewound(state.step, "A restore began.", settles=True, reopens_voids=False)
            if not state.live or log.append(entry):
                return
        raise _is_being_written(target)


def _copy_files(log: RunLog, target: Store, latest: Checkpoint, is_behind: bool) -> Iterator[str]:
    """Copies the checkpoints that the run will keep, with all that they need."""
    copy_files_named_by_hash(log.store, target, set())
    own = log.state if is_behind else _state_of(target)
    wanted = {latest, *own.checkpoints, *own.damaged}
    copier = CheckpointCopier(log.store, target)
    for checkpoint in filter(wanted.__contains__, reversed(log.state.checkpoints)):
        if (problems := copier.copy(checkpoint)) and checkpoint == latest:
            raise Damaged(f"{problems[0]} The backup changed while it was restored. Try again.")
        yield from (f"Not restored: {problem}" for problem in problems)


def _state_of(target: Store) -> RunState:
    return last_good_state(survey(target))


def _catch_up(log: RunLog, target: Store) -> None:
    """Gives a log that ends before the backup's, or is gone, the rest of the backup's entries."""
    source = log.store
    copy_notes(source, log.state, target)
    copy_entries(source, target, log.state, sound_notes(source, but=target) | intents_of(log))
    if not has_entry(target, log.state.entries - 1, log.head):
        raise _is_being_written(target)


def _is_being_written(target: Store) -> Unavailable:
    return Unavailable(f"Something is writing to {target.url}. Stop it, and restore again.")
