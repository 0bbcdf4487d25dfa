"""Evidence of a wrong result that releases up to 0.4.0 kept only in a job's ending.

Their next start or rewind dropped that ending from the state. It is still in the log, so readers
look for it there until a start of this release has logged it. The log doesn't say whether a user
went back far enough then. So the steps are unproven until a recheck agrees, or the user vouches.
"""

from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise

from msgspec.structs import replace

from samebits.compat.old_rechecks import ended_by_a_self_test, with_stored_suspicions
from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.hashed import format_of
from samebits.store.log.entries import Ended, Generation, Rewound, RunState, Saved, Steps, Unproven
from samebits.store.log.records import Record, election_slots, entry_name, read_record
from samebits.trust.evidence import all_stored
from samebits.trust.rechecks import LOGGED, Suspicion
from samebits.trust.suspicions import not_rechecked, renewed, with_suspicions
from samebits.trust.unproven import disputed_step, suspicions

_LAST_FORMAT = 3  # that of release 0.4.0


def with_dropped_endings(store: Store, state: RunState) -> RunState:
    """The state with the suspicions that it would have, if it had kept all such endings."""
    if state.rechecks.has_dropped_endings or not state.current or state.current.release:
        return state
    with suppress(Damaged):
        if (format_of(store.read(entry_name(0)) or b"") or 0) > _LAST_FORMAT:
            return state
    endings = _dropped_endings(store, state)
    found = [each for then, kept in endings for each in _left_of(then, kept, state) if each.steps]
    if not found:
        return state
    rechecks = with_stored_suspicions(state).rechecks
    rechecks = with_suspicions(rechecks, [*found, *(rechecks.suspicions or ())])
    return replace(state, rechecks=replace(rechecks, has_dropped_endings=True))


def _left_of(then: RunState, kept: int, now: RunState) -> Iterator[Suspicion]:
    """The suspicions of an earlier state, for the steps up to `kept` that are not proven since."""
    for suspicion in suspicions(then):
        left = renewed(suspicion, replace(then, step=min(kept, then.step)))
        steps, cleared = not_rechecked(left.steps, now), not_rechecked(left.cleared, now)
        yield replace(
            left, steps=steps, cleared=cleared, disputed=0, difference=LOGGED, dropped=True
        )


def _dropped_endings(store: Store, state: RunState) -> Iterator[tuple[RunState, int]]:
    """The state at each failure that was dropped, and the last step that all later rewinds kept."""
    kept = state.step
    dropped_by: RunState | None = None
    for record in _between_generations(store, state):
        then, entry = record.state, record.entry
        if then and isinstance(entry, Generation | Rewound):
            kept = min(kept, then.step)
            dropped_by = then
        elif then and isinstance(entry, Ended) and entry.outcome == "failed":
            is_dropped = dropped_by is not None and dropped_by.rechecks.suspicions is None
            if is_dropped and not then.rechecks.dispute:
                yield then, kept


def _between_generations(store: Store, state: RunState) -> Iterator[Record]:
    """Each generation's entry, and those since the last one's work, the newest first.

    It can't see past a damaged one, which `verify` reports.
    """
    elections = sorted({0, state.entries, *election_slots(store, state)}, reverse=True)
    for election, previous in pairwise(elections):
        for slot in range(min(election, state.entries - 1), previous, -1):
            try:
                record = read_record(store, slot)
            except Damaged:
                break
            if isinstance(record.entry, Steps | Saved):
                break
            yield record


def evidence_in_the_ending(state: RunState) -> Unproven | None:
    """The entry for evidence that an old release put only in an ending, which a start drops."""
    is_in_the_ending = state.ended and (disputed_step(state) or ended_by_a_self_test(state))
    if state.rechecks.suspicions is None and is_in_the_ending:
        return Unproven(all_stored(state).rechecks)
    return None
