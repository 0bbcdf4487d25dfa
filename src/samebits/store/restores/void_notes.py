"""What voids and rewinds leave beside the checkpoints, for a log that is restored from before them.

Each void has a note in `checkpoints/.voids`. Each folder that was given up has a mark. Both
follow the log's entry, and until they are written its intent stands in for them.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace

from samebits.errors import Damaged, Full, Refused, SamebitsError, Unavailable
from samebits.store.backends.directory import mount_at
from samebits.store.backends.files import Store
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.folders import (
    Folder,
    checkpoint_in,
    list_folders,
    saved_past_the_log,
)
from samebits.store.checkpoints.links import claim_checkpoints, is_unclaimed
from samebits.store.checkpoints.manifests import MANIFEST, VOIDED
from samebits.store.checkpoints.self_description import intact_description
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.log.appending import is_marked
from samebits.store.log.entries import Rewound, RunState
from samebits.store.log.parts import Checkpoint, Descent
from samebits.store.log.records import Record, election_slots, entry_name, head_of, read_ahead
from samebits.store.restores.intents import (
    Intent,
    Outcome,
    claim_intent,
    close_intent,
    delete_intent,
    evidence_in,
    intent_name,
    is_taken,
    next_order,
    outcome_of,
    read_intent,
    read_intents,
    sets_amendments,
)
from samebits.store.restores.marks import RewindMark, as_rewind_mark
from samebits.trust.faults import Fault, share_cores

NOTES = "checkpoints/.voids"
_MARK_PATIENCE = 3.0


class _Note(Struct, frozen=True):
    """A void's `fault`, and the hashes of the entries of the `generations` that led to it.

    Numbers won't do, since a copy that was trained apart has the same ones. For each generation
    that computed none of the wrong steps, `common` has its last step that the run went on from.
    """

    fault: Fault
    generations: tuple[str, ...]
    common: dict[str, int] = {}

    def reaches(self, generation: str, step: int) -> bool:
        """Whether a log that ends at this generation and step is of the voided history."""
        return generation in self.generations and step <= self.common.get(generation, step)

    def doubts_what_was_rewound(self, generation: str) -> bool:
        """Whether its hosts were in doubt back to where that generation's steps were given up."""
        return bool(self.fault.hosts) and self.fault.kept <= self.common.get(generation, -1)


def notes_before_entry(store: Store, record: Record) -> tuple[list[Folder], Intent | None]:
    """Writes the record's intent, if it needs one. Also returns the folders that it gives up."""
    entry = record.entry
    if isinstance(entry, Rewound) and not entry.repeats:
        voided = _given_up(store, entry)  # Listed before the run can save anew.
        if voided or not entry.adopted:
            return voided, _write_intent(store, record, voided)
    needs_one = sets_amendments(entry) or evidence_in(entry)
    return [], _write_intent(store, record, []) if needs_one else None


def _given_up(store: Store, entry: Rewound) -> list[Folder]:
    """A recovery gives up what it voids, and if the user chose its step, all later folders too."""
    if not (new := entry.adopted):
        return [folder for folder in list_folders(store) if folder.step > entry.step]
    voided = {each.folder for each in new.voided} - kept_folders(new)
    folders = list_folders(store)
    return [f for f in folders if f.name in voided or (entry.outdated and f.step > new.saved)]


def notes_after_entry(
    store: Store, state: RunState, voided: Sequence[Folder] = (), intent: Intent | None = None
) -> None:
    """Writes notes and marks in place of the intent. The entry counts even if that fails."""
    with suppress(Refused, Unavailable):
        is_noted = _may_write_notes(store) and mark_voided(store, voided, state)
        if is_noted and intent:
            close_intent(store, intent)


def _may_write_notes(store: Store) -> bool:
    """Whether `checkpoints/` is this run's. A mark deletes nothing, so any folder may get one."""
    with suppress(Refused):
        if not is_unclaimed(store):
            claim_checkpoints(store)
            return True
    return False


