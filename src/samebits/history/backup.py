"""Copies a run, which may be training, in an order that leaves a copy which resumes."""

import os
import shlex
import time
import warnings
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import Struct

from samebits.audit.status import Run
from samebits.audit.verify import problems_beside_checkpoints
from samebits.config import Cluster
from samebits.errors import Damaged, Full, Refused, Unavailable
from samebits.store import Store, fed_rows, open_store
from samebits.store.backends.files import in_threads
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.copying import CheckpointCopier, check_named_by_hash, copy_file
from samebits.store.checkpoints.deletion import (
    collect_garbage,
    delete_unneeded,
    stands_in_for_its_twin,
)
from samebits.store.checkpoints.folders import (
    Folder,
    checkpoint_in,
    committed_checkpoints,
    list_folders,
)
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.checkpoints.manifests import MANIFEST, VOIDED, read_manifest
from samebits.store.checkpoints.reading import ATTEMPTS
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.evidence.children import copy_notes, tell_ancestors
from samebits.store.hashed import encode_hashed
from samebits.store.log.enclosures import restore_enclosed
from samebits.store.log.entries import RunState
from samebits.store.log.heartbeat import last_beat
from samebits.store.log.lease import renewed_lease
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import Flaw, entry_name, has_entry, head_of, last_index
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled, with_lasting_head
from samebits.store.log.survey import last_good_state, survey
from samebits.store.restores.agreement import pending_rewind, require_current
from samebits.store.restores.backup_marks import has_had_a_job, held_logs, mark_as_backup
from samebits.store.restores.incoming import (
    copy_entries,
    finish_incoming,
    is_prefix_of,
    mend_entries,
)
from samebits.store.restores.intents import Outcome, read_intents
from samebits.store.restores.lost_amendments import amendment_intents
from samebits.store.restores.marks import is_copied, is_pending
from samebits.store.restores.void_notes import sound_notes

_ROUNDS_FOR_ALL = 3  # after which the log's last checkpoint is enough
_AMENDMENT_SECONDS, _LOOK_SECONDS = 600.0, 0.2


class Backup(Struct, frozen=True):
    """A copy whose log has the `head`, and that has the `checkpoints` of these steps.

    It is `lacking` those that were damaged, or that the run deleted before they could be copied.
    `problems` names each needed file of which neither the run nor the copy has sound bytes.
    """

    head: str
    checkpoints: tuple[int, ...]
    lacking: tuple[int, ...]
    problems: tuple[str, ...] = ()

    @property
    def ok(self) -> bool:
        """Whether the copy has all that its log names."""
        return not (self.lacking or self.problems)


def backup(run: Run, to: Run) -> Backup:
    """Copies the run to `to`, or brings the backup there up to date. Check the result's `ok`.

    It checks every file of the copy, and mends what it can. The log goes last, so it never names a
    file that the copy has yet to get. What the run has retired is then deleted from the copy.
    """
    source, target = open_store(run), open_store(to)
    finish_incoming(source)  # Either may be a backup that was cut off.
    open_settled(source)
    if is_inside(target, source):
        raise Refused(f"Can't back up {source.url} into itself. Give another place.")
    try:
        return _back_up(source, target)
    except Full:
        if not _make_room(source, target):
            raise
    return _back_up(source, target)


def is_inside(target: Store, source: Store) -> bool:
    """Whether it is the run or lies in it, under any name that a link or a mount gives it."""
    if not (os.path.isabs(target.url) and os.path.isabs(source.url)):
        return target.path("").startswith(source.path(""))
    place = Path(os.path.realpath(target.url))
    return any(os.path.exists(x) and x.samefile(source.url) for x in (place, *place.parents))


