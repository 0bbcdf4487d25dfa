"""Takes a run's evidence to its children: its forks, and the runs that took its weights.

Readers ask a child's parent. But that may be moved or deleted, which must change no verdict.
So a child leaves its place with its parent, and the jobs of both keep a note in the child of what
the parent has against it.
"""

import os
from contextlib import suppress

import msgspec
from blake3 import blake3

from samebits.errors import SamebitsError
from samebits.store.entries import RunState
from samebits.store.files import Store, open_store
from samebits.store.hashed import encode_hashed
from samebits.store.log import RunLog
from samebits.store.origins import (
    OBJECTIONS,
    Gone,
    Noted,
    Objection,
    is_in_the_same_store,
    origin_of,
    unproven_origins,
)

_PATIENCE = 1.0  # Another run may be another user's, and no job ends or waits for it.


class Notes:
    """Keeps the notes of a run and its descendants current, for one writer of its log."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._evidence: object = None

    def update(self, state: RunState) -> None:
        if not state.start:
            return
        if self._evidence is None:
            with suppress(SamebitsError):
                _tell_the_parent(self._store, state)
        evidence = state.rechecks, [state.step < void.last for void in state.checks.faults]
        if evidence != self._evidence:
            self._evidence = evidence
            _update(self._store, state, ())


def _tell_the_parent(child: Store, state: RunState) -> None:
    """A relative path holds if both runs move together, and an absolute one if the parent does."""
    origin = origin_of(child, state)
    if not (origin and is_in_the_same_store(origin.url, child.url)):
        return
    parent = open_store(origin.url, _PATIENCE)
    places = [child.url]
    if not parent.backend.remote:
        places.append(os.path.relpath(child.url, parent.url))
    for place in places:
        name = f"children/{_name_of(place, child, state)}"
        if parent.size(name) is None and parent.list("log"):
            parent.claim(name, place.encode())


def _name_of(place: str, child: Store, state: RunState) -> str:
    """It tells a child from a later run in its place."""
    origin = origin_of(child, state)
    began_from = origin and (origin.url, origin.step, origin.digest)
    return blake3(msgspec.json.encode((place, began_from))).hexdigest(16)


def _update(store: Store, state: RunState, ancestors: tuple[str, ...]) -> None:
    """`ancestors` has the places of the runs that led here, nearest first."""
    is_noted = False
    with suppress(SamebitsError):
        is_noted = _note_objections(store, state, ancestors)
    if not (is_noted or ancestors or state.rechecks.accused or state.rechecks.suspicions):
        return
    with suppress(SamebitsError):
        for name in store.files("children"):
            with suppress(SamebitsError):
                _update_child(store, name, (store.url, *ancestors))


def _update_child(parent: Store, name: str, ancestors: tuple[str, ...]) -> None:
    place = (parent.read(f"children/{name}") or b"").decode(errors="replace")
    url = place if "://" in place else os.path.normpath(os.path.join(parent.url, place))
    if url not in ancestors and is_in_the_same_store(url, parent.url):
        child = RunLog(open_store(url, _PATIENCE))
        if _name_of(place, child.store, child.state) == name:
            _update(child.store, child.state, ancestors)


def _note_objections(store: Store, state: RunState, ancestors: tuple[str, ...]) -> bool:
    """Returns whether the run has a note. No failure to read a parent takes one away."""
    if not origin_of(store, state):
        return False
    found: list[Objection] = []
    try:
        with suppress(Gone):
            found.extend(unproven_origins(store, state, accepted=True, moved=ancestors))
    except SamebitsError:
        if not found:
            raise
    if not found and store.size(OBJECTIONS) is None:
        return False
    data, _ = encode_hashed(Noted(tuple(found)))
    if not store.holds(OBJECTIONS, data):
        store.replace(OBJECTIONS, data)
        store.settled(OBJECTIONS)
    return True
