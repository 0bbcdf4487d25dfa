"""A note of each void, kept with the checkpoints, for a log that is restored from before it."""

from collections.abc import Iterator, Sequence
from contextlib import suppress

from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace

from samebits.errors import Damaged
from samebits.store.checkpoints import VOIDED
from samebits.store.entries import (
    Amended,
    Checkpoint,
    Descent,
    Generation,
    Retired,
    Rewound,
    RunState,
)
from samebits.store.faults import STEPS_REMEMBERED, Fault, share_cores
from samebits.store.files import Store
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.records import Record, read_ahead

NOTES = "checkpoints/.voids"
_MOST_GENERATIONS = 100


class _Note(Struct, frozen=True):
    """A log led to the `fault` if the hash of its last generation's entry is in `generations`.

    Numbers won't do, since a copy that was trained apart has the same ones. Those that computed
    none of the wrong steps have a last step in `common` with the fault's history. A log that is
    past it went another way, as one from before a rewind did.
    """

    fault: Fault
    generations: tuple[str, ...]
    common: dict[str, int] = {}

    def reaches(self, generation: str, step: int) -> bool:
        return generation in self.generations and step <= self.common.get(generation, step)

    def doubts_what_was_rewound(self, generation: str) -> bool:
        """Whether its hosts were in doubt back to where that generation's steps were given up."""
        return bool(self.fault.hosts) and self.fault.kept <= self.common.get(generation, -1)


def note_voids(store: Store, state: RunState) -> None:
    """Writes those that are missing."""
    there = store.files(NOTES) if state.checks.faults else []
    if unnoted := [fault for fault in state.checks.faults if _name(fault) not in there]:
        elections = list(_intact(store, state.elections[-_MOST_GENERATIONS:]))
        for fault in unnoted:
            note, _ = encode_hashed(_note_for(fault, elections))
            store.create(f"{NOTES}/{_name(fault)}", [note])


def note_of(store: Store, fault: Fault) -> bytes:
    """For the mark of each folder that it voided, since a copy may leave hidden files out."""
    return store.read(f"{NOTES}/{_name(fault)}") or b""


def lost_faults(store: Store, state: RunState, needed: Checkpoint | None = None) -> list[Fault]:
    """The wrong results that were found after this log's end, in the order of their voids.

    A log that went another way has only their hosts to fear. This also reads the mark of the
    `needed` checkpoint.
    """
    logged = set(map(_name, state.checks.faults))
    files = [f"{needed.folder}/{VOIDED}"] if needed else []
    files += (f"{NOTES}/{name}" for name in store.files(NOTES) if name not in logged)
    lost = {}
    for note in _read_notes(store, files):
        fault, step = note.fault, _own_step(store, state)
        shared = (each for each in _elections_since(store, state, step) if each in note.generations)
        if note.reaches(next(shared, ""), step):
            lost[_name(fault)] = fault
        elif fault.hosts and _shares_a_generation(store, state, note):
            lost[_name(fault)] = replace(fault, kept=_kept_apart(store, state, fault), apart=True)
    faults = (fault for name, fault in lost.items() if name not in logged)
    return sorted(faults, key=lambda fault: (fault.ended, -fault.kept))


def is_in_doubt(store: Store, state: RunState, lost: Fault, step: int) -> bool:
    """Whether the search that a `lost` fault is to start in this log may reach `step`."""
    if not lost.apart or lost.kept == state.step:
        return False
    return _kept_apart(store, replace(state, step=step), lost) < step


def descent_of(store: Store, state: RunState, checkpoint: Checkpoint) -> Descent:
    election = next(_elections_since(store, state, state.step), "")
    return Descent(election, state.step, checkpoint.generation)


def noted_faults(store: Store, descent: Descent, step: int) -> Iterator[Fault]:
    """Those that voided the checkpoint of `step` that a fork took, whatever the log now says."""
    for note in _read_notes(store, [f"{NOTES}/{name}" for name in store.files(NOTES)]):
        is_under = note.fault.kept < step and descent.saved_by <= note.fault.ended
        led_there = note.reaches(descent.election, min(step, descent.step))
        if is_under and (led_there or note.doubts_what_was_rewound(descent.election)):
            yield note.fault


def has_fault(state: RunState, fault: Fault) -> bool:
    return _name(fault) in map(_name, state.checks.faults)


def _read_notes(store: Store, files: Sequence[str]) -> Iterator[_Note]:
    for file in files:
        with suppress(Damaged):
            yield decode_hashed(store.read(file), _Note, file)[0]


def _elections_since(store: Store, state: RunState, step: int) -> Iterator[str]:
    """Their hashes, back to the generation that computed `step`. The rest may be failed starts."""
    for record in _intact(store, state.elections[::-1]):
        yield record.hash
        if not record.state or record.state.step < step:
            return


def _shares_a_generation(store: Store, state: RunState, note: _Note) -> bool:
    elections = _intact(store, state.elections[-_MOST_GENERATIONS:][::-1])
    return any(record.hash in note.generations for record in elections)


def _kept_apart(store: Store, state: RunState, fault: Fault) -> int:
    """Where a log that went another way goes back to: the marks of the fault's hosts.

    Work without spot checks leaves no mark. Each stay's last step goes, to give a redo to compare.
    """
    marks = state.checks.marks_before(state.step)
    kept = [mark for name, mark in marks.items() if _is_suspect(name, fault)]
    last, stays_on = state.step, False
    for record in _intact(store, state.elections[-_MOST_GENERATIONS:][::-1]):
        then = record.state
        if not (then and then.current) or last < state.step - STEPS_REMEMBERED:
            break
        if then.step < last:
            worked = _worked_unchecked(then.current, fault)
            if worked and not stays_on:
                kept.append(last - 1)
            last, stays_on = then.step, worked
    return min(kept, default=state.step)


def _worked_unchecked(generation: Generation, fault: Fault) -> bool:
    return not generation.hostnames and any(_is_suspect(name, fault) for name in generation.workers)


def _is_suspect(hostname: str, fault: Fault) -> bool:
    return any(share_cores(hostname, host.hostname) for host in fault.hosts)


def _own_step(store: Store, state: RunState) -> int:
    """The log's last step, but for the checkpoints that it has just taken up."""
    step = state.step
    for record in _intact(store, range(state.entries - 1, 0, -1)):
        if isinstance(record.entry, Rewound):
            step = min(step, record.entry.step)
        elif not isinstance(record.entry, Retired | Amended):
            break
    return step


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
    """Whether the hosts of a state's generation may be."""
    names = then.current.hostnames if then.current else {}
    return any(_is_suspect(name, fault) for name in names) or not fault.hosts


def _name(fault: Fault) -> str:
    """Of what a repeated void has in common with the first."""
    text = blake3(fault.text.encode()).hexdigest(8)
    return f"{fault.generation:06d}-{fault.step:09d}-{text}.json"


def _intact(store: Store, slots: Sequence[int]) -> Iterator[Record]:
    return (found for _, found in read_ahead(store, slots) if isinstance(found, Record))
