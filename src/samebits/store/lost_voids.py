"""A log from before a void still keeps the wrong steps. It makes up for that at a start."""

from contextlib import suppress

from msgspec.structs import replace

from samebits.errors import Damaged
from samebits.store.checkpoints import MANIFEST
from samebits.store.entries import Checkpoint, Rewound, RunState
from samebits.store.faults import Fault
from samebits.store.files import Store
from samebits.store.folders import is_voided
from samebits.store.log import RunLog
from samebits.store.void_notes import is_in_doubt, lost_faults

_IS_OLDER = "The log is from an older backup"


def faults_to_repeat(log: RunLog) -> list[Fault]:
    """If a void marked any checkpoint that the log keeps, it marked the newest that is left."""
    store, kept = log.store, reversed(log.state.checkpoints)
    newest = next((c for c in kept if MANIFEST in store.files(c.folder)), None)
    return lost_faults(store, log.state, newest)


def repeat_void(log: RunLog, fault: Fault) -> str | None:
    """Voids this log's own steps for it. Returns what to tell the user, unless the log changed."""
    state = log.state
    kept = _last_sound(state, fault)
    later = tuple((c.step, c.generation) for c in state.checkpoints if c.step > kept)
    here = replace(
        fault,
        kept=kept,
        last=state.step,
        checkpoints=later,
        set_aside=later,
        ended=max(fault.ended, state.generation),
    )
    reason = f"{_IS_OLDER}, and lacks a void of the steps after {fault.kept}: {fault.text}"
    if fault.apart:
        reason = f"{_found_apart(fault)} This log keeps its own steps up to {kept}."
    entry = Rewound(kept, reason, fault=here, settles=True, repeats=True, outdates=fault.ended)
    if not log.append(entry):
        log.refresh()
        return None
    return f"{reason} {fault.advice}" if fault.hosts else reason


def lost_rewind(log: RunLog) -> str | None:
    """What to tell the user of one. It may be the very thing that the restore was to undo."""
    state = log.state
    revived = state.current and state.current.revived  # Its mark goes with the first sweep.
    with suppress(Damaged):
        if state.latest and not revived and is_voided(log.store, state.latest.folder):
            lacks = f"lacks a rewind that gave up step {state.saved}"
            return f"{_IS_OLDER}, and {lacks}. The run keeps it."
    return None


def require_no_fault(store: Store, state: RunState, kept: Checkpoint) -> None:
    """For a reader, which can't void it again."""
    for fault in reversed(lost_faults(store, state, kept)):
        step = _last_sound(state, fault)
        if step < kept.step or is_in_doubt(store, state, fault, kept.step):
            problem = f"was voided by an entry that this log lacks: {fault.text}"
            repair = f"goes back to step {step}"
            if fault.apart:
                problem = f"may have a wrong host's work. {_found_apart(fault)}"
                repair += ", and compares the steps before it"
            raise Damaged(
                f"The checkpoint {store.path(kept.folder)} {problem} Restore a newer log, or "
                f"train, which {repair}."
            )


def _found_apart(fault: Fault) -> str:
    return f"{_IS_OLDER}. The run went back after it, and then had a void: {fault.text}"


def _last_sound(state: RunState, fault: Fault) -> int:
    """A fork can't go back past its first checkpoint."""
    first = min((c.step for c in state.checkpoints if state.origin), default=0)
    return max(first, min(fault.kept, state.step))
