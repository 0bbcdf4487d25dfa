"""Finds where short windows of tokens occur in some longer arrays."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

WINDOW = 64  # tokens, a power of two
_FACTOR = 0x9E3779B97F4A7C15


class WindowIndex:
    """Knows each window by a hash. One that repeats in its array, as padding does, has no place."""

    def __init__(self, arrays: Iterable[NDArray[Any]]) -> None:
        self._tables = []
        for tokens in arrays:
            hashes, places, counts = np.unique(
                _hashes(tokens), return_index=True, return_counts=True
            )
            self._tables.append((hashes[counts == 1], places[counts == 1]))

    def find(self, windows: NDArray[Any]) -> Iterator[tuple[int, int, int]]:
        """For each match: the row of `windows`, the number of the array, and the place in it."""
        wanted = _hashes(windows)[:, 0]
        for number, (hashes, places) in enumerate(self._tables):
            at = np.searchsorted(hashes, wanted)
            for row in np.flatnonzero(np.searchsorted(hashes, wanted, "right") > at):
                yield int(row), number, int(places[at[row]])

    def share_in(self, number: int, parts: Iterable[tuple[int, NDArray[Any]]]) -> float:
        """The share of an array's windows that `parts` have, each of which begins at a place."""
        hashes, places = self._tables[number]
        found = np.zeros(len(places), np.bool_)
        for start, tokens in parts:
            theirs = _hashes(tokens)
            inside = (places >= start) & (places < start + len(theirs))
            found[inside] |= theirs[places[inside] - start] == hashes[inside]
        return float(found.mean())


def _hashes(tokens: NDArray[Any]) -> NDArray[np.uint64]:
    """One for each window along the last axis, from those of its two halves."""
    hashes, half = tokens.astype(np.uint64), 1
    while half < WINDOW:
        mixed = hashes[..., :-half] * np.uint64(_FACTOR + 2 * half)
        hashes = (mixed ^ (mixed >> np.uint64(32))) + hashes[..., half:]
        half *= 2
    return hashes
