"""Brings a restored run's log into line with its checkpoints. It deletes nothing."""

import operator
import shlex
import warnings
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import takewhile
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from samebits.audit.inputs import Mismatch, starting_weights
from samebits.audit.rewind import skip_damaged
from samebits.audit.status import Run
from samebits.config import Cluster
from samebits.errors import Damaged, Refused, Unavailable
from samebits.job.data_finder import era_after
from samebits.store import Checkpoint, Entry, Rewound, RunLog, RunState, Store, fold, open_store
from samebits.store.chains import with_needed
from samebits.store.checkpoints import VOIDED, Manifest, amendments_hash, read_manifest
from samebits.store.enclosures import unpacked
from samebits.store.faults import Fault
from samebits.store.fed_rows import last_common_step
from samebits.store.folders import (
    committed_checkpoints,
    has_all_files,
    is_marked_wrong,
    is_past_the_log,
    is_voided,
    is_whole,
    last_generation,
    list_folders,
    saved_past_the_log,
)
from samebits.store.frozen import Rebuilder, damaged_frozen_shards
from samebits.store.incoming import finish_incoming
from samebits.store.intents import Outcome, delete_intent, evidence_in, outcome_of, read_intents
from samebits.store.lease import require_idle
from samebits.store.links import claim_checkpoints
from samebits.store.lost_evidence import evidence_intents, in_words, repetition_of
from samebits.store.records import last_index
from samebits.store.restores import doubts, newest_with_a_manifest
from samebits.store.self_description import SelfDescription, intact_description
from samebits.store.void_notes import finish_intent, first_found, has_fault, lost_faults


class Recovery(Struct, frozen=True):
    """Training will resume from the checkpoint of `step`. `changes` says what was done for that."""

    step: int
    changes: tuple[str, ...]


class _Found(NamedTuple):
    checkpoint: Checkpoint
    manifest: Manifest
    description: SelfDescription | None

    def follows(self, fault: Fault) -> bool:
        """Whether it was saved after that void."""
        if self.description:
            return has_fault(self.description.state, fault)
        return self.checkpoint.generation > fault.ended


def recover(run: Run, step: int | None = None, *, same_amendments: bool = False) -> Recovery:
    """Makes the run go on from its newest whole checkpoint that nothing has voided, or from that
    of `step`. The run then has the amendments, voids and barred hosts that the checkpoint had.

    A checkpoint of release 0.3.0 or earlier doesn't say which amendments it has. With
    `same_amendments` you state that they are the log's.
    """
    step = None if step is None else operator.index(step)
    store = open_store(run)
    require_idle(store, Cluster().timeout)
    claim_checkpoints(store)
    finish_incoming(store)
    found = [
        _Found(checkpoint, manifest, intact_description(store, manifest))
        for checkpoint, manifest in committed_checkpoints(store, list_folders(store))
    ]
    changes = list(_restore_files(store, [x.description for x in found if x.description]))
    changes += _finish_intents(store)
    changes += [f"Skipped: {problem}" for problem in skip_damaged(run)]
    log = RunLog.open(store.url)
    changes += _rebuild_frozen_shards(log, found)
    lost = lost_faults(store, log.state, newest_with_a_manifest(store, log.state))
    state = log.state
    for fault in lost:
        state = fold(state, _void_for(state, fault))
    faults = [*first_found(store, log.state), *lost]
    chosen, broken = _choose(log, state, found, faults, step)
    unused = takewhile(lambda each: each is not chosen, found)
    passed_over = [each for each in unused if is_past_the_log(log.state, each.checkpoint)]
    if chosen and not _is_the_logs(log, state, chosen.checkpoint):
        _require_known_amendments(log, state, chosen, same_amendments)
        changes += _repeat_voids(log, [fault for fault in lost if chosen.follows(fault)])
        changes += _go_forward(log, chosen, lost)
        changes += _repeat_voids(log, faults)
    else:
        changes += _repeat_voids(log, lost)
        changes += _keep_the_log(log, chosen.checkpoint if chosen else None, broken)
    changes += _repeat_evidence(log)
    changes += _amendments_left_behind(log, passed_over)
    return Recovery(log.state.saved, tuple(changes))