def _back_up(source: Store, target: Store) -> Backup:
    with suppress(Damaged):  # The source has those entries too.
        finish_incoming(target)
    _require_own_copy(source, target)
    _require_no_start_over(source, target)
    mark_as_backup(target, last_index(source) + 1)
    mend_entries(source, target)
    _delete_leftovers(source, target)
    log, intents, lacking, problems = _copy_checkpoints(source, target)
    problems += copy_notes(source, log.state, target)
    earlier = state_of(target)
    if earlier.latest not in (None, log.state.latest) and log.state.latest in lacking:
        # With the new entries, the copy could be neither restored nor resumed as it is.
        kept = {each.step for each in earlier.checkpoints}
        return _outcome(head_of(target, earlier) or "", kept, lacking, problems)
    mark_as_backup(target, log.state.entries)
    notes = sound_notes(source, but=target) | intents
    copy_entries(source, target, log.state, notes, or_none=bool(earlier.latest))
    if not has_entry(target, log.state.entries - 1, log.head):
        raise Unavailable(f"Something else is writing to {target.url}. Stop it, and try again.")
    restore_enclosed(target, log.state)
    tell_ancestors(target, log.state)
    entries = survey(target)
    if flaw := next((each for each in entries if isinstance(each, Flaw)), None):
        raise Damaged(
            f"{source.path(entry_name(flaw.index))} is missing or damaged, so the backup's log is "
            "too. Restore it, or run `samebits recover` on the run. Then back up again."
        )
    problems += problems_beside_checkpoints(target, entries)
    if RunLog(target).head == log.head:  # or else a later backup has overtaken this one
        files = FileCheck(target, Depth.HEADERS)
        lacking |= {each for each in log.state.checkpoints if not files.is_whole(each)}
        # The run may have undone a rewind that an earlier backup saw.
        marked = [name for name in kept_folders(log.state) if VOIDED in target.files(name)]
        target.each(target.delete, [f"{name}/{VOIDED}" for name in marked])
        if log.state.latest not in lacking:
            collect_garbage(target, log.state, is_backup=True, held=_held_folders(source, target))
    if not (lacking or problems):
        _require_amendments_steps(source, target, log.state)
    steps = {each.step for each in log.state.checkpoints if each not in lacking}
    return _outcome(log.head, steps, lacking, problems)


def _outcome(head: str, steps: set[int], lacking: set[Checkpoint], problems: list[str]) -> Backup:
    problems = list(dict.fromkeys(problems))
    for problem in problems:
        warnings.warn(f"A file is not sound, so the backup lacks it. {problem}", stacklevel=4)
    missed = sorted(each.step for each in lacking)
    return Backup(head, tuple(sorted(steps)), tuple(missed), tuple(problems))


def _require_own_copy(source: Store, target: Store) -> None:
    """The target must be empty, or hold an earlier backup of this log, or a part of a first one."""
    if last_index(target) >= 0:
        is_own = is_prefix_of(target, source)
    elif saved := {each for each, _ in committed_checkpoints(target, list_folders(target))}:
        unknown = saved.difference(_ever_saved(RunLog(source)))
        is_own = unknown != saved and all(is_copied(target, each.folder) for each in unknown)
    else:
        is_own = True
    if not is_own:
        raise _another_run(source, target)


def _require_no_start_over(source: Store, target: Store) -> None:
    """A run that has lost its checkpoints redoes steps that the copy may still have saved."""
    state, last = (log := open_settled(source)).state, state_of(target).latest
    if last is None or last.step <= state.saved:
        return
    lost = [each.generation for each in state.damaged if each.step >= last.step]
    if not lost or any(each.generation <= max(lost) for each in state.checkpoints):
        return
    if log.digest_of(last.step) == last.digest and FileCheck(target, Depth.BLOCKS).is_whole(last):
        places = shlex.join([target.url, source.url])
        raise Damaged(
            f"The run in {source.url} has lost its checkpoints, and has saved only up to step "
            f"{state.saved} again. The backup has step {last.step}, so it stays as it was until "
            f"the run is back there. To go on from that step now, run `samebits restore {places}`."
        )


def _ever_saved(log: RunLog) -> Iterator[Checkpoint]:
    return (c for record in log.history() if record.state for c in record.state.with_files)


