"""Runs a language model a few tokens at a time, with the logits of training.

The new tokens of all sequences lie end to end in one row, so that none is padded to another's
length. That row goes through the model in pieces.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.builder import Decoding
from samebits.calls.caches import Cache, CachePool, NewTokens
from samebits.calls.group import Group, GroupRank
from samebits.calls.views import View
from samebits.graph.graph import Graph
from samebits.graph.nodes import padded_size
from samebits.graph.ops.base import require
from samebits.runtime.decoding import decoded_path, position_limit
from samebits.runtime.lowering import Lowering
from samebits.runtime.program import Bound, private_arena, working_copy
from samebits.system import pages

Tokens = Sequence[int] | Array
Work = Sequence[tuple[Cache, Tokens]]  # caches, each with some tokens

LONGEST_PIECE = 512
_LONGEST_WITH_LOGITS = 256
# Making a program takes about as long as passing a token by so many weights.
_PROGRAM_COST = 1 << 34
_MOST_PADDING = 256  # for a small model, whose time goes elsewhere


class _Kind(NamedTuple):
    """A program. One without `logits` only fills the caches."""

    tokens: int
    logits: bool


class Decoder:
    """Continues any sequences that have a cache in its `pool`.

    In int8 it quantizes each weight once, into `quantized`, which other decoders may share. Zero
    its arrays named "packed/..." if `weights` change. In a group that spans hosts, `weights` have
    only this rank's rows of each split parameter.
    """

    def __init__(
        self, graph: Graph, group: Group, weights: Mapping[str, Array], quantized: dict[str, Array]
    ) -> None:
        self.graph, self.pool = graph, CachePool()
        self._path, self._limit = decoded_path(graph), position_limit(graph)
        self._group, self._weights, self._quantized = group, weights, quantized
        self._inputs = {name: np.zeros(LONGEST_PIECE, np.int32) for name in ("tokens", "positions")}
        self._programs: dict[_Kind, Bound] = {}
        self._arena = private_arena(0)
        self._padding: Counter[_Kind] = Counter()  # computed for want of each program
        size = sum(each.size for each in weights.values())
        self._most_padding = min(_PROGRAM_COST // max(size, 1), _MOST_PADDING)

    def open(self, capacities: Sequence[int]) -> list[Cache]:
        """An empty cache for each of these numbers of tokens. `pool.close` gives them back."""
        longest = max(capacities, default=0)
        require(
            longest <= (self._limit or longest),
            f"The model has {self._limit} positions, too few for sequences of {longest} tokens.",
        )
        return self.pool.open(capacities)

    def fill(self, work: Work) -> None:
        """Appends the tokens to their caches."""
        for piece in _pieces(work, LONGEST_PIECE):
            self._run(piece, logits=False)

    def logits(self, work: Work) -> Iterator[Array]:
        """Appends the tokens, and gives the logits that follow each, some rows at a time."""
        for piece in _pieces(work, _LONGEST_WITH_LOGITS):
            (logits,) = self._run(piece, logits=True)
            yield logits[0, 0, : len(self.pool.places)]

    def _run(self, piece: Work, logits: bool) -> list[Array]:
        ids, positions = self._inputs["tokens"], self._inputs["positions"]
        new, places, count = [], np.empty(len(ids), np.intp), 0
        for cache, tokens in piece:
            where = slice(count, count + len(tokens))
            ids[where] = tokens
            positions[where] = np.arange(cache.length, cache.length + len(tokens))
            places[where] = cache.start + positions[where]
            new.append(NewTokens(cache, where))
            count = where.stop
        ids[count:] = positions[count:] = 0
        self.pool.begin_pass(new, places[:count])
        results = self._program(_Kind(_piece_size(count), logits))()
        for cache, tokens in piece:
            cache.length += len(tokens)
        return results

    def _program(self, kind: _Kind) -> Bound:
        """A longer one stands in, until its padding has cost as much as making this one."""
        if kind not in self._programs:
            longer = [x for x in self._programs if x.logits == kind.logits and x > kind]
            if longer:
                self._padding[kind] += min(longer).tokens - kind.tokens
                if self._padding[kind] < self._most_padding:
                    return self._programs[min(longer)]
            self._programs[kind] = self._make(kind)
        return self._programs[kind]

    def _make(self, kind: _Kind) -> Bound:
        tokens, *nodes = self._path
        decoding = Decoding(kind.tokens, self.pool, {})
        lowering = Lowering(self.graph, 1, GroupRank.of(self._group), decoding=decoding)
        lowering.give(tokens, lowering.b.outside("tokens", (1, 1, kind.tokens), np.int32))
        lowering.forward(nodes)
        if kind.logits:
            lowering.report(nodes[-1])
        program = Bound(lowering.b, self._group, self._outside, self._arena)
        if program.arena_bytes > len(self._arena):  # It has its own. Later ones share the next.
            self._arena = private_arena(2 * program.arena_bytes)
        return program

    def _outside(self, key: str, view: View) -> Array:
        if key.startswith("weight/"):
            return working_copy(self._weights, key, view)
        if key in self._inputs:
            return self._inputs[key]
        if key not in self._quantized:
            self._quantized[key] = pages.zeros(view.buffer.nbytes).view(view.buffer.dtype)
        return self._quantized[key]


def _piece_size(tokens: int) -> int:
    """Each size has its own program, so there are few."""
    if tokens == 1:
        return 1
    if tokens <= 32:
        return padded_size(tokens, 4)
    return padded_size(tokens, 16 if tokens < 128 else 64)


def _pieces(work: Work, most: int) -> Iterator[Work]:
    for cache, tokens in work:
        length = cache.length + len(tokens)
        require(length <= cache.capacity, f"{length} tokens don't fit a cache of {cache.capacity}.")
    piece: list[tuple[Cache, Tokens]] = []
    room = most
    for cache, tokens in work:
        done = 0
        while done < len(tokens):
            part = tokens[done : done + room]
            piece.append((cache, part))
            done += len(part)
            room -= len(part)
            if not room:
                yield piece
                piece, room = [], most
    if piece:
        yield piece
