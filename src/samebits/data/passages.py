"""Finds which held-out tokens also occur in other tokens, as part of a passage that is no accident.

Every window of the held-out tokens is indexed. So a search need only look up windows that lie end
to end, and extend each match both ways. Documents too short to hold one are looked up whole.
"""

from collections.abc import Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.data.dataset import Indices

_OF_BYTES, _OF_WORDS, _SHORTEST = 32, 16, 8  # windows, in tokens
_WORDS = 300  # tokens, from which a vocabulary is taken to have more than bytes
_MOST_REPEATS = 4  # of a window that is indexed
_FEWEST_ROWS = 8  # of sliding windows, which are thinned no further
_PROBES = 1 << 12  # tokens of a file, which stand for all of it
_FACTOR = 0x9E3779B97F4A7C15
_FILTER_BITS = 4  # The filter of hashes has 2**4 times as many places as there are windows.


class Matches(NamedTuple):
    """Held-out tokens from `starts` to `stops`, which lie `shifts` places later in the others."""

    starts: Indices
    stops: Indices
    shifts: Indices

    def where(self, chosen: NDArray[Any]) -> "Matches":
        return Matches(*(each[chosen] for each in self))


def window_for(tokens: NDArray[np.int32], example: int | None) -> int:
    """A power of two. Two windows fit a row, if each is an `example` of so many tokens."""
    window = _OF_WORDS if tokens.max() >= _WORDS else _OF_BYTES
    while example and 2 * window > example and window > _SHORTEST:
        window //= 2
    return window


