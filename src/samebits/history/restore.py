"""Puts a backup in its run's place. It only adds files and log entries, so it may be cut off.

The run's log stays, with all that it has learnt since the backup. It gets the backup's files, and
then one entry takes it back to the history in the backup's log, as a rewind would.
"""

import operator
from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from samebits.audit.status import Run
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history.backup import copy_files_named_by_hash, intents_of, is_inside, state_of
from samebits.history.bringing import Bringer, restorable
from samebits.history.candidates import Brought
from samebits.history.lease_holder import holding_the_lease
from samebits.history.recover import Recovery, recover_idle
from samebits.store import Store, open_store
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.folders import checkpoint_in, committed_checkpoints, list_folders
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.evidence.children import copy_notes
from samebits.store.log.entries import Rewound, RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import has_entry, last_index, read_record
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled
from samebits.store.restores.agreement import require_current
from samebits.store.restores.backup_marks import (
    BACKUP_MARK,
    Hold,
    has_had_a_job,
    hold_between,
    is_marked_as_backup,
    place_hold,
    release_hold,
)
from samebits.store.restores.incoming import (
    copy_entries,
    finish_incoming,
    is_prefix_of,
    last_common_entry,
    mend_entries,
)
from samebits.store.restores.void_notes import sound_notes

_TRIES = 100  # for a slot of the log, which a leader takes until it sees the lease


def restore(backup: Run, run: Run, step: int | None = None) -> Recovery:
    """Makes `run` go on from the last checkpoint of its `backup`, or from that of `step`. The run
    gets back the backup's earlier checkpoints too, and its files are mended from there.

    `run` may be empty, damaged or training. A live job waits, and then goes on from that
    checkpoint. Later checkpoints are voided but not deleted, so `recover` can undo it.
    """
    source, target = open_store(backup), open_store(run)
    step = None if step is None else operator.index(step)
    finish_incoming(source)
    log = open_settled(source)
    if is_inside(target, source):
        raise Refused(f"Can't restore {source.url} over itself. Give the run's own place.")
    _require_no_backup(source, target)
    require_current(source)
    _require_the_same_run(log, target)
    earlier = hold_between(source, target)
    cut_off = _log_of_a_cut_restore(log, earlier, target, step)
    log = cut_off or _held(log, target)
    try:
        latest = _whole_checkpoint(log, step)
    except (Refused, Damaged):
        if earlier:
            place_hold(source, target, earlier)
        else:
            release_hold(source, target)
        raise
    try:
        recovery = _restore(log, latest, target)
    except Refused:
        release_hold(source, target)
        raise
    release_hold(source, target)
    changes = [*recovery.changes, *_later_amendments(log.state, RunLog(target).state)]
    if cut_off:
        changes.append("Finished a restore that was cut off. The backup has been updated since.")
    return replace(recovery, changes=tuple(changes))


def _restore(log: RunLog, latest: Checkpoint, target: Store) -> Recovery:
    source = log.store
    wanted, bringer = restorable(log, latest.step), Bringer(source, target)
    problems = []

    def fetch(own: RunLog) -> Brought:
        def require_alone() -> None:
            require_the_lease()
            if own.refresh():  # A prune needs no lease, and may have retired what was just mended.
                raise _is_being_written(target)

        names = {}
        for old, new in bringer.bring(wanted, own.state, require_alone):
            if not isinstance(new, Damaged):
                names[old] = new
            elif old == latest:
                raise Damaged(f"{new} The backup changed while it was restored.")
            else:
                problems.append(f"Not restored: the checkpoint of step {old.step}. {new}")
        require_alone()
        last = replace(read_record(source, log.state.entries - 1), state=log.state)
        return Brought(last, log.state, latest, names)

    with holding_the_lease(open_store(target.url)) as require_the_lease:
        with suppress(Damaged):  # The backup has those entries too.
            finish_incoming(target)
        claim_checkpoints(target)
        mend_entries(source, target)
        if not (is_behind := last_index(target) < log.state.entries - 1):
            _fence(target)
        copy_files_named_by_hash(source, target, set())
        if is_behind:  # The entries that it gets must name no file that it has yet to get.
            for checkpoint in reversed(log.state.checkpoints):
                bringer.copier.copy(checkpoint)
            require_the_lease()
            _catch_up(log, target)
        recovery = recover_idle(target, latest.step, fetch=fetch)
    return replace(recovery, changes=(*problems, *recovery.changes))


