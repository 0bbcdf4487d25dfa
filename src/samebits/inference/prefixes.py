"""Computes a prefix once for all the sequences that begin with it, and keeps recent ones.

A token's keys and values depend only on the tokens up to it, whichever pass computes them. So a
copy has the bits of a new computation. A recurrent state can't be wound back, so a model that has
any goes on only from the places where its states were kept.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.caches import Cache
from samebits.runtime.decoder import Decoder, Tokens, Work
from samebits.runtime.decoding import cache_bytes

Key = TypeVar("Key")

_LEAST_SHARED = 8  # Fewer tokens are not worth a pass of their own, or keeping.
_MOST_KEPT = 128  # prefixes, each of which a look-up compares
# A chat's next turn may write the last tokens of this prompt otherwise, as if they open a thought.
_UNSETTLED_END = 16


@dataclass(frozen=True, eq=False)
class _Stretch:
    """The keys and values of some positions. Prefixes that begin alike share stretches."""

    positions: range
    arrays: dict[str, Array]


@dataclass(frozen=True, eq=False)
class _Prefix:
    """Each of the `stretches` counts up to the next one's start. `states` follow the last token."""

    tokens: Array
    stretches: tuple[_Stretch, ...]
    states: dict[int, Array]


class Prefixes:
    """Fills a decoder's caches, and keeps up to `most_bytes` of what they held."""

    def __init__(self, decoder: Decoder, most_bytes: int) -> None:
        self._decoder, self._pool, self._most_bytes = decoder, decoder.pool, most_bytes
        # Sizes are the whole model's, so that all ranks of a TP group keep the same prefixes.
        self._state_bytes = cache_bytes(decoder.graph, 0)
        self._token_bytes = cache_bytes(decoder.graph, 1) - self._state_bytes
        self._kept: list[_Prefix] = []  # the last used last

    def fill(self, work: Work) -> None:
        """Makes each cache hold these tokens, of which it may hold the first already."""
        if not (work := _unfilled(work)):
            return
        work = [(cache, np.asarray(tokens, np.int32)) for cache, tokens in work]
        for cache, tokens in work:
            self._restore(cache, tokens)
        if self._state_bytes:
            long = (each for each in work if len(each[1]) >= 4 * _UNSETTLED_END)
            self._compute([(cache, tokens[:-_UNSETTLED_END]) for cache, tokens in long])
        self._compute(work)

    def _compute(self, work: Work) -> None:
        """In each round, one of the sequences that go on alike computes all that they share."""
        while work := _unfilled(work):
            alike: dict[tuple[int, bytes], list[tuple[Cache, Tokens]]] = defaultdict(list)
            for cache, tokens in work:
                start = np.asarray(tokens[: cache.length + _LEAST_SHARED])
                alike[cache.length, start.tobytes()].append((cache, tokens))
            shared = []
            for (first, tokens), *others in alike.values():
                stop = min((_common(tokens, theirs) for _, theirs in others), default=len(tokens))
                shared.append((first, tokens[first.length : stop]))
            self._decoder.fill(shared)
            for (first, tokens), *others in alike.values():
                self.keep(first, tokens)
                for cache, _ in others:
                    arrays = self._pool.read(first, cache.length, first.length)
                    self._pool.copy_into(cache, cache.length, first.length, arrays)
                    cache.states, cache.length = _copied(first.states), first.length

    def _restore(self, cache: Cache, tokens: Tokens) -> None:
        best, length = None, cache.length
        for prefix in self._kept:
            common = _common(prefix.tokens, tokens)
            if common > length and (common == len(prefix.tokens) or not self._state_bytes):
                best, length = prefix, common
        if best is None:
            return
        stop = length
        for stretch in reversed(best.stretches):
            if (first := stretch.positions.start) < stop:
                self._pool.copy_into(cache, first, stop, stretch.arrays)
                stop = first
        cache.states, cache.length = _copied(best.states), length
        self._kept = [*(each for each in self._kept if each is not best), best]

    def keep(self, cache: Cache, tokens: Tokens) -> None:
        """Remembers what `cache` holds, which is the start of `tokens`."""
        nbytes = self._state_bytes + cache.length * self._token_bytes
        if cache.length < _LEAST_SHARED or nbytes > self._most_bytes:
            return
        held = np.array(tokens[: cache.length], np.int32)
        common = {prefix: _common(prefix.tokens, held) for prefix in self._kept}
        known = max(common.values(), default=0)
        stretches = []
        if known < _LEAST_SHARED:  # So few tokens shouldn't keep a long stretch alive.
            known = 0
        else:
            closest = max(common, key=common.__getitem__)
            stretches = [each for each in closest.stretches if each.positions.start < known]
        if known < len(held):
            arrays = _copied(self._pool.read(cache, known, len(held)))
            stretches.append(_Stretch(range(known, len(held)), arrays))
        # This one serves in place of its own starts, unless those have other states.
        least = len(held) if self._state_bytes else 0
        others = (each for each in self._kept if not least <= len(each.tokens) == common[each])
        self._kept = [*others, _Prefix(held, tuple(stretches), _copied(cache.states))]
        while len(self._kept) > _MOST_KEPT or self.nbytes > self._most_bytes:
            del self._kept[0]

    @property
    def nbytes(self) -> int:
        stretches = {each for prefix in self._kept for each in prefix.stretches}
        positions = sum(len(each.positions) for each in stretches)
        return positions * self._token_bytes + len(self._kept) * self._state_bytes

    def clear(self) -> None:
        self._kept = []


def _unfilled(work: Work) -> Work:
    return [(cache, tokens) for cache, tokens in work if cache.length < len(tokens)]


def _common(one: Tokens, other: Tokens) -> int:
    """How many first tokens are the same."""
    count = min(len(one), len(other))
    differs = np.not_equal(one[:count], other[:count])
    return int(differs.argmax()) if differs.any() else count


def _copied(arrays: dict[Key, Array]) -> dict[Key, Array]:
    return {key: array.copy() for key, array in arrays.items()}
