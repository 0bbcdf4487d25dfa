"""Brings a restored run's log into line with its checkpoints. It deletes nothing."""

import operator
import shlex
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from os import PathLike
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from samebits.audit.given_inputs import brought_inputs
from samebits.audit.status import Run
from samebits.compat.stated_amendments import Bring, why_not_the_same
from samebits.config import Cluster, Overrides
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history.adoption import Goal, append_alone, keep_the_log, take_up
from samebits.history.candidates import Brought, Candidate, Candidates, find_candidates
from samebits.history.repairs import (
    give_up_descriptions,
    rebuild_descriptions,
    rebuild_frozen_shards,
    restore_files,
)
from samebits.history.rewind import skip_damaged
from samebits.job import Job
from samebits.store import Store, open_store
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.folders import (
    committed_checkpoints,
    list_folders,
)
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.checkpoints.manifests import PENDING, VOIDED
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.fed_rows import LoggedRows, given_up_rows, lost_rows_in_words
from samebits.store.log.entries import Amended, Rewound, RowsLost, RunState
from samebits.store.log.lease import require_idle
from samebits.store.log.records import last_index
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import newest_with_a_manifest
from samebits.store.restores.incoming import finish_incoming
from samebits.store.restores.intents import (
    Outcome,
    delete_intent,
    evidence_in,
    outcome_of,
    read_intents,
    supersede_intent,
)
from samebits.store.restores.lost_amendments import amendment_intents, newest_witness
from samebits.store.restores.lost_evidence import evidence_intents, in_words, repetition_of
from samebits.store.restores.marks import is_marked_wrong
from samebits.store.restores.void_notes import finish_intent, first_found, has_fault, lost_faults
from samebits.text import count
from samebits.trust.faults import Fault, Gap, joined


class Recovery(Struct, frozen=True):
    """Training will resume from the checkpoint of `step`. `changes` says what was done for that."""

    step: int
    changes: tuple[str, ...]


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
    store: Store,
    step: int | None,
    bring: Bring | None = None,
    fetch: Callable[[RunLog], Brought] | None = None,
) -> Recovery:
    """`recover` for a run that no host leads.

    Once the log can be read, a restore may `fetch` its backup's checkpoints.
    """
    claim_checkpoints(store)
    finish_incoming(store)
    stored = committed_checkpoints(store, list_folders(store))
    descriptions = list(filter(None, (intact_description(store, each) for _, each in stored)))
    repairs = list(restore_files(store, descriptions))
    if last_index(store) < 0 and descriptions and (start := descriptions[0].state.start):
        append_alone(RunLog(store), start)
        repairs.append("Began a new log, since there was none.")
    try:
        repairs += _finish_intents(store)
        if step and not fetch and all(folder.step != step for folder in list_folders(store)):
            steps = ", ".join(map(str, sorted({each.step for each, _ in stored}))) or "none"
            raise Refused(f"{store.url} has no whole checkpoint of step {step}. It has: {steps}.")
        repairs += [f"Skipped: {problem}" for problem in skip_damaged(store.url)]
        recovery = _choose_and_go_on(store, step, bring, fetch)
    except (Refused, Damaged) as error:
        if not repairs:
            raise
        raise type(error)(
            "\n  ".join([f"{error} These repairs were made first:", *repairs])
        ) from None
    return replace(recovery, changes=(*repairs, *recovery.changes))


def _choose_and_go_on(
    store: Store, step: int | None, bring: Bring | None, fetch: Callable[[RunLog], Brought] | None
) -> Recovery:
    """`bring` is None unless the user has stated that the amendments are the same."""
    log = RunLog.open(store.url)
    brought = fetch(log) if fetch else None
    changes = list(rebuild_descriptions(log))
    found = find_candidates(log, brought)
    changes += rebuild_frozen_shards(log, found)
    lost = lost_faults(store, log.state, newest_with_a_manifest(store, log.state))
    state = log.state
    for fault in lost:
        state = fold(state, _void_for(state, fault))
    faults = [*first_found(store, log.state), *lost]
    candidates = Candidates(log, state, found, faults, brought)
    chosen = candidates.choose(step, bring is not None)
    witness = newest_witness(store, log.state)
    goal = Goal(candidates, chosen, step is not None, witness)
    if chosen and not candidates.is_the_logs(chosen.checkpoint):
        _require_known_amendments(log, state, candidates, chosen, bring)
        changes += _repeat_voids(log, [fault for fault in lost if chosen.follows(fault)])
        changes += take_up(log, goal, chosen, lost)
        changes += _repeat_voids(log, faults)
    else:
        changes += _repeat_voids(log, lost)
        changes += keep_the_log(log, goal)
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
        append_alone(log, repetition_of(entry, log.state))
        delete_intent(log.store, intent)
        yield f"Logged that {in_words(entry)}."


def _give_up_lost_rows(log: RunLog) -> Iterator[str]:
    """Logs which saved steps have lost a feed's rows, so that `verify` and `backup` pass again."""
    if not (state := log.state).fed:
        return
    problems = LoggedRows.of(log.steps(), state).problems(log.store)
    lost = joined(Gap(step, step) for step, _ in problems if step and step <= state.saved)
    if lost != given_up_rows(log.history(), state.saved):
        append_alone(log, RowsLost(lost))
        yield lost_rows_in_words(lost) if lost else "Took back the rows that had been lost."


def _left_behind(log: RunLog, goal: Goal) -> Iterator[str]:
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
            append_alone(log, entry := _void_for(log.state, fault))
            yield f"{entry.reason} {fault.advice}" if fault.hosts else entry.reason


def _unmark(log: RunLog) -> list[str]:
    """Takes the marks of rewinds and of unfinished saves off all that the run now keeps."""
    store = log.store
    files = {folder: store.files(folder) for folder in kept_folders(log.state)}
    for folder in (each for each in files if PENDING in files[each]):
        store.delete(f"{folder}/{PENDING}")
    marked = [folder for folder in files if VOIDED in files[folder]]
    rewound = [folder for folder in sorted(marked) if not is_marked_wrong(store, folder)]
    for folder in rewound:
        store.delete(f"{folder}/{VOIDED}")
    return [f"Took a rewind's mark off {count(len(rewound), 'folder')}."] if rewound else []
