"""Cuts held-out rows into passages, and finds each one wherever it occurs in other tokens.

Every window of the rows is indexed. So a search need only look up windows that lie end to end,
since a passage that occurs holds one of those.
"""

from collections.abc import Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.data.dataset import Indices

_OF_BYTES, _OF_WORDS, _SHORTEST = 32, 16, 8  # windows, in tokens
_WORDS = 1024  # tokens, from which a vocabulary is taken to have words
_MOST_REPEATS = 4  # of a window that is indexed
_FACTOR = 0x9E3779B97F4A7C15
_FILTER_BITS = 4  # The filter of hashes has 2**4 times as many places as there are windows.


def window_for(tokens: NDArray[np.int32], example: int | None) -> int:
    """A power of two. Two windows fit a row, if each is an `example` of so many tokens."""
    window = _OF_WORDS if tokens.max() >= _WORDS else _OF_BYTES
    while example and 2 * window > example and window > _SHORTEST:
        window //= 2
    return window


class Passages:
    """The distinct rows of `width` in some `tokens`, each cut into as many passages as it can be.

    A passage is a whole row, or has two windows of tokens that tell it from others: `targets` that
    are in no window that repeats, as those of padding or of a common prompt do.
    """

    def __init__(
        self, tokens: NDArray[np.int32], targets: NDArray[np.bool_], width: int, window: int
    ) -> None:
        self.window, least = window, 2 * window
        width *= -(-least // width)
        firsts = range(0, len(tokens) - least + 1, width)
        rows = {tokens[at : at + width].tobytes(): slice(at, at + width) for at in firsts}.values()
        self.tokens = np.concatenate([tokens[row] for row in rows])
        hashes = _hashes(self.tokens, window)
        _, kinds, counts = np.unique(hashes, return_inverse=True, return_counts=True)
        self.places = np.flatnonzero(counts[kinds] <= _MOST_REPEATS)
        self.hashes = hashes[self.places]
        targets = np.concatenate([targets[row] for row in rows])
        tells = targets & ~np.convolve(counts[kinds] > 1, np.ones(window, np.bool_))
        starts = []
        for first in range(0, len(self.tokens), width):
            telling = first + np.flatnonzero(tells[first : first + width])
            starts += [first, *telling[least : 1 - least : least]]
        self.starts = np.array(starts)
        self.are_scored = np.logical_or.reduceat(targets, self.starts)
        row, within = np.divmod(self.starts, width)
        self.origins = np.array([each.start for each in rows])[row] + within  # in `tokens`


class PassageIndex:
    """The passages of files with one window, numbered in order. `files` has each one's file."""

    def __init__(self, files: Sequence[Passages]) -> None:
        self.window = files[0].window
        offsets = list(accumulate((len(each.tokens) for each in files), initial=0))
        placed = list(zip(files, offsets, strict=False))
        self.tokens = np.concatenate([each.tokens for each in files])
        self.starts = np.concatenate([each.starts + offset for each, offset in placed])
        self.origins = np.concatenate([each.origins for each in files])
        self.are_scored = np.concatenate([each.are_scored for each in files])
        self.sizes = np.diff(self.starts, append=len(self.tokens))
        self.files = np.searchsorted(offsets, self.starts, "right") - 1
        hashes = np.concatenate([each.hashes for each in files])
        order = np.argsort(hashes, kind="stable")
        self._hashes = hashes[order]
        self._places = np.concatenate([each.places + offset for each, offset in placed])[order]
        bits = len(hashes).bit_length() + _FILTER_BITS
        self._filter, self._shift = np.zeros(1 << bits, np.bool_), np.uint64(64 - bits)
        self._filter[hashes >> self._shift] = True

    def find(self, tokens: NDArray[np.int32]) -> tuple[Indices, Indices]:
        """The passages that occur in `tokens`, and where each begins there."""
        ours, theirs = self._equal_windows(tokens)
        ends = np.concatenate([ours, ours + self.window - 1])
        numbers = np.searchsorted(self.starts, ends, "right") - 1
        begins = self.starts[numbers] + np.tile(theirs - ours, 2)
        is_equal = (begins >= 0) & (begins + self.sizes[numbers] <= len(tokens))
        left, done = np.flatnonzero(is_equal), 0
        while len(left):
            sizes, starts = self.sizes[numbers[left]], self.starts[numbers[left]]
            at = np.minimum(done + np.arange(self.window), sizes[:, None] - 1)
            equal = tokens[begins[left, None] + at] == self.tokens[starts[:, None] + at]
            is_equal[left] = equal.all(axis=1)
            done += self.window
            left = left[is_equal[left] & (sizes > done)]
        return np.divmod(np.unique((numbers * len(tokens) + begins)[is_equal]), len(tokens))

    def _equal_windows(self, tokens: NDArray[np.int32]) -> tuple[Indices, Indices]:
        """The places of windows with equal hashes: in the passages, and in `tokens`."""
        windows = (
            tokens[: len(tokens) // self.window * self.window]
            .view(np.uint32)
            .reshape(-1, self.window)
        )
        hashes = np.einsum("ij,j->i", windows, _hashes(np.eye(self.window), self.window)[:, 0])
        likely = np.flatnonzero(self._filter[hashes >> self._shift])
        first = np.searchsorted(self._hashes, hashes[likely])
        counts = np.searchsorted(self._hashes, hashes[likely], "right") - first
        entries = np.repeat(first + counts - counts.cumsum(), counts) + np.arange(counts.sum())
        return self._places[entries], np.repeat(likely * self.window, counts)


def _hashes(tokens: NDArray[Any], window: int) -> NDArray[np.uint64]:
    """One for each window along the last axis, from those of its two halves. It is linear."""
    hashes, half = tokens.astype(np.uint64), 1
    while half < window:
        factor = np.uint64(pow(_FACTOR, half, 1 << 64))
        hashes = hashes[..., :-half] * factor + hashes[..., half:]
        half *= 2
    return hashes * np.uint64(_FACTOR)