def _another_run(source: Store, target: Store) -> Refused:
    return Refused(
        f"{target.url} holds another run, or a copy that has parted from {source.url}. "
        "Back up to a new place."
    )


def state_of(target: Store) -> RunState:
    """The last state that a log is sure of, which may be damaged or empty."""
    with suppress(Damaged):
        return RunLog(target).state
    return last_good_state(survey(target))


def _delete_leftovers(source: Store, target: Store) -> None:
    """Deletes what a backup that was cut off had copied, if the run no longer has it."""
    named = {each.folder for each in state_of(target).with_files}

    def is_leftover(folder: Folder) -> bool:
        if MANIFEST not in target.files(folder.name):
            return True
        return is_copied(target, folder.name) or is_pending(target, folder.name)

    unnamed = (each for each in list_folders(target) if each.name not in named)
    _delete_given_up(source, target, list(filter(is_leftover, unnamed)))


def _make_room(source: Store, target: Store) -> bool:
    """Deletes now what the end of this backup would. Returns whether there was anything."""
    _require_own_copy(source, target)
    named = {each.folder for each in state_of(target).with_files}
    return _delete_given_up(source, target, [f for f in list_folders(target) if f.name in named])


def _delete_given_up(source: Store, target: Store, folders: list[Folder]) -> bool:
    """Deletes those of the copy's `folders` that the run has given up, and says whether any were.

    The checkpoint that the copy would resume from stays.
    """
    run = open_settled(source).state

    def is_the_runs(folder: Folder) -> bool:
        if stands_in_for_its_twin(target, run, folder):
            return True
        with suppress(Damaged):
            return checkpoint_in(target, folder.name)[0] in run.with_files
        return any(each.folder == folder.name for each in run.with_files)

    if not (given_up := [each for each in folders if not is_the_runs(each)]):
        return False
    state = state_of(target)
    stay = _folders_to_resume_from(target, state) | claim_checkpoints(target)
    stay |= _held_folders(source, target)
    garbage = [each for each in given_up if each.name not in stay]
    return bool(delete_unneeded(target, state, garbage, list_folders(target)))


def _held_folders(source: Store, target: Store) -> set[str]:
    """The folders that restores are reading, or were when they were cut off."""
    held: set[str] = set()
    kept = {each.folder for each in state_of(target).with_files}
    for path, log in held_logs(target, source):
        held |= (folders := {each.folder for each in log.state.with_files})
        if folders - kept:
            warnings.warn(
                f"The backup also keeps its checkpoints up to step {log.state.saved}, for a "
                f"restore that has not ended. If nobody will run that again, delete {path}.",
                stacklevel=4,
            )
    return held


def _folders_to_resume_from(target: Store, state: RunState) -> set[str]:
    unlogged = (each for each, _ in committed_checkpoints(target, list_folders(target)))
    files = FileCheck(target, Depth.BLOCKS)
    for checkpoint in filter(files.is_whole, (*reversed(state.checkpoints), *unlogged)):
        return {part.folder for part in (*read_manifest(target, checkpoint).chain, checkpoint)}
    return set()


def _copy_checkpoints(
    source: Store, target: Store
) -> tuple[RunLog, dict[str, bytes], set[Checkpoint], list[str]]:
    """Copies a view of the log's checkpoints, and the files that they need besides.

    Returns that view, its intents, the checkpoints that couldn't be copied, and any damage.
    """
    copier = CheckpointCopier(source, target)
    copied: set[str] = set()
    for round in range(1, ATTEMPTS + 1):
        # These go first too, so that a checkpoint is of use even if the log never comes.
        copy_files_named_by_hash(source, target, copied)
        log = _log_to_copy(source)
        intents = intents_of(log)  # now, since a later save lets the run delete them
        _require_free_folders(source, target, log.state)
        kept = log.state.checkpoints
        found = {each: copier.copy(each) for each in reversed(kept)}
        lacking = {each for each in kept if found[each]}
        now = open_settled(source).state
        undescribed = copier.undescribed.keys() & kept
        retired = (lacking | undescribed).difference(now.stored)
        if retired and (round < _ROUNDS_FOR_ALL or log.state.latest in retired):
            continue
        if now.voided != log.state.voided:
            continue
        if kept and len(lacking) == len(kept):
            raise Damaged(f"{source.url} has no whole checkpoint. `samebits verify` says why.")
        copy_files_named_by_hash(source, target, copied)
        problems = [problem for each in kept if each not in retired for problem in found[each]]
        problems += [copier.undescribed[each] for each in undescribed - retired]
        return log, intents, lacking | retired, problems
    raise Unavailable(
        f"The run in {source.url} replaced its checkpoints {ATTEMPTS} times faster than one could "
        "be copied. Back up from nearer the store, or raise checkpoint.keep."
    )


