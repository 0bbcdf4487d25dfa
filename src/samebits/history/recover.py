"""Brings a restored run's log into line with its checkpoints. It deletes nothing."""

import operator
import shlex
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from os import PathLike
from typing import Any, NamedTuple

from msgspec import UNSET, Struct
from msgspec.structs import replace

from samebits.audit.given_inputs import brought_inputs
from samebits.audit.status import Run
from samebits.compat.stated_amendments import Bring, why_not_the_same
from samebits.config import Cluster, Overrides
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history.candidates import Candidate, Candidates, find_candidates
from samebits.history.repairs import (
    give_up_descriptions,
    rebuild_descriptions,
    rebuild_frozen_shards,
    restore_files,
)
from samebits.history.rewind import skip_damaged
from samebits.job import Job
from samebits.store import Store, open_store
from samebits.store.checkpoints.chains import kept_folders, with_needed
from samebits.store.checkpoints.folders import (
    committed_checkpoints,
    last_generation,
    list_folders,
    saved_past_the_log,
)
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.checkpoints.manifests import VOIDED, read_manifest
from samebits.store.checkpoints.retention import kept_for_good
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.fed_rows import LoggedRows, given_up_rows, lost_rows_in_words
from samebits.store.log.entries import (
    Amended,
    Checkpoint,
    Entry,
    Pinned,
    Rewound,
    RowsLost,
    RunState,
)
from samebits.store.log.histories import last_same_step
from samebits.store.log.lease import require_idle
from samebits.store.log.records import last_index
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import doubts, newest_with_a_manifest
from samebits.store.restores.incoming import finish_incoming
from samebits.store.restores.intents import (
    Outcome,
    delete_intent,
    evidence_in,
    outcome_of,
    read_intents,
    supersede_intent,
)
from samebits.store.restores.lost_amendments import amendment_intents, has_had, newest_witness
from samebits.store.restores.lost_evidence import evidence_intents, in_words, repetition_of
from samebits.store.restores.marks import is_marked_wrong
from samebits.store.restores.void_notes import finish_intent, first_found, has_fault, lost_faults
from samebits.text import count
from samebits.trust.faults import Fault, Gap, joined

_MOST_RECORDS = 10_000  # of rewound steps that one entry takes back


class Recovery(Struct, frozen=True):
    """Training will resume from the checkpoint of `step`. `changes` says what was done for that."""

    step: int
    changes: tuple[str, ...]


class _Goal(NamedTuple):
    """The `chosen` one of the `candidates`, or None for the start. The user may have `named` it.

    `witness` is the run's newest state, if the log lacks its amendments.
    """

    candidates: Candidates
    chosen: Candidate | None
    named: bool
    witness: RunState | None

    @property
    def checkpoint(self) -> Checkpoint | None:
        return self.chosen.checkpoint if self.chosen else None

    @property
    def step(self) -> int:
        return self.chosen.checkpoint.step if self.chosen else 0


def recover(
    run: Run,
    step: int | None = None,
    *,
    same_amendments: bool = False,
    job: Job | str | PathLike[str] | None = None,
    data: Any = None,
    overrides: Overrides = (),
) -> Recovery:
    """Makes the run go on from its newest whole checkpoint that nothing has voided, or from that
    of `step`. The run then has the amendments, voids and barred hosts that the checkpoint had.

    A checkpoint of release 0.3.0 or earlier doesn't say which amendments it has. With
    `same_amendments` it computes the steps up to it, to see whether they are the log's.
    For that, `job`, `data` and `overrides` bring the run's inputs, as in `replay`.
    """
    if not same_amendments and (job is not None or data is not None or overrides):
        raise Refused("Only --same-amendments reads the run's data, so leave that data out.")
    bring = partial(brought_inputs, job=job, data=data, overrides=overrides)
    step = None if step is None else operator.index(step)
    store = open_store(run)
    require_idle(store, Cluster().timeout)
    return recover_idle(store, step, bring if same_amendments else None)


def recover_idle(
    store: Store, step: int | None, bring: Bring | None = None, only: Checkpoint | None = None
) -> Recovery:
    """`recover` for a run that no host leads. Of a step's checkpoints, it may take `only` one."""
    claim_checkpoints(store)
    finish_incoming(store)
    stored = committed_checkpoints(store, list_folders(store))
    descriptions = list(filter(None, (intact_description(store, each) for _, each in stored)))
    repairs = list(restore_files(store, descriptions))
    if last_index(store) < 0 and descriptions and (start := descriptions[0].state.start):
        _append(RunLog(store), start)
        repairs.append("Began a new log, since there was none.")
    try:
        repairs += _finish_intents(store)
        if step and all(folder.step != step for folder in list_folders(store)):
            steps = ", ".join(map(str, sorted({each.step for each, _ in stored}))) or "none"
            raise Refused(f"{store.url} has no whole checkpoint of step {step}. It has: {steps}.")
        repairs += [f"Skipped: {problem}" for problem in skip_damaged(store.url)]
        recovery = _choose_and_go_on(store, step, bring, only)
    except (Refused, Damaged) as error:
        if not repairs:
            raise
        raise type(error)(
            "\n  ".join([f"{error} These repairs were made first:", *repairs])
        ) from None
    return replace(recovery, changes=(*repairs, *recovery.changes))


