"""Amendments that a restored log lacks.

Each checkpoint describes the amendments that the run had. Until one has followed an amendment,
its entry's intent stays beside the checkpoints.
"""

from collections.abc import Iterator
from contextlib import suppress
from operator import attrgetter

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.checkpoints.folders import all_past_the_log
from samebits.store.checkpoints.manifests import Manifest, has_the_amendments_of, manifest_name
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import Record, scan
from samebits.store.log.run_log import RunLog
from samebits.store.restores.intents import (
    Intent,
    Outcome,
    delete_intent,
    read_intents,
    sets_amendments,
    superseded_intents,
)
from samebits.store.restores.marks import is_voided


def lost_amendments(store: Store, state: RunState) -> Iterator[str]:
    """What shows that the log lacks one. A rewind keeps amendments, so what it voided counts."""
    for checkpoint, manifest in all_past_the_log(store, state):
        where = f"an amendment that the checkpoint of step {checkpoint.step} has."
        if description := intact_description(store, manifest):
            if _lacks(store, state, description.state) and not description.is_in_the_log(store):
                yield f"lacks {where}"
        elif has_the_amendments_of(state, manifest):
            continue
        elif manifest.amendments:
            yield f"lacks {where}"
        elif not (_accounts_for(store, state, manifest) or is_voided(store, state, checkpoint)):
            yield f"may lack {where}"
    for _, then in amendment_intents(store, state, Outcome.LOST):
        if then.all_amendments != state.all_amendments:
            yield f"lacks an amendment, or its undoing, that was logged at step {then.step}."
        if (last := then.latest) and _was_taken_back(store, state, last):
            yield f"lacks the recovery that took back the checkpoint of step {last.step}."


def newest_witness(store: Store, state: RunState) -> RunState | None:
    """The run's latest state past the log's end, if the log lacks its amendments."""
    past = (intact_description(store, manifest) for _, manifest in all_past_the_log(store, state))
    states = [each.state for each in past if each and not each.is_in_the_log(store)]
    chosen = [then for _, then in amendment_intents(store, state, Outcome.LOST)]
    # A recovery may shorten the log, but it raises `outdated`.
    newest = max(chosen + states, key=attrgetter("generation", "outdated", "entries"), default=None)
    if newest is None or newest.all_amendments == state.all_amendments:
        return None
    return newest if newest in chosen or _lacks(store, state, newest) else None


def _was_taken_back(store: Store, state: RunState, checkpoint: Checkpoint) -> bool:
    if checkpoint not in state.voided or store.size(manifest_name(checkpoint)) is None:
        return False
    return not is_voided(store, state, checkpoint)


def _lacks(store: Store, state: RunState, witness: RunState) -> bool:
    """Whether the log has other amendments than a later checkpoint, unless amended since."""
    if state.all_amendments == witness.all_amendments:
        return False
    logged = (intent for intent, _ in amendment_intents(store, state, Outcome.LOGGED))
    is_amended_since = any(each.order[0] >= witness.generation for each in logged)
    return not (is_amended_since and has_had(store, state, witness))


def has_had(store: Store, state: RunState, other: RunState) -> bool:
    """Whether the log that ends in `state` has, or once had, all of another state's amendments."""
    theirs = other.all_amendments

    def has_them(then: RunState | None) -> bool:
        return then is not None and then.all_amendments[: len(theirs)] == theirs

    if has_them(state):
        return True
    found = scan(store, state.entries, state.lost, packed=True) if state.amendments else ()
    return any(has_them(each.state) for each in found if isinstance(each, Record))


def amendment_intents(
    store: Store, state: RunState, *outcomes: Outcome
) -> Iterator[tuple[Intent, RunState]]:
    """The run's intents that set amendments, each with the state after its entry.

    A linked folder may still hold those of a run that was deleted.
    """
    for intent in read_intents(store, *outcomes):
        then = intent.record.state
        if then and then.start == state.start and sets_amendments(intent.record.entry):
            yield intent, then


def delete_described_amendments(store: Store, state: RunState) -> None:
    """Deletes the intents of the amendments that the last checkpoint describes."""
    if state.latest and (state.amendments or state.outdated):
        for intent, then in amendment_intents(store, state, Outcome.LOGGED, Outcome.LOST):
            if then.generation < state.latest.generation:
                delete_intent(store, intent)
        for intent in superseded_intents(store) if state.latest.generation > state.outdated else ():
            delete_intent(store, intent)


def _accounts_for(store: Store, state: RunState, manifest: Manifest) -> bool:
    """Whether the log knows how the state in a checkpoint with no description came about."""
    if manifest.generation == state.generation:  # An amendment begins only with a generation.
        return True
    if any(fault.voids(manifest.step, manifest.generation) for fault in state.checks.faults):
        return True
    with suppress(Damaged):
        return RunLog(store, state.entries).digest_of(manifest.step) == manifest.digest
    return False
