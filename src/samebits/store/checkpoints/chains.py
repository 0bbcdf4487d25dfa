"""Chains of checkpoints: a full one, its base, and the increments that go on from it. No I/O.

An increment holds the summed gradients of the steps since the checkpoint before it. A chain can
cross generations and amendments. A full save may have the step of an increment, its twin.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping

from msgspec.structs import replace

from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint, Place

_Index = Mapping[tuple[Place, bool], Checkpoint]  # by place, and by whether it is an increment

STEPS_A_FULL_SAVE = 6  # The store gets no more bytes than from a full save in so many steps.
MOST_STEPS_FOR_BYTES = 48  # The sums alone can be over that, as for SGD with no momentum.
LONG_CHAIN = 16  # increments, after which an interim save gives a recovery a later base
WRITES_APART = 10  # the least time between interim saves, in times that one takes


def chain_of(state: RunState, checkpoint: Checkpoint) -> tuple[Checkpoint, ...]:
    """A checkpoint's base, and each increment up to it. Empty unless the log keeps them all."""
    chain = [checkpoint, *_parts(_index(state.with_files), checkpoint)][::-1]
    return () if chain[0].is_increment else tuple(chain)


def shortest_chain(
    state: RunState, checkpoint: Checkpoint, damaged: Collection[Checkpoint] = ()
) -> tuple[Checkpoint, ...]:
    """`chain_of`, but from the last full save that has been committed for one of its steps."""
    chain = chain_of(state, checkpoint)
    full = {(c.step, c.digest): c for c in state.full_checkpoints if c not in damaged}
    for at in reversed(range(1, len(chain))):
        if twin := full.get((chain[at].step, chain[at].digest)):
            return twin, *chain[at + 1 :]
    return chain


def committed_chain(state: RunState) -> tuple[Checkpoint, ...]:
    """What the live generation's next increment is built on. It is empty until there is a base."""
    if state.latest:
        return shortest_chain(state, state.latest)
    return tuple(c for c in state.needed if c.is_initial and c.generation == state.generation)


def built_on(state: RunState, part: Checkpoint) -> list[Checkpoint]:
    """The kept checkpoints that can't be read without `part`."""
    index = _index(state.with_files)
    return [each for each in state.checkpoints if part in _parts(index, each)]


def kept_folders(state: RunState) -> set[str]:
    """The folders of the kept checkpoints, and of all that they are built on."""
    index = _index(state.with_files)
    return {part.folder for each in state.checkpoints for part in (each, *_parts(index, each))}


def with_needed(state: RunState, known: Iterable[Checkpoint]) -> RunState:
    """The state that keeps the files of those `known` checkpoints which others are built on."""
    aside = {place for fault in state.checks.faults for place in fault.set_aside}
    voided = (c for c in state.voided if c.place in aside or not state.checks.discarded(*c.place))
    readable = [each for each in (*state.checkpoints, *voided) if each.is_increment]
    index = _index((*known, *state.with_files)) if readable else {}
    parts: dict[tuple[Checkpoint, Place | None], None] = {}
    for checkpoint in readable:
        for part in _parts(index, checkpoint):
            if (part, checkpoint.base) in parts:
                break
            parts[part, checkpoint.base] = None
    needed = {part for part, _ in parts}.difference(state.stored)
    if not state.checkpoints:  # The last initial state awaits its first increment.
        needed.update([each for each in state.needed if each.is_initial][-1:])
    return replace(state, needed=tuple(sorted(needed, key=lambda each: each.folder)))


def _index(checkpoints: Iterable[Checkpoint]) -> _Index:
    return {(each.place, each.is_increment): each for each in checkpoints}


def _parts(index: _Index, checkpoint: Checkpoint) -> Iterator[Checkpoint]:
    """What an increment is built on, the latest first, as far as the `index` has it."""
    part, base = checkpoint, checkpoint.base
    while base and (previous := part.previous):
        found = index.get((previous, True) if previous[0] > base[0] else (base, False))
        if found is None:
            return
        yield (part := found)
