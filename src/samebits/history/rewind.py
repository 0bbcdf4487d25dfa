"""Takes a run back to an earlier step, or past damaged entries of its log."""

import operator
import warnings

from samebits.audit.status import Run
from samebits.cluster.protocol.terms import PROTOCOL
from samebits.errors import Refused
from samebits.history.interject import interject
from samebits.store import open_store
from samebits.store.checkpoints.folders import last_generation
from samebits.store.log.enclosures import files_named_in
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import skip_damage
from samebits.store.restores.agreement import require_current
from samebits.store.restores.incoming import finish_incoming
from samebits.store.restores.intents import Outcome
from samebits.store.restores.lost_amendments import lost_amendments
from samebits.store.restores.void_notes import finish_intents
from samebits.text import printable


def rewind(run: Run, step: int, reason: str = "") -> int:
    """Voids the steps and checkpoints after `step`. They stay on record, and nothing is deleted.

    Returns the step that training will resume from: that of the last checkpoint left, or 0.
    """
    finish_incoming(store := open_store(run))
    finish_intents(store, Outcome.PENDING)
    require_current(store, lost_amendments)  # A rewind would hide the checkpoints that show them.
    step = operator.index(step)

    def entry(run_log: RunLog) -> Rewound:
        state = run_log.state
        if not state.first_step <= step <= state.step:
            raise Refused(
                f"Can't rewind to {step}: the run has steps {state.first_step} to {state.step}."
            )
        if state.origin and all(checkpoint.step > step for checkpoint in state.checkpoints):
            raise Refused(f"This fork has no checkpoint left at or before step {step}.")
        outdated = last_generation(run_log.store)
        return Rewound(
            step, printable(reason), settles=True, outdated=outdated, reopens_voids=False
        )

    latest = interject(open_store(run), entry)[0].latest
    return latest.step if latest else 0


def skip_damaged(run: Run) -> list[str]:
    """Lets a run go on without its damaged log entries. Returns what was wrong with each."""
    store = open_store(run)
    flaws = skip_damage(store, PROTOCOL)
    specs = {f"specs/{name}" for name in store.files("specs")}
    if flaws and specs - files_named_in(RunLog(store).state):
        warnings.warn(
            "A skipped entry may have been an amendment, since specs/ holds a spec that the log "
            "lacks. `samebits verify` lists the amendments that hold. Give any other again before "
            "you train.",
            stacklevel=2,
        )
    return [flaw.problem for flaw in flaws]
