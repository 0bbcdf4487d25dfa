"""Where backward writes in the fleet's step. A parcel's last leaf codes and sends as it goes.

Each term is rounded, and added to the sum of the parcel's earlier leaves. A leaf that is alone
needs no such sum.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property, lru_cache, partial
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.oracle import Rounding
from samebits.calls.gradients import Writer
from samebits.calls.group import Group
from samebits.fleet import coding
from samebits.fleet.compute.memory import Scratch, sum_values
from samebits.fleet.compute.orders import Order, Piece
from samebits.fleet.transfers import Part
from samebits.optim import quanta
from samebits.optim.state_shards import StateShard, shards_of
from samebits.spec import Spec
from samebits.system import shared
from samebits.zero.buckets import local_shape
from samebits.zero.integer import terms
from samebits.zero.integer.coding import AT_ONCE, Encoder

# Each piece costs the rank and its gatherer about 0.4 ms. A usual one fits half of a ring.
PIECE_VALUES = 3 * AT_ONCE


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


class _Sum(NamedTuple):
    """One rank's rows of a use's terms. Of a sparse use, only the `touched` rows are valid."""

    values: Array
    flags: Array
    touched: Array | None


class Stream:
    """One rank's accumulator. Every row of every term is in exactly one piece of one rank."""

    def __init__(
        self, spec: Spec, group: Group, scratch: Scratch, send: Callable[[Piece, bytes], None]
    ) -> None:
        self._graph, self._scratch, self._send = spec.graph, scratch, send
        self._slices = _slices_of(spec, group)
        self._caps, self._encoder = quanta.caps(spec.graph), Encoder()
        self._offsets_of = lru_cache(2)(partial(quanta.Offsets, spec))
        self._bound: dict[tuple[Writer, bool, bool], list[terms.Rounded]] = {}
        self.flags = 0  # of what this order has sent so far

    def begin_leaf(self, order: Order, sizes: Mapping[str, Array]) -> None:
        """`sizes` has each row's quantum in the working copy."""
        self._order, self._of_state, self.flags = order, sizes, 0
        self._is_alone = order.is_last and not order.earlier

    def dense(self, use: int, writer: Writer) -> None:
        if use not in self._slices:
            return
        rounding = self._begin(use)
        if (key := (writer, self._is_alone, rounding.first)) not in self._bound:
            self._bound[key] = self._bind(use, writer, rounding)
        for rows, sums, calls in self._bound[key]:
            for call in calls:
                call()
            if self._order.is_last:
                self._send_dense(use, rows, sums, rounding.flags)

    def sparse(self, use: int, rows: Array, values: Array) -> None:
        if (own := self._slices.get(use)) is None:
            return
        rounding = self._begin(use)
        if self._is_alone:

            def rounded(some: slice) -> Array:
                sums = np.empty((some.stop - some.start, *own.shape[1:]), np.int32)
                terms.round_touched(sums, rows[some], values[some], rounding)
                return sums

            self._send_sparse(use, rows, rounded, rounding.flags)
            return
        kept, _, touched = self._sums[use]
        assert touched is not None
        if rounding.first:
            touched.fill(False)
        added = kept[rows]
        added[~touched[rows]] = 0
        terms.round_touched(added, rows, values, rounding._replace(first=False))
        kept[rows], touched[rows] = added, True
        if self._order.is_last:
            self._send_sum(use)

    def send_sums(self) -> None:
        """Ends a parcel whose last leaf wasn't known to be that."""
        for use in self._slices:
            self._send_sum(use)

    @cached_property
    def _sums(self) -> dict[int, _Sum]:
        """They take no memory before the first parcel of several leaves."""
        sums, start, room = {}, 0, self._scratch.parcel
        for use, own in self._slices.items():
            middle, rows = start + math.prod(own.shape), own.shape[0]
            values, flags = room[start:middle].reshape(own.shape), room[middle : middle + rows]
            touched = np.zeros(rows, np.bool_) if self._graph.uses[use].sparse else None
            sums[use] = _Sum(values, flags, touched)
            start += sum_values(own.shape)
        shared.will_use(room[:start])
        return sums

    def _begin(self, use: int) -> Rounding:
        scratch, order, own = self._scratch, self._order, self._slices[use]
        rows, is_first = own.shape[0], not order.earlier
        of_state = self._of_state[own.name][own.first : own.first + rows]
        scratch.quanta[:rows] = order.attempt.quanta(own.name, of_state)
        scratch.offset[0] = self._offsets_of(order.step).of(use, order.leaf)
        flags = scratch.flags[:rows] if self._is_alone else self._sums[use].flags
        if is_first:
            flags.fill(0)
        cap = self._caps[own.name]
        return Rounding(flags, scratch.quanta[:rows], scratch.offset, cap, is_first)

    def _bind(self, use: int, writer: Writer, rounding: Rounding) -> list[terms.Rounded]:
        scratch, own = self._scratch, self._slices[use]

        def sums_for(rows: slice) -> Array:
            if not self._is_alone:
                return self._sums[use].values[rows]
            shape = rows.stop - rows.start, *own.shape[1:]
            return scratch.sums[: math.prod(shape)].reshape(shape)

        most_rows = own.rows_in(scratch.most_values)
        return [*terms.rounded(writer, own.shape, sums_for, rounding, scratch.gradient, most_rows)]

    def _send_sum(self, use: int) -> None:
        values, flags, touched = self._sums[use]
        if touched is None:
            self._send_dense(use, slice(0, len(values)), values, flags)
        else:
            rows = np.flatnonzero(touched)
            self._send_sparse(use, rows, lambda some: values[rows[some]], flags)

    def _send_dense(self, use: int, rows: slice, sums: Array, flags: Array) -> None:
        own = self._slices[use]
        at_once = own.rows_in(PIECE_VALUES)
        for shard, first, last in own.by_shard(rows):
            for start in range(first, last, at_once):
                stop = min(start + at_once, last)
                some = sums[start - rows.start : stop - rows.start]
                coded = coding.encode(some, own.first + start, self._encoder)
                self._hand_over(use, shard, flags[start:stop], *coded)

    def _send_sparse(
        self, use: int, rows: Array, sums_of: Callable[[slice], Array], flags: Array
    ) -> None:
        """`sums_of` takes a slice of the touched `rows`."""
        own = self._slices[use]
        for shard, start, stop in own.by_shard(slice(0, own.shape[0])):
            some = slice(*np.searchsorted(rows, [start, stop]))
            if some.start == some.stop:
                self._hand_over(use, shard, flags[start:stop])
                continue
            coded = coding.encode_touched(sums_of(some), own.first + rows[some], self._encoder)
            self._hand_over(use, shard, flags[start:stop], *coded)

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
