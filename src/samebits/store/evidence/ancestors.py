"""What the runs that a run began from have against the state that it took from them.

A fork begins from its parent's checkpoint, and a run with `weights=RUN` from that run's weights.
A parent rechecks the steps that it has and doubts. Only the child's replay can prove those that the
parent has left behind, and those of a machine that only the child suspects.
The child's own note, which `store.children` keeps, has the evidence of a parent that is gone or was
restored. A note may be incomplete, so it can only count against the child.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cached_property

from msgspec import Struct
from msgspec.structs import replace

from samebits.compat.old_endings import with_dropped_endings
from samebits.errors import Damaged, Refused, SamebitsError
from samebits.store.backends.files import Store, open_store
from samebits.store.checkpoints.folders import checkpoint_in, list_folders, saved_past_the_log
from samebits.store.checkpoints.manifests import VOIDED
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.evidence.findings import doubt_from_a_finding, unlogged_findings
from samebits.store.hashed import decode_hashed
from samebits.store.log.description import read_sources
from samebits.store.log.entries import (
    Checkpoint,
    Descent,
    Ended,
    Entry,
    Readmitted,
    Redone,
    Rewound,
    RunState,
    SelfTestFailed,
    Unproven,
    checkpoint_folder,
)
from samebits.store.log.records import Flaw, Record, has_entry, last_index, read_record
from samebits.store.log.run_log import RunLog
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

OBJECTIONS = "sources/notes/objections.json"
Histories = dict[str, list[Record]]  # of runs, by their places
_NOTES_PATIENCE = 1.0


class Origin(Struct, frozen=True):
    """The state after `step` of the run at `url`. Releases up to 0.5.0 may have no `digest`.

    A user who has `accepted` it was warned that its run doesn't vouch for it.
    """

    url: str
    step: int
    digest: str | None
    spec: str | None = None
    descent: Descent | None = None
    accepted: bool = False


class Objection(Struct, frozen=True):
    """Why the state with `digest` after `step` of `run` is unproven.

    A replay of these `steps` on other machines lifts it. With no steps, only that run can.
    Unless it is the `parents` own, the child may train on. A user may have `accepted` it.
    That run had these `suspects` at this `entry` of its log, which is an index and a hash.
    If its log is the only ground, the objection has a `name`, that of its last evidence then.
    """

    text: str
    run: str
    step: int
    digest: str
    steps: tuple[Gap, ...]
    parents: bool = True
    accepted: bool = False
    suspects: tuple[str, ...] = ()
    entry: tuple[int, str] | None = None
    name: str = ""

    def describe(self) -> str:
        advice = " On another machine, `samebits train` of this run replays those steps."
        return self.text + advice if self.steps else self.text


class Noted(Struct, frozen=True):
    """A child's note: its origins, nearest first, and what their runs last had against them.

    Those runs were then searched for the steps of these `suspects` of the child.
    With the evidence of the `lifted` names in their logs, they have had nothing against it.
    """

    objections: tuple[Objection, ...] = ()
    origins: tuple[Origin, ...] = ()
    suspects: tuple[str, ...] = ()
    authors: tuple[str, ...] = ()  # the hostnames that are known to have trained those runs
    lifted: tuple[str, ...] = ()


def unproven_origins(
    store: Store,
    state: RunState,
    *,
    accepted: bool = False,
    moved: Sequence[str] = (),
    histories: Histories | None = None,
    lifted: set[str] | None = None,
) -> Iterator[Objection]:
    """What a run's origin, and that one's in turn, have against it.

    Unless the `accepted` are wanted too, it ends at a fork that was made from a named folder.
    The `moved` places, nearest first, replace the recorded ones. A caller that asks about many
    children of a run passes the same `histories` each time, so that its log is read only once.
    If it passes `lifted`, objections get their names, and that set those that no longer hold.
    It raises at its end if one of those runs can't be read whole. That is `Refused` if the run is
    gone from its recorded place, or is in another store.
    """
    histories = {} if histories is None else histories
    seen: set[Origin] = set()
    children: list[Rechecks] = []
    unread: SamebitsError | None = None
    places = iter(moved)
    told: set[str] = set()
    remembered: list[Objection] = []
    origin = origin_of(store, state)
    while origin and (accepted or not origin.accepted):
        if origin in seen:  # Another run has taken the parent's place.
            break
        seen.add(origin)
        place = next(places, "")
        children.append(state.rechecks)
        with suppress(Damaged):  # It matters only if the parent can't be read, as below.
            remembered += read_note(store).objections
        try:
            if not (place or is_in_the_same_store(origin.url, store.url)):
                raise Refused(f"{origin.url} is in another store.")
            there = replace(origin, url=place or origin.url)
            parent = _Parent(there, store, children, remembered, histories)
            found, problem = list(parent.objections()), parent.unread
            if lifted is not None and not problem:
                found = parent.named(found, lifted)
        except Refused as error:
            parent, found, problem = None, [], error
        noted = read_note(store) if problem else Noted()
        further = [each for each in noted.origins if each not in seen]
        for each in noted.objections:
            if not (each.parents and any(each.digest == x.digest for x in further)):
                found.append(replace(each, steps=()))  # No replay can lift it now.
        is_gone = isinstance(problem, Refused)
        if is_gone:
            found += _by_accused_authors(origin, noted, children)
        if any(each.accepted for each in seen):
            found = [replace(each, accepted=True) for each in found]
        for each in found:
            if each.text not in told and (accepted or not each.accepted):
                told.add(each.text)
                yield each
        if is_gone and place:  # The user has named a wrong place.
            problem = SamebitsError(str(problem))
        if problem and (not unread or isinstance(unread, Refused)):
            unread = problem
        origin = next(iter(further), None)
        if parent and not (origin and is_gone):
            store, state = parent.store, parent.state
            origin = origin_of(store, state)
    if unread:
        raise unread


def _by_accused_authors(
    origin: Origin, noted: Noted, children: Sequence[Rechecks]
) -> Iterator[Objection]:
    accused = {name for each in children for name in each.accused if name}
    for name in sorted(accused.difference(noted.suspects)):
        if any(share_cores(name, each) for each in noted.authors):
            text = f"{name} trained {origin.url}, which can't be read, and was suspected later."
            yield Objection(text, origin.url, origin.step, origin.digest or "", (), parents=False)


def suspects_in(runs: Sequence[Rechecks]) -> tuple[str, ...]:
    """The hostnames that these runs have ever accused, and both sides of an open dispute."""
    disputing = (name for run in runs for each in run.suspicions or () for name in each.suspects)
    return tuple(sorted({*disputing, *(name for run in runs for name in run.accused)}))


def read_note(child: Store) -> Noted:
    data = child.read(OBJECTIONS)
    return Noted() if data is None else decode_hashed(data, Noted, child.path(OBJECTIONS))[0]


def origin_of(store: Store, state: RunState) -> Origin | None:
    if not (start := state.start):
        return None
    if start.origin:
        if not (parent := start.parent):
            return None
        digest = start.origin.digest
        return Origin(parent.url, parent.step, digest, parent.spec, start.descent, parent.by_folder)
    sources = read_sources(store, start)
    model = sources.model
    if not model.get("weights_step"):
        return None
    return Origin(model["weights"], model["weights_step"], sources.weights_digest)


def doubt_about_rewound(log: RunLog, checkpoint: Checkpoint) -> str | None:
    """Why a checkpoint that the log has voided or rewound is unproven, if it is."""
    departed = Departed(log.history(), checkpoint.step, checkpoint.digest)
    state = with_dropped_endings(log.store, log.state)
    return departed.reason or why_unproven(state, departed.shared or 0)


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


class _Parent:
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
        self._digest = origin.digest or self._digest_at(read_record(child, 0).time)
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
                return self._log.digest_of(self._origin.step)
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


def is_in_the_same_store(parent: str, url: str) -> bool:
    """Whether a fork's parent is in the fork's own bucket, or both are on disk.

    A run may come from anyone, so it can't make its reader call a store other than its own.
    """
    return "\0" not in parent and _bucket_of(parent) == _bucket_of(url)


def _bucket_of(url: str) -> list[str]:
    """The bucket of a URL, which is empty for a directory."""
    return url.split("/")[:3] if "://" in url else []