def _choose_and_go_on(
    store: Store, step: int | None, bring: Bring | None, only: Checkpoint | None
) -> Recovery:
    """`bring` is None unless the user has stated that the amendments are the same."""
    log = RunLog.open(store.url)
    changes = list(rebuild_descriptions(log))
    found = find_candidates(log)
    changes += rebuild_frozen_shards(log, found)
    lost = lost_faults(store, log.state, newest_with_a_manifest(store, log.state))
    state = log.state
    for fault in lost:
        state = fold(state, _void_for(state, fault))
    faults = [*first_found(store, log.state), *lost]
    candidates = Candidates(log, state, found, faults)
    chosen = candidates.choose(step, bring is not None, only)
    witness = newest_witness(store, log.state)
    goal = _Goal(candidates, chosen, step is not None, witness)
    if chosen and not candidates.is_the_logs(chosen.checkpoint):
        _require_known_amendments(log, state, candidates, chosen, bring)
        changes += _repeat_voids(log, [fault for fault in lost if chosen.follows(fault)])
        changes += _go_forward(log, goal, chosen, lost)
        changes += _repeat_voids(log, faults)
    else:
        changes += _repeat_voids(log, lost)
        changes += _keep_the_log(log, goal)
    changes += _unmark(log)
    changes += _repeat_evidence(log)
    changes += _give_up_lost_rows(log)
    changes += give_up_descriptions(log)
    changes += _left_behind(log, goal)
    for intent, then in amendment_intents(store, log.state, Outcome.LOST):
        if then.all_amendments != log.state.all_amendments:  # They were left behind.
            supersede_intent(store, intent)
    return Recovery(log.state.saved, tuple(changes))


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
        elif was_pending and isinstance(entry := intent.record.entry, Amended):
            yield f"Took up: {entry.describe()}"
        elif was_pending and (evidence := evidence_in(intent.record.entry)):
            yield f"Logged that {in_words(evidence)}."


def _repeat_evidence(log: RunLog) -> Iterator[str]:
    """Logs the lost self-tests and disputes again. Each new entry has an intent of its own."""
    for intent, entry in evidence_intents(log.store, Outcome.LOST):
        _append(log, repetition_of(entry, log.state))
        delete_intent(log.store, intent)
        yield f"Logged that {in_words(entry)}."


def _give_up_lost_rows(log: RunLog) -> Iterator[str]:
    """Logs which saved steps have lost a feed's rows, so that `verify` and `backup` pass again."""
    if not (state := log.state).fed:
        return
    problems = LoggedRows.of(log.steps(), state).problems(log.store)
    lost = joined(Gap(step, step) for step, _ in problems if step and step <= state.saved)
    if lost != given_up_rows(log.history(), state.saved):
        _append(log, RowsLost(lost))
        yield lost_rows_in_words(lost) if lost else "Took back the rows that had been lost."


def _left_behind(log: RunLog, goal: _Goal) -> Iterator[str]:
    """Tells of lost amendments that the run goes on without, and of whole checkpoints past it."""
    if goal.witness:
        for amendment in goal.witness.all_amendments:
            if amendment not in log.state.all_amendments:
                yield f"Left behind, unless you give it again with `amend`: {amendment.describe()}"
    for each in () if goal.named else goal.candidates.newer_than(goal.step):
        if goal.candidates.is_whole(each.checkpoint):
            reason = "is of another history" if each.described else "doesn't describe its history"
            yield f"Passed over {each.checkpoint.folder}, which is whole but {reason}."


