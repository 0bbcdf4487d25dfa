"""Runs the passes over one rank's calls, and gives every buffer its place."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from samebits.calls.builder import Builder, Call
from samebits.calls.views import Buffer
from samebits.runtime.passes import (
    allocate,
    dead_calls,
    defer,
    divide,
    downcast,
    fuse,
    pack_once,
    recompute,
)
from samebits.tensor_parallel import barriers
from samebits.tensor_parallel.barriers import Lives

Place = Callable[[Lives], tuple[dict[Buffer, int], int]]


class Slot(NamedTuple):
    """Where a pass keeps what its backward half needs, if `of` passes may be open at once."""

    number: int = 0
    of: int = 1


ONLY_SLOT = Slot()


class Placed(NamedTuple):
    """Buffers in one stretch of memory: the scratch that all passes use, and then the slots."""

    offsets: dict[Buffer, int]
    scratch_bytes: int
    slot_bytes: int = 0

    def nbytes(self, slots: int) -> int:
        return self.scratch_bytes + slots * self.slot_bytes


class Schedule(NamedTuple):
    calls: list[Call]
    arena: Placed
    shared: Placed  # in the group's memory


def backward_begins() -> None:
    """Marks the place between a program's forward and backward calls."""


def schedule(b: Builder, slot: Slot = ONLY_SLOT) -> Schedule:
    """With several slots, other passes may run between this one's forward and backward halves.
    So each half then has its own barriers and scratch."""
    calls = _rewritten(b, slot)
    place = allocate.reusing if b.passes.allocate else allocate.side_by_side
    if b.shares and b.passes.divide:
        parts = divide.own_parts(b, calls)
    else:
        parts = [barriers.whole(each) if b.shares else (each, []) for each in calls]
    if slot.of == 1:
        calls, shared = _synchronized(b, parts)
        return Schedule(calls, Placed(*place(allocate.arena_lives(calls))), Placed(*place(shared)))
    middle = [each.function for each in calls].index(backward_begins)
    forward, shared_forward = _synchronized(b, parts[:middle])
    backward, shared_backward = _synchronized(b, parts[middle + 1 :])
    return Schedule(
        [*forward, calls[middle], *backward],
        _in_slots(allocate.arena_lives(forward), allocate.arena_lives(backward), slot, place),
        _in_slots(shared_forward, shared_backward, slot, place),
    )


def _synchronized(
    b: Builder, parts: Sequence[tuple[Call, list[barriers.Touch]]]
) -> tuple[list[Call], Lives]:
    return barriers.synchronized(b.run, parts) if b.shares else ([each for each, _ in parts], {})


def _in_slots(forward: Lives, backward: Lives, slot: Slot, place: Place) -> Placed:
    kept = {buffer: life for buffer, life in forward.items() if buffer in backward}
    offsets: dict[Buffer, int] = {}
    scratch_bytes = 0
    for half in forward, backward:
        scratch, nbytes = place({x: life for x, life in half.items() if x not in kept})
        offsets |= scratch
        scratch_bytes = max(scratch_bytes, nbytes)
    in_slot, slot_bytes = allocate.side_by_side(kept)
    start = scratch_bytes + slot.number * slot_bytes
    offsets |= {buffer: start + offset for buffer, offset in in_slot.items()}
    return Placed(offsets, scratch_bytes, slot_bytes)


def _rewritten(b: Builder, slot: Slot) -> list[Call]:
    calls, passes = b.calls, b.passes
    if passes.recompute:
        calls = recompute.cheap_results(calls)
    if passes.dead_calls:
        calls = dead_calls.needed_calls(calls)
    if passes.pack_once:  # Packed weights that both halves read would be kept in every slot.
        calls = pack_once.operands(b, calls, backward_begins if slot.of > 1 else None)
    if passes.defer and b.shares:
        calls = defer.weight_gradients(calls)
    if passes.fuse:
        calls = fuse.additions_and_copies(calls)
    if passes.downcast:
        downcast.operands(calls)
        calls = downcast.without_needless_rounding(calls)
    return calls
