"""Brings a log forward that is older than all of its run's checkpoints.

A backup of a live run has such a log if it took that first, and so has a run whose log alone was
restored. No logged digest vouches for a later checkpoint, but its manifest shows that it has the
run's spec and amendments, which fix its bits.
"""

import math
import shlex
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import dropwhile, islice, product

from blake3 import blake3
from msgspec.structs import replace

from samebits.errors import Damaged, Refused
from samebits.spec import Spec
from samebits.store.checkpoints import Manifest, amendments_hash, read_manifest
from samebits.store.contents import CheckpointReader
from samebits.store.description import read_by_hash, unplaced
from samebits.store.enclosures import restore_enclosed
from samebits.store.entries import (
    Amended,
    Checkpoint,
    Retired,
    Rewound,
    RunState,
    Saved,
    Start,
    Steps,
)
from samebits.store.faults import Fault
from samebits.store.files import Store
from samebits.store.folders import (
    Folder,
    checkpoint_in,
    entry_that_saved,
    has_all_files,
    is_pending,
    is_voided,
    list_folders,
)
from samebits.store.log import RunLog
from samebits.store.lost_voids import faults_to_repeat, lost_rewind, repeat_void
from samebits.store.retention import retention_of
from samebits.store.splices import require_one_history

_MOST_FORMS = 4096


class LostAmendment(Damaged):
    """The log lacks an amendment that its only checkpoints were trained with."""

    way_past_a_rewind = ""  # for an amendment that can't be given again


def catch_up(store: Store, spec: Spec, proven: Sequence[str] = ()) -> str | None:
    """Does so if it is needed, for a job with this first spec. Returns what to tell the user.

    `proven` has the digests that the log's spec leads to, from step 1 on.
    """
    try:
        log = RunLog(store)
    except Damaged:  # The job's start reports that.
        return None
    require_one_history(store, log.state)
    restore_enclosed(store, log.state)
    if not (log.state.start and log.state.start.spec == spec.hash):
        return None
    news: list[str | None] = []
    voids: list[str | None] = []
    try:
        while faults := faults_to_repeat(log):
            news.append(_take_up(log, spec, proven, last=min(fault.kept for fault in faults)))
            voids.append(repeat_void(log, faults[0]))
        news += lost_rewind(log), _take_up(log, spec, proven)
    except LostAmendment as error:  # No later start would tell of them.
        error.args = (" ".join(filter(None, [*voids, str(error)])),)
        raise
    return " ".join(filter(None, [*voids, *news])) or None


def _take_up(log: RunLog, spec: Spec, proven: Sequence[str], last: float = math.inf) -> str | None:
    """It goes no further than step `last`, if a void is to follow."""
    store, state = log.store, log.state
    if any(each.steps <= (each.after or 0) for each in state.all_amendments[-1:]):  # superseded
        return None
    try:
        later = [each for each in _past_the_end(log, spec) if each[0].step <= last]
    except Damaged:
        return None
    has_taken_up = any(each.found for each in _last_rewinds(log))
    if not later:
        if has_taken_up:
            _retire_missing(log)
        return None
    if RunLog(store).head != log.head:
        return _again(store, spec, proven, last)
    if _owes_a_search(state) and any(_is_whole(store, spec, c) for c in state.checkpoints[::-1]):
        return None
    lost = _lost_amendment(log, *later[0])
    if lost and not has_taken_up and state.latest and has_all_files(store, state.latest):
        return f"{lost} The run goes on from step {state.saved} without that amendment."
    if state.latest and not _is_catching_up(log) and _is_whole(store, spec, state.latest):
        return None
    usable = next((each for each in later if has_all_files(store, each[0])), None)
    if usable and (problem := _lost_amendment(log, *usable)):
        error = LostAmendment(f"{problem} {_ways_on(store, state, *usable)}")
        error.way_past_a_rewind = f"Restore a newer log, or {_by_a_fork(store, usable[0])}"
        raise error
    same = [c for c, its in later if _is_proven(c, proven) or _has_the_logs_amendments(log, its)]
    best = next((found for found in same if _is_whole(store, spec, found)), None)
    passed_over = _passed_over(log, usable[0]) if usable and usable[0] not in same else None
    if best is None:
        return passed_over
    reason = (
        f"The log ends at step {state.step}, and keeps no checkpoint of that time, so it is "
        f"from an older backup. The run goes on from the checkpoint of step {best.step}."
    )
    for found in (*_on_the_way(log, same, best), best):
        why = reason if found == best else f"An older log took up step {found.step}'s checkpoint."
        if not log.append(Rewound(log.state.step, why, settles=True, found=found)):
            return _again(store, spec, proven, last)
    _retire_missing(log)
    if lost:
        return f"{lost} The run goes on from step {best.step} without that amendment."
    return f"{reason} {passed_over}" if passed_over else reason