def _restore_files(store: Store, descriptions: Sequence[SelfDescription]) -> Iterator[str]:
    """Writes the specs and sources that are missing or damaged, and a lost log's first entry."""
    copies = {name: copy for each in descriptions for name, copy in each.files.items()}
    for name in sorted(copies):
        is_safe = name.count("/") == 1 and name.startswith(("specs/", "sources/"))
        if is_safe and (data := unpacked(copies, name)) and store.read(name) != data:
            store.ensure(name, data)
            yield f"Restored {name} from a checkpoint."
    if last_index(store) < 0 and descriptions and (start := descriptions[0].state.start):
        _append(RunLog(store), start)
        yield "Began a new log, since there was none."


def _finish_intents(store: Store) -> Iterator[str]:
    """Finishes every intent, since one could later mark a checkpoint that this takes up."""
    for intent in read_intents(store, *Outcome):
        was_pending = outcome_of(store, intent) is Outcome.PENDING
        if not finish_intent(store, intent):
            raise Unavailable(
                f"Can't mark the checkpoints that a void or a rewind gave up in {store.url}. Once "
                "the store works and has space, recover again."
            )
        if was_pending and isinstance(entry := intent.record.entry, Rewound):
            kind = "void" if entry.fault else "rewind"
            yield f"Finished a {kind} of the steps after {entry.step}. {entry.reason}".strip()
        elif was_pending and (evidence := evidence_in(intent.record.entry)):
            yield f"Logged that {in_words(evidence)}."


def _repeat_evidence(log: RunLog) -> Iterator[str]:
    """Logs the lost self-tests and disputes again. Each new entry has an intent of its own."""
    for intent, entry in evidence_intents(log.store, Outcome.LOST):
        _append(log, repetition_of(entry, log.state))
        delete_intent(log.store, intent)
        yield f"Logged that {in_words(entry)}."


def _rebuild_frozen_shards(log: RunLog, found: Sequence[_Found]) -> Iterator[str]:
    """If one can't be rebuilt, the checkpoints that name it count as damaged."""
    if not (damaged := damaged_frozen_shards(log.store, [each.manifest for each in found])):
        return
    try:
        weights = starting_weights(era := era_after(log, ()), None, None)
        rebuilder = Rebuilder(log.store, weights and weights.fitted(era.spec.graph.parameters))
    except (Refused, Damaged, Mismatch) as error:
        warnings.warn(f"Frozen weights can't be rebuilt. {error}", stacklevel=3)
        return
    for shard, damage in damaged.items():
        try:
            rebuilder.rebuild(shard, damage)
            yield f"Rebuilt {shard.name} from the starting weights."
        except Damaged as error:
            warnings.warn(str(error), stacklevel=3)


def _amendments_left_behind(log: RunLog, passed_over: Sequence[_Found]) -> Iterator[str]:
    """Tells of the amendments that only the newest of the unused later checkpoints has."""
    state = log.state
    for checkpoint, manifest, description in passed_over:
        if is_voided(log.store, checkpoint.folder):
            continue
        if description:
            known = {(each.after, each.spec) for each in state.amendments}
            for each in description.state.all_amendments:
                if (each.after, each.spec) not in known:
                    yield f"Left behind, unless you give it again with `amend`: {each.describe()}"
        elif manifest.amendments != amendments_hash(state, checkpoint.step):
            yield f"Left behind any amendment that only step {checkpoint.step} was saved with."
        return


def _choose(
    log: RunLog, state: RunState, found: Sequence[_Found], faults: Sequence[Fault], step: int | None
) -> tuple[_Found | None, set[Checkpoint]]:
    """The checkpoint to go on from, or None for the start, and the damaged ones before it."""
    store = log.store

    def is_sound(each: _Found) -> bool:
        checkpoint = each.checkpoint
        if not state.start or each.manifest.spec != state.start.spec:
            return False
        if state.checks.discarded(checkpoint.step, checkpoint.generation):
            return False
        if is_marked_wrong(store, checkpoint.folder):
            return False
        is_clear = all(checkpoint.step <= fault.kept or each.follows(fault) for fault in faults)
        return is_clear or _is_the_logs(log, state, checkpoint)

    sound = list(filter(is_sound, found))
    later = [each for each in sound if is_past_the_log(state, each.checkpoint)]
    own = [each for each in sound if _is_the_logs(log, state, each.checkpoint)]
    own.sort(key=lambda x: (x.checkpoint.step, x.checkpoint in state.checkpoints), reverse=True)
    if step is None:
        # If nothing speaks against the log's last checkpoint, going on from it loses no record.
        last = [each for each in own if each.checkpoint == state.latest]
        order = later + own if any(doubts(store, log.state)) else last + later + own
        order = [each for each in order if not is_voided(store, each.checkpoint.folder)]
    else:
        order = [each for each in later + own + sound if each.checkpoint.step == step]
    broken = {each for each in state.checkpoints if not has_all_files(store, each)}
    for each in order:
        if is_whole(store, each.checkpoint):
            return each, broken
        broken.add(each.checkpoint)
    if not state.origin and (step == 0 or (step is None and not log.state.checkpoints)):
        return None, broken
    usable = {each.checkpoint.step for each in sound if each.checkpoint not in broken}
    steps = ", ".join(map(str, sorted(usable))) or "none"
    if step is not None:
        raise Refused(
            f"{store.url} has no whole checkpoint of step {step} that a run may go on from. The "
            f"steps of those that no wrong result has voided: {steps}."
        )
    again = "fork its parent again" if state.origin else "start over with --step 0"
    choice = f" Choose one that a rewind gave up, with --step: {steps}." if usable else ""
    raise Damaged(
        f"No whole checkpoint in {store.url} has outlasted its voids and rewinds.{choice} You can "
        f"restore one from a copy, or {again}."
    )


