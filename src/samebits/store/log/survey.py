"""Reads a log that may be damaged, entry by entry, and gives up on the damaged ones."""

from collections.abc import Iterable

from msgspec.structs import replace

from samebits.errors import Damaged, Refused
from samebits.store.backends.files import Store
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.hashed import format_of
from samebits.store.log.appending import claim_slot, head_is_stored, record_for
from samebits.store.log.entries import Rewound, RunState
from samebits.store.log.lease import require_no_other_release
from samebits.store.log.parts import Lost
from samebits.store.log.records import (
    Flaw,
    Record,
    entry_name,
    last_index,
    read_record,
    scan,
)
from samebits.store.log.rules import fold
from samebits.store.log.run_log import no_run
from samebits.store.restores.incoming import finish_incoming
from samebits.store.restores.intents import (
    Outcome,
)
from samebits.store.restores.void_notes import (
    finish_intents,
)
from samebits.trust.authors import steps_of
from samebits.trust.evidence import all_stored
from samebits.trust.rechecks import ANY_MACHINE
from samebits.trust.spans import between
from samebits.trust.suspicions import suspicion_of, with_suspicions

_FORMAT_WITH_INTENTS = 4  # which note a step's two results beside the checkpoints too


def survey(store: Store) -> list[Record | Flaw]:
    """Every entry that has not been given up as lost, or what is wrong with it."""
    entries = last_index(store) + 1
    if not entries:
        raise no_run(store)
    found = list(scan(store, entries))
    state = last_good_state(found)
    if isinstance(last := found[-1], Flaw) and last.intact:
        # One that skipped the entry before it doesn't follow that, if the store has it again.
        skipping = read_record(store, last.index)
        if skipping.state and not skipping.previous:
            state = skipping.state
    lost = [gap for gap in state.lost if gap.index + gap.count < entries]
    return list(scan(store, entries, lost)) if lost else found


def last_good_state(found: Iterable[Record | Flaw]) -> RunState:
    """The state after the last entry that an unbroken chain joins to a stored state."""
    state, joined = RunState(), False
    for record in found:
        if isinstance(record, Flaw) or (not record.state and record.index != state.entries):
            joined = False
        elif record.state:
            state, joined = record.state, True
        elif joined:
            state = fold(state, record.entry)
    return state


def skip_damage(store: Store, protocol: str | None = None) -> tuple[Flaw, ...]:
    """Appends an entry that gives up on the damaged ones, and returns what was wrong with them.

    The run goes on from the last state that is certain. Steps after it are done again.
    A caller that doesn't know the run to be idle gives its hosts' `protocol`.
    """
    finish_incoming(store)
    finish_intents(store, Outcome.PENDING)
    found = survey(store)
    entries = found[-1].index + 1
    flaws = tuple(flaw for flaw in found if isinstance(flaw, Flaw))
    if not flaws:
        return ()
    if protocol:
        require_no_other_release(store, protocol)
    state = last_good_state(found)
    if not state.entries:
        raise Damaged(f"{flaws[0].problem} No entry that describes the run is left.")
    # Any of the unreadable entries may have begun a generation, and a number is never used twice.
    unknown = sum(flaw.count for flaw in flaws if flaw.index >= state.entries)
    last_certain = state.entries - 1
    state = replace(state, entries=entries, generation=state.generation + unknown)
    if unknown:  # They may also have retired checkpoints.
        files = FileCheck(store, Depth.HEADERS)
        gone = [c for c in state.checkpoints if c != state.origin and not files.is_whole(c)]
        kept = tuple(c for c in state.checkpoints if c not in gone)
        state = replace(state, checkpoints=kept, damaged=(*state.damaged, *gone))
        if (format_of(store.read(entry_name(last_certain)) or b"") or 0) < _FORMAT_WITH_INTENTS:
            state = _with_redo_in_doubt(state)
    gaps = tuple(Lost(flaw.index, flaw.previous, flaw.count) for flaw in flaws)
    head = found[-1].hash if isinstance(found[-1], Record) else ""
    entry = Rewound(state.step, "damaged entries were skipped", gaps, settles=True)
    record = record_for(store, state, head, store.new_writer(), entry)
    if not (head_is_stored(store, state, head) and claim_slot(store, record)):
        raise Refused(f"Something is still writing to {store.url}. Stop it first.")
    return flaws


def _with_redo_in_doubt(state: RunState) -> RunState:
    """If steps were being redone, a lost entry may be the only record that one of them differed."""
    if not (state.live and state.position < state.step):
        return state
    state = all_stored(state)
    new = suspicion_of(state, [ANY_MACHINE], "the entry that told how their redo ended is lost")
    redone = between(steps_of(state, [ANY_MACHINE]), state.position + 1, state.step)
    found = *(state.rechecks.suspicions or ()), replace(new, steps=new.steps + redone)
    return replace(state, rechecks=with_suspicions(state.rechecks, found))
