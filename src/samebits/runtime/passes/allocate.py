"""Lets buffers that are never needed at the same time use the same memory."""

import bisect
from collections.abc import Sequence

from samebits.graph.nodes import padded_size
from samebits.runtime.builder import Call, accesses
from samebits.runtime.views import Buffer
from samebits.tensor_parallel.barriers import Lives

# Buffers start on cache lines. The gap keeps equal-sized ones from sharing the same cache sets.
_LINE = 64
_GAP = 5 * _LINE


def arena_lives(calls: Sequence[Call]) -> Lives:
    return {x: (at[0][0], at[-1][0]) for x, at in accesses(calls).items() if not x.shared}


def side_by_side(lives: Lives) -> tuple[dict[Buffer, int], int]:
    return reusing(dict.fromkeys(lives, (0, 0)))


def reusing(lives: Lives) -> tuple[dict[Buffer, int], int]:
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
