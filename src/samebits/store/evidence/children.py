"""Takes a run's evidence to its children: its forks, and the runs that took its weights.

Readers ask a child's parent. But that may be moved, deleted or restored, which must prove nothing.
So a child leaves its place with each of its ancestors, and the jobs of all of them keep a note in
the child of what they have against it.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from samebits.errors import Damaged, Refused, SamebitsError
from samebits.store.backends.files import Store, open_store
from samebits.store.evidence.ancestors import is_in_the_same_store, unproven_origins
from samebits.store.evidence.objections import (
    OBJECTIONS,
    Noted,
    Objection,
    Origin,
    origin_of,
    read_note,
    suspects_in,
)
from samebits.store.evidence.parent import Histories
from samebits.store.hashed import FORMAT, decode_hashed, encode_hashed, format_of
from samebits.store.log.entries import RunState
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.trust.authors import steps_of
from samebits.trust.rechecks import ANY_MACHINE
from samebits.trust.spans import between

_CHILDREN = "sources/children"
_OLDEST = 5  # the first format with these files, which a parent's job of any later release reads
_PATIENCE = 1.0  # Another run may be another user's, and no job ends or waits for it.


class _Child(msgspec.Struct, frozen=True):
    place: str  # a URL, or a path, which may be relative to the ancestor


class Notes:
    """Keeps the notes of a run and its descendants current, for one writer of its log."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._evidence: object = None

    def update(self, state: RunState) -> None:
        if not state.start:
            return
        evidence = state.rechecks, [state.step < void.last for void in state.checks.faults]
        if evidence == self._evidence:
            return
        if self._evidence is None:
            tell_ancestors(self._store, state)
        self._evidence = evidence
        histories: Histories = {}
        with suppress(SamebitsError):
            _write_note(self._store, state, (), histories)
        with suppress(SamebitsError):
            has_had_evidence = (
                state.rechecks.accused or state.rechecks.agreements or state.rechecks.suspicions
            )
            for name in _child_files(self._store) if has_had_evidence else ():
                with suppress(SamebitsError):
                    _tell_child(self._store, name, histories)


def copy_notes(source: Store, state: RunState, target: Store) -> list[str]:
    """Gives a backup the places of a run's children, and its note. Returns any problem.

    The backup may have heard more than the run. So it keeps that, unless all ancestors can be read,
    or the run has seen that very objection lifted.
    """
    for name in _sound_files(source):
        if name != OBJECTIONS and (data := source.read(name)):
            _put(target, name, data)
    heard = Noted()
    with suppress(Damaged):
        heard = read_note(target)
    try:
        _write_note(source, state, (), {}, target, heard.objections)
    except Damaged as error:
        if (data := source.read(OBJECTIONS)) and target.size(OBJECTIONS) is None:
            _put(target, OBJECTIONS, data)  # A copy with no note would pass.
        return [f"{error} If a backup has it, copy it from there."]
    return []


def damaged_notes(store: Store) -> Iterator[str]:
    """Names each of those files that is damaged, with what mends it."""
    sound = _sound_files(store)
    for name in _child_files(store):
        if name not in sound:
            yield (
                f"{store.path(name)} is damaged, so a run that began from this one may not hear of "
                "wrong results. Training that run mends it."
            )
    if OBJECTIONS not in sound:
        yield f"{store.path(OBJECTIONS)} is damaged. Training mends it, if the parent is in place."


def _sound_files(store: Store) -> list[str]:
    names = []
    for name in _child_files(store):
        with suppress(Damaged):
            _place_in(store, name)
            names.append(name)
    with suppress(Damaged):
        read_note(store)
        names.append(OBJECTIONS)
    return names


def _put(store: Store, name: str, data: bytes) -> None:
    if not store.holds(name, data):
        store.replace(name, data)
        store.settled(name)


def _place_in(parent: Store, name: str) -> str:
    return decode_hashed(parent.read(name), _Child, parent.path(name))[0].place


def _child_files(store: Store) -> list[str]:
    return [f"{_CHILDREN}/{name}" for name in store.files(_CHILDREN)]


