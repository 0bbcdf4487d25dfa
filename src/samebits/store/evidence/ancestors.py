"""What the runs that a run began from have against the state that it took from them.

A fork begins from its parent's checkpoint, and a run with `weights=RUN` from that run's weights.
A parent rechecks the steps that it has and doubts. Only the child's replay can prove those that the
parent has left behind, and those of a machine that only the child suspects.
The child's own note, which `store.children` keeps, has the evidence of a parent that is gone or was
restored. A note may be incomplete, so it can only count against the child.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress

from msgspec.structs import replace

from samebits.compat.old_endings import with_dropped_endings
from samebits.errors import Damaged, Refused, SamebitsError
from samebits.store.backends.files import Store
from samebits.store.evidence.objections import Noted, Objection, Origin, origin_of, read_note
from samebits.store.evidence.parent import Histories, ParentRun
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.trust.departed import Departed
from samebits.trust.faults import share_cores
from samebits.trust.rechecks import Rechecks
from samebits.trust.unproven import why_unproven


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
            parent = ParentRun(there, store, children, remembered, histories)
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


def doubt_about_rewound(log: RunLog, checkpoint: Checkpoint) -> str | None:
    """Why a checkpoint that the log has voided or rewound is unproven, if it is."""
    departed = Departed(log.history(), checkpoint.step, checkpoint.digest)
    state = with_dropped_endings(log.store, log.state)
    return departed.reason or why_unproven(state, departed.shared or 0)


def is_in_the_same_store(parent: str, url: str) -> bool:
    """Whether a fork's parent is in the fork's own bucket, or both are on disk.

    A run may come from anyone, so it can't make its reader call a store other than its own.
    """
    return "\0" not in parent and _bucket_of(parent) == _bucket_of(url)


def _bucket_of(url: str) -> list[str]:
    """The bucket of a URL, which is empty for a directory."""
    return url.split("/")[:3] if "://" in url else []
