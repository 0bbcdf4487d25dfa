"""Lets buffers that are never needed at the same time use the same memory."""

import bisect
from collections.abc import Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from samebits.calls.builder import Call, accesses
from samebits.calls.views import Buffer
from samebits.graph.nodes import padded_size
from samebits.tensor_parallel.barriers import Lives

# Buffers start on cache lines. The gap keeps equal-sized ones from sharing the same cache sets.
_LINE = 64
_GAP = 5 * _LINE
_TIGHT = 1.015  # times the bytes of the fullest moment: no slower search is worth trying


def arena_lives(calls: Sequence[Call]) -> Lives:
    return {x: (at[0][0], at[-1][0]) for x, at in accesses(calls).items() if not x.shared}


def side_by_side(lives: Lives) -> tuple[dict[Buffer, int], int]:
    return _first_fit(dict.fromkeys(lives, (0, 0)))


def reusing(lives: Lives) -> tuple[dict[Buffer, int], int]:
    """Each buffer's offset, and the bytes of them all."""
    placed = _from_both_ends(lives)
    if not lives or placed[1] <= _TIGHT * _needed(lives).max():
        return placed
    return min(placed, _largest_first(lives), key=lambda each: each[1])


def _largest_first(lives: Lives) -> tuple[dict[Buffer, int], int]:
    """Each buffer gets the lowest place that the larger ones leave free for all its life."""
    buffers = sorted(lives, key=lambda x: -x.nbytes)
    first, last = np.array([lives[x] for x in buffers]).reshape(-1, 2).T
    rooms = np.array([_room(x) for x in buffers])
    offsets = np.zeros_like(rooms)
    for at, room in enumerate(rooms):
        beside = np.flatnonzero((first[:at] <= last[at]) & (last[:at] >= first[at]))
        beside = beside[offsets[beside].argsort()]
        free = np.maximum.accumulate(np.append(0, offsets[beside] + rooms[beside]))
        fits = np.append(offsets[beside] - free[:-1] >= room, True)
        offsets[at] = free[fits.argmax()]
    return dict(zip(buffers, offsets.tolist(), strict=True)), int((offsets + rooms).max(initial=0))


def _from_both_ends(lives: Lives) -> tuple[dict[Buffer, int], int]:
    """What is needed at the fullest moment is stacked with no holes, the longest-lived lowest.

    The rest, mostly temporaries, comes down from the top, and so reuses memory that is in cache.
    """
    if not lives:
        return {}, 0
    needed = _needed(lives)
    fullest = needed.argmax()
    kept = {x: life for x, life in lives.items() if life[0] <= fullest <= life[1]}
    stack = sorted(kept, key=lambda x: kept[x][0] - kept[x][1])
    low = dict(zip(stack, accumulate(map(_room, stack), initial=0), strict=False))
    high, _ = _first_fit({x: life for x, life in lives.items() if x not in kept})
    depths = np.zeros((2, len(needed)), np.int64)
    for depth, offsets in zip(depths, (low, high), strict=True):
        for buffer in sorted(offsets, key=lambda x: offsets[x] + _room(x)):
            depth[lives[buffer][0] : lives[buffer][1] + 1] = offsets[buffer] + _room(buffer)
    top = int(depths.sum(0).max())
    return low | {x: top - offset - _room(x) for x, offset in high.items()}, top


def _needed(lives: Lives) -> NDArray[np.int64]:
    """The bytes in use at each moment, and none after the last."""
    change = np.zeros(max(last for _, last in lives.values()) + 2, np.int64)
    for buffer, (first, last) in lives.items():
        change[first] += _room(buffer)
        change[last + 1] -= _room(buffer)
    return change.cumsum()


def _room(buffer: Buffer) -> int:
    return padded_size(buffer.nbytes, _LINE) + _GAP


def _first_fit(lives: Lives) -> tuple[dict[Buffer, int], int]:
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
        size, offset = _room(buffer), 0
        for start, stop in taken:
            if start - offset >= size:
                break
            offset = stop
        bisect.insort(taken, (offset, offset + size))
        offsets[buffer] = offset
        top = max(top, offset + size)
    return offsets, top