def tell_ancestors(child: Store, state: RunState) -> None:
    """A relative path holds if both runs move together, and an absolute one if the parent does."""
    with suppress(SamebitsError):
        for origin in _origins_of(child, state):
            if not is_in_the_same_store(origin.url, child.url):
                continue
            parent, places = open_store(origin.url, _PATIENCE), [child.url]
            if not child.backend.remote:
                places.append(os.path.relpath(child.url, parent.url))
            with suppress(SamebitsError):
                for place in places if parent.list("log") else ():
                    _put(parent, _name_of(place, origin), encode_hashed(_Child(place), _OLDEST)[0])


def _origins_of(store: Store, state: RunState) -> list[Origin]:
    """Nearest first. A note knows those behind a run that is gone."""
    found: list[Origin] = []
    with suppress(SamebitsError):
        while (origin := origin_of(store, state)) and origin not in found:
            found.append(origin)
            with suppress(Damaged):
                if noted := read_note(store).origins:
                    return [*found, *noted[1:]]
            if not is_in_the_same_store(origin.url, store.url):
                break
            state = RunLog(store := open_store(origin.url, _PATIENCE)).state
    return found


def _name_of(place: str, origin: Origin) -> str:
    """It tells a child from a later run in its place."""
    key = place, (origin.url, origin.step, origin.digest)
    return f"{_CHILDREN}/{blake3(msgspec.json.encode(key)).hexdigest(16)}"


def _tell_child(parent: Store, name: str, histories: Histories) -> None:
    place = _place_in(parent, name)
    url = place if "://" in place else os.path.normpath(os.path.join(parent.url, place))
    if is_in_the_same_store(url, parent.url):
        child = RunLog(open_store(url, _PATIENCE))
        origins = _origins_of(child.store, child.state)
        moved = [parent.url if _name_of(place, each) == name else "" for each in origins]
        if any(moved):
            _write_note(child.store, child.state, moved, histories)


def _write_note(
    store: Store,
    state: RunState,
    moved: Sequence[str],
    histories: Histories,
    target: Store | None = None,
    heard: Sequence[Objection] = (),
) -> None:
    """No failure to read a parent takes an objection away, nor one that a `target` has `heard`."""
    if not (origins := _origins_of(store, state)):
        return
    noted = Noted()
    with suppress(Damaged):  # It is mended only if the parent can be read.
        noted = read_note(store)
    if not noted.origins:
        noted = replace(noted, origins=tuple(origins), authors=_authors_of(origins[0], store))
    found: list[Objection] = []
    suspects, lifted = noted.suspects, set(noted.lifted)
    try:
        found.extend(
            unproven_origins(
                store, state, accepted=True, moved=moved, histories=histories, lifted=lifted
            )
        )
        suspects = suspects_in([state.rechecks])
    except SamebitsError as error:
        if isinstance(error, Refused):  # It is gone. The accused were looked for among its authors.
            suspects = tuple(sorted({*suspects, *state.rechecks.accused}))
        else:
            heard = (*read_note(store).objections, *heard)
        known = {(each.text, each.name) for each in found}
        others = {(each.text, each.name): each for each in heard if each.name not in lifted}
        found += (each for key, each in others.items() if key not in known)
    noted = replace(noted, objections=tuple(found), suspects=suspects, lifted=tuple(sorted(lifted)))
    data, _ = encode_hashed(noted, _format_for(store, state))
    _put(target or store, OBJECTIONS, data)


def _format_for(store: Store, state: RunState) -> int:
    """That of the run's last entry, which whatever release is training it can read."""
    last = store.read(entry_name(state.entries - 1)) or b""
    return min(max(format_of(last) or FORMAT, _OLDEST), FORMAT)


def _authors_of(origin: Origin, child: Store) -> tuple[str, ...]:
    """The hostnames that led to a state, which only a run that still keeps it is sure to know."""
    with suppress(SamebitsError):
        if is_in_the_same_store(origin.url, child.url):
            state = RunLog(parent := open_store(origin.url, _PATIENCE)).state
            if not origin.step or any(each.digest == origin.digest for each in state.checkpoints):
                own = between(steps_of(state, [ANY_MACHINE]), 1, origin.step)
                earlier = read_note(parent).authors if origin_of(parent, state) else ()
                return tuple(sorted({*earlier, *(gap.machine for gap in own)} - {ANY_MACHINE}))
    return ()