def _is_proven(checkpoint: Checkpoint, proven: Sequence[str]) -> bool:
    return checkpoint.step <= len(proven) and proven[checkpoint.step - 1] == checkpoint.digest


def _again(store: Store, spec: Spec, proven: Sequence[str], last: float) -> str | None:
    """After another writer's entry. A live job saves past any log just read, and needs no help."""
    log = RunLog(store)
    return _take_up(log, spec, proven, last) if _is_catching_up(log) else None


def _is_catching_up(log: RunLog) -> bool:
    """That takes several entries, whose writer may have been killed."""
    return any(each.found or _repeats_and_goes_back(each) for each in _last_rewinds(log))


def _repeats_and_goes_back(entry: Rewound) -> bool:
    return entry.repeats and entry.fault is not None and entry.fault.kept < entry.fault.last


def _owes_a_search(state: RunState) -> bool:
    """If a fault was found apart, nobody has looked for its host's wrong steps in this log."""
    return any(each.apart and state.step == each.kept < each.last for each in state.checks.faults)


def _last_rewinds(log: RunLog) -> Iterator[Rewound]:
    """The entries of a catch-up that the log ends with."""
    if log.state.live or log.state.ended:
        return
    for record in log.newest_first():
        entry = record.entry
        if isinstance(entry, Rewound) and (entry.found or entry.repeats):
            yield entry
        elif not isinstance(entry, Retired | Amended):
            return


def _on_the_way(log: RunLog, newest_first: list[Checkpoint], best: Checkpoint) -> list[Checkpoint]:
    """The earlier ones that the lost entries kept for good, where a replay or rewind starts."""
    boundaries = {each.after for each in log.state.amendments}
    every = retention_of(log.state).keep_every
    by_step = {each.step: each for each in reversed(newest_first) if each.step < best.step}
    steps = (step for step in sorted(by_step) if step in boundaries or (every and not step % every))
    return [by_step[step] for step in steps if has_all_files(log.store, by_step[step])]


def unproven_checkpoint(store: Store, spec: Spec) -> Checkpoint | None:
    """The newest whole one, if the run has no other way on, and no sign of an amendment."""
    with suppress(Damaged):  # The job's start reports that.
        log = RunLog(store)
        state, later = log.state, list(_past_the_end(log, spec))
        if not later or state.amendments or not state.checkpoints:
            return None
        if any(has_all_files(store, each) for each in state.checkpoints):
            return None
        found, manifest = next((x for x in later if _is_whole(store, spec, x[0])), (None, None))
        if manifest and manifest.amendments is None and not _has_the_logs_amendments(log, manifest):
            return None if has_unlogged_spec(log) else found
    return None


def _lost_amendment(log: RunLog, checkpoint: Checkpoint, manifest: Manifest) -> str | None:
    if manifest.amendments is None:
        if _state_of_its_saver(log, manifest) or not has_unlogged_spec(log):
            return None
        return (
            f"The log in {log.store.url} ends at step {log.state.step}, and lacks an amendment "
            f"that specs/ holds, so it is from an older backup. The checkpoint of step "
            f"{checkpoint.step} may have been trained with that."
        )
    if _names(log.store, log.state, manifest):
        return None
    return (
        f"The log in {log.store.url} ends at step {log.state.step}, and lacks an amendment that "
        f"the checkpoint of step {checkpoint.step} was trained with, so it is from an older backup."
    )