def _require_known_amendments(
    log: RunLog, state: RunState, candidates: Candidates, chosen: Candidate, bring: Bring | None
) -> None:
    store, checkpoint, manifest = log.store, chosen.checkpoint, chosen.manifest
    if candidates.has_known_amendments(chosen):
        return
    problem, statement = "has amendments that the log lacks, and doesn't describe them", ""
    if manifest.amendments is None and bring:
        if (difference := why_not_the_same(log, state, checkpoint, bring)) is None:
            return
        problem = difference
    elif manifest.amendments is None:
        problem = "doesn't say which amendments it has"
        statement = "If the log has them all, or there were none, pass --same-amendments. "
    usable = candidates.last_usable_step()
    raise Damaged(
        f"The checkpoint of step {checkpoint.step} {problem}. {statement}You can also restore a "
        f"newer log, give up the later steps with --step {usable}, or go on in a new "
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


def _amendments_for(log: RunLog, goal: _Goal, history: RunState) -> tuple[Amended, ...]:
    """The run's newest amendments that give the steps up to the goal's the specs of `history`."""
    store, state, witness = log.store, log.state, goal.witness
    newer = [witness] if witness and not goal.named else []
    newer += [state] if has_had(store, state, history) else []
    for each in newer:
        if last_same_step(each.all_amendments, history.all_amendments) >= goal.step:
            return each.all_amendments
    return history.all_amendments


def _keep_the_log(log: RunLog, goal: _Goal) -> list[str]:
    """Goes on from a checkpoint of the log's own history, and passes over any later ones."""
    store, state, saved = log.store, log.state, goal.step
    amendments = _amendments_for(log, goal, state)
    broken = _broken(state, goal)
    is_same = goal.checkpoint == state.latest and amendments == state.all_amendments
    declines = goal.named and goal.candidates.newer_than(saved)
    needs_repair = broken or _taken_back(log, goal, state.step) or any(doubts(store, state))
    if is_same and not (declines or needs_repair):
        return []
    goes_back = any(each.step > saved and each not in broken for each in state.checkpoints)
    same = last_same_step(state.all_amendments, amendments)
    last = saved if goes_back else min(state.step, same)
    entry = Rewound(last, f"Recovered at step {saved}.", settles=True)
    changes = [f"Gave up the steps after {last}."] if last < state.step else []
    if later := [each.step for each, _ in saved_past_the_log(store, state)]:
        changes.append(f"Passed over what was saved after the log's end, up to step {max(later)}.")
    return changes + _adopt(log, entry, replace(fold(state, entry), amendments=amendments), goal)


def _go_forward(log: RunLog, goal: _Goal, chosen: Candidate, lost: Sequence[Fault]) -> list[str]:
    """Goes on from a checkpoint that the log doesn't lead to, with the history that it is of."""
    store, state, checkpoint = log.store, log.state, chosen.checkpoint
    partings = chosen.last_common_step(log), checkpoint.step, *(each.kept for each in lost)
    common = max(state.first_step, min(partings))
    if common == checkpoint.step and log.digest_of(common) not in (None, checkpoint.digest):
        raise Damaged(
            f"The checkpoint {store.path(checkpoint.folder)} has another digest than the log has "
            f"for step {common}, so one of the two is wrong. Choose an earlier one with --step."
        )
    reason = f"Recovered from the checkpoint of step {checkpoint.step}."
    entry = Rewound(common, reason, settles=True)
    own = fold(state, entry)
    if chosen.described:
        new = fold(chosen.described, Rewound(checkpoint.step, settles=True))
        new = _with_checkpoints_of_both(own, _with_retention_of_both(own, new, chosen), goal)
        new = replace(new, start=own.start)
    elif common < checkpoint.step:
        new = fold(replace(state, voided=(), damaged=()), replace(entry, found=checkpoint))
        new = replace(new, voided=own.voided, damaged=own.damaged)
    else:
        new = own
    new = replace(new, amendments=_amendments_for(log, goal, chosen.described or state))
    records = tuple(chosen.rewound_steps(log, common)[-_MOST_RECORDS:])
    unrecorded = records[0].step - 1 if records else checkpoint.step
    changes = _adopt(log, replace(entry, found=checkpoint, records=records or UNSET), new, goal)
    if common < unrecorded:
        changes.append(f"The log has no record of steps {common + 1} to {unrecorded}.")
    if records:
        changes.append(f"Took back the rewound steps up to {checkpoint.step}.")
    return changes or [reason]


def _with_retention_of_both(own: RunState, new: RunState, chosen: Candidate) -> RunState:
    """`new`, keeping for good all that either state does. The later one's settings hold."""
    earlier, later = (new, own) if chosen.last_kept else (own, new)
    if not (new.current and later.current and earlier.retention and later.retention):
        return new
    pinned = {*later.retention.pinned, *earlier.retention.pinned}
    if earlier.retention.keep_every != later.retention.keep_every:
        pinned.update(each.step for each in kept_for_good(earlier))
    retention = replace(later.retention, pinned=tuple(sorted(pinned)))
    current = replace(new.current, retention=retention, settings=later.current.settings)
    return replace(new, current=current)


def _with_checkpoints_of_both(own: RunState, new: RunState, goal: _Goal) -> RunState:
    """`new`, with the log's checkpoints too. Its own may have been deleted since, or yet arrive."""
    whole = tuple(filter(goal.candidates.is_whole, new.checkpoints))
    awaited = sorted(kept_for_good(new).difference(whole), key=_in_order)
    return replace(
        new,
        checkpoints=own.checkpoints + whole,
        voided=own.voided + new.voided,
        damaged=(*own.damaged, *new.damaged, *awaited),
    )


def _broken(state: RunState, goal: _Goal) -> set[Checkpoint]:
    return {each for each in state.checkpoints if not goal.candidates.is_whole(each)}


def _taken_back(log: RunLog, goal: _Goal, through: int) -> list[Checkpoint]:
    """The mended checkpoints up to a step, and the voided ones that led to the goal."""
    chain = goal.chosen.manifest.chain if goal.chosen else ()
    voided = [each for each in chain if each in log.state.voided]
    last = min(through, goal.step)
    return goal.candidates.mended(last) + _undone(log, goal, last) + voided


def _undone(log: RunLog, goal: _Goal, through: int) -> list[Checkpoint]:
    """The voided checkpoints up to a step that the goal's history had kept for good."""
    then = goal.chosen.described if goal.chosen and goal.chosen.last_kept else None
    lasting = kept_for_good(then).intersection(log.state.voided) if then else set()
    saved_again = {each.step for each in log.state.full_checkpoints}
    found = (c for c in lasting if c.step < goal.step and c.step not in saved_again)
    whole = {c for c in found if c.step <= through and goal.candidates.is_whole(c)}
    return sorted(whole.union(goal.candidates.left_voided(through)), key=_in_order)


def _adopt(log: RunLog, entry: Rewound, new: RunState, goal: _Goal) -> list[str]:
    """Appends `entry` with the `new` state, in which the run resumes from the goal."""
    store, old, latest = log.store, log.state, goal.checkpoint
    broken, taken_back = _broken(new, goal), _taken_back(log, goal, entry.step)
    kept = sorted({*new.checkpoints, *taken_back} - broken - {latest}, key=_in_order)
    kept += [latest] if latest else []
    voided = [c for c in dict.fromkeys(new.voided) if c not in kept]
    damaged = [c for c in (*new.damaged, *new.checkpoints) if c not in kept and c not in voided]
    mended = [each for each in kept if each in old.damaged]
    undone = [
        each
        for each in _undone(log, goal, goal.step)
        if each in kept and each not in new.checkpoints
    ]
    # A later generation has dropped any pin that one of them had.
    unpinned = (
        c.step for c in mended + undone if not c.is_increment and c.generation < old.generation
    )
    chosen = [latest.step] if latest and latest not in new.checkpoints else []
    outdated = last_generation(store)
    new = replace(
        fold(new, Pinned((*unpinned, *chosen))),
        checkpoints=tuple(kept),
        voided=tuple(voided),
        damaged=tuple(dict.fromkeys(damaged)),
        generation=max(new.generation, old.generation, outdated),
        outdated=outdated,
    )
    parts: list[Checkpoint] = []
    for each in kept:  # The log may never have known the checkpoints that an increment is built on.
        with suppress(Damaged):
            parts += read_manifest(store, each).chain if each.is_increment else ()
    entry = replace(entry, outdated=outdated if goal.named else 0)
    _append(log, replace(entry, adopted=with_needed(new, parts)))
    return [*_amendments_in_words(old, new), *_checkpoints_in_words(broken, mended, undone)]


def _unmark(log: RunLog) -> list[str]:
    """Takes a rewind's marks off all that the run now keeps."""
    store = log.store
    marked = [folder for folder in kept_folders(log.state) if VOIDED in store.files(folder)]
    rewound = [folder for folder in sorted(marked) if not is_marked_wrong(store, folder)]
    for folder in rewound:
        store.delete(f"{folder}/{VOIDED}")
    return [f"Took a rewind's mark off {count(len(rewound), 'folder')}."] if rewound else []


def _amendments_in_words(old: RunState, new: RunState) -> Iterator[str]:
    ours, theirs = old.all_amendments, new.all_amendments
    yield from (f"Took up: {each.describe()}" for each in theirs if each not in ours)
    yield from (f"Dropped: {each.describe()}" for each in ours if each not in theirs)


def _checkpoints_in_words(
    broken: set[Checkpoint], mended: list[Checkpoint], undone: list[Checkpoint]
) -> Iterator[str]:
    for words, found in (
        ("Set aside the missing or damaged", broken),
        ("Took back the mended", mended),
        ("Took back an undone rewind's", undone),
    ):
        if steps := sorted({each.step for each in found}):
            yield f"{words} checkpoints of steps {', '.join(map(str, steps))}."


def _in_order(checkpoint: Checkpoint) -> tuple[int, int, bool]:
    return *checkpoint.place, not checkpoint.is_increment


def _append(log: RunLog, entry: Entry) -> None:
    if not log.append(entry):
        raise Unavailable(f"Something is writing to {log.store.url}. Stop it, and recover again.")
