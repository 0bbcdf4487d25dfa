"""Makes a list of calls cheaper without changing a bit, and gives its buffers their places."""

import bisect
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import kernels
from samebits.graph.nodes import padded_size
from samebits.runtime.builder import Builder, Call
from samebits.runtime.views import Buffer, View
from samebits.tensor_parallel import shared_work
from samebits.tensor_parallel.collectives import exchange_sums

# Buffers start on cache lines. The gap keeps equal-sized ones from sharing the same cache sets.
_LINE = 64
_GAP = 5 * _LINE

Touches = dict[Buffer, list[tuple[int, View]]]


class Plan(NamedTuple):
    calls: list[Call]
    offsets: dict[Buffer, int]
    arena_bytes: int
    shared_bytes: int  # of the group's memory, in which the shared buffers have their offsets


def plan(b: Builder) -> Plan:
    calls = needed_calls(b.calls)
    calls = _merged(shared_work.reordered(calls) if b.shares else calls)
    if b.bf16:
        _narrow(_touches(calls))
    calls, lives = shared_work.divided(b, calls) if b.shares else (calls, {})
    shared_offsets, shared_bytes = _places(lives)
    if b.shares:
        # Members that disagreed on any of this would read each other's numbers wrongly.
        waits = sum(call.function is shared_work.wait for call in calls)
        label = f"plan {hash((waits, *((x.nbytes, life) for x, life in lives.items()))):x}"
        calls.insert(0, Call(shared_work.begin, (b.run, label), {}))
    touches = _touches(calls).items()
    offsets, arena_bytes = _places({x: (at[0][0], at[-1][0]) for x, at in touches if not x.shared})
    return Plan(calls, offsets | shared_offsets, arena_bytes, shared_bytes)


def needed_calls(calls: Sequence[Call]) -> list[Call]:
    """The calls that have an effect, and those that they depend on."""
    wanted: set[Buffer] = set()
    kept = []
    for call in reversed(calls):
        views = list(call.views())
        written = [view.buffer for view in views if view.writes]
        if not written or not wanted.isdisjoint(written):
            wanted.update(view.buffer for view in views)
            kept.append(call)
    return kept[::-1]


def _touches(calls: Sequence[Call]) -> Touches:
    """For each buffer in the arena, the calls that use it, in order, and how."""
    touches: Touches = defaultdict(list)
    for index, call in enumerate(calls):
        for view in call.views():
            if view.buffer.outside is None:
                touches[view.buffer.root].append((index, view))
    return touches


def _merged(calls: Sequence[Call]) -> list[Call]:
    """Without the additions that an earlier call can do, and copies of what is not read again."""
    touches, kept = _touches(calls), []
    for index, call in enumerate(calls):
        source = None
        if call.movable:
            source = _add_earlier(calls, touches, *call.args)
        elif call.function is np.copyto and not call.divisible:
            source = _spare_source(index, touches, *call.args)
        if source is None:
            kept.append(call)
            continue
        out = call.args[0].buffer
        touches[source] = [each for each in touches[source] + touches[out] if each[0] != index]
        out.same_as = source
    return kept


def _spare_source(index: int, touches: Touches, out: View, x: View | float) -> Buffer | None:
    if not (isinstance(x, View) and x.whole and out.whole and x.buffer.outside is None):
        return None
    last_read = touches[x.buffer.root][-1][0] == index and not x.buffer.root.shared
    return x.buffer.root if last_read and touches[out.buffer][0][0] == index else None


def _add_earlier(
    calls: Sequence[Call], touches: Touches, out: View, terms: Sequence[View]
) -> Buffer | None:
    """Has the call that makes the later term add the earlier one. Returns its buffer if it can."""
    if any(term.buffer.outside is not None for term in terms):
        return None

    def made(term: View) -> int:
        return max(index for index, view in touches[term.buffer.root] if view.writes)

    earlier, later = sorted(terms, key=made)
    maker, buffer = calls[made(later)], later.buffer.root
    target = maker.args[0]
    if len(touches[buffer]) != 2 or not later.whole or made(earlier) == made(later):
        return None
    if maker.function in (kernels.matmul, exchange_sums) and target.whole:
        addends = maker.options.get("addends", [])
        maker.options["addends"] = [*addends, earlier.reshape(*target.shape)]
    elif maker.function is kernels.norm_backward and "addend" not in maker.options:
        maker.options["addend"] = earlier.reshape(*target.shape)
    else:
        return None
    return buffer


def _narrow(touches: Touches) -> None:
    """Stores as bfloat16 whatever every reader would round anyway."""
    for buffer, each in touches.items():
        if buffer.dtype == np.float32 and all(view.rounds for _, view in each):
            buffer.dtype = np.dtype(np.uint16)


def _places(lives: shared_work.Lives) -> tuple[dict[Buffer, int], int]:
    """Each buffer gets the lowest place that is free from its first moment to its last."""
    starts = [(first, False, buffer) for buffer, (first, _) in lives.items()]
    ends = [(last, True, buffer) for buffer, (_, last) in lives.items()]
    offsets: dict[Buffer, int] = {}
    taken: list[tuple[int, int]] = []
    top = 0
    for _, ending, buffer in sorted(starts + ends, key=lambda event: event[:2]):
        if ending:
            del taken[bisect.bisect_left(taken, (offsets[buffer], 0))]
            continue
        size, offset = padded_size(buffer.nbytes, _LINE) + _GAP, 0
        for start, stop in taken:
            if start - offset >= size:
                break
            offset = stop
        bisect.insort(taken, (offset, offset + size))
        offsets[buffer] = offset
        top = max(top, offset + size)
    return offsets, top