def _is_the_logs(log: RunLog, state: RunState, checkpoint: Checkpoint) -> bool:
    """Whether the log keeps the checkpoint, or has its digest and has got past its save."""
    if checkpoint in state.checkpoints:
        return True
    if checkpoint.step > state.step or is_past_the_log(state, checkpoint):
        return False
    return _logged_digest(log, checkpoint.step) == checkpoint.digest


def _logged_digest(log: RunLog, step: int) -> str | None:
    record = log.steps_after(step - 1).get(step)
    return record.digest if record else None


def _require_known_amendments(log: RunLog, state: RunState, chosen: _Found, stated: bool) -> None:
    """A checkpoint with no description can go on only with the log's amendments."""
    store, (checkpoint, manifest, description) = log.store, chosen
    if description or manifest.amendments == amendments_hash(state, checkpoint.step):
        return
    if manifest.amendments is None and stated:
        return
    problem, statement = "has amendments that the log lacks, and doesn't describe them", ""
    if manifest.amendments is None:
        problem = "doesn't say which amendments it has"
        statement = "If the log has them all, or there were none, pass --same-amendments. "
    own = [each.step for each in state.checkpoints if has_all_files(store, each)]
    raise Damaged(
        f"The checkpoint of step {checkpoint.step} {problem}. {statement}You can also restore a "
        f"newer log, give up the later steps with --step {max(own, default=0)}, or go on in a new "
        f"run with the amended config: `samebits fork {shlex.quote(store.path(checkpoint.folder))} "
        "CONFIG --run NEW --reshuffle`."
    )


def _void_for(state: RunState, fault: Fault) -> Rewound:
    """The entry that repeats a lost void on this log's own steps. It sets all their files aside."""
    first = min((c.step for c in state.checkpoints if state.origin), default=0)
    kept = state.step if fault.apart else max(first, min(fault.kept, state.step))
    later = tuple((c.step, c.generation) for c in state.checkpoints if c.step > kept)
    ended = max(fault.ended, state.generation)
    here = replace(fault, kept=kept, last=state.step, checkpoints=later, ended=ended)
    reason = f"Repeated a void of the steps after {fault.kept}: {fault.text}"
    return Rewound(kept, reason, fault=replace(here, set_aside=later), settles=True, repeats=True)


def _repeat_voids(log: RunLog, faults: Sequence[Fault]) -> Iterator[str]:
    for fault in faults:
        if not has_fault(log.state, fault):
            _append(log, entry := _void_for(log.state, fault))
            yield f"{entry.reason} {fault.advice}" if fault.hosts else entry.reason


def _keep_the_log(log: RunLog, chosen: Checkpoint | None, broken: set[Checkpoint]) -> list[str]:
    """Goes on from a checkpoint of the log's own history, and passes over any later ones."""
    state, saved = log.state, chosen.step if chosen else 0
    broken = broken.intersection(state.checkpoints) - {state.origin}
    if chosen == state.latest and not broken and not any(doubts(log.store, state)):
        return []
    goes_back = any(each.step > saved and each not in broken for each in state.checkpoints)
    entry = Rewound(saved if goes_back else state.step, f"Recovered at step {saved}.", settles=True)
    changes = [f"Gave up the steps after {saved}."] * goes_back
    if later := [each.step for each, _ in saved_past_the_log(log.store, state)]:
        changes.append(f"Passed over what was saved after the log's end, up to step {max(later)}.")
    return changes + _adopt(log, entry, fold(state, entry), chosen, broken)