def _last_logged(state: RunState) -> int:
    """`state.generation` also counts those that skipped entries may have begun."""
    return state.current.number if state.current else 0


def _state_of_its_saver(log: RunLog, manifest: Manifest) -> RunState | None:
    """If that generation committed the log's last steps.

    A later one may be a failed start, which took the number of a lost generation.
    """
    records = dropwhile(lambda record: not isinstance(record.entry, Steps), log.newest_first())
    then = next((record.state for record in records if record.state), None)
    return then if then and _last_logged(then) == manifest.generation else None


def _names(store: Store, state: RunState, manifest: Manifest) -> bool:
    """Whether it has the amendments of `state`, each with its spec in any form that is stored.

    Release 0.3.0 stored a spec with a place in the data, which one that is given again lacks.
    """
    if manifest.amendments == amendments_hash(state, manifest.step):
        return True
    had = state.amendments_before(manifest.step)
    stored = _readable(store, _hashes_of_specs(store)) if had else ()
    plain = {blake3(spec.encode()).hexdigest(): unplaced(spec) for spec in stored}
    forms = (
        [replace(each, spec=hash) for hash in plain if plain[hash] == plain.get(each.spec)]
        for each in had
    )
    states = (replace(state, amendments=some) for some in islice(product(*forms), _MOST_FORMS))
    return any(manifest.amendments == amendments_hash(each, manifest.step) for each in states)


def has_unlogged_spec(log: RunLog) -> bool:
    """That it has none proves nothing, since `specs/` may be from the older backup too."""
    hashes = _hashes_of_specs(log.store)
    if len(hashes) < 2:
        return False
    entries = (record.entry for record in log.history())
    logged = {entry.spec for entry in entries if isinstance(entry, Start | Amended)}
    logged |= {each.spec for each in (log.state.start, *log.state.amendments) if each}
    known = [unplaced(spec) for spec in _readable(log.store, logged)]
    return any(unplaced(spec) not in known for spec in _readable(log.store, hashes - logged))


def _hashes_of_specs(store: Store) -> set[str]:
    return {name.removesuffix(".json") for name in store.files("specs")}


def _readable(store: Store, hashes: set[str]) -> Iterator[Spec]:
    for hash in hashes:
        with suppress(Damaged):
            yield Spec.decode(read_by_hash(store, "specs", hash))


def _passed_over(log: RunLog, newest: Checkpoint) -> str:
    return (
        f"The log is older than the checkpoint of step {newest.step}, and nothing shows which "
        "amendments that has, so the run doesn't use it. To keep its steps, "
        f"{_by_a_fork(log.store, newest)}"
    )


def require_rows_known(log: RunLog, state: RunState, origin: Checkpoint, new: Spec) -> None:
    """For a fork, whose rows go on from those that `state` says its `origin` was trained on.

    If that lacks an amendment, the fork's own spec or a file in `specs/` shows what it changed.
    """
    store, had = log.store, state.amendments_before(origin.step)
    manifest = read_manifest(store, origin)
    recorded = manifest.amendments
    if recorded is not None and _names(store, state, manifest):
        return
    if recorded is None:
        saved = entry_that_saved(store, log.state, Folder(origin.step, origin.generation))
        if origin in state.checkpoints or (saved and saved.entry == Saved(origin)):
            return
    had = tuple(each for each in had if each in state.amendments)  # An open one has no step yet.
    known = {each.spec for each in (state.start, *had) if each}
    specs = [new, *_readable(store, _hashes_of_specs(store) - known)]
    if any(_taking_of_rows(spec) != _taking_of_rows(log.spec_after(had)) for spec in specs):
        lacks = "may lack" if recorded is None else "lacks"
        raise Refused(
            f"The log {lacks} an amendment that the checkpoint of step {origin.step} has, so it "
            "doesn't show which rows were trained on. Give each lost amendment again, at the step "
            f"that it began with: `samebits amend {shlex.quote(store.url)} --step STEP --set "
            "KEY=VALUE`. Or accept rows that repeat or are left out, with --reshuffle."
        )


