"""What decoding keeps of each sequence: its keys and values, and its recurrent states.

All sequences have their keys in one array for each layer, each in a range of its own. So a program
depends on neither their number nor their lengths, and any of them can share a pass.
"""

import math
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.int8_attention import BAND, band_words
from samebits.system import pages


@dataclass(eq=False)
class Cache:
    """One sequence's range of the pool. Setting `length` to 0 empties it for another sequence."""

    start: int
    capacity: int
    length: int = 0
    states: dict[int, Array] = field(default_factory=dict)  # by node
    reach: float = math.inf  # Bands may be kept of the positions before this.

    def places(self, first: int, stop: int) -> slice:
        """Where some of its positions are in the pool."""
        return slice(self.start + first, self.start + stop)


class NewTokens(NamedTuple):
    """Which tokens of a pass continue the sequence of `cache`."""

    cache: Cache
    where: slice


class CachePool:
    """`arrays` are [heads, places, features]. Calls read the current pass from `new`."""

    def __init__(self) -> None:
        self.arrays: dict[str, Array] = {}
        self.new: Sequence[NewTokens] = ()
        self.places: Array = np.empty(0, np.intp)  # of the new tokens
        self._index: Array | slice = self.places  # the same, as a slice if that can say it
        self.bound: dict[Hashable, Callable[[], None]] = {}  # kernel calls on the present arrays
        self._bands: dict[tuple[str, str], tuple[Array, Array]] = {}
        self._spans: dict[tuple[int, int], tuple[Array, Array]] = {}
        self._current_windows: set[int] = set()
        self._caches: list[Cache] = []  # by their starts
        self._size = 0

    def open(self, capacities: Sequence[int]) -> list[Cache]:
        """An empty cache for each of these numbers of tokens."""
        needed, caches = sum(capacities), []
        starts = [0, *(each.start + each.capacity for each in self._caches)]
        stops = [*(each.start for each in self._caches), self._size]
        gaps = (start for start, stop in zip(starts, stops, strict=True) if stop - start >= needed)
        if (start := next(gaps, None)) is None:
            start = sum(each.capacity for each in self._caches)
            self._move(2 * start + needed)
        for capacity in capacities:
            caches.append(Cache(start, capacity))
            start += capacity
        self._caches = sorted(self._caches + caches, key=lambda each: each.start)
        return caches

    def close(self, caches: Sequence[Cache]) -> None:
        """The pool's memory is freed with its last cache."""
        self._caches = [each for each in self._caches if each not in caches]
        if not self._caches:
            self._move(0)

    def begin_pass(self, new: Sequence[NewTokens], places: Array) -> None:
        self.new, self.places = new, places
        self._index = slice(int(places[0]), int(places[-1]) + 1) if len(new) == 1 else places
        self._current_windows.clear()
        for cache, where in new:
            self._will_write(cache, cache.length, cache.length + where.stop - where.start)

    def bands(self, names: tuple[str, str]) -> tuple[Array, Array]:
        """Where attention in int8 keeps what it has quantized of these keys and values."""
        if names not in self._bands:
            keys, values = (self.arrays[name] for name in names)
            shape = len(keys), self._size // BAND + 1, band_words(keys.shape[2], values.shape[2])
            slots = pages.zeros(4 * math.prod(shape)).view(np.float32).reshape(shape)
            self._bands[names] = slots, np.zeros(shape[:2], np.int32)
        return self._bands[names]

    def _will_write(self, cache: Cache, first: int, stop: int) -> None:
        """Forgets the bands in a cache's range, unless these positions only add to it."""
        if first < cache.reach:
            for _, stamps in self._bands.values():
                stamps[:, cache.start // BAND : (cache.start + cache.capacity) // BAND] = 0
        cache.reach = stop

    def spans(self, window: int) -> tuple[Array, Array]:
        """Attention's offsets and spans in the pool, for a pass of one token for each sequence.

        Passes of as many tokens get the same arrays, so that a bound call stays right.
        """
        count = len(self.new)
        if (window, count) not in self._spans:
            self._spans[window, count] = np.empty(count, "i4"), np.empty((2, count, 1), "i4")
        offsets, spans = self._spans[window, count]
        if window not in self._current_windows:
            starts = [each.cache.start for each in self.new]
            offsets[:] = self.places
            spans[0, :, 0] = np.maximum(starts, offsets + 1 - window) if window else starts
            spans[1, :, 0] = offsets + 1
            self._current_windows.add(window)
        return offsets, spans

    def write(self, name: str, values: Array) -> None:
        """Keeps the new tokens' keys or values, which are [1, tokens, heads, features]."""
        by_head = values[0, : len(self.places)].swapaxes(0, 1)
        self._array(name, by_head)[:, self._index] = by_head

    def read(self, cache: Cache, first: int, stop: int) -> dict[str, Array]:
        """Views of the keys and values at some of a cache's positions."""
        return {name: x[:, cache.places(first, stop)] for name, x in self.arrays.items()}

    def copy_into(self, cache: Cache, first: int, stop: int, arrays: dict[str, Array]) -> None:
        """Fills some of a cache's positions from arrays that begin at the `first` of them."""
        self._will_write(cache, first, stop)
        for name, x in arrays.items():
            self._array(name, x)[:, cache.places(first, stop)] = x[:, : stop - first]

    def _array(self, name: str, like: Array) -> Array:
        if name not in self.arrays:
            heads, _, features = like.shape
            memory = pages.zeros(heads * self._size * features * like.itemsize)
            self.arrays[name] = memory.view(like.dtype).reshape(heads, self._size, features)
        return self.arrays[name]

    def _move(self, size: int) -> None:
        """Puts the caches end to end in arrays of `size` places. An interrupt leaves them empty."""
        kept = [(each, each.length, each.places(0, each.length)) for each in self._caches]
        for cache in self._caches:
            cache.length = 0
        old, start = self.arrays, 0
        self.arrays, self._bands, self.bound, self.new = {}, {}, {}, ()
        for cache in self._caches:
            cache.start = start
            start += cache.capacity
        self._size = size
        while kept and old:
            name, before = old.popitem()
            after = self._array(name, before)
            for cache, length, places in kept:
                after[:, cache.places(0, length)] = before[:, places]
        for cache, length, _ in kept:
            cache.length = length