def without_overlaps(tokens: NDArray[np.int32], width: int, window: int) -> Indices:
    """The places of enough rows to stand for a table, if its rows are sliding windows of a text.

    Each of its passages is in many rows, and would be taken for a common prompt.
    """
    rows = np.arange(len(tokens) // width * width).reshape(-1, width)
    chosen = np.arange(len(tokens))
    while len(rows) > _FEWEST_ROWS and width > window:
        hashes = _hashes(tokens[rows], window)
        is_padding = hashes[:, 0] == hashes[:, 1]
        begins_in_another = np.isin(hashes[:, 0], hashes[:, 1:]) & ~is_padding
        if begins_in_another.mean() < 0.5 or _is_common(hashes.ravel()).mean() < 0.5:
            break
        rows = rows[::_MOST_REPEATS]
        chosen = rows.ravel()
    return chosen


def _is_common(hashes: NDArray[np.uint64]) -> NDArray[np.bool_]:
    _, kinds, counts = np.unique(hashes, return_inverse=True, return_counts=True)
    return np.asarray(counts[kinds] > _MOST_REPEATS)


class Passages:
    """A file's `tokens`, in rows of `width`, and in documents that begin at `firsts`.

    A token `tells` if it is among the `targets`, and in no window that often repeats, as those of
    padding or of a common prompt do. With an `end` token, short documents are looked up by it.
    """

    def __init__(
        self,
        tokens: NDArray[np.int32],
        targets: NDArray[np.bool_],
        width: int,
        window: int,
        firsts: Indices,
        end: int | None = None,
    ) -> None:
        self.tokens, self.window, self.end = tokens, window, end
        hashes = _hashes(tokens, window)
        is_common = _is_common(hashes)
        self.places = np.flatnonzero(~is_common)
        self.hashes = hashes[self.places]
        self.tells = targets & ~np.convolve(is_common, np.ones(window, np.bool_))
        telling = np.flatnonzero(self.tells)
        spread = np.arange(min(len(telling), _PROBES)) * max(len(telling) / _PROBES, 1)
        self.probes = telling[spread.astype(np.int64)]
        self.width = width * -(-2 * window // width)
        self.rows, self.firsts = np.arange(0, len(tokens) + 1, self.width), firsts


class PassageIndex:
    """Files with one window and one end token, end to end. `files` has each probe's file."""

    def __init__(self, files: Sequence[Passages]) -> None:
        self.window, self._end = files[0].window, files[0].end
        self.offsets = np.array([0, *accumulate(len(each.tokens) for each in files)])
        self.reach = max(each.width for each in files) + self.window

        def joined(name: str) -> Indices:
            placed = zip(files, self.offsets, strict=False)
            return np.concatenate([getattr(each, name) + offset for each, offset in placed])

        self.tokens = np.concatenate([each.tokens for each in files])
        self.probes = joined("probes")
        self.files = self.file_of(self.probes)
        self._told = np.append(0, np.concatenate([each.tells for each in files]).cumsum())
        self.limits = [joined("rows"), joined("firsts")]
        self._windows = _Lookup(np.concatenate([each.hashes for each in files]), joined("places"))
        starts, stops, hashes = self._short_documents(self.tokens)
        self._documents = _Lookup(hashes, np.arange(len(hashes)))
        self._spans = starts, stops

    def file_of(self, places: Indices) -> Indices:
        return np.searchsorted(self.offsets, places, "right") - 1

    def find(self, tokens: NDArray[np.int32]) -> Matches:
        """What `tokens` share: two windows of telling tokens, or whole rows or documents."""
        matches = self._extended(tokens, self._equal_windows(tokens))
        is_long = self._told[matches.stops] - self._told[matches.starts] >= 2 * self.window
        short = matches.where(~is_long)
        found = [matches.where(is_long), *(_whole(short, each) for each in self.limits)]
        theirs, _, hashes = self._short_documents(tokens)
        ours, numbers = self._documents.find(hashes)
        starts, stops = (each[ours] for each in self._spans)
        found.append(Matches(starts, stops, theirs[numbers] - starts))
        return Matches(*map(np.concatenate, zip(*found, strict=True)))

    def covered(self, matches: Matches) -> NDArray[np.bool_]:
        """Which probes lie in one of these."""
        begun, ended = (
            np.bincount(np.searchsorted(self.probes, each), minlength=len(self.probes) + 1)
            for each in (matches.starts, matches.stops)
        )
        return (begun - ended).cumsum()[:-1] > 0

    def _equal_windows(self, tokens: NDArray[np.int32]) -> Matches:
        """Each run of windows, end to end, that have equal hashes in the index and in `tokens`."""
        window = self.window
        hashes = _hashed(tokens[: len(tokens) // window * window].reshape(-1, window))
        ours, numbers = self._windows.find(hashes)
        shifts = numbers * window - ours
        order = np.lexsort((ours, shifts))
        ours, shifts = ours[order], shifts[order]
        is_first = np.ones(len(ours), np.bool_)
        is_first[1:] = (np.diff(ours) != window) | (np.diff(shifts) != 0)
        is_first[1:] |= np.diff(self.file_of(ours)) != 0
        return Matches(ours[is_first], ours[np.roll(is_first, -1)] + window, shifts[is_first])

    def _extended(self, tokens: NDArray[np.int32], matches: Matches) -> Matches:
        starts, stops, shifts = matches
        files = self.file_of(starts)
        before = starts - np.maximum(self.offsets[files], -shifts)
        after = np.minimum(self.offsets[files + 1], len(tokens) - shifts) - stops
        return Matches(
            starts - self._agreeing(tokens, starts - 1, shifts, -1, before),
            stops + self._agreeing(tokens, stops, shifts, 1, after),
            shifts,
        )

    def _agreeing(
        self, tokens: NDArray[np.int32], places: Indices, shifts: Indices, way: int, most: Indices
    ) -> Indices:
        """How many tokens agree from each place on, going one `way`. A row's worth is enough."""
        counts, most = np.zeros_like(places), np.minimum(most, self.reach)
        left = np.flatnonzero(most)
        while len(left):
            steps = np.minimum(counts[left, None] + np.arange(self.window), most[left, None] - 1)
            at = places[left, None] + way * steps
            equal = self.tokens[at] == tokens[at + shifts[left, None]]
            agreeing = np.logical_and.accumulate(equal, axis=1).sum(1)
            counts[left] = np.minimum(counts[left] + agreeing, most[left])
            left = left[(agreeing == self.window) & (counts[left] < most[left])]
        return counts

    def _short_documents(
        self, tokens: NDArray[np.int32]
    ) -> tuple[Indices, Indices, NDArray[np.uint64]]:
        """The starts, stops and hashes of those under two windows, but for the very shortest."""
        stops = np.flatnonzero(self._end is not None and tokens == self._end) + 1
        sizes = np.diff(stops, prepend=0)
        is_short = (sizes >= self.window // 4) & (sizes < 2 * self.window)
        stops, sizes = stops[is_short], sizes[is_short]
        back = np.arange(2 * self.window)
        padded = (tokens[np.maximum(stops[:, None] - 1 - back, 0)] + 1) * (back < sizes[:, None])
        return stops - sizes, stops, _hashed(padded)


class _Lookup:
    """Values by their hashes. A hash that often repeats finds nothing."""

    def __init__(self, hashes: NDArray[np.uint64], values: Indices) -> None:
        order = np.argsort(hashes, kind="stable")
        self._hashes, self._values = hashes[order], values[order]
        bits = len(hashes).bit_length() + _FILTER_BITS
        self._filter, self._shift = np.zeros(1 << bits, np.bool_), np.uint64(64 - bits)
        self._filter[hashes >> self._shift] = True

    def find(self, hashes: NDArray[np.uint64]) -> tuple[Indices, Indices]:
        """Each value that has one of `hashes`, and the number of that hash."""
        likely = np.flatnonzero(self._filter[hashes >> self._shift])
        first = np.searchsorted(self._hashes, hashes[likely])
        counts = np.searchsorted(self._hashes, hashes[likely], "right") - first
        counts[counts > 16 * _MOST_REPEATS] = 0
        entries = np.repeat(first + counts - counts.cumsum(), counts) + np.arange(counts.sum())
        return self._values[entries], np.repeat(likely, counts)


def _whole(matches: Matches, limits: Indices) -> Matches:
    """The parts of `matches` that reach from one of the sorted `limits` to another."""
    first = np.searchsorted(limits, matches.starts)
    last = np.searchsorted(limits, matches.stops, "right") - 1
    holds = first < last
    return Matches(limits[first[holds]], limits[last[holds]], matches.shifts[holds])


def _hashed(windows: NDArray[np.int32]) -> NDArray[np.uint64]:
    """`_hashes` of windows that don't overlap, in less time."""
    window = windows.shape[1]
    factors = _hashes(np.eye(window), window)[:, 0]
    return np.asarray(np.einsum("ij,j->i", windows.view(np.uint32), factors))


def _hashes(tokens: NDArray[Any], window: int) -> NDArray[np.uint64]:
    """One for each window along the last axis, from those of its two halves. It is linear."""
    hashes, half = tokens.astype(np.uint64), 1
    while half < window:
        factor = np.uint64(pow(_FACTOR, half, 1 << 64))
        hashes = hashes[..., :-half] * factor + hashes[..., half:]
        half *= 2
    return hashes * np.uint64(_FACTOR)
