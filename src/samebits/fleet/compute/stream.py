"""Where backward writes in the fleet's step: each term is rounded, coded and sent at once."""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.oracle import Rounding
from samebits.calls.gradients import Writer
from samebits.calls.group import Group
from samebits.fleet import coding
from samebits.fleet.compute.memory import Scratch
from samebits.fleet.compute.orders import Order, Piece
from samebits.fleet.transfers import Part
from samebits.optim import quanta
from samebits.optim.state_shards import StateShard, shards_of
from samebits.spec import Spec
from samebits.zero.buckets import local_shape
from samebits.zero.integer import terms
from samebits.zero.integer.coding import AT_ONCE, Encoder


class _Slice(NamedTuple):
    """One rank's rows of a parameter, from the `first` on, and all the parameter's `shards`."""

    name: str
    first: int
    shape: tuple[int, ...]
    shards: list[StateShard]

    def rows_in(self, values: int) -> int:
        return max(1, values // math.prod(self.shape[1:]))

    def by_shard(self, rows: slice) -> Iterator[tuple[int, int, int]]:
        """Each shard that has some of these local rows, and where those begin and end."""
        start = rows.start
        at = bisect_right(self.shards, self.first + start, key=lambda shard: shard.rows.stop)
        while start < rows.stop:
            stop = min(self.shards[at].rows.stop - self.first, rows.stop)
            yield self.shards[at].number, start, stop
            start, at = stop, at + 1


class Stream:
    """One rank's accumulator. Every row of every term is in exactly one piece of one rank."""

    def __init__(
        self, spec: Spec, group: Group, scratch: Scratch, send: Callable[[Piece, bytes], None]
    ) -> None:
        self._scratch, self._send = scratch, send
        self._slices = _slices_of(spec, group)
        self._caps, self._encoder = quanta.caps(spec.graph), Encoder()
        self._offsets_of = lru_cache(2)(partial(quanta.Offsets, spec))
        self._bound: dict[Writer, list[terms.Rounded]] = {}
        self.flags = 0  # of the leaf so far

    def begin_leaf(self, order: Order, sizes: Mapping[str, Array]) -> None:
        """`sizes` has each row's quantum in the working copy."""
        self._order, self._of_state, self.flags = order, sizes, 0

    def dense(self, use: int, writer: Writer) -> None:
        if (own := self._slices.get(use)) is None:
            return
        rounding = self._begin(use, own)
        if writer not in self._bound:
            self._bound[writer] = self._bind(own, writer, rounding)
        at_once = own.rows_in(AT_ONCE)
        for rows, sums, calls in self._bound[writer]:
            for call in calls:
                call()
            for shard, first, last in own.by_shard(rows):
                for start in range(first, last, at_once):
                    stop = min(start + at_once, last)
                    some = sums[start - rows.start : stop - rows.start]
                    coded = coding.encode(some, own.first + start, self._encoder)
                    self._hand_over(use, shard, rounding.flags[start:stop], *coded)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        if (own := self._slices.get(use)) is None:
            return
        rounding = self._begin(use, own)
        for shard, start, stop in own.by_shard(slice(0, own.shape[0])):
            some, flags = slice(*np.searchsorted(rows, [start, stop])), rounding.flags[start:stop]
            if some.start == some.stop:
                self._hand_over(use, shard, flags)
                continue
            sums = np.empty((some.stop - some.start, *own.shape[1:]), np.int32)
            terms.round_touched(sums, rows[some], values[some], rounding)
            coded = coding.encode_touched(sums, own.first + rows[some], self._encoder)
            self._hand_over(use, shard, flags, *coded)

    def _begin(self, use: int, own: _Slice) -> Rounding:
        scratch, order, rows = self._scratch, self._order, own.shape[0]
        of_state = self._of_state[own.name][own.first : own.first + rows]
        scratch.quanta[:rows] = order.attempt.quanta(own.name, of_state)
        scratch.flags[:rows] = 0
        scratch.offset[0] = self._offsets_of(order.step).of(use, order.leaf)
        cap = self._caps[own.name]
        return Rounding(scratch.flags[:rows], scratch.quanta[:rows], scratch.offset, cap, True)

    def _bind(self, own: _Slice, writer: Writer, rounding: Rounding) -> list[terms.Rounded]:
        scratch = self._scratch

        def sums_for(rows: slice) -> Array:
            shape = rows.stop - rows.start, *own.shape[1:]
            return scratch.sums[: math.prod(shape)].reshape(shape)

        most_rows = own.rows_in(scratch.most_values)
        return [*terms.rounded(writer, own.shape, sums_for, rounding, scratch.gradient, most_rows)]

    def _hand_over(
        self, use: int, shard: int, flags: Array, part: Part | None = None, code: bytes = b""
    ) -> None:
        piece = Piece(use, shard, len(flags), quanta.merged(flags), part, coding.checksum(code))
        self.flags |= piece.flags & ~quanta.LARGEST
        self._send(piece, code)


def _slices_of(spec: Spec, group: Group) -> dict[int, _Slice]:
    """For each use that this rank delivers. Ranks take turns with those that aren't split."""
    shards: dict[int, list[StateShard]] = {}
    for shard in shards_of(spec):
        for use in shard.uses:
            shards.setdefault(use, []).append(shard)
    slices = {}
    for use, its_shards in shards.items():
        info = its_shards[0].info
        shape = local_shape(info, group.size)
        if info.split:
            slices[use] = _Slice(info.name, group.index * shape[0], shape, its_shards)
        elif use % group.size == group.index:
            slices[use] = _Slice(info.name, 0, shape, its_shards)
    return slices
