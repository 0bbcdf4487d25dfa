"""Failed self-tests and disputed steps that a restored log lacks.

Their entries have no note. Instead each keeps its intent until the run has no unproven step, and
none of its machines is in doubt. A run that began from another keeps them for good, since they also
bear on that one's steps.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from samebits.sources import Sources
from samebits.store.backends.files import Store
from samebits.store.log.description import read_sources
from samebits.store.log.entries import Redone, RunState, SelfTestFailed
from samebits.store.restores.intents import (
    Intent,
    Outcome,
    delete_intent,
    evidence_in,
    read_intents,
)
from samebits.trust.suspicions import two_results
from samebits.trust.unproven import why_unproven

Evidence = SelfTestFailed | Redone


def evidence_intents(store: Store, *outcomes: Outcome) -> Iterator[tuple[Intent, Evidence]]:
    """The intents with these outcomes that hold evidence, each with its entry."""
    for intent in read_intents(store, *outcomes):
        if entry := evidence_in(intent.record.entry):
            yield intent, entry


def unlogged_evidence(store: Store, *outcomes: Outcome) -> str | None:
    """What the first of those found, if there is one."""
    return next((in_words(entry) for _, entry in evidence_intents(store, *outcomes)), None)


def in_words(entry: Evidence) -> str:
    if isinstance(entry, SelfTestFailed):
        return entry.failed.cause
    return two_results(entry.disputed.step) if entry.disputed else ""


def repetition_of(entry: Evidence, state: RunState) -> Evidence:
    """The entry that gives a restored log this evidence. It voids nothing before a recheck."""
    if isinstance(entry, SelfTestFailed):
        test = entry.failed
        generation = min(test.generation, state.generation)
        step = min(test.step, state.saved)
        return SelfTestFailed(replace(test, generation=generation, step=step))
    if dispute := entry.disputed:
        dispute = replace(dispute, places=(), idle=(), agreed=False, confirmed=False, repeated=True)
    return Redone(disputed=dispute)


def delete_settled_evidence(store: Store, state: RunState) -> None:
    """Deletes the intents of the evidence in this state's log, once it casts no more doubt."""
    for intent, entry in evidence_intents(store, Outcome.LOGGED):
        hostnames: tuple[str, ...] = ()
        if isinstance(entry, SelfTestFailed):
            hostnames = (entry.failed.host.hostname,)
        elif dispute := entry.disputed:
            hostnames = dispute.doubted + dispute.authors
        if state.rechecks.doubted.intersection(hostnames):
            continue
        is_settled = intent.record.index < state.entries and not why_unproven(state, state.step)
        if is_settled and not began_from_a_run(store, state):
            delete_intent(store, intent)


def began_from_a_run(store: Store, state: RunState) -> bool:
    sources = read_sources(store, state.start) if state.start and not state.origin else Sources()
    return bool(state.origin or "weights_step" in sources.model)