def _require_no_backup(source: Store, target: Store) -> None:
    """Backups of earlier releases have no mark, but no job has run there either."""
    if is_marked_as_backup(target):
        advice = f"If it is to be a run from now on, delete {target.path(BACKUP_MARK)}."
    elif last_index(target) >= 0 and has_had_a_job(source) and not has_had_a_job(target):
        if not is_prefix_of(target, source):
            return
        advice = "To bring it up to date, use `samebits backup`."
    else:
        return
    raise Refused(
        f"{target.url} is a backup, so nothing was changed. The order is `samebits restore BACKUP "
        f"RUN`. {advice}"
    )


def _held(log: RunLog, target: Store) -> RunLog:
    """A view of the backup's log whose checkpoints no `backup` will delete.

    A `backup` changes the log first, and then looks for holds. This does the reverse.
    """
    source, own = log.store, state_of(target)
    for _ in range(_TRIES):
        place_hold(source, target, Hold(log.state.entries, log.head, own.generation, own.step))
        if (now := open_settled(source)).head == log.head:
            return log
        log = now
    raise Unavailable(f"Something is writing to {source.url}. Stop it, and restore again.")


def _log_of_a_cut_restore(
    log: RunLog, hold: Hold | None, target: Store, step: int | None
) -> RunLog | None:
    """The backup's log as an unfinished restore found it, if that is what the user means."""
    if not (hold and hold.head != log.head and (then := hold.log_in(log.store))):
        return None
    if step is not None:
        return then if any(each.step == step for each in then.state.checkpoints) else None
    seen = state_of(target), log.state  # The run may have lost the entries that show it went on.
    if all(each.generation <= hold.generation and each.step <= hold.step for each in seen):
        return then
    if then.state.latest == log.state.latest:
        return None
    raise Refused(
        f"A restore of step {then.state.saved} was cut off. Since then the run has gone on, and "
        f"the backup has been updated to step {log.state.saved}. Name either with --step."
    )


def _whole_checkpoint(log: RunLog, step: int | None) -> Checkpoint:
    named = [each for each in restorable(log, step) if each.step == step] if step else []
    latest, files = named[0] if named else log.checkpoint(step), FileCheck(log.store, Depth.BLOCKS)
    if problem := next(files.problems(latest), None):
        earlier = (each for each in reversed(log.state.checkpoints) if each.step < latest.step)
        whole = next(filter(files.is_whole, earlier), None)
        advice = f"To use an earlier one, pass --step {whole.step}." if whole else ""
        raise Damaged(
            f"The backup's checkpoint of step {latest.step} is not whole, so nothing was changed. "
            f"{problem} {advice or 'It has no earlier one that is whole.'}"
        )
    return latest


def _require_the_same_run(log: RunLog, target: Store) -> None:
    """One log must begin the other, and no folder's name may stand for two checkpoints."""
    source, state = log.store, log.state
    if last_common_entry(source, target) is not None:
        is_same = is_prefix_of(source, target) or is_prefix_of(target, source)
    else:
        specs = {each.spec for _, each in committed_checkpoints(target, list_folders(target))}
        is_same = state.start is not None and specs <= {state.start.spec}
        is_same = is_same and state_of(target).start in (None, state.start)
    for folder in kept_folders(state):
        with suppress(Damaged):
            is_same = is_same and checkpoint_in(target, folder)[0] in state.with_files
    if not is_same:
        raise Refused(
            f"{target.url} holds another run than {source.url}, or one of them has been trained "
            "apart from the other. Nothing was changed. Restore into a new place."
        )


def _later_amendments(backup: RunState, now: RunState) -> Iterator[str]:
    theirs, ours = backup.all_amendments, now.all_amendments
    for each in theirs:
        if each not in ours:
            yield f"Withdrawn since the backup, unless you give it again: {each.describe()}"
    for each in ours:
        if each not in theirs:
            yield f"Kept, unless you withdraw it with `amend --withdraw`: {each.describe()}"


def _fence(target: Store) -> None:
    """Ends any live generation, which could retire a checkpoint that is being copied."""
    with suppress(Damaged):  # No job can write to such a log either.
        for _ in range(_TRIES):
            state = (log := RunLog(target)).state
            entry = Rewound(state.step, "A restore began.", settles=True, reopens_voids=False)
            if not state.live or log.append(entry):
                return
        raise _is_being_written(target)


def _catch_up(log: RunLog, target: Store) -> None:
    """Gives a log that ends before the backup's, or is gone, the rest of the backup's entries."""
    source = log.store
    copy_notes(source, log.state, target)
    copy_entries(source, target, log.state, sound_notes(source, but=target) | intents_of(log))
    if not has_entry(target, log.state.entries - 1, log.head):
        raise _is_being_written(target)


def _is_being_written(target: Store) -> Unavailable:
    return Unavailable(f"Something is writing to {target.url}. Stop it, and restore again.")
