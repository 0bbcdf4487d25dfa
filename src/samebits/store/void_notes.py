"""A note of each void, kept with the checkpoints, for a log that is restored from before it."""

from collections.abc import Iterator, Sequence
from contextlib import suppress

from blake3 import blake3
from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.entries import RunState
from samebits.store.faults import Fault
from samebits.store.files import Store
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.records import Record, read_ahead

NOTES = "checkpoints/.voids"
_MOST_GENERATIONS = 100


class _Note(Struct, frozen=True):
    """A log led to the `fault` if the hash of its last generation's entry is in `generations`.

    Numbers won't do, since a copy that was trained apart has the same ones.
    """

    fault: Fault
    generations: tuple[str, ...]


def note_voids(store: Store, state: RunState) -> None:
    """Writes those that are missing."""
    there = store.files(NOTES) if state.checks.faults else []
    if unnoted := [fault for fault in state.checks.faults if _name(fault) not in there]:
        generations = tuple(_hashes(store, state.elections[-_MOST_GENERATIONS:]))
        for fault in unnoted:
            note, _ = encode_hashed(_Note(fault, generations))
            store.create(f"{NOTES}/{_name(fault)}", [note])


def lost_faults(store: Store, state: RunState) -> list[Fault]:
    """The wrong results that were found after this log's end, in the order of their voids."""
    logged = set(map(_name, state.checks.faults))
    lost = []
    for name in set(store.files(NOTES)) - logged:
        with suppress(Damaged):
            note, _ = decode_hashed(store.read(f"{NOTES}/{name}"), _Note, name)
            last = next(_hashes(store, state.elections[-1:]), None)
            if name == _name(note.fault) and last in note.generations:
                lost.append(note.fault)
    return sorted(lost, key=lambda fault: (fault.ended, -fault.kept))


def _name(fault: Fault) -> str:
    """Of what a repeated void has in common with the first."""
    text = blake3(fault.text.encode()).hexdigest(8)
    return f"{fault.generation:06d}-{fault.step:09d}-{text}.json"


def _hashes(store: Store, slots: Sequence[int]) -> Iterator[str]:
    return (found.hash for _, found in read_ahead(store, slots) if isinstance(found, Record))