def _go_forward(log: RunLog, chosen: _Found, lost: Sequence[Fault]) -> list[str]:
    """Goes on from a checkpoint that the log doesn't lead to, with the state that it describes."""
    store, state, checkpoint = log.store, log.state, chosen.checkpoint
    described = chosen.description.state if chosen.description else state
    ours, theirs = (
        {(a.after or 0, a.spec): a for a in x.all_amendments} for x in (state, described)
    )
    # The log's records hold up to a void, another amendment, or other rows from a feed.
    partings = [after for after, _ in ours.keys() ^ theirs.keys()] + [each.kept for each in lost]
    partings.append(last_common_step(log, described, checkpoint.step))
    common = max(state.first_step, min(state.step, checkpoint.step, *partings))
    if common == checkpoint.step and _logged_digest(log, common) not in (None, checkpoint.digest):
        raise Damaged(
            f"The checkpoint {store.path(checkpoint.folder)} has another digest than the log has "
            f"for step {common}, so one of the two is wrong. Choose an earlier one with --step."
        )
    reason = f"Recovered from the checkpoint of step {checkpoint.step}."
    entry = Rewound(common, reason, settles=True)
    own = fold(state, entry)
    if chosen.description:
        new = fold(described, Rewound(checkpoint.step, settles=True))
        unmarked = (c for c in new.checkpoints if not is_voided(store, c.folder))
        kept = (*own.checkpoints, *(c for c in unmarked if has_all_files(store, c)))
        new = replace(new, start=own.start, checkpoints=kept, voided=own.voided + new.voided)
        new = replace(new, damaged=own.damaged + new.damaged)
    elif common < checkpoint.step:
        new = fold(replace(state, voided=(), damaged=()), replace(entry, found=checkpoint))
        new = replace(new, voided=own.voided, damaged=own.damaged)
    else:
        new = own
    changes = [f"Took up: {theirs[key].describe()}" for key in theirs if key not in ours]
    changes += [f"Dropped: {ours[key].describe()}" for key in ours if key not in theirs]
    if common < checkpoint.step:
        changes.append(f"The log has no record of steps {common + 1} to {checkpoint.step}.")
    broken = {c for c in own.checkpoints if c != own.origin and not has_all_files(store, c)}
    return changes + _adopt(log, replace(entry, found=checkpoint), new, checkpoint, broken)


def _adopt(
    log: RunLog, entry: Rewound, new: RunState, latest: Checkpoint | None, broken: set[Checkpoint]
) -> list[str]:
    """Appends `entry` with the `new` state, in which the run resumes from `latest`."""
    store = log.store
    kept = sorted(set(new.checkpoints) - broken - {latest}, key=_in_order)
    kept += [latest] if latest else []
    voided = [c for c in dict.fromkeys(new.voided) if c not in kept]
    damaged = [c for c in (*new.damaged, *new.checkpoints) if c not in kept and c not in voided]
    outdated = last_generation(store)
    new = replace(
        new,
        checkpoints=tuple(kept),
        voided=tuple(voided),
        damaged=tuple(dict.fromkeys(damaged)),
        generation=max(new.generation, log.state.generation, outdated),
        outdated=outdated,
    )
    parts: list[Checkpoint] = []
    for each in kept:  # The log may never have known the checkpoints that an increment is built on.
        with suppress(Damaged):
            parts += read_manifest(store, each).chain if each.is_increment else ()
    _append(log, replace(entry, adopted=with_needed(new, parts)))
    for each in kept:  # The user has taken back the rewind that marked it.
        if is_voided(store, each.folder) and not is_marked_wrong(store, each.folder):
            store.delete(f"{each.folder}/{VOIDED}")
    steps = ", ".join(map(str, sorted({each.step for each in broken})))
    return [f"Set aside the missing or damaged checkpoints of steps {steps}."] * bool(broken)


def _in_order(checkpoint: Checkpoint) -> tuple[int, int, bool]:
    return *checkpoint.place, not checkpoint.is_increment


def _append(log: RunLog, entry: Entry) -> None:
    if not log.append(entry):
        raise Unavailable(f"Something is writing to {log.store.url}. Stop it, and recover again.")