def _write_intent(store: Store, record: Record, folders: Sequence[Folder]) -> Intent | None:
    """Stores the intent of a record. If another has the slot first, it finishes that.

    A disk of checkpoints that is full, or fails apart from the log's, must not keep a void out of
    the log, since the finding would then end with the job. The intent then goes beside the log.
    """
    if not (_may_write_notes(store) and record.state):
        return None
    if is_taken(store, record.index):  # A deposed writer may have listed its successor's folders.
        return None
    notes = tuple(encode_hashed(note)[0] for note in _missing_notes(store, record.state))
    intent = Intent(record, tuple(folders), notes)
    has_own_disk = not store.backend.remote and mount_at(Path(store.url, "checkpoints"))
    if has_own_disk:
        store = store.with_patience(min(store.patience, _MARK_PATIENCE))
    for beside_the_log in (False, True) if has_own_disk else (False,):
        intent = replace(intent, beside_the_log=beside_the_log)
        with suppress(Refused, Unavailable) if has_own_disk else suppress(Full):
            if sets_amendments(record.entry):
                intent = replace(intent, order=next_order(store))
            if (first := claim_intent(store, intent)) is not intent:
                finish_intent(store, first)
            break
    return intent


def finish_intent(store: Store, intent: Intent) -> bool:
    """Does what an intent's writer has yet to do, dead or alive. False if the marks must wait.

    The record names that writer, who so takes the entry for its own.
    """
    record, is_remote = intent.record, store.backend.remote
    if not (_may_write_notes(store) and record.state):
        return True
    slot, successor = entry_name(record.index), entry_name(record.index + 1)
    if outcome_of(store, intent) is Outcome.PENDING:
        store.claim(slot, encode_hashed(record)[0], successor)
    # Every host that starts comes here, and a bucket takes their writes to one name in turn.
    elif store.size(slot) is not None and not (is_remote and is_marked(store, record.index)):
        store.settled(slot, successor)
    outcome = outcome_of(store, intent)
    if outcome is Outcome.PENDING:  # The store has just lost the slot's entry.
        return False
    if outcome is Outcome.OVERTAKEN:
        delete_intent(store, intent)
    elif not evidence_in(record.entry):  # `lost_evidence` says when that may go.
        if not mark_voided(store, intent.folders, record.state, list(_notes_of([intent]))):
            return False
        close_intent(store, intent)
    return True


def finish_intent_after(store: Store, head: str) -> None:
    """Gives the slot after `head` to an intent's entry, which may have had it before a restore."""
    for beside_the_log in (False,) if store.backend.remote else (False, True):
        if intent := read_intent(store, intent_name(head, beside_the_log)):
            finish_intent(store, intent)


def finish_intents(store: Store, *outcomes: Outcome) -> None:
    for intent in read_intents(store, *outcomes):
        finish_intent(store, intent)


def mark_voided(
    store: Store, folders: Sequence[Folder], state: RunState, notes: Sequence[_Note] | None = None
) -> bool:
    """Writes these notes, or the missing ones, and marks the folders. Returns whether it could."""
    store = store.with_patience(min(store.patience, _MARK_PATIENCE))

    @cache
    def head() -> str:
        with suppress(Damaged):
            return head_of(store, state) or ""
        return ""

    def mark_for(folder: Folder) -> bytes:
        fault = next((f for f in state.checks.faults if folder.place in f.checkpoints), None)
        if fault:  # A copy may skip hidden files.
            return store.read(f"{NOTES}/{_name(fault)}") or b""
        with suppress(Damaged):
            checkpoint, _ = checkpoint_in(store, folder.name)
            return encode_hashed(RewindMark(checkpoint.manifest, state.entries, head()))[0]
        return b""

    def mark(folder: Folder) -> None:
        name, files = f"{folder.name}/{VOIDED}", store.files(folder.name)
        if MANIFEST not in files:
            return
        if VOIDED not in files:
            store.create(name, [mark_for(folder)])
        elif as_rewind_mark(store.read(name)):  # That rewind may have been undone since.
            store.delete(name)
            store.create(name, [mark_for(folder)])

    is_noted = False
    with suppress(SamebitsError):
        for each in _missing_notes(store, state) if notes is None else notes:
            store.create(f"{NOTES}/{_name(each.fault)}", [encode_hashed(each)[0]])
        is_noted = True
    with suppress(SamebitsError):
        store.each(mark, folders)
        return is_noted
    return False


def sound_notes(store: Store, but: Store) -> dict[str, bytes]:
    """The intact notes' files, by name, `but` for those that another store has."""
    notes = {}
    for name in sorted(set(store.files(NOTES)).difference(but.files(NOTES))):
        with suppress(Damaged):
            data = store.read(f"{NOTES}/{name}") or b""
            decode_hashed(data, _Note, name)
            notes[f"{NOTES}/{name}"] = data
    return notes