def _taking_of_rows(spec: Spec) -> tuple[object, ...]:
    return spec.data, spec.mixture, spec.train.batch, spec.train.ramp


def _ways_on(store: Store, state: RunState, newest: Checkpoint, manifest: Manifest) -> str:
    run = shlex.quote(store.url)
    give_up = f"Or give up the later steps: `samebits rewind {run} --to {state.step}`."
    if manifest.amendments is None:  # It can't show that one which is given again is the same.
        return f"Restore a newer log, or {_by_a_fork(store, newest)} {give_up}"
    return (
        "Restore a newer log, or give each lost amendment again, at the step that it began with: "
        f"`samebits amend {run} --step STEP --set KEY=VALUE`. Take a wrong try back first, with "
        f"--withdraw in place of --set. Or {_by_a_fork(store, newest)} {give_up}"
    )


def _by_a_fork(store: Store, newest: Checkpoint) -> str:
    line = f"samebits fork {shlex.quote(store.path(newest.folder))} CONFIG --run NEW"
    return f"go on in a new run: `{line}`, with the amended config."


def _has_the_logs_amendments(log: RunLog, manifest: Manifest) -> bool:
    """Earlier releases' manifests don't say. But an amendment begins only with a generation."""
    store, state = log.store, log.state
    if manifest.amendments is not None:
        return _names(store, state, manifest)
    then = _state_of_its_saver(log, manifest)
    return then is not None and len(state.amendments_before(manifest.step)) <= then.followed


def _is_whole(store: Store, spec: Spec, checkpoint: Checkpoint) -> bool:
    """Every byte is read, since the log can't come back to one before it."""
    try:
        CheckpointReader(store, spec, checkpoint).check()
    except Damaged:
        return False
    return True


def _retire_missing(log: RunLog) -> None:
    """The lost entries did, or else `verify` would name them for ever."""
    state = log.state
    older = (c for c in state.checkpoints[:-1] if c != state.origin)
    gone = [c for c in older if not has_all_files(log.store, c)]
    if gone:
        log.append(Retired(tuple(gone), "Its files were gone when an older log was restored."))


def _past_the_end(log: RunLog, spec: Spec) -> Iterator[tuple[Checkpoint, Manifest]]:
    """The committed checkpoints that may have continued this log, the newest first."""
    store, state = log.store, log.state
    if not (state.start and state.start.spec == spec.hash):
        return
    stored = {checkpoint.folder for checkpoint in state.stored}
    folders = list_folders(store)
    later = [f for f in folders if f.step > state.step and f.name not in stored]
    if not later:
        return
    since = _first_to_count(log)
    for folder in sorted(later, key=lambda each: (each.generation, each.step), reverse=True):
        # A later generation saves an earlier step only if the run went back.
        given_up = any(f.generation > folder.generation and f.step <= folder.step for f in folders)
        if given_up or folder.generation < since or state.checks.discarded(*folder):
            continue
        if not is_pending(store, folder.name) and not is_voided(store, folder.name):
            with suppress(Damaged):
                checkpoint, manifest = checkpoint_in(store, folder.name)
                if manifest.spec == spec.hash:
                    yield checkpoint, manifest


def _first_to_count(log: RunLog) -> int:
    """The last generation that committed a step, or the next if a rewind has given steps up."""
    for record in log.newest_first():
        match record.entry:
            case Steps(generation=generation):
                return generation
            case Rewound(fault=Fault(apart=True) as fault):
                if fault.kept < fault.last:
                    return _last_logged(record.state or log.state) + 1
            case Rewound(repeats=True, outdates=outdated) if outdated:
                return outdated + 1  # The log's later generations are failed starts.
            case Rewound(lost=(), found=None, outdates=outdated):
                return max((record.state or log.state).generation, outdated) + 1
    return 0