def intents_of(log: RunLog) -> dict[str, bytes]:
    """The files that tell of its last amendment and of open doubts, if the copy loses its log."""
    return {
        each.name: encode_hashed(each)[0]
        for each in read_intents(log.store, Outcome.LOGGED)
        if each.record.index < log.state.entries
    }


def _require_free_folders(source: Store, target: Store, state: RunState) -> None:
    """Refuses if the copy has another history's checkpoint under a name that the run needs."""
    for folder in kept_folders(state):
        with suppress(Damaged):
            if checkpoint_in(target, folder)[0] not in state.with_files:
                raise _another_run(source, target)


def _log_to_copy(source: Store) -> RunLog:
    """A view of the log from which a copy goes on as the run does.

    A live job's amendment has no step until that job halts, and a copy would give it another.
    """
    require_current(source)
    deadline = time.monotonic() + _AMENDMENT_SECONDS
    while _awaits_an_amendments_step(log := with_lasting_head(open_settled(source))):
        if time.monotonic() > deadline:
            raise Unavailable(
                f"Can't back up {source.url} yet, since its job has not begun the last amendment."
            )
        time.sleep(_LOOK_SECONDS)
    if pending := pending_rewind(source, log.state.step):
        raise Unavailable(f"Can't back up {source.url} yet, since {pending}")
    for _ in range(ATTEMPTS):  # Its writer may be alive.
        if not any(amendment_intents(source, log.state, Outcome.PENDING)):
            return log
        time.sleep(_LOOK_SECONDS)
    raise Unavailable(
        f"Can't back up {source.url} yet, since an amendment's entry was cut short or lost. The "
        f"job's next start logs it, and so does `samebits recover {shlex.quote(source.url)}`."
    )


def _awaits_an_amendments_step(log: RunLog) -> bool:
    """Whether a job that shows signs of life has yet to give an amendment its step."""
    store, state = log.store, log.state
    if all(each.after is not None for each in state.amendments):
        return False
    beat = last_beat(store, state.generation)
    if beat and time.time() < beat.time + beat.seconds:
        return True
    return bool(renewed_lease(store, Cluster().timeout)) or open_settled(store).head != log.head


def _require_amendments_steps(source: Store, target: Store, state: RunState) -> None:
    """A silent job may only be paused or cut off. A source that is itself a backup has no job."""
    if any(each.after is None for each in state.amendments) and has_had_a_job(source):
        raise Unavailable(
            f"The backup in {target.url} is whole, but may resume to other bits than the run: its "
            "job is silent, and may yet begin an amendment at a later step. Back up again once "
            f"the job has gone on. If it is dead, and the run is still at step {state.step}, first "
            f"run `samebits rewind {shlex.quote(source.url)} --to {state.step}`."
        )


def copy_files_named_by_hash(source: Store, target: Store, copied: set[str]) -> None:
    """Copies the sound ones that aren't `copied` yet. The log may not need the others."""

    def copy(name: str) -> None:
        with suppress(Damaged):
            copy_file(source, target, name, partial(check_named_by_hash, name))

    folders = "specs", "sources", "weights"
    names = {f"{folder}/{name}" for folder in folders for name in source.files(folder)}
    names.update(fed_rows.list_files(source))
    in_threads(copy, sorted(names - copied))
    copied |= names
