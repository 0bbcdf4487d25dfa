"""What a run's log has against a state that has left the run, by a fork or a rewind. No I/O.

Such a state is known by its step and digest, so no lost entry hides it. It is unproven, never known
to be wrong: the log may have lost the redo that agreed.
"""

from collections.abc import Iterable, Sequence

from samebits.results.record import StepRecord
from samebits.store.log.entries import Rewound, RunState, Steps
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import Record
from samebits.store.log.steps import with_lost_rewinds
from samebits.trust.authors import steps_of
from samebits.trust.faults import Gap, share_cores
from samebits.trust.rechecks import ANY_MACHINE
from samebits.trust.spans import between
from samebits.trust.suspicions import not_rechecked
from samebits.trust.unproven import why_unproven


def digests_in(record: Record, step: int) -> set[str]:
    """The digests that an entry gives a step of the run."""
    entry = record.entry
    claims: Sequence[StepRecord | Checkpoint] = record.state.checkpoints if record.state else ()
    if isinstance(entry, Steps | Rewound):
        claims = [*claims, *(entry.records or ())]
    return {each.digest for each in claims if each.step == step}


class Departed:
    """Follows a log for the state that has `digest` after `step`.

    `shared` is the last step that led to it, of those that the run still has, or None if no entry
    has that state. `reason` says why the later ones, which no recheck can reach, are unproven.
    `rewound` has those of them that none had proved, by machine.
    """

    def __init__(self, history: Iterable[Record], step: int, digest: str) -> None:
        self.shared: int | None = None
        self.reason: str | None = None
        self._step = step
        self.rewound: tuple[Gap, ...] = ()
        before = RunState()
        for record in with_lost_rewinds(history):
            if self.shared is not None and isinstance(record.entry, Rewound):
                self.reason = self.reason or self._on_rewind(record.entry, before, self.shared)
                self.shared = min(self.shared, record.entry.step)
            if self.shared is not None and record.state:
                self.reason = self.reason or self._on_state(record, before, self.shared)
            if digest in digests_in(record, step):
                self.shared = step
                self.reason = None
                self.rewound = ()
            before = record.state or before

    def _on_rewind(self, entry: Rewound, before: RunState, shared: int) -> str | None:
        rewound = between(steps_of(before, [ANY_MACHINE]), entry.step + 1, shared)
        self.rewound += not_rechecked(rewound, before)
        reason = None if entry.fault else why_unproven(before, shared, after=entry.step)
        return reason and f"that step was rewound when {reason}"

    def _on_state(self, record: Record, before: RunState, shared: int) -> str | None:
        state = record.state
        if not state or shared == self._step:
            return None
        repeats = isinstance(record.entry, Rewound) and record.entry.repeats
        for fault in state.checks.faults:
            # A restored log may repeat a void that came before this state was saved.
            is_earlier = fault in before.checks.faults or (repeats and self._step > fault.last)
            if fault.kept <= shared and not is_earlier:
                return f"a wrong result has voided that step. {fault.text}"
        for author in {gap.machine for gap in self.rewound}:
            has_passed_sweeps = state.checks.machines.get(author, 0) > shared
            for name, generation in state.rechecks.accused.items():
                is_meant = ANY_MACHINE in (name, author) or share_cores(name, author)
                is_new = generation != before.rechecks.accused.get(name)
                if is_meant and is_new and not has_passed_sweeps:
                    return f"that step was rewound, and {name or 'a machine'} has been suspected."
        return None