def lost_faults(store: Store, state: RunState, needed: Checkpoint | None = None) -> list[Fault]:
    """The voids that the log lacks, in order, as notes, later checkpoints and a mark show them.

    One that was found `apart`, in a history that had parted from this log's, voids no step here.
    But its hosts may have worked on them. The mark is that of the `needed` checkpoint.
    """
    logged = set(map(_name, state.checks.faults))
    lost: dict[str, Fault] = {}
    for _, manifest in saved_past_the_log(store, state):
        if description := intact_description(store, manifest):
            lost |= {_name(fault): fault for fault in description.state.checks.faults}
    notes = list(_notes_of(read_intents(store, Outcome.LOST)))
    notes += _read_notes(store, [name for name in store.files(NOTES) if name not in logged])
    for note in notes:
        shared = (each for each in _last_elections(store, state) if each in note.generations)
        is_apart = not note.reaches(next(shared, ""), state.step)
        lost[_name(note.fault)] = replace(note.fault, apart=is_apart)
    for note in _read_notes(store, [VOIDED], needed.folder) if needed else ():
        lost[_name(note.fault)] = replace(note.fault, apart=False)
    faults = (fault for name, fault in lost.items() if name not in logged)
    return sorted(faults, key=lambda fault: (fault.ended, -fault.kept))


def first_found(store: Store, state: RunState) -> list[Fault]:
    """Each void that the log or a note has, with the steps that it took when it was first found."""
    noted = (note.fault for note in _read_notes(store, store.files(NOTES)))
    return list({_name(fault): fault for fault in (*state.checks.faults, *noted)}.values())


def descent_of(store: Store, state: RunState, checkpoint: Checkpoint) -> Descent:
    return Descent(next(_last_elections(store, state), ""), state.step, checkpoint.generation)


def noted_faults(store: Store, descent: Descent, step: int) -> Iterator[Fault]:
    """The voids of the checkpoint of `step` that a fork took, whatever its parent's log says."""
    notes = list(_notes_of(read_intents(store, Outcome.PENDING, Outcome.LOST)))
    notes += _read_notes(store, store.files(NOTES))
    for note in notes:
        is_under = note.fault.kept < step and descent.saved_by <= note.fault.ended
        led_there = note.reaches(descent.election, min(step, descent.step))
        if is_under and (led_there or note.doubts_what_was_rewound(descent.election)):
            yield note.fault


def has_fault(state: RunState, fault: Fault) -> bool:
    return _name(fault) in map(_name, state.checks.faults)


def _missing_notes(store: Store, state: RunState) -> Iterator[_Note]:
    there = store.files(NOTES) if state.checks.faults else []
    if unnoted := [fault for fault in state.checks.faults if _name(fault) not in there]:
        elections = list(_intact(store, sorted(election_slots(store, state))))
        for fault in unnoted:
            yield _note_for(fault, elections)


def _notes_of(intents: Iterable[Intent]) -> Iterator[_Note]:
    return (decode_hashed(note, _Note, each.name)[0] for each in intents for note in each.notes)


def _read_notes(store: Store, names: Sequence[str], folder: str = NOTES) -> Iterator[_Note]:
    for name in names:
        with suppress(Damaged):
            yield decode_hashed(store.read(f"{folder}/{name}"), _Note, name)[0]


def _last_elections(store: Store, state: RunState) -> Iterator[str]:
    """The hashes of generations' entries, from the last back to the one that reached `step`."""
    for record in _intact(store, election_slots(store, state)):
        yield record.hash
        if not record.state or record.state.step < state.step:
            return


def _note_for(fault: Fault, elections: Sequence[Record]) -> _Note:
    starts = {r.hash: r.state for r in elections if r.state and r.state.generation <= fault.ended}
    steps = [*(then.step for then in starts.values()), fault.last]
    common = {}
    for following, (hash, then) in enumerate(starts.items(), 1):
        last = min(steps[following:])
        if last > fault.kept and _may_be_at_fault(then, fault):
            break
        common[hash] = last
    return _Note(fault, tuple(starts), common)


def _may_be_at_fault(then: RunState, fault: Fault) -> bool:
    """Whether the hosts of a state's generation may be those that the fault names."""
    if then.current and then.current.fleet:  # Any host may have joined it.
        return True
    names = then.current.hostnames if then.current else {}
    is_named = any(share_cores(name, host.hostname) for name in names for host in fault.hosts)
    return is_named or not fault.hosts


def _name(fault: Fault) -> str:
    """A note's file name, which has only what a repeated void has in common with the first."""
    text = blake3(fault.text.encode()).hexdigest(8)
    return f"{fault.generation:06d}-{fault.step:09d}-{text}.json"


def _intact(store: Store, slots: Iterable[int]) -> Iterator[Record]:
    return (found for _, found in read_ahead(store, slots) if isinstance(found, Record))
