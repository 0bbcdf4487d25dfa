"""Reads one run's log and folders for what they have against a state that a child took from it."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cached_property

from msgspec.structs import replace

from samebits.compat.old_endings import with_dropped_endings
from samebits.errors import Damaged, Refused, SamebitsError
from samebits.store.backends.files import Store, open_store
from samebits.store.checkpoints.folders import checkpoint_in, list_folders, saved_past_the_log
from samebits.store.checkpoints.manifests import VOIDED
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.evidence.findings import doubt_from_a_finding, unlogged_findings
from samebits.store.evidence.objections import Objection, Origin, suspects_in
from samebits.store.log.entries import (
    Ended,
    Entry,
    Readmitted,
    Redone,
    Rewound,
    RunState,
    SelfTestFailed,
    Unproven,
)
from samebits.store.log.parts import checkpoint_folder
from samebits.store.log.records import Flaw, Record, has_entry, last_index, read_record
from samebits.store.log.run_log import RunLog
from samebits.store.log.step_search import step_record
from samebits.store.log.survey import last_good_state, survey
from samebits.store.restores.intents import Outcome
from samebits.store.restores.lost_evidence import unlogged_evidence
from samebits.store.restores.marks import is_marked_wrong
from samebits.store.restores.void_notes import has_fault, lost_faults, noted_faults
from samebits.trust.departed import Departed, digests_in
from samebits.trust.faults import Fault, Gap, share_cores
from samebits.trust.rechecks import ANY_MACHINE, Rechecks
from samebits.trust.suspicions import not_rechecked, suspicion_of
from samebits.trust.unproven import why_unproven

Histories = dict[str, list[Record]]  # of runs, by their places
_NOTES_PATIENCE = 1.0


def _open_parent(url: str) -> RunLog:
    try:
        return RunLog.open(url)
    except Refused:
        if last_index(open_store(url)) >= 0:
            raise
    raise Refused(f"There is no run in {url}.")


def _is_evidence(entry: Entry) -> bool:
    """Whether it can leave a step unproven that was not."""
    if isinstance(entry, Ended):
        return entry.outcome == "failed"
    return isinstance(entry, Readmitted | SelfTestFailed | Redone | Unproven | Rewound)


class ParentRun:
    """The run that has an origin. `unread` says what kept some of it from being read."""

    def __init__(
        self,
        origin: Origin,
        child: Store,
        children: Sequence[Rechecks],
        noted: Sequence[Objection],
        histories: Histories,
    ) -> None:
        """`children` has the rechecks of the `child`, and of the runs that began from it.

        `noted` has what is in their notes.
        """
        self._origin, self._child = origin, child
        self._read_before = histories.setdefault(origin.url, [])
        self.unread: SamebitsError | None = None
        self._log: RunLog | None = None
        with suppress(Damaged):  # `_history` then reads what is left of it.
            self._log = _open_parent(origin.url)
        self.store = self._log.store if self._log else open_store(origin.url)
        self.state = self._log.state if self._log else last_good_state(self._history)
        if origin.spec and self.state.start and self.state.start.spec != origin.spec:
            raise Refused(f"{origin.url} holds another run now.")
        self._digest = origin.digest or ""
        if origin.step and not origin.digest:
            self._digest = self._digest_at(read_record(child, 0).time)
        self._forgotten = [
            each
            for each in noted
            if each.digest == self._digest and each.entry and not has_entry(self.store, *each.entry)
        ]
        self._lost_suspects = {name for each in self._forgotten for name in each.suspects}
        self._suspects = sorted({*suspects_in(children), *self._lost_suspects})
        replays = tuple(x for each in children for x in each.replayed.get(self._digest, ()))
        self._replays = RunState(rechecks=Rechecks(replays))

    def objections(self) -> Iterator[Objection]:
        if not self._origin.step:
            return
        shared, reason, _ = self._departed
        if reason and self._left_behind:
            yield self._objection(reason, self._left_behind)
        elif reason := self._logged_doubt() or self._noted_doubt():
            yield self._objection(reason)
        elif shared is None and self._forgotten:  # It must first get to that state again.
            yield from (replace(each, steps=()) for each in self._forgotten)
        elif steps := self._of_the_childs_suspects(shared):
            first = min(steps)
            name = first.machine or "a machine"
            reason = f"{name} computed step {first.first}, and has been suspected since."
            yield self._objection(reason, steps, parents=False)

    def named(self, objections: list[Objection], lifted: set[str]) -> list[Objection]:
        """Gives its `objections` their name. If it has none, all its evidence is `lifted`.

        A log's verdict on a state can only get worse by an entry with evidence. So one that is
        lifted by its name never takes a later one with it.
        """
        rechecks = self.state.rechecks
        if not (rechecks.accused or rechecks.agreements or rechecks.suspicions):
            return objections
        names = [each.hash[:16] for each in self._history if _is_evidence(each.entry)]
        if self.unread or self._forgotten or not names:
            return objections
        if not any(each.parents for each in objections):
            lifted.update(names)
        if self._noted_doubt() or unlogged_findings(self.store, self.state):
            return objections
        return [replace(each, name=names[-1]) if each.parents else each for each in objections]

    def _objection(
        self, reason: str, steps: tuple[Gap, ...] = (), parents: bool = True
    ) -> Objection:
        origin = self._origin
        text = f"it goes on from step {origin.step} of {origin.url}, where {reason}"
        found = Objection(text, origin.url, origin.step, self._digest, steps, parents)
        suspects = set(self._lost_suspects)
        if parents:
            suspects.update(suspects_in([self.state.rechecks]) or [ANY_MACHINE])
        entries = [each.entry for each in self._forgotten]
        if parents and self._log:
            entries.append((self.state.entries - 1, self._log.head))
        return replace(found, suspects=tuple(sorted(suspects)), entry=next(iter(entries), None))

    @cached_property
    def _left_behind(self) -> tuple[Gap, ...]:
        """The steps that the parent has rewound, and that no replay has proved."""
        shared, _, rewound = self._departed
        unnamed = [gap for gap in rewound if gap.machine == ANY_MACHINE]
        guesses = (replace(gap, machine=x) for gap in unnamed for x in self.state.rechecks.accused)
        whole = Gap((shared or 0) + 1, self._origin.step)
        return not_rechecked([whole, *rewound, *guesses], self._replays)

    def _of_the_childs_suspects(self, shared: int | None) -> tuple[Gap, ...]:
        """The steps that the child's evidence would leave unproven, if it were the parent's."""
        if not self._suspects:
            return ()
        last = min(self._origin.step if shared is None else shared, self.state.step)
        steps = list(suspicion_of(replace(self.state, step=last), self._suspects, "").steps)
        for gap in self._departed[2]:
            if any(share_cores(gap.machine, name) or not name for name in self._suspects):
                steps.append(gap)
        return not_rechecked(steps, self._replays)

    @cached_property
    def _history(self) -> list[Record]:
        if self._log:
            with suppress(Damaged):
                self._log.extend_history(self._read_before)
                return list(self._read_before)
        found = survey(self.store)
        self.unread = next((Damaged(x.problem) for x in found if isinstance(x, Flaw)), None)
        return [record for record in found if isinstance(record, Record)]

    def _digest_at(self, time: float) -> str:
        earlier = (record for record in reversed(self._history) if record.time <= time)
        for record in earlier:
            for digest in digests_in(record, self._origin.step):
                return digest
        raise Refused(f"{self.store.url} has no record of its step {self._origin.step} of then.")

    @cached_property
    def _departed(self) -> tuple[int | None, str | None, tuple[Gap, ...]]:
        """The origin's `shared`, `reason` and `rewound`, as `Departed` has them."""
        step, state = self._origin.step, self.state
        if any((each.step, each.digest) == (step, self._digest) for each in state.checkpoints):
            return step, None, ()
        went_back = state.voided or state.checks.faults or state.lost or state.outdated
        if not (went_back or state.rechecks.accused) and self._digest_now == self._digest:
            return step, None, ()  # This saves reading the whole of a long log.
        departed = Departed(self._history, step, self._digest)
        return departed.shared, departed.reason, departed.rewound

    @cached_property
    def _digest_now(self) -> str | None:
        if self._log and self._origin.step <= self.state.step:
            with suppress(Damaged):  # `_history` tells of it.
                record = step_record(self._log, self._origin.step)
                return record.digest if record else None
        return None

    def _is_another_run(self) -> bool:
        """For a log with no record of the origin, whether it is more than an older backup."""
        if self._origin.step <= self.state.step:
            return self._digest_now is not None
        return any(each.time > read_record(self._child, 0).time for each in self._history[:1])

    def _logged_doubt(self) -> str | None:
        state, shared = with_dropped_endings(self.store, self.state), self._departed[0]
        if shared is not None:
            return why_unproven(state, shared) or doubt_from_a_finding(self.store, state, shared)
        lost = "a restore has lost that step, and there has been"
        if faults := state.checks.faults:
            return f"{lost} a void. {faults[-1].text}"
        if state.rechecks.accused:
            return f"{lost} a wrong result."
        if not self.unread and (not self._origin.spec or self._is_another_run()):
            self.unread = Refused(f"{self.store.url} has no record of that state.")
        return why_unproven(state, self._origin.step)

    def _noted_doubt(self) -> str | None:
        """The same for a parent whose log was restored, by its intents and the notes of voids."""
        store = self.store.with_patience(_NOTES_PATIENCE)
        try:
            if evidence := unlogged_evidence(store, Outcome.PENDING, Outcome.LOST):
                return f"{evidence}, which its log lacks."
            for fault in self._noted_faults(store):
                if not self._was_redone(store, fault):
                    return f"a wrong result may have voided that step. {fault.text}"
            if self._was_rewound_in_lost_entries(store):
                return "that step was rewound after a wrong result, in entries that its log lacks."
        except SamebitsError as error:  # The disk of its checkpoints may be gone.
            self.unread = self.unread or Refused(str(error))
        return None

    def _was_rewound_in_lost_entries(self, store: Store) -> bool:
        """Whether only a mark tells of its rewind, and a machine has been suspected since."""
        if not (descent := self._origin.descent):
            return False
        place = self._origin.step, descent.saved_by
        folders = (checkpoint_folder(*place, is_increment) for is_increment in (False, True))
        if any(each.place == place for each in self.state.voided):
            return False
        marked = (folder for folder in folders if VOIDED in store.files(folder))
        if all(is_marked_wrong(store, folder) for folder in marked):  # A void has its note.
            return False
        later = (intact_description(store, x) for _, x in saved_past_the_log(store, self.state))
        states = [self.state, *(each.state for each in later if each)]
        generations = (each for state in states for each in state.rechecks.accused.values())
        return max(generations, default=-1) >= descent.saved_by

    def _noted_faults(self, store: Store) -> Iterator[Fault]:
        step, descent = self._origin.step, self._origin.descent
        if descent:
            yield from noted_faults(store, descent, step)
        lost = [each for each in lost_faults(store, self.state) if each.kept < step or each.apart]
        lost = [each for each in lost if not descent or descent.saved_by <= each.ended]
        if lost and self._has_the_origin():
            yield from lost

    def _has_the_origin(self) -> bool:
        return Departed(self._history, self._origin.step, self._digest).shared == self._origin.step

    def _was_redone(self, store: Store, fault: Fault) -> bool:
        """Whether it has had the same digest since `fault`. A folder may show that, or the log."""
        for folder in list_folders(store):
            if folder.step == self._origin.step and folder.generation > fault.ended:
                with suppress(Damaged):
                    saved, _ = checkpoint_in(store, folder.name)
                    if saved.digest == self._digest and not is_marked_wrong(store, folder.name):
                        return True
        return has_fault(self.state, fault) and (self._has_the_origin() or self._was_replayed())

    def _was_replayed(self) -> bool:
        return bool(self._departed[1]) and not self._left_behind
